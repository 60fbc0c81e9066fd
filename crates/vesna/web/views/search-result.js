// A search result's row, and the orders of the list.

import { createBox, createElement, setChildren } from "../lib/dom.js";
import { compareNames, formatPercent, sanitizeClaim } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import {
  createButton,
  createIconButton,
  createRowElement,
  setButtonLabel,
} from "../lib/widgets.js";
import { showDownload } from "./downloads/show.js";
import { editionPanel } from "./edition.js";
import {
  COLLECTION_SUFFIX,
  createCopyLinkButton,
  createFileLines,
  describeGap,
  formatName,
  startDownloads,
} from "./file.js";
import { createNote, createSignerMark } from "./notes.js";
import { describePlayback } from "./playback.js";
import { isPlayable, playFile, playHeldFile } from "./player.js";

/** @import { Download, FileInfo } from "../lib/api.js" */
/** @import { Child, Row } from "../lib/dom.js" */
/** @import { MessageKey } from "../lib/i18n.js" */
/** @import { IconName } from "../lib/icons.js" */
/** @import { Gap } from "./file.js" */

/**
 * @typedef {object} CollectionClaim
 * @property {number} file_count
 * @property {number} total_size
 * @property {string | null} publisher_key
 * @property {string | null} stable_link
 * @property {"current" | "superseded" | "revoked"} edition_status
 */
/**
 * @typedef {object} Claims
 * @property {string} directory
 * @property {"exact" | "similar" | "partial" | "unconfirmed" | "link"} rank Only the hash and a
 *   name are known of a link.
 * @property {string[]} other_names
 * @property {number} source_count
 * @property {boolean} is_held
 * @property {CollectionClaim | null} collection
 * @property {string | null} publisher
 */
/** @typedef {FileInfo & Claims} Hit */
/**
 * @typedef {object} Result
 * @property {string} key Identifies the row. A file that two series have has two.
 * @property {Hit} file
 * @property {Download} [download]
 * @property {boolean} isSelected
 * @property {Gap | null} [gap]
 * @property {boolean} [isDuplicate]
 */

/**
 * Each is applied to the node's order, which decides ties.
 * @satisfies {Record<string, (left: Hit, right: Hit) => number>}
 */
export const ORDERS = {
  "search.order.match": () => 0,
  "search.order.name": comparePaths,
  "search.order.sources": (left, right) => right.source_count - left.source_count,
  "search.order.size": (left, right) => getTotalSize(right) - getTotalSize(left),
};

/**
 * @param {{ hash: string, name: string | null }} link
 * @returns {Hit}
 */
export function convertLink({ hash, name }) {
  return {
    ...{ hash, name: name ?? "", directory: "", size: NaN, rank: "link", other_names: [] },
    ...{ title: "", artist: "", album: "", date: "", duration_s: 0 },
    ...{ source_count: 0, is_held: false, collection: null, publisher: null },
  };
}

/**
 * Returns whether a result is fetched or will be. A cancelled collection keeps its members listed.
 * @param {Download | undefined} download
 */
export function isRequested(download) {
  return download !== undefined && download.state !== "cancelled";
}

/** @param {Hit} file */
export function getTotalSize(file) {
  return file.collection?.total_size ?? file.size;
}

/**
 * @param {Hit} left
 * @param {Hit} right
 */
function comparePaths(left, right) {
  return compareNames(left.directory, right.directory) || compareNames(left.name, right.name);
}

/**
 * One button leads from the download to its progress, so it keeps the keyboard focus.
 * @param {Result} initial
 * @param {(hash: string, isSelected: boolean, isRange: boolean) => void} [onSelect] Adds a checkbox.
 * @returns {Row<Result>}
 */
export function createResultRow(initial, onSelect) {
  let current = initial;
  const checkbox = createElement("input", {
    type: "checkbox",
    onclick: (event) => onSelect?.(current.file.hash, checkbox.checked, event.shiftKey),
  });
  const lines = createBox("row-lines");
  const button = createButton("search.download", () => selectAction(current).run(), {
    icon: "download",
  });
  const openButton = createIconButton("edition.open", "collection", () =>
    editionPanel.open(current.file.collection?.stable_link ?? current.file.hash),
  );
  const play = () => (isOwnFile(current) ? playHeldFile : playFile)(current.file);
  const playButton = createButton("player.play", play, { icon: "play" });
  const actions = [playButton, button, openButton, createCopyLinkButton(() => current.file)];
  return {
    element: createRowElement(
      onSelect && createElement("label", { className: "row-select" }, checkbox),
      [lines],
      actions,
    ),
    update(result) {
      current = result;
      openButton.hidden = !result.file.name.endsWith(COLLECTION_SUFFIX);
      checkbox.checked = result.isSelected;
      checkbox.ariaLabel = translate("search.select", { name: formatName(result.file) });
      setChildren(lines, ...createLines(result));
      const { label, icon } = selectAction(result);
      setButtonLabel(button, label, icon);
      playButton.hidden = !isPlayable(result.file);
      const isComplete = result.file.is_held || result.download?.state === "completed";
      playButton.classList.toggle("primary", isComplete);
      button.hidden = !playButton.hidden && isOwnFile(result);
    },
  };
}

/**
 * @param {Result} result
 * @returns {Child[]}
 */
function createLines(result) {
  const { file } = result;
  const { collection, directory, other_names, publisher, rank, source_count } = file;
  const title = collection ? file.name.replace(COLLECTION_SUFFIX, "") : file.name;
  const facts = [
    collection && translate("search.collection", { count: collection.file_count }),
    collection?.edition_status === "current" &&
      !publisher &&
      translate(collection.publisher_key ? "search.unknownKey" : "search.unsigned"),
    rank === "link" && translate("search.link"),
    source_count > 0 && translate("search.sources", { count: source_count }),
    describeProgress(result),
    describePlayback(result.download),
  ];
  /** @param {string} text */
  const isolate = (text) => createElement("bdi", {}, sanitizeClaim(text));
  /** @param {string} className @param {...Child} children */
  const createLine = (className, ...children) => createElement("p", { className }, ...children);
  return [
    result.gap && createNote("gap", describeGap(result.gap)),
    publisher && createSignerMark(publisher),
    directory && createLine("muted result-directory", isolate(directory)),
    ...createFileLines(
      { ...file, name: title, size: getTotalSize(file) },
      ...facts.map((fact) => fact || ""),
    ),
    result.isDuplicate && createNote("muted", translate("search.duplicate")),
    ...other_names.map((name) =>
      createLine("muted", translate("search.otherName"), " ", isolate(name)),
    ),
    collection &&
      collection.edition_status !== "current" &&
      createNote("warning", translate(`edition.${collection.edition_status}`)),
    (rank === "partial" || rank === "unconfirmed") && createNote("muted", translate("search.cut")),
  ];
}

/**
 * @param {Result} result
 * @returns {{ label: MessageKey, icon: IconName, run: () => unknown }}
 */
function selectAction({ file, download }) {
  if (download && isRequested(download)) {
    return { label: "search.show", icon: "next", run: () => showDownload(download) };
  }
  return { label: "search.download", icon: "download", run: () => startDownloads([file]) };
}

/** @param {Result} result */
function isOwnFile({ file, download }) {
  return file.is_held && !download;
}

/** @param {Result} result */
function describeProgress({ file, download }) {
  if (!download || download.state === "missing")
    return file.is_held ? translate("search.held") : "";
  const percent = formatPercent(download.size ? download.verified_bytes / download.size : 0);
  return translate(`search.state.${download.state}`, { percent });
}
