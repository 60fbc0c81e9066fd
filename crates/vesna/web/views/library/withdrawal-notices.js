// What a withdrawal will do to the user's collections.

import { sanitizeText } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import { createNotice } from "../../lib/widgets.js";
import { isOffered, isWithin, library } from "./state.js";

/**
 * Returns a notice for each offered collection that withdrawing `paths` may change.
 * @param {string[]} paths
 */
export function createCollectionNotices(paths) {
  const notices = [];
  for (const collection of library.value?.collections.filter(isOffered) ?? []) {
    const title = sanitizeText(collection.title);
    if (paths.some((path) => isWithin(collection.path, path))) {
      notices.push(createNotice(translate("shares.removeCollection", { title })));
    } else if (!collection.is_fetched && paths.some((path) => isWithin(path, collection.path))) {
      const key = collection.stable_link ? "shares.reviseSigned" : "shares.reviseUnsigned";
      notices.push(createNotice(translate(key, { title })));
    }
  }
  return notices;
}
