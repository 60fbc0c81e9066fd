// The shared files. The node filters and pages them, so the page never holds the whole library.

import { sendRequest } from "../lib/api.js";
import { KeyedList, createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { translate } from "../lib/i18n.js";
import { PAGE_SIZE, Pager } from "../lib/pager.js";
import { shares, status } from "../lib/resources.js";
import {
  createButton,
  createEmptyState,
  createInput,
  createRowElement,
  createViewHeader,
  describeError,
} from "../lib/widgets.js";
import { createCopyLinkButton, createFileLines } from "./file.js";
import { isPlayable, playFile } from "./player.js";
import { createShareList, openShareDialog } from "./shares.js";

/** @import { FileInfo } from "../lib/api.js" */
/** @import { Row } from "../lib/dom.js" */

const FILTER_DEBOUNCE_MS = 150;

export class LibraryView {
  #requestCount = 0;
  #filterTimer = 0;
  #shareList = createShareList();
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
      createButton("shares.add", openShareDialog, { icon: "plus", variant: "primary" }),
    ),
    this.#shareList.element,
    this.#files,
    this.#empty,
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    let loadedFileCount = -1;
    this.#empty.hidden = true;
    shares.subscribe((list) => this.#shareList.setItems(list), signal);
    status.subscribe(({ shared_file_count }) => {
      this.#files.hidden = shared_file_count === 0;
      this.#empty.hidden = shared_file_count > 0;
      if (shared_file_count !== loadedFileCount) void this.#loadPage();
      loadedFileCount = shared_file_count;
    }, signal);
  }

  async #loadPage() {
    const requestNumber = ++this.#requestCount;
    const { offset } = this.#pager;
    const query = this.#filter.value.trim();
    const parameters = new URLSearchParams({ query, offset: `${offset}`, limit: `${PAGE_SIZE}` });
    try {
      /** @type {{ total_count: number, files: FileInfo[] }} */
      const { total_count: total, files } = await sendRequest("GET", `/api/library?${parameters}`);
      if (requestNumber !== this.#requestCount) return;
      setChildren(this.#alert);
      setText(this.#heading, translate("library.files", { count: total }));
      this.#fileList.setItems(files);
      this.#noMatch.hidden = total > 0;
      this.#pager.setTotal(total);
      if (this.#pager.offset !== offset) await this.#loadPage();
    } catch (error) {
      setChildren(this.#alert, ...describeError(error));
    }
  }
}

/**
 * A row never changes, because its key is the whole of `file`.
 * @param {FileInfo} file
 * @returns {Row<FileInfo>}
 */
function createFileRow(file) {
  const actions = [
    isPlayable(file) && createButton("player.play", () => playFile(file), { icon: "play" }),
    createCopyLinkButton(() => file),
  ];
  return { element: createRowElement(undefined, createFileLines(file), actions), update() {} };
}
