// The download list, with its filter, its order and the commands on many downloads.

import { ApiError, IS_DEVICE, sendRequest } from "../lib/api.js";
import { KeyedList, createBox, createElement, setText } from "../lib/dom.js";
import { translate } from "../lib/i18n.js";
import { Pager } from "../lib/pager.js";
import { downloads } from "../lib/resources.js";
import {
  createButton,
  createEmptyState,
  createInput,
  createViewHeader,
  setButtonLabel,
} from "../lib/widgets.js";
import { clearedDownloads, confirmCancel, sendCommand } from "./downloads/commands.js";
import { confirmDelete } from "./downloads/delete.js";
import { ORDERS, groupDownloads, hasEnded, isFinished } from "./downloads/list.js";
import { createDownloadRow } from "./downloads/row.js";
import { takeFilter } from "./downloads/show.js";
import { openImportDialog } from "./export.js";

/** @import { Download } from "../lib/api.js" */
/** @import { Group, Order } from "./downloads/list.js" */
/** @import { MessageKey } from "../lib/i18n.js" */
/**
 * A command on the downloads of a section that match the filter and `applies`.
 * @typedef {object} BulkCommand
 * @property {MessageKey} label
 * @property {(download: Download) => boolean} applies
 * @property {(targets: Download[]) => unknown} run
 */

export class DownloadsView {
  #unfinished = new DownloadSection("downloads.unfinished", [
    {
      label: "downloads.pauseAll",
      applies: ({ state }) => state === "running",
      run: (targets) => sendCommand("pause", targets),
    },
    {
      label: "downloads.resumeAll",
      applies: ({ state }) => state === "paused" || state === "failed",
      run: (targets) => sendCommand("resume", targets),
    },
    { label: "downloads.cancelAll", applies: () => true, run: confirmCancel },
  ]);
  #completed = new DownloadSection("downloads.completed", [
    {
      label: "downloads.clear",
      applies: isFinished,
      run: (targets) => sendCommand("cancel", targets),
    },
    { label: "downloads.deleteAll", applies: isFinished, run: confirmDelete },
  ]);
  #cleared = new DownloadSection("downloads.cleared", [
    { label: "downloads.deleteAll", applies: () => true, run: confirmDelete },
  ]);
  #showsCleared = false;
  #clearedButton = createButton("downloads.showCleared", () => this.#toggleCleared(), {
    variant: "inline",
  });
  /** What the node has found for the filter. `key` identifies the filter and the list. */
  #found = { key: "", ids: new Set() };
  #filter = createInput({
    type: "search",
    ariaLabel: translate("downloads.filter"),
    placeholder: translate("downloads.filterPlaceholder"),
    oninput: () => this.#changeFilter(),
  });
  #order = createElement(
    "select",
    { ariaLabel: translate("downloads.order"), onchange: () => this.#changeSelection() },
    ...ORDERS.map((order) => new Option(translate(`downloads.order.${order}`), order)),
  );
  #toolbar = createBox("cluster downloads-toolbar", this.#filter, this.#order);
  #noMatch = createElement("p", { className: "muted" }, translate("downloads.noMatch"));
  #empty = createEmptyState("download", "downloads.none", "downloads.noneHint");
  element = createBox(
    "stack",
    createViewHeader("nav.downloads", this.#toolbar),
    this.#unfinished.element,
    this.#completed.element,
    this.#empty,
    this.#cleared.element,
    this.#noMatch,
    createBox(
      "cluster",
      !IS_DEVICE && createButton("disk.import", openImportDialog, { icon: "directory" }),
      this.#clearedButton,
    ),
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    this.#filter.value = takeFilter();
    this.#changeFilter();
    this.#empty.hidden = this.#noMatch.hidden = true;
    downloads.subscribe(() => this.#render(), signal);
    if (!IS_DEVICE) clearedDownloads.subscribe(() => downloads.value && this.#render(), signal);
  }

  #toggleCleared() {
    this.#showsCleared = !this.#showsCleared;
    this.#render();
  }

  #changeFilter() {
    this.#found = { key: "", ids: new Set() };
    this.#changeSelection();
  }

  /**
   * Asks the node which downloads a search for the filter would find, if that may have changed.
   * @param {Download[]} list
   */
  async #findDownloads(list) {
    const filter = this.#filter.value.trim();
    const key = JSON.stringify([filter, list.length, list.filter(isFinished).length]);
    if (IS_DEVICE || !filter || key === this.#found.key) return;
    this.#found.key = key;
    try {
      /** @type {{ downloads: Download[] }} */
      const found = await sendRequest("POST", "/api/downloads/find", { filter });
      if (key !== this.#found.key) return;
      this.#found.ids = new Set(found.downloads.map(({ id }) => id));
      this.#render();
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      this.#found.key = "";
    }
  }

  #changeSelection() {
    this.#unfinished.showFirstPage();
    this.#completed.showFirstPage();
    this.#cleared.showFirstPage();
    this.#render();
  }

  #render() {
    const list = downloads.value ?? [];
    const order = /** @type {Order} */ (this.#order.value);
    void this.#findDownloads(list);
    const groups = groupDownloads(list, this.#filter.value, order, this.#found.ids);
    const completed = groups.filter(({ download }) => isFinished(download));
    this.#unfinished.setGroups(groups.filter(({ download }) => !isFinished(download)));
    this.#completed.setGroups(order === "time" ? completed.reverse() : completed);

    // A filter finds the cleared files too.
    const cleared = clearedDownloads.value ?? [];
    const hasFilter = this.#filter.value.trim() !== "";
    const shown = this.#showsCleared || hasFilter ? cleared : [];
    const clearedOrder = order === "time" ? "name" : order;
    const clearedGroups = groupDownloads(shown, this.#filter.value, clearedOrder, this.#found.ids);
    this.#cleared.setGroups(clearedGroups);
    this.#clearedButton.hidden = cleared.length === 0 || hasFilter;
    setButtonLabel(
      this.#clearedButton,
      this.#showsCleared ? "downloads.hideCleared" : "downloads.showCleared",
    );
    const isEmpty = list.length + shown.length === 0;
    this.#toolbar.hidden = list.length + cleared.length === 0;
    this.#noMatch.hidden = isEmpty || groups.length + clearedGroups.length > 0;
    this.#empty.hidden = !isEmpty;
  }
}

class DownloadSection {
  /** @type {Group[]} */
  #groups = [];
  #title;
  #buttons;
  #heading = createElement("h2", {});
  #list = new KeyedList(
    // A row's buttons depend on these fields.
    (/** @type {import("./downloads/row.js").DownloadItem} */ item) =>
      JSON.stringify([
        item.id,
        hasEnded(item) && item.state,
        item.presence,
        Boolean(item.collection),
        item.collection?.is_emptied,
      ]),
    (item) => createDownloadRow(item, () => this.#toggleMembers(item.id)),
  );
  #pager = new Pager(() => this.setGroups(this.#groups));
  /**
   * The collections whose files are listed. It is shared, since a collection changes sections.
   * @type {Set<number>}
   */
  static #expandedIds = new Set();

  /**
   * @param {"downloads.unfinished" | "downloads.completed" | "downloads.cleared"} title
   * @param {BulkCommand[]} commands
   */
  constructor(title, commands) {
    this.#title = title;
    this.#buttons = (IS_DEVICE ? [] : commands).map(({ label, applies, run }) => ({
      applies,
      element: createButton(label, () => run(this.#listTargets().filter(applies))),
    }));
    this.element = createElement(
      "section",
      { className: "stack list-section", hidden: true },
      createBox(
        "cluster spread",
        this.#heading,
        createBox("cluster", ...this.#buttons.map(({ element }) => element)),
      ),
      this.#list.element,
      this.#pager.element,
    );
  }

  showFirstPage() {
    this.#pager.offset = 0;
  }

  /** @param {Group[]} groups */
  setGroups(groups) {
    this.#groups = groups;
    const items = groups.flatMap(({ download, members, isPartialMatch }) => {
      const isExpanded = isPartialMatch || DownloadSection.#expandedIds.has(download.id);
      return [{ ...download, isExpanded }, ...(isExpanded ? members : [])];
    });
    setText(this.#heading, translate(this.#title, { count: groups.length }));
    this.#list.setItems(this.#pager.selectPage(items));
    const targets = this.#listTargets();
    for (const { element, applies } of this.#buttons) element.hidden = !targets.some(applies);
    this.element.hidden = groups.length === 0;
  }

  /** Of a collection that matches through some of its files, only those are targets. */
  #listTargets() {
    return this.#groups.flatMap(({ download, members, isPartialMatch }) =>
      isPartialMatch
        ? members.filter((member) => isFinished(member) === isFinished(download))
        : [download],
    );
  }

  /** @param {number} id */
  #toggleMembers(id) {
    if (!DownloadSection.#expandedIds.delete(id)) DownloadSection.#expandedIds.add(id);
    this.setGroups(this.#groups);
  }
}
