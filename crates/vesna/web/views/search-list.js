// The list of results: its order, its pages, and downloading several of them.

import { isContentAbsent } from "../lib/api.js";
import { KeyedList, createBox, createElement, setText } from "../lib/dom.js";
import { formatSize } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { Pager } from "../lib/pager.js";
import { downloads } from "../lib/resources.js";
import { createButton, setButtonLabel, showToast } from "../lib/widgets.js";
import { startDownloads } from "./file.js";
import { ORDERS, createResultRow, getTotalSize, isRequested } from "./search-result.js";

/** @import { Download } from "../lib/api.js" */
/** @import { Hit, Result } from "./search-result.js" */
/**
 * @typedef {object} Position
 * @property {string} hash
 * @property {import("./file.js").Gap | null} gap
 * @property {boolean} is_in_download_all
 * @property {boolean} is_duplicate
 * @property {{ directory: string, name: string } | null} alias
 */

/** Bounds what strangers can make the page store. */
const MAX_RESULT_COUNT = 5000;

const ORDER_KEYS = /** @type {(keyof typeof ORDERS)[]} */ (Object.keys(ORDERS));

export class SearchList {
  /** Whether a result was left out. */
  isFull = false;
  /** Disables "Download all", which would omit the results that have yet to arrive. */
  isSearching = false;
  /** @type {Map<string, Hit>} In the order in which they are displayed. */
  #results = new Map();
  /** @type {Map<string, Position & { index: number }>} The newest results have none yet. */
  #positions = new Map();
  /** @type {(Position & { index: number })[]} The further rows of results that several series have. */
  #aliases = [];
  /** @type {Set<string>} */
  #selection = new Set();
  #lastClickedHash = "";
  /** @type {Map<string, Download>} */
  #downloads = new Map();
  /** @type {Set<string>} The held results that had a completed download at the last rendering. */
  #downloadedHashes = new Set();
  #selectAll = createElement("input", {
    type: "checkbox",
    ariaLabel: translate("search.selectAll"),
    onchange: () => this.#setSelected([...this.#results.keys()], this.#selectAll.checked),
  });
  #download = createButton("search.downloadAll", () => this.#downloadTargets(), {
    icon: "download",
  });
  #amount = createElement("span", { className: "muted" });
  #order = createElement(
    "select",
    { ariaLabel: translate("search.order"), onchange: () => this.render() },
    ...ORDER_KEYS.map((key) => new Option(translate(key))),
  );
  #toolbar = createBox(
    "cluster result-toolbar",
    createElement("label", { className: "row-select" }, this.#selectAll),
    this.#download,
    this.#amount,
    this.#order,
  );
  /** @type {KeyedList<Result>} */
  #list = new KeyedList(
    ({ key }) => key,
    (result) => createResultRow(result, this.#handleSelect.bind(this)),
  );
  #pager = new Pager(() => this.render());
  elements = [this.#toolbar, this.#list.element, this.#pager.element];

  constructor() {
    this.#list.element.classList.add("search-results");
  }

  get count() {
    return this.#results.size;
  }

  clear() {
    this.#results.clear();
    this.setOrder([]);
    this.#selection.clear();
    this.#pager.offset = 0;
    this.isFull = false;
  }

  /** @param {Hit} file A new result, or a newer version of one. */
  add(file) {
    if (this.count < MAX_RESULT_COUNT || this.#results.has(file.hash)) {
      this.#results.set(file.hash, file);
    } else {
      this.isFull = true;
    }
  }

  /** @param {Position[]} order */
  setOrder(order) {
    const rows = order.map((row, index) => ({ ...row, index }));
    this.#positions = new Map(rows.filter((row) => !row.alias).map((row) => [row.hash, row]));
    this.#aliases = rows.filter((row) => row.alias);
  }

  /** @param {boolean} isGrowing While results arrive, no row moves from under the pointer. */
  render(isGrowing = false) {
    const files = [...this.#results.values()];
    if (!isGrowing || !this.#list.element.matches(":hover")) {
      /** @param {Hit} file */
      const getIndex = ({ hash }) => this.#positions.get(hash)?.index ?? Number.MAX_VALUE;
      files.sort((left, right) => getIndex(left) - getIndex(right));
      files.sort(ORDERS[ORDER_KEYS[this.#order.selectedIndex]]);
      this.#results = new Map(files.map((file) => [file.hash, file]));
    }
    const present = downloads.value?.filter(({ state }) => state !== "missing");
    this.#downloads = new Map(present?.map((download) => [download.hash, download]));
    this.#checkDownloadedFiles(files);
    const showsSeries = !this.isSearching && this.#order.selectedIndex === 0;
    const rows = showsSeries
      ? this.#listSeriesRows(files)
      : files.map((file) => ({ file, position: undefined }));
    this.#list.setItems(
      this.#pager.selectPage(rows).map(({ file, position }) => ({
        key: JSON.stringify([file.hash, position?.alias ?? null]),
        file,
        download: this.#downloads.get(file.hash),
        isSelected: this.#selection.has(file.hash),
        gap: position?.gap,
        isDuplicate: position?.is_duplicate,
      })),
    );

    const targets = this.#listTargets();
    const hasSelection = this.#selection.size > 0;
    this.#toolbar.hidden = this.count < 2;
    this.#selectAll.checked = hasSelection && this.#selection.size === this.count;
    this.#selectAll.indeterminate = hasSelection && !this.#selectAll.checked;
    setButtonLabel(
      this.#download,
      hasSelection ? "search.downloadSelected" : "search.downloadAll",
      "download",
    );
    this.#download.disabled = targets.length === 0 || (this.isSearching && !hasSelection);
    const size = targets.reduce((sum, file) => sum + getTotalSize(file), 0);
    const amounts = [
      translate("search.targets", { count: targets.length }),
      size > 0 && formatSize(size),
    ];
    setText(this.#amount, targets.length > 0 ? amounts.filter(Boolean).join(" · ") : "");
  }

  /**
   * Returns the rows of `files` with their positions, and their aliases between them.
   * @param {Hit[]} files
   */
  #listSeriesRows(files) {
    const rows = files.map((file) => ({ file, position: this.#positions.get(file.hash) }));
    for (const position of this.#aliases) {
      const file = this.#results.get(position.hash);
      if (file) rows.push({ file: { ...file, ...position.alias, other_names: [] }, position });
    }
    /** @param {(typeof rows)[number]} row */
    const getIndex = ({ position }) => position?.index ?? Number.MAX_VALUE;
    return this.#aliases.length > 0
      ? rows.sort((left, right) => getIndex(left) - getIndex(right))
      : rows;
  }

  /**
   * Asks the node about each held result whose download has left the list: the file may remain.
   * @param {Hit[]} files
   */
  #checkDownloadedFiles(files) {
    const previousHashes = this.#downloadedHashes;
    this.#downloadedHashes = new Set();
    for (const { hash } of files.filter((file) => file.is_held)) {
      if (this.#downloads.get(hash)?.state === "completed") this.#downloadedHashes.add(hash);
      else if (previousHashes.has(hash)) void this.#checkHeldFile(hash);
    }
  }

  /** @param {string} hash */
  async #checkHeldFile(hash) {
    const file = (await isContentAbsent(hash)) && this.#results.get(hash);
    if (!file) return;
    this.#results.set(hash, { ...file, is_held: false });
    this.render(true);
  }

  /** Returns what the toolbar's button downloads. */
  #listTargets() {
    /** @param {Hit} file */
    const isTarget = (file) =>
      this.#selection.size > 0
        ? this.#selection.has(file.hash)
        : (this.#positions.get(file.hash)?.is_in_download_all ?? file.rank === "link");
    return [...this.#results.values()].filter(
      (file) => isTarget(file) && !file.is_held && !isRequested(this.#downloads.get(file.hash)),
    );
  }

  async #downloadTargets() {
    const targets = this.#listTargets();
    await startDownloads(targets);
    showToast(translate("search.started", { count: targets.length }));
    this.#setSelected([...this.#selection], false);
  }

  /**
   * @param {string} hash
   * @param {boolean} isSelected
   * @param {boolean} isRange Whether the rows since the previous click change too.
   */
  #handleSelect(hash, isSelected, isRange) {
    const hashes = [...this.#results.keys()];
    const anchor =
      isRange && this.#results.has(this.#lastClickedHash) ? this.#lastClickedHash : hash;
    const indexes = [hashes.indexOf(anchor), hashes.indexOf(hash)];
    this.#lastClickedHash = hash;
    this.#setSelected(hashes.slice(Math.min(...indexes), Math.max(...indexes) + 1), isSelected);
  }

  /**
   * @param {string[]} hashes
   * @param {boolean} isSelected
   */
  #setSelected(hashes, isSelected) {
    for (const hash of hashes) {
      if (isSelected) this.#selection.add(hash);
      else this.#selection.delete(hash);
    }
    this.render(true);
  }
}
