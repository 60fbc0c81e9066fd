// `vesna:` links, which name a recording by its hash. Only the node parses them.

import { sendRequest } from "./api.js";

/**
 * Resolves to the links in `text`. Rejects if it has a damaged link or an invite.
 * @param {string} text
 * @returns {Promise<{ hash: string, name: string | null }[]>}
 */
export async function findLinks(text) {
  return (await sendRequest("POST", "/api/links", { text })).links;
}

/**
 * @param {string} hash
 * @param {string | null} name
 */
export function formatLink(hash, name) {
  return name ? `vesna:${hash}?${new URLSearchParams({ name })}` : `vesna:${hash}`;
}
