// Saves content from the API as a download of the browser's.

import { createElement } from "./dom.js";

/** @param {string} text Pairs of hexadecimal digits. */
export function decodeHex(text) {
  return Uint8Array.from(text.match(/../g) ?? [], (digits) => parseInt(digits, 16));
}

/**
 * @param {string} name
 * @param {BlobPart[]} parts
 */
export function saveFile(name, parts) {
  const href = URL.createObjectURL(new Blob(parts, { type: "application/octet-stream" }));
  createElement("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
}
