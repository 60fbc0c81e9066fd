// Walks a catalog by station, programme and year. No link and no path is in a URL or in storage.

import { IS_DEVICE, sendRequest } from "../lib/api.js";
import { KeyedList, createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { formatPlayingTime, formatSize, sanitizeClaim } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { createIcon } from "../lib/icons.js";
import { Pager } from "../lib/pager.js";
import { downloads } from "../lib/resources.js";
import {
  createButton,
  createEmptyState,
  createField,
  createForm,
  createIconButton,
  createInput,
  createViewHeader,
  describeError,
} from "../lib/widgets.js";
import {
  catalogRequests,
  changeCatalog,
  createCatalogCards,
  listConfirmedCatalogs,
  savedCatalogs,
} from "./browse/catalogs.js";
import { createPublisherMark } from "./notes.js";
import { convertLink, createResultRow } from "./search-result.js";

/** @import { Download, FileInfo } from "../lib/api.js" */
/** @import { Child, Row } from "../lib/dom.js" */
/** @import { IconName } from "../lib/icons.js" */

/** @typedef {{ file_count: number, total_size: number, duration_s: number }} Totals */
/** @typedef {Totals & { kind: "directory", name: string }} DirectoryEntry */
/** @typedef {Totals & { kind: "part", number: number, first_name: string, last_name: string }} PartEntry */
/** @typedef {FileInfo & { kind: "file", directory: string }} FileEntry */
/** @typedef {{ entry: DirectoryEntry | PartEntry | FileEntry, download?: Download }} Item */
/** @typedef {Totals & { link: string, title: string, publisher: string | null, entries: Item["entry"][] }} Listing */
/**
 * @typedef {object} Position A directory of a catalog, or a part of one.
 * @property {string} link
 * @property {string} label
 * @property {string} path
 * @property {number[]} part
 * @property {Position} [parent]
 * @property {number} [offset] The page to which the user returns.
 */

export class BrowseView {
  /** @type {Position | undefined} Without one, the view lists the catalogs. */
  #position;
  /** @type {(Position | undefined)[]} An entry of the browser's history has only an index into this. */
  #visited = [];
  /** @type {Listing | undefined} */
  #listing;
  #requestCount = 0;
  #linkInput = createInput({ required: true });
  #catalogList = createElement("ul", { className: "rows" });
  #introduction = createEmptyState("browse", "browse.none", "browse.noneText");
  #catalogs = createBox(
    "stack",
    createCatalogCards(false),
    this.#catalogList,
    this.#introduction,
    createForm({
      fields: [createField("browse.link", this.#linkInput, { hint: "browse.linkHint" })],
      submitLabel: "browse.open",
      onSubmit: () => this.#openCatalog(this.#linkInput.value),
    }),
  );
  #trail = createElement("div", { className: "trail", role: "group", tabIndex: -1 });
  #totals = createElement("p", { className: "muted", role: "status" });
  #spinner = createBox("spinner");
  #mark = createBox("");
  #saveButton = createButton("browse.save", () => changeCatalog("save", this.#listing?.link ?? ""));
  #refreshButton = createIconButton("browse.refresh", "retry", () => this.#loadListing(true));
  #alert = createElement("div", { className: "error", role: "alert" });
  #list = new KeyedList(getKey, (item) => this.#createRow(item));
  #pager = new Pager(() => this.#renderRows());
  #directory = createBox(
    "stack browse",
    this.#trail,
    this.#mark,
    createBox(
      "cluster summary",
      this.#spinner,
      this.#totals,
      this.#saveButton,
      this.#refreshButton,
    ),
    this.#alert,
    this.#list.element,
    this.#pager.element,
  );
  element = createBox("stack", createViewHeader("nav.browse"), this.#catalogs, this.#directory);

  constructor() {
    this.#trail.ariaLabel = translate("browse.trail");
    this.#directory.hidden = true;
    catalogRequests.addEventListener("open", (event) => {
      this.#openCatalog(/** @type {CustomEvent<string>} */ (event).detail);
    });
    addEventListener("popstate", ({ state }) => {
      if (state?.visitIndex in this.#visited) this.#show(this.#visited[state.visitIndex]);
    });
  }

  /** @param {AbortSignal} signal */
  activate(signal) {
    savedCatalogs.subscribe(() => this.#renderCatalogs(), signal);
    savedCatalogs.refresh();
    downloads.subscribe(() => this.#renderRows(), signal);
  }

  /** @param {string} link */
  #openCatalog(link) {
    const saved = savedCatalogs.value?.find((catalog) => catalog.link === link);
    this.#linkInput.value = "";
    this.#visit({ link, label: saved?.title ?? "…", path: "", part: [] });
  }

  /**
   * Shows `position`, from which the browser's Back button returns to the current one.
   * @param {Position | undefined} position
   */
  #visit(position) {
    if (this.#position) this.#position.offset = this.#pager.offset;
    history.replaceState({ visitIndex: this.#visited.push(this.#position) - 1 }, "");
    history.pushState({ visitIndex: this.#visited.push(position) - 1 }, "");
    this.#show(position);
  }

  /** @param {Position | undefined} position */
  #show(position) {
    this.#position = position;
    this.#catalogs.hidden = Boolean(position);
    this.#directory.hidden = !position;
    void this.#loadListing(false);
    (position ? this.#trail : this.element.closest("main"))?.focus({ preventScroll: true });
    scrollTo(0, 0);
  }

  /** @param {boolean} refresh */
  async #loadListing(refresh) {
    const [position, requestNumber] = [this.#position, ++this.#requestCount];
    this.#setListing(undefined);
    setChildren(this.#alert);
    if (!position) return;
    const { link, path, part } = position;
    setText(this.#totals, translate(path || part.length ? "browse.loading" : "browse.searching"));
    this.#spinner.hidden = false;
    try {
      /** @type {Listing} */
      const listing = await sendRequest("POST", "/api/browse", { link, path, part, refresh });
      if (requestNumber !== this.#requestCount) return;
      if (!position.parent) position.label = listing.title;
      this.#pager.offset = position.offset ?? 0;
      this.#setListing(listing);
    } catch (error) {
      if (requestNumber !== this.#requestCount) return;
      this.#setListing(undefined);
      const retryButton = createButton("browse.retry", () => this.#loadListing(false));
      setChildren(this.#alert, ...describeError(error), retryButton);
    }
  }

  /** @param {Listing | undefined} listing */
  #setListing(listing) {
    this.#listing = listing;
    this.#spinner.hidden = true;
    this.#refreshButton.hidden = !listing;
    setText(this.#totals, listing ? describeTotals(listing) : "");
    setChildren(this.#mark, listing?.publisher && createPublisherMark(listing.publisher));
    this.#mark.hidden = !listing?.publisher;
    this.#renderTrail();
    this.#renderCatalogs();
    this.#renderRows();
  }

  #renderTrail() {
    const steps = [];
    for (let position = this.#position; position; position = position.parent) {
      const target = position;
      const label = createElement("bdi", {}, sanitizeClaim(position.label));
      steps.unshift(
        position === this.#position
          ? createElement("h2", {}, label)
          : createElement("button", { type: "button", onclick: () => this.#visit(target) }, label),
      );
    }
    const onclick = () => this.#visit(undefined);
    const all = createElement("button", { type: "button", onclick }, translate("browse.catalogs"));
    setChildren(this.#trail, all, ...steps);
  }

  #renderCatalogs() {
    const [catalogs, link] = [listConfirmedCatalogs(), this.#listing?.link];
    const rows = catalogs.map(({ link, title }) =>
      createOpeningRow(
        "browse",
        [createElement("span", { className: "row-title" }, sanitizeClaim(title))],
        () => this.#openCatalog(link),
        !IS_DEVICE &&
          createIconButton("browse.remove", "close", () => changeCatalog("remove", link)),
      ),
    );
    setChildren(this.#catalogList, ...rows);
    this.#catalogList.hidden = rows.length === 0;
    this.#introduction.hidden = savedCatalogs.value?.length !== 0;
    this.#saveButton.hidden =
      IS_DEVICE || !link || catalogs.some((catalog) => catalog.link === link);
  }

  #renderRows() {
    const present = downloads.value?.filter(({ state }) => state !== "missing");
    const downloadsByHash = new Map(present?.map((download) => [download.hash, download]));
    const items = this.#pager.selectPage(this.#listing?.entries ?? []).map((entry) => ({
      entry,
      download: entry.kind === "file" ? downloadsByHash.get(entry.hash) : undefined,
    }));
    this.#list.setItems(items);
  }

  /**
   * @param {Item} item
   * @returns {Row<Item>}
   */
  #createRow({ entry }) {
    if (entry.kind === "file") {
      const file = { ...convertLink(entry), ...entry, rank: /** @type {const} */ ("exact") };
      const result = { key: entry.hash, file, isSelected: false };
      const { element, update } = createResultRow(result);
      return { element, update: ({ download }) => update({ ...result, download }) };
    }
    const parent = /** @type {Position} */ (this.#position);
    const { link, path, part } = parent;
    const child =
      entry.kind === "directory"
        ? { label: entry.name, path: `${path}/${entry.name}`, part: [] }
        : { label: describeRange(entry), path, part: [...part, entry.number] };
    const lines = [
      createElement("span", { className: "row-title" }, sanitizeClaim(child.label)),
      createElement("span", { className: "muted" }, describeTotals(entry)),
    ];
    const icon = entry.kind === "directory" ? "directory" : "collection";
    const element = createOpeningRow(icon, lines, () => this.#visit({ link, parent, ...child }));
    return { element, update() {} };
  }
}

/** @param {Item} item */
function getKey({ entry }) {
  if (entry.kind === "file") return `${entry.hash} ${entry.name}`;
  return entry.kind === "part" ? `part ${entry.number}` : `directory ${entry.name}`;
}

/** @param {PartEntry} part */
function describeRange({ first_name, last_name }) {
  return first_name === last_name ? first_name : `${first_name} … ${last_name}`;
}

/** @param {Totals} totals */
function describeTotals({ file_count, total_size, duration_s }) {
  const facts = [
    translate("browse.recordings", { count: file_count }),
    duration_s > 0 && formatPlayingTime(duration_s),
    total_size > 0 && formatSize(total_size),
  ];
  // A line breaks only between the facts.
  return facts.flatMap((fact) => (fact ? fact.replaceAll(" ", "\u00a0") : [])).join(" · ");
}

/**
 * A row that is one button, apart from `action`.
 * @param {IconName} icon
 * @param {Child[]} lines
 * @param {() => void} onclick
 * @param {Child} [action]
 */
function createOpeningRow(icon, lines, onclick, action) {
  const body = createElement("span", { className: "opening-lines" }, ...lines);
  const children = [createIcon(icon), body, createIcon("next")];
  const button = createElement("button", { type: "button", onclick }, ...children);
  return createElement("li", { className: "row opening-row" }, button, action);
}
