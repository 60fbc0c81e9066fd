// The page's own lines in a row. No stranger's text has an icon, so a name cannot imitate them.

import { createElement } from "../lib/dom.js";
import { sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { createIcon } from "../lib/icons.js";

const ICONS = /** @type {const} */ ({
  new: "plus",
  warning: "warning",
  gap: "warning",
  muted: "warning",
  "verified-mark": "shield",
  "signed-mark": "shield",
});

/**
 * @param {keyof typeof ICONS} kind
 * @param {string} text
 */
export function createNote(kind, text) {
  return createElement("p", { className: `result-note ${kind}` }, createIcon(ICONS[kind]), text);
}

/** @param {string} name The user's name for a known publisher. */
export function createPublisherMark(name) {
  return createNote("verified-mark", translate("search.verified", { name: sanitizeText(name) }));
}

/** @param {string} name That name, for a signature whose key may have been revoked. */
export function createSignerMark(name) {
  return createNote("signed-mark", translate("search.signed", { name: sanitizeText(name) }));
}
