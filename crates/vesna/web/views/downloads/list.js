// Groups, filters and orders downloads.

import { compareNames, foldText } from "../../lib/format.js";

/** @import { Download } from "../../lib/api.js" */
/** @typedef {typeof ORDERS[number]} Order */
/**
 * A download and, for a collection, its files in order.
 * @typedef {object} Group
 * @property {Download} download
 * @property {Download[]} members
 * @property {boolean} isPartialMatch Whether the filter matches only `members`, not the title.
 */

export const ORDERS = /** @type {const} */ (["time", "name", "size"]);

/** @type {Record<Order, (first: Download, second: Download) => number>} */
const COMPARATORS = {
  time: (first, second) => first.id - second.id,
  name: (first, second) => compareNames(getFullName(first), getFullName(second)),
  size: (first, second) => (second.size ?? 0) - (first.size ?? 0),
};

/** @param {Download} download */
export function isFinished({ state }) {
  return state === "completed" || state === "missing";
}

/** @param {Download} download */
export function hasEnded(download) {
  return isFinished(download) || download.state === "cancelled";
}

/**
 * Returns the groups of `list` in which a name matches `filter`, or which have one of `foundIds`.
 * @param {Download[]} list
 * @param {string} filter
 * @param {Order} order
 * @param {Set<number>} [foundIds] The downloads that a search for `filter` would find.
 * @returns {Group[]}
 */
export function groupDownloads(list, filter, order, foundIds) {
  const patterns = parseFilter(filter);
  const matches = (/** @type {Download[]} */ ...path) => {
    const text = patterns.length > 0 ? foldText(path.map(getFullName).join("/")) : "";
    return (
      patterns.every((pattern) => pattern.test(text)) || path.some(({ id }) => foundIds?.has(id))
    );
  };
  /** @type {Map<number | undefined, Download[]>} */
  const byCollection = new Map();
  for (const download of list) {
    const siblings = byCollection.get(download.member_of?.id) ?? [];
    byCollection.set(download.member_of?.id, siblings);
    siblings.push(download);
  }
  return (byCollection.get(undefined) ?? [])
    .sort(COMPARATORS[order])
    .map((download) => ({
      download,
      members: (byCollection.get(download.id) ?? [])
        .filter((member) => matches(download, member))
        .sort(compareIndexes),
      isPartialMatch: !matches(download),
    }))
    .filter(({ members, isPartialMatch }) => !isPartialMatch || members.length > 0);
}

/**
 * Returns a pattern for each word of `filter`, which may be a part of a word. A number is a whole
 * one, outside the extension, and follows its word: `volume 1` does not match `Volume 2/01.mp3`.
 * @param {string} filter
 */
function parseFilter(filter) {
  /** @type {string[]} */
  const sources = [];
  for (const word of foldText(filter).split(/\s+/).filter(Boolean)) {
    if (/^\d+$/.test(word)) {
      const prefix = sources.length > 0 ? `${sources.pop()}\\p{L}*[^\\p{L}\\d]*` : "";
      sources.push(`${prefix}(?<!\\d|\\.\\p{L}{1,3})0*${word.replace(/^0+/, "")}(?!\\d)`);
    } else {
      sources.push(word.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&"));
    }
  }
  return sources.map((source) => new RegExp(source, "u"));
}

/**
 * @param {Download} first
 * @param {Download} second
 */
function compareIndexes(first, second) {
  return (first.member_of?.index ?? 0) - (second.member_of?.index ?? 0);
}

/** @param {Download} download */
export function getFullName({ directory, name, hash }) {
  return directory ? `${directory}/${name}` : (name ?? hash);
}
