// Saves content from the API as a download of the browser's.

import { createElement } from "./dom.js";

/** @param {string} text Pairs of hexadecimal digits. */
export function decodeHex(text) {
  return Uint8Array.from(text.match(/../g) ?? [], (digits) => parseInt(digits, 16));
}

/**
 * Uses no string for each byte, which would exhaust the tab's memory for a large file.
 * @param {Uint8Array} bytes
 */
export function encodeHex(bytes) {
  const digits = new TextEncoder().encode("0123456789abcdef");
  const text = new Uint8Array(2 * bytes.length);
  bytes.forEach((byte, index) => {
    text[2 * index] = digits[byte >> 4];
    text[2 * index + 1] = digits[byte & 15];
  });
  return new TextDecoder().decode(text);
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
