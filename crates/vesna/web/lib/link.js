// `vesna:` links, which name a recording by its hash.

/** A link or a bare hash, with the slashes and the punctuation that messengers add. */
const LINK_PATTERN = /^\p{P}*<?(?:vesna:\/{0,2})?([0-9a-f]{64})\/?(?:\?([^>»"]*))?>?\p{P}*$/iu;

/** The start of a link or of an invite code. */
const CODE_PREFIX_PATTERN = /vesna(?::\/*[0-9a-f]{6}|-[0-9a-z]{20})/i;

/**
 * Whether `text` holds part of a link or of an invite, which must not become search terms.
 * @param {string} text
 */
export function containsCode(text) {
  return CODE_PREFIX_PATTERN.test(text);
}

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
