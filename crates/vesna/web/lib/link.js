// `vesna:` links, which name a recording by its hash.

/** A link or a bare hash. Messengers and browsers add slashes after the scheme and the hash. */
const LINK_PATTERN = /^(?:vesna:\/{0,2})?([0-9a-f]{64})\/?(?:\?(.*))?$/i;

/**
 * Returns `undefined` if `text` is not a link. `name` is an unverified label.
 * @param {string} text
 */
export function parseLink(text) {
  const match = LINK_PATTERN.exec(text.replace(/\s/g, ""));
  if (!match) return undefined;
  return { hash: match[1].toLowerCase(), name: new URLSearchParams(match[2]).get("name") };
}

/**
 * @param {string} hash
 * @param {string | null} name
 */
export function formatLink(hash, name) {
  return name ? `vesna:${hash}?name=${encodeURIComponent(name)}` : `vesna:${hash}`;
}
