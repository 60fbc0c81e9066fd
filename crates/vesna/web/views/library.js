// The shared files. The node filters and pages them, so the page never holds the whole library.

import { KeyedList, createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { formatDate, sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { Pager } from "../lib/pager.js";
import {
  createButton,
  createEmptyState,
  createIconButton,
  createInput,
  createRowElement,
  createViewHeader,
  describeError,
} from "../lib/widgets.js";
import { DepositCard } from "./deposits/own.js";
import { StoredDeposits } from "./deposits/stored.js";
import { createCopyLinkButton, createFileLines } from "./file.js";
import { createCollectionList } from "./library/collections.js";
import { openShareDialog } from "./library/preview.js";
import { openPublishersDialog } from "./library/publishers.js";
import { confirmWithdrawal, createShareList } from "./library/shares.js";
import { library } from "./library/state.js";
import { isPlayable, playHeldFile } from "./player.js";

/** @import { FileInfo } from "../lib/api.js" */
/** @import { Row } from "../lib/dom.js" */

/** @typedef {{ kind: "by_name" | "by_hash", until_unix_s?: number }} Offer */
/** @typedef {FileInfo & { path: string, directory: string, offer: Offer }} LibraryFile */

const FILTER_DEBOUNCE_MS = 150;

/** The offer of a download ends by the clock, which changes no revision. */
const MAX_PAGE_AGE_MS = 15_000;

export class LibraryView {
  #filterTimer = 0;
  #deposit = new DepositCard();
  #storedDeposits = new StoredDeposits();
  #shareList = createShareList();
  #collectionList = createCollectionList();
  #collections = createElement(
    "section",
    { className: "stack list-section", hidden: true },
    createElement("h2", {}, translate("collections.heading")),
    this.#collectionList.element,
  );
  #fileList = new KeyedList((file) => JSON.stringify(file), createFileRow);
  #pager = new Pager(() => this.#loadPage());
  #heading = createElement("h2", { ariaLive: "polite" });
  #alert = createElement("div", { className: "error", role: "alert" });
  #noMatch = createElement("p", { className: "muted", hidden: true }, translate("library.noMatch"));
  #filter = createInput({
    type: "search",
    ariaLabel: translate("library.filter"),
    placeholder: translate("library.filter"),
    oninput: () => {
      clearTimeout(this.#filterTimer);
      this.#pager.offset = 0;
      this.#filterTimer = setTimeout(() => this.#loadPage(), FILTER_DEBOUNCE_MS);
    },
  });
  #files = createElement(
    "section",
    { className: "stack list-section", hidden: true },
    createBox("cluster spread library-toolbar", this.#heading, this.#filter),
    this.#alert,
    this.#noMatch,
    this.#fileList.element,
    this.#pager.element,
  );
  #empty = createEmptyState("library", "library.none", "library.noneHint");
  element = createBox(
    "stack",
    createViewHeader(
      "nav.library",
      createButton("publishers.title", openPublishersDialog, { icon: "shield" }),
      createButton("shares.add", openShareDialog, { icon: "plus", variant: "primary" }),
    ),
    this.#deposit.element,
    this.#storedDeposits.element,
    this.#shareList.element,
    this.#collections,
    this.#files,
    this.#empty,
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    let loaded = { revision: -1, time: 0 };
    this.#empty.hidden = true;
    this.#deposit.activate(signal);
    this.#storedDeposits.activate(signal);
    library.subscribe(({ shares, collections, revision }) => {
      this.#shareList.setItems(shares);
      this.#collectionList.setItems(collections);
      this.#collections.hidden = collections.length === 0;
      if (revision === loaded.revision && Date.now() - loaded.time < MAX_PAGE_AGE_MS) return;
      loaded = { revision, time: Date.now() };
      void this.#loadPage();
    }, signal);
  }

  async #loadPage() {
    const query = this.#filter.value.trim();
    try {
      /** @type {{ total_count: number, files: LibraryFile[] } | undefined} */
      const page = await this.#pager.fetchPage("/api/library", { query });
      if (!page) return;
      const { total_count: total, files } = page;
      setChildren(this.#alert);
      setText(this.#heading, translate("library.files", { count: total }));
      this.#fileList.setItems(files);
      this.#noMatch.hidden = total > 0;
      this.#files.hidden = total === 0 && !query;
      this.#empty.hidden = !this.#files.hidden;
    } catch (error) {
      setChildren(this.#alert, ...describeError(error));
    }
  }
}

/**
 * A row never changes, because its key is the whole of `file`.
 * @param {LibraryFile} file
 * @returns {Row<LibraryFile>}
 */
function createFileRow(file) {
  const until = file.offer.until_unix_s;
  const facts = until ? [translate("library.recentDownload", { time: formatDate(until) })] : [];
  const directory =
    file.directory &&
    createElement(
      "p",
      { className: "muted result-directory" },
      createElement("bdi", {}, sanitizeText(file.directory)),
    );
  const actions = [
    isPlayable(file) && createButton("player.play", () => playHeldFile(file), { icon: "play" }),
    createCopyLinkButton(() => file),
    createIconButton("library.withdraw", "close", () =>
      confirmWithdrawal(listPathsInShare(file.path)),
    ),
  ];
  return {
    element: createRowElement(undefined, [directory, ...createFileLines(file, ...facts)], actions),
    update() {},
  };
}

/** @param {string} path Returned with each of the directories between it and its share. */
function listPathsInShare(path) {
  const ancestors = [...path.matchAll(/[/\\]/g)].map(({ index }) => path.slice(0, index));
  const rootIndex = ancestors.findIndex((ancestor) =>
    library.value?.shares.some((share) => share.path === ancestor),
  );
  return [path, ...(rootIndex < 0 ? [] : ancestors.slice(rootIndex + 1).reverse())];
}
