// Which files of a preview the user has chosen to share.

import { compareNames } from "../../lib/format.js";

/** @import { FileInfo } from "../../lib/api.js" */
/** @import { OmissionReason } from "./state.js" */

/** In the order of their gravity. Nearly every file names its encoder, so that is no warning. */
const WARNING_KINDS = ["location", "comment", "owner", "picture", "unchecked"];

/**
 * @typedef {object} Disclosure
 * @property {"location" | "comment" | "owner" | "picture" | "unchecked" | "encoder"} kind
 * @property {string} text
 */

/** @typedef {Omit<FileInfo, "hash"> & { directory: string, disclosures: Disclosure[] }} PreviewFile */

/**
 * A file, or a path that the node would leave out for `reason`.
 * @typedef {{ path: string, file?: PreviewFile, reason?: OmissionReason }} Item
 */

/** @typedef {{ path: string, depth: number, fileCount: number }} Directory */

/**
 * The unchecked paths that the node has not been told of. They outlast their preview, so that going
 * back or closing the dialog checks nothing again.
 * @type {Set<string>}
 */
const excludedPaths = new Set();

export class Selection {
  root = "";
  /** Those that need the user's attention first. @type {Item[]} */
  items = [];
  /** The outermost first. @type {Directory[]} */
  directories = [];
  /** The checked paths that the node would leave out by itself. @type {Set<string>} */
  includedPaths = new Set();

  /** @param {Item[]} items */
  setItems(items) {
    this.items = items.sort(
      (left, right) => rankItem(left) - rankItem(right) || compareNames(left.path, right.path),
    );
    /** @type {Map<string, Directory>} */
    const directories = new Map();
    for (const item of items.filter(({ reason }) => !reason)) {
      this.#listAncestors(item.path).forEach((path, depth) => {
        const fileCount = (directories.get(path)?.fileCount ?? 0) + 1;
        directories.set(path, { path, depth, fileCount });
      });
    }
    this.directories = [...directories.values()].sort(
      (left, right) => left.depth - right.depth || compareNames(left.path, right.path),
    );
  }

  /** @param {string} path */
  getRelativePath(path) {
    return path.slice(this.root.length).replace(/^[/\\]/, "");
  }

  /** @param {Item} item */
  isChecked({ path, reason }) {
    if (path === this.root) return !reason;
    const isOffered = !reason || this.includedPaths.has(path);
    return isOffered && !excludedPaths.has(path) && !this.hasExcludedAncestor(path);
  }

  /** @param {string} path */
  hasExcludedAncestor(path) {
    return this.#listAncestors(path).some((ancestor) => excludedPaths.has(ancestor));
  }

  /**
   * Returns whether the node must be asked again, because other files may be offered with `path`.
   * @param {Item} item
   * @param {boolean} isChecked
   */
  setChecked({ path, reason }, isChecked) {
    if (isChecked) {
      excludedPaths.delete(path);
      if (reason) this.includedPaths.add(path);
      return Boolean(reason);
    }
    if (this.includedPaths.delete(path)) return true;
    excludedPaths.add(path);
    return false;
  }

  listExcludedPaths() {
    return [...this.directories, ...this.items]
      .map(({ path }) => path)
      .filter((path) => excludedPaths.has(path) && path !== this.root);
  }

  /** Call this when the node has stored the exclusions. */
  clearExcludedPaths() {
    for (const path of [this.root, ...this.listExcludedPaths()]) excludedPaths.delete(path);
  }

  /**
   * Returns the directories between the root and `path`, the outermost first.
   * @param {string} path
   */
  #listAncestors(path) {
    const separators = path.matchAll(this.root.startsWith("/") ? /\//g : /\\/g);
    return [...separators]
      .filter(({ index }) => index > this.root.length)
      .map(({ index }) => path.slice(0, index));
  }
}

/** @param {Disclosure} disclosure */
export function isWarning({ kind }) {
  return WARNING_KINDS.includes(kind);
}

/** @param {Item} item */
export function isSelectable({ file, reason }) {
  return Boolean(file) || reason === "withdrawn";
}

/**
 * Orders unreviewed files, flagged files, earlier exclusions, plain files, and then all the rest.
 * @param {Item} item The node sorts the disclosures of its file by their gravity.
 */
function rankItem(item) {
  const gravest = item.file?.disclosures[0];
  if (item.reason === "unreviewed") return -1;
  if (gravest && isWarning(gravest)) return WARNING_KINDS.indexOf(gravest.kind);
  if (item.reason?.startsWith("withdrawn")) return WARNING_KINDS.length;
  return WARNING_KINDS.length + (item.reason ? 2 : 1);
}
