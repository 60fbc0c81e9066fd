// Search, and what it has observed. The query is never in a URL or in storage.

import { IS_DEVICE, readStream } from "../lib/api.js";
import { createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { createIcon } from "../lib/icons.js";
import { findLinks } from "../lib/link.js";
import { downloads } from "../lib/resources.js";
import {
  createButton,
  createEmptyState,
  createInput,
  createNotice,
  createViewHeader,
  describeError,
} from "../lib/widgets.js";
import { createCatalogCards, savedCatalogs } from "./browse/catalogs.js";
import { createContinueSection } from "./continue.js";
import { editionPanel } from "./edition.js";
import { createFollowSection } from "./follows.js";
import { createGuide } from "./guide.js";
import { begunDownloads, dropRemovedPlaybacks } from "./playback.js";
import { SearchList } from "./search-list.js";
import { convertLink } from "./search-result.js";

/** @typedef {{ word: string, replacement: string | null }} Suggestion */
/** @typedef {"idle" | "link" | "searching" | "paging" | "confirming" | "complete" | "incomplete" | "offline"} State */

/** The stream stays open for slow routes. */
const SEARCH_TIMEOUT_S = 60;
const OFFLINE_RETRY_INTERVAL_MS = 3000;
const RENDER_INTERVAL_MS = 100;

export class SearchView {
  #query = "";
  /** @type {number | undefined} */
  #searchId;
  /** @type {State} */
  #state = "idle";
  #canContinue = false;
  #controller = new AbortController();
  #renderTimer = 0;
  #input = createInput({
    type: "search",
    ariaLabel: translate("search.label"),
    placeholder: translate("search.placeholder"),
    oninput: () => this.#input.value === "" && this.submitText(""),
  });
  #alert = createElement("div", { className: "error", role: "alert" });
  #offline = createNotice(
    translate("search.offline"),
    " ",
    !IS_DEVICE && createElement("a", { href: "#friends" }, translate("search.offlineLink")),
  );
  #more = createButton("search.continue", () => void this.#runSearch(true));
  #incomplete = createNotice(translate("search.incomplete"));
  #spinner = createBox("spinner");
  #summary = createElement("p", { role: "status" });
  #toolbar = createBox("cluster toolbar", this.#spinner, this.#summary);
  #list = new SearchList();
  #finished = createElement("p", { className: "muted" }, translate("search.finished"));
  #claims = createElement("p", { className: "muted" }, translate("search.claims"));
  #suggestions = createBox("cluster suggestions");
  #noResults = createEmptyState("search", "search.none", "search.noneHint");
  #begun = createContinueSection();
  #catalogs = createCatalogCards(true);
  #follows = IS_DEVICE ? createBox("") : createFollowSection((link) => this.submitText(link));
  #guide = IS_DEVICE ? createBox("") : createGuide();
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
    editionPanel.element,
    this.#offline,
    this.#toolbar,
    this.#incomplete,
    ...this.#list.elements,
    this.#finished,
    this.#claims,
    this.#noResults,
    this.#begun,
    this.#catalogs,
    this.#follows,
    this.#guide,
  );

  constructor() {
    this.#incomplete.classList.add("incomplete");
    this.#incomplete.append(this.#more);
    this.#noResults.append(this.#suggestions);
  }

  /** @param {AbortSignal} signal */
  activate(signal) {
    downloads.subscribe(() => this.#render(), signal);
    downloads.subscribe(dropRemovedPlaybacks, signal);
    begunDownloads.refresh();
    savedCatalogs.refresh();
    this.#render();
  }

  focusInput() {
    this.#input.select();
    this.#input.focus();
  }

  /**
   * Searches for `text`, or shows the recordings that it links to. A link starts no download.
   * @param {string} text
   */
  async submitText(text) {
    this.#input.value = this.#query = text;
    this.#list.clear();
    editionPanel.close();
    if (text.trim()) await this.#runSearch(false);
    else this.#restart("idle");
  }

  /**
   * Shows a link that another program has passed. Looking up a programme's link would mark this
   * user's query at a time that its author has chosen, so that waits for the user.
   * @param {string} text
   */
  async showLink(text) {
    const found = await findLinks(text).catch(() => undefined);
    if (!found?.stable_links?.length) return this.submitText(text);
    this.#input.value = text;
    setChildren(this.#alert, translate("search.linkWaits"));
  }

  /** @param {boolean} isContinuation */
  async #runSearch(isContinuation) {
    const signal = this.#restart(isContinuation ? "paging" : "searching");
    try {
      const { links, stable_links = [] } = await findLinks(this.#query);
      if (signal.aborted) return;
      for (const link of links) this.#list.add(convertLink(link));
      if (stable_links.length > 0) void editionPanel.open(stable_links[0]);
      if (stable_links.length > 1) setChildren(this.#alert, translate("search.severalStableLinks"));
      if (links.length + stable_links.length > 0) this.#state = "link";
      else await this.#readUpdates(isContinuation, signal);
    } catch (error) {
      if (signal.aborted) return;
      this.#state = this.#list.count > 0 ? "incomplete" : "idle";
      setChildren(this.#alert, ...describeError(error));
    }
    this.#render();
  }

  /**
   * @param {boolean} more
   * @param {AbortSignal} signal
   * @param {boolean} hasOldRows Whether the list is that of an attempt which went offline.
   * @returns {Promise<void>}
   */
  async #readUpdates(more, signal, hasOldRows = false) {
    const search_id = more ? this.#searchId : undefined;
    const body = {
      query: this.#query,
      timeout_s: SEARCH_TIMEOUT_S,
      progress: true,
      more,
      search_id,
    };
    const request = new AbortController();
    const requestSignal = AbortSignal.any([signal, request.signal]);
    for await (const update of readStream("/api/search", body, requestSignal)) {
      if (signal.aborted) return;
      if (hasOldRows && update.state === "offline") break;
      // A new search orders only its own results, and Download all would omit the earlier rows.
      if (hasOldRows) this.#list.clear();
      hasOldRows = false;
      if ("hash" in update) {
        this.#list.add(update);
      } else {
        this.#state = update.state;
        this.#searchId = update.search_id;
        this.#list.setOrder(update.order);
        this.#canContinue = update.can_continue;
        setChildren(this.#suggestions, ...update.suggestions.map(this.#createSuggestion, this));
      }
      this.#renderTimer ||= setTimeout(() => this.#render(), RENDER_INTERVAL_MS);
      // All tabs share six connections, and the wipe needs one. So a search holds none while it waits.
      if (update.state === "offline") break;
    }
    request.abort();
    if (signal.aborted) return;
    if (this.#state === "offline") {
      do await new Promise((resolve) => setTimeout(resolve, OFFLINE_RETRY_INTERVAL_MS));
      while (document.hidden && !signal.aborted);
      if (signal.aborted) return;
      await this.#readUpdates(more, signal, !more);
    } else if (this.#isWaiting()) this.#state = "incomplete";
  }

  /** @param {Suggestion} suggestion */
  #createSuggestion({ word, replacement }) {
    const label = replacement
      ? translate("search.replace", { word, replacement: sanitizeText(replacement) })
      : translate("search.drop", { word });
    const onclick = () => this.submitText(replaceWord(this.#query, word, replacement ?? ""));
    return createElement("button", { type: "button", className: "button", onclick }, label);
  }

  /**
   * Stops reading the running search, and returns the signal of the next one.
   * @param {State} state
   */
  #restart(state) {
    this.#controller.abort();
    this.#controller = new AbortController();
    this.#state = state;
    this.#canContinue = false;
    setChildren(this.#alert);
    setChildren(this.#suggestions);
    this.#render();
    return this.#controller.signal;
  }

  #isWaiting() {
    return ["searching", "paging", "confirming"].includes(this.#state);
  }

  #render() {
    clearTimeout(this.#renderTimer);
    this.#renderTimer = 0;
    const { count, isFull } = this.#list;
    const [state, isWaiting] = [this.#state, this.#isWaiting()];
    this.#list.isSearching = isWaiting;
    this.#list.render(isWaiting);

    const found = translate("search.found", { count });
    const progress =
      count > 0 ? `${found} · ${translate("search.more")}` : translate("search.wait");
    setText(this.#summary, isWaiting ? progress : found);
    this.#spinner.hidden = !isWaiting;
    this.#toolbar.hidden = !isWaiting && (state === "link" || count === 0);
    this.#offline.hidden = state !== "offline";
    this.#incomplete.hidden = state !== "incomplete" && !isFull;
    this.#more.hidden = !this.#canContinue || isFull;
    this.#finished.hidden = state !== "complete" || count === 0 || isFull;
    this.#claims.hidden = count === 0 || state === "link";
    this.#noResults.hidden = state !== "complete" || count > 0;
    for (const section of [this.#begun, this.#catalogs, this.#follows, this.#guide]) {
      section.hidden = state !== "idle";
    }
  }
}

/**
 * Replaces the first whole `word` in `query`. The node reports words without their diacritics.
 * @param {string} query
 * @param {string} word
 * @param {string} replacement
 */
function replaceWord(query, word, replacement) {
  /** @param {string} text */
  const fold = (text) =>
    text
      .normalize("NFKD")
      .replace(/(?<![иИ])\p{M}/gu, "")
      .normalize();
  const escaped = fold(word).replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");
  const pattern = new RegExp(`(?<![\\p{L}\\p{N}])${escaped}(?![\\p{L}\\p{N}])`, "u");
  const text = pattern.test(query) ? query : fold(query);
  const changed = text.replace(pattern.test(text) ? pattern : fold(word), () => replacement);
  return changed.replace(/\s+/g, " ").trim();
}
