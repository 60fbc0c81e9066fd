// `vesna:` links, which name a recording or a publisher's newest edition. Only the node parses them.

import { sendRequest } from "./api.js";

/**
 * Resolves to the links in `text`. Rejects if it has a damaged link or an invite.
 * @param {string} text
 * @returns {Promise<{ links: { hash: string, name: string | null }[], stable_links?: string[] }>}
 */
export function findLinks(text) {
  return sendRequest("POST", "/api/links", { text });
}

/**
 * @param {string} hash
 * @param {string | null} name
 */
export function formatLink(hash, name) {
  return name ? `vesna:${hash}?${new URLSearchParams({ name })}` : `vesna:${hash}`;
}
