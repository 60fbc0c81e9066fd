// Which files of a preview the user has chosen to share.

import { compareNames } from "../../lib/format.js";

/** @import { FileInfo } from "../../lib/api.js" */
/** @import { OmissionReason } from "./state.js" */

/** In the order of their gravity. Nearly every file names its encoder, so that is no warning. */
const WARNING_KINDS = ["location", "comment", "owner", "picture", "unchecked"];

/** No option overrides these reasons, and an exclusion would withdraw what the path stands for. */
const PROTECTED_REASONS = ["scheduled", "changed"];

/** The number of ranks that the accepted files have, and as many the offered ones. */
const GROUP_RANK_COUNT = WARNING_KINDS.length + 2;

/**
 * @typedef {object} Disclosure
 * @property {"location" | "comment" | "owner" | "picture" | "unchecked" | "encoder"} kind
 * @property {string} text
 */

/** @typedef {Omit<FileInfo, "hash"> & { directory: string, disclosures: Disclosure[], is_offered: boolean }} PreviewFile */

/**
 * A file, or a path that the node would leave out for `reason`.
 * @typedef {{ path: string, file?: PreviewFile, reason?: OmissionReason }} Item
 */

/** @typedef {{ path: string, depth: number, fileCount: number }} Directory */

/**
 * The unchecked paths that the node has not been told of. They outlast their preview, so that going
 * back or closing the dialog checks nothing again, unless the node offers it.
 * @type {Set<string>}
 */
const excludedPaths = new Set();

/**
 * The size of each file that was unchecked when a preview last showed it, by its path.
 * @type {Map<string, number>}
 */
const excludedSizes = new Map();

export class Selection {
  root = "";
  /** Those that need the user's attention first. @type {Item[]} */
  items = [];
  /** The outermost first. @type {Directory[]} */
  directories = [];
  /** The checked paths that the node would leave out by itself. @type {Set<string>} */
  includedPaths = new Set();
  /** Whether the node offers one of `items` already. */
  hasOfferedFiles = false;

  /** Those of `includedPaths` that had one of `PROTECTED_REASONS`. @type {Set<string>} */
  #protectedPaths = new Set();
  /** The copy groups that have an unchecked file. The node offers none of such a group. @type {Set<number>} */
  #excludedGroups = new Set();
  /** The index of the copy group of each path that has one. @type {Map<string, number>} */
  #copyGroups = new Map();

  /**
   * @param {Item[]} items
   * @param {string[][]} copyGroups The paths of the files that have one content.
   */
  setItems(items, copyGroups) {
    if (this.items.length === 0) this.#checkOfferedFiles(items);
    this.#excludeRenamedFiles(items);
    this.hasOfferedFiles = items.some(({ file }) => file?.is_offered);
    this.#copyGroups = new Map(
      copyGroups.flatMap((paths, index) => paths.map((path) => [path, index])),
    );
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
    this.#recordExclusions();
  }

  /**
   * Forgets each withdrawal that an earlier dialog chose and did not apply, so that this one opens
   * with the true state. The files in it that are not offered stay unchecked.
   * @param {Item[]} items
   */
  #checkOfferedFiles(items) {
    const unchecked = items.filter(({ path }) => this.#isExcluded(path));
    const offered = unchecked.filter(({ file }) => file?.is_offered);
    for (const { path } of offered) {
      for (const covering of [path, ...this.#listAncestors(path)]) excludedPaths.delete(covering);
    }
    for (const { path, file, reason } of unchecked) {
      if (!reason && !file?.is_offered && !this.#isExcluded(path)) excludedPaths.add(path);
    }
  }

  /**
   * Unchecks each file that is new in `items` and has the size of an unchecked file that has left
   * them or an earlier dialog, since it may be that file under another path.
   * @param {Item[]} items
   */
  #excludeRenamedFiles(items) {
    const oldPaths = new Set(this.items.map(({ path }) => path));
    const newPaths = new Set(items.map(({ path }) => path));
    const vanished = [...excludedSizes].filter(([path]) => !newPaths.has(path));
    const sizes = new Set(vanished.map(([, size]) => size));
    for (const [path] of vanished) {
      if (path.startsWith(this.root)) excludedSizes.delete(path);
    }
    for (const { path, file } of items) {
      if (file && !file.is_offered && !oldPaths.has(path) && sizes.has(file.size)) {
        excludedPaths.add(path);
      }
    }
  }

  /** @param {string} path */
  getRelativePath(path) {
    return path.slice(this.root.length).replace(/^[/\\]/, "");
  }

  /** @param {Item} item */
  isChecked(item) {
    const { path, reason } = item;
    if (path === this.root) return !reason;
    const isOffered = !reason || this.includedPaths.has(path);
    return isOffered && !this.#isExcluded(path) && !this.isExcludedCopy(item);
  }

  /**
   * Returns whether `item` is left out only because it has the content of an unchecked file.
   * @param {Item} item
   */
  isExcludedCopy({ path }) {
    return !this.#isExcluded(path) && this.#excludedGroups.has(this.#copyGroups.get(path) ?? -1);
  }

  /** @param {string} path */
  #isExcluded(path) {
    return excludedPaths.has(path) || this.hasExcludedAncestor(path);
  }

  #recordExclusions() {
    for (const { path, file } of this.items) {
      if (file && this.#isExcluded(path)) excludedSizes.set(path, file.size);
      else excludedSizes.delete(path);
    }
    const excluded = [...this.#copyGroups].filter(([path]) => this.#isExcluded(path));
    this.#excludedGroups = new Set(excluded.map(([, index]) => index));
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
      if (reason && PROTECTED_REASONS.includes(reason)) this.#protectedPaths.add(path);
      this.#recordExclusions();
      return Boolean(reason);
    }
    // An option may make the node accept a file that is not included, so it is excluded too.
    if (!this.#protectedPaths.delete(path)) excludedPaths.add(path);
    this.#recordExclusions();
    return this.includedPaths.delete(path);
  }

  listExcludedPaths() {
    return [...this.directories, ...this.items]
      .filter((item) => excludedPaths.has(item.path) || this.isExcludedCopy(item))
      .map(({ path }) => path)
      .filter((path) => path !== this.root);
  }

  /** Call this when the node has stored the exclusions. */
  clearExcludedPaths() {
    for (const path of [this.root, ...this.listExcludedPaths()]) excludedPaths.delete(path);
    this.#recordExclusions();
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
 * What the node offers already comes after what it would accept.
 * @param {Item} item The node sorts the disclosures of its file by their gravity.
 */
function rankItem(item) {
  const gravest = item.file?.disclosures[0];
  if (item.reason === "unreviewed") return -1;
  const offset = item.file?.is_offered ? GROUP_RANK_COUNT : 0;
  if (gravest && isWarning(gravest)) return offset + WARNING_KINDS.indexOf(gravest.kind);
  if (item.reason?.startsWith("withdrawn")) return WARNING_KINDS.length;
  return item.reason ? 2 * GROUP_RANK_COUNT : offset + WARNING_KINDS.length + 1;
}
