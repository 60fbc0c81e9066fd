// `vesna:` links, which name a recording or a publisher's newest edition. Only the node knows their syntax.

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
 * Resolves to the link of a file, whose name includes its directories.
 * @param {{ hash: string, name: string | null, directory?: string }} file
 * @returns {Promise<string>}
 */
export async function formatLink({ hash, name, directory = "" }) {
  const body = { hash, directory, name: name ?? "" };
  return (await sendRequest("POST", "/api/links/format", body)).link;
}
