// Search, with hits grouped by hash. The query is never in a URL or in the browser's storage.

import { readStream } from "../lib/api.js";
import { KeyedList, createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { formatPercent } from "../lib/format.js";
import { LANGUAGE, translate } from "../lib/i18n.js";
import { createIcon } from "../lib/icons.js";
import { findLinks } from "../lib/link.js";
import { Pager } from "../lib/pager.js";
import { downloads, status } from "../lib/resources.js";
import {
  createButton,
  createEmptyState,
  createInput,
  createNotice,
  createRowElement,
  createViewHeader,
  describeError,
  setButtonLabel,
} from "../lib/widgets.js";
import { createCopyLinkButton, createFileLines, startDownloads } from "./file.js";
import { createGuide } from "./guide.js";
import { isPlayable, playFile } from "./player.js";

/** @import { Download, Hit } from "../lib/api.js" */
/** @import { Row } from "../lib/dom.js" */
/** @import { MessageKey } from "../lib/i18n.js" */
/** @import { IconName } from "../lib/icons.js" */

/**
 * `source_count` is 0 for a link, of which only the hash and a label are known.
 * @typedef {{ file: Hit, download?: Download }} Result
 */

/** Most hits arrive within 10 s; the rest of the time is for slow routes. */
const SEARCH_TIMEOUT_S = 20;
const RENDER_INTERVAL_MS = 100;
/** Bounds what strangers can make the page store. */
const MAX_RESULT_COUNT = 5000;

const COLLATOR = new Intl.Collator(LANGUAGE, { numeric: true });
const UNKNOWN_FILE = {
  size: NaN,
  title: "",
  artist: "",
  album: "",
  date: "",
  duration_s: 0,
  source_count: 0,
  is_held: false,
};

/**
 * The first is the default, because it never moves a row from under the pointer.
 * @satisfies {Record<string, (left: Hit, right: Hit) => number>}
 */
const ORDERS = {
  "search.order.arrival": () => 0,
  "search.order.sources": (left, right) => right.source_count - left.source_count,
  "search.order.name": (left, right) => COLLATOR.compare(left.name, right.name),
  "search.order.size": (left, right) => right.size - left.size,
};

export class SearchView {
  /** @type {Map<string, Hit>} */
  #results = new Map();
  /** @type {"idle" | "searching" | "finished" | "link"} */
  #phase = "idle";
  #controller = new AbortController();
  #renderTimer = 0;
  #input = createInput({
    type: "search",
    ariaLabel: translate("search.label"),
    placeholder: translate("search.placeholder"),
    oninput: () => this.#input.value === "" && this.#reset("idle"),
  });
  #order = createElement(
    "select",
    { ariaLabel: translate("search.order"), onchange: () => this.#render() },
    ...getOrderKeys().map((key) => new Option(translate(key))),
  );
  #alert = createElement("div", { className: "error", role: "alert" });
  #offline = createNotice(
    translate("search.offline"),
    " ",
    createElement("a", { href: "#friends" }, translate("search.offlineLink")),
  );
  #spinner = createBox("spinner");
  #summary = createElement("p", { role: "status" });
  #toolbar = createBox("cluster toolbar", this.#spinner, this.#summary, this.#order);
  #guide = createGuide();
  #noResults = createEmptyState("search", "search.none", "search.noneHint");
  #list = new KeyedList(({ file }) => file.hash, createResultRow);
  #pager = new Pager(() => this.#render());
  element = createBox(
    "stack",
    createViewHeader("nav.search"),
    createElement(
      "form",
      {
        className: "search-form",
        role: "search",
        onsubmit: (event) => {
          event.preventDefault();
          void this.submitText(this.#input.value);
        },
      },
      createIcon("search"),
      this.#input,
      createElement("button", { className: "button primary" }, translate("search.submit")),
    ),
    this.#alert,
    this.#offline,
    this.#toolbar,
    this.#list.element,
    this.#pager.element,
    this.#noResults,
    this.#guide,
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    downloads.subscribe(() => this.#render(), signal);
    status.subscribe(() => this.#render(), signal);
    this.#render();
  }

  focusInput() {
    this.#input.select();
    this.#input.focus();
  }

  /**
   * Searches for `text`, or shows the recording that it links to. A link starts no download.
   * @param {string} text
   */
  async submitText(text) {
    this.#input.value = text;
    const signal = this.#reset(text.trim() ? "searching" : "idle");
    if (this.#phase === "idle") return;
    try {
      const links = await findLinks(text);
      if (signal.aborted) return;
      for (const { hash, name } of links) {
        this.#results.set(hash, { ...UNKNOWN_FILE, hash, name: name ?? "" });
      }
      if (links.length === 0) await this.#runSearch(text, signal);
      if (!signal.aborted) this.#phase = links.length > 0 ? "link" : "finished";
    } catch (error) {
      if (signal.aborted) return;
      this.#phase = "idle";
      setChildren(this.#alert, ...describeError(error));
    }
    this.#render();
  }

  /**
   * @param {string} query
   * @param {AbortSignal} signal
   */
  async #runSearch(query, signal) {
    const body = { query, timeout_s: SEARCH_TIMEOUT_S };
    for await (const file of readStream("/api/search", body, signal)) {
      if (signal.aborted) return;
      if (this.#results.size < MAX_RESULT_COUNT || this.#results.has(file.hash)) {
        this.#results.set(file.hash, file);
      }
      this.#renderTimer ||= setTimeout(() => this.#render(), RENDER_INTERVAL_MS);
    }
  }

  /**
   * Stops the running search, discards its results, and returns the signal of the next one.
   * @param {"idle" | "searching" | "link"} phase
   */
  #reset(phase) {
    this.#controller.abort();
    this.#controller = new AbortController();
    this.#results.clear();
    this.#phase = phase;
    setChildren(this.#alert);
    this.#render();
    return this.#controller.signal;
  }

  #render() {
    clearTimeout(this.#renderTimer);
    this.#renderTimer = 0;
    const count = this.#results.size;
    const isSearching = this.#phase === "searching";
    const compare = ORDERS[getOrderKeys()[this.#order.selectedIndex]];
    const downloadsByHash = new Map(
      downloads.value?.filter(({ state }) => state !== "missing").map((item) => [item.hash, item]),
    );
    const page = this.#pager.selectPage([...this.#results.values()].sort(compare));
    this.#list.setItems(page.map((file) => ({ file, download: downloadsByHash.get(file.hash) })));

    const found = translate("search.found", { count });
    const progress =
      count > 0 ? `${found} · ${translate("search.more")}` : translate("search.wait");
    setText(this.#summary, isSearching ? progress : found);
    this.#spinner.hidden = !isSearching;
    this.#order.hidden = count < 2;
    this.#toolbar.hidden = !isSearching && (this.#phase === "link" || count === 0);
    this.#noResults.hidden = this.#phase !== "finished" || count > 0;
    this.#guide.hidden = this.#phase !== "idle";
    const isGuideShown = this.#phase === "idle" && status.value?.friend_count === 0;
    this.#offline.hidden = status.value?.online_friend_count !== 0 || isGuideShown;
  }
}

function getOrderKeys() {
  return /** @type {(keyof typeof ORDERS)[]} */ (Object.keys(ORDERS));
}

/**
 * One button leads from download through progress to playback, so it keeps the keyboard focus.
 * @param {Result} initial
 * @returns {Row<Result>}
 */
function createResultRow(initial) {
  let current = initial;
  const lines = createBox("row-lines");
  const button = createButton("search.download", () => selectAction(current).run(), {
    icon: "download",
  });
  const actions = [button, createCopyLinkButton(() => current.file)];
  return {
    element: createRowElement(undefined, [lines], actions),
    update(result) {
      current = result;
      const count = result.file.source_count;
      const origin = translate(count > 0 ? "search.sources" : "search.link", { count });
      setChildren(lines, ...createFileLines(result.file, origin, describeProgress(result)));
      const { label, icon } = selectAction(result);
      setButtonLabel(button, label, icon);
      button.classList.toggle("primary", icon === "play");
    },
  };
}

/**
 * @param {Result} result
 * @returns {{ label: MessageKey, icon: IconName, run: () => unknown }}
 */
function selectAction({ file, download }) {
  if ((file.is_held || download?.state === "completed") && isPlayable(file)) {
    return { label: "player.play", icon: "play", run: () => playFile(file) };
  }
  if (download) {
    return { label: "search.show", icon: "next", run: () => (location.hash = "downloads") };
  }
  return { label: "search.download", icon: "download", run: () => startDownloads([file]) };
}

/** @param {Result} result */
function describeProgress({ file, download }) {
  if (!download || download.state === "missing")
    return file.is_held ? translate("search.held") : "";
  const percent = formatPercent(download.size ? download.verified_bytes / download.size : 0);
  return translate(`search.state.${download.state}`, { percent });
}
