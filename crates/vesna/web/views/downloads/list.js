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
 * Returns the groups of `list` in which a name has every word of `filter`, or a part of a word, or
 * which have one of `foundIds`.
 * @param {Download[]} list
 * @param {string} filter
 * @param {Order} order
 * @param {Set<number>} [foundIds] The downloads that a search for `filter` would find.
 * @returns {Group[]}
 */
export function groupDownloads(list, filter, order, foundIds) {
  const words = foldText(filter).split(/\s+/).filter(Boolean);
  const matches = (/** @type {Download[]} */ ...path) => {
    const text = words.length > 0 ? foldText(path.map(getFullName).join("/")) : "";
    return words.every((word) => text.includes(word)) || path.some(({ id }) => foundIds?.has(id));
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
 * @param {Download} first
 * @param {Download} second
 */
function compareIndexes(first, second) {
  return (first.member_of?.index ?? 0) - (second.member_of?.index ?? 0);
}

/** @param {Download} download */
function getFullName({ directory, name, hash }) {
  return directory ? `${directory}/${name}` : (name ?? hash);
}
