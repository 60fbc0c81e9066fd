// A warning, with the files that it concerns.

import { createBox, createElement } from "../lib/dom.js";
import { sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { createNotice } from "../lib/widgets.js";

/** @import { MessageKey } from "../lib/i18n.js" */

/**
 * Returns nothing if there are no `paths`.
 * @param {MessageKey} warning
 * @param {string[]} paths
 */
export function createPathList(warning, paths) {
  if (paths.length === 0) return undefined;
  return createBox("stack", createNotice(translate(warning)), createPathElement(paths));
}

/** @param {string[]} paths */
export function createPathElement(paths) {
  // It scrolls, so the keyboard must reach it.
  const list = createElement("ul", { className: "path-list", tabIndex: 0 });
  for (const path of paths) list.append(createElement("li", {}, sanitizeText(path)));
  return list;
}
