// The mark of a known publisher.

import { createElement } from "../lib/dom.js";
import { sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { createIcon } from "../lib/icons.js";

/**
 * No stranger's text has an icon or a background, so a name cannot imitate this line.
 * @param {string} name
 */
export function createPublisherMark(name) {
  const text = translate("search.verified", { name: sanitizeText(name) });
  return createElement("p", { className: "result-note verified-mark" }, createIcon("shield"), text);
}
