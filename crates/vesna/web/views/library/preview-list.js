// The directories and the files of a preview, with their checkboxes, a filter and a player.

import { getContentUrl } from "../../lib/api.js";
import { KeyedList, createBox, createElement, setText } from "../../lib/dom.js";
import { foldText, sanitizeText } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import { createIcon } from "../../lib/icons.js";
import { Pager } from "../../lib/pager.js";
import { createIconButton, createInput } from "../../lib/widgets.js";
import { isPlayable } from "../player.js";
import { isSelectable, isWarning } from "./selection.js";

/** @import { Child } from "../../lib/dom.js" */
/** @import { MessageKey } from "../../lib/i18n.js" */
/** @import { Item, PreviewFile, Selection } from "./selection.js" */

/** @typedef {Item & { fileCount?: number, isChecked: boolean, isDisabled: boolean, isNew: boolean }} RowState */

export class PreviewList {
  #selection;
  #onChange;
  #filter = createInput({
    type: "search",
    placeholder: translate("preview.filter"),
    ariaLabel: translate("preview.filter"),
    oninput: () => {
      this.#directories.pager.offset = this.#files.pager.offset = 0;
      this.render();
    },
  });
  #directories = this.#createSection("preview.directories", "preview-directories");
  #files = this.#createSection("preview.files", "preview-files");
  #status = createElement("p", { className: "muted", role: "status" });
  #audio = createElement("audio", {
    controls: true,
    hidden: true,
    disableRemotePlayback: true,
    onerror: () => setText(this.#status, translate("preview.unplayable")),
  });
  element = createBox(
    "stack preview",
    this.#filter,
    ...[this.#directories, this.#files].flatMap(({ list, pager }) => [list.element, pager.element]),
    this.#status,
    this.#audio,
  );

  /**
   * @param {Selection} selection
   * @param {(item: Item, isChecked: boolean) => unknown} onChange
   */
  constructor(selection, onChange) {
    this.#selection = selection;
    this.#onChange = onChange;
  }

  render() {
    const selection = this.#selection;
    const words = foldText(this.#filter.value).split(/\s+/).filter(Boolean);
    const isMatch = (/** @type {Item} */ { path, file }) => {
      if (words.length === 0) return true;
      const disclosures = file?.disclosures.map(({ text }) => text) ?? [];
      const fields = [selection.getRelativePath(path), ...listTags(file), ...disclosures];
      const text = foldText(fields.join("\n"));
      return words.every((word) => text.includes(word));
    };
    const [directories, items] = [selection.directories, selection.items].map((all) =>
      all.filter(isMatch),
    );
    this.#directories.showItems(directories);
    this.#files.showItems(items);
    this.#filter.hidden = selection.items.length < 2 && words.length === 0;
    if (this.#audio.hidden || items.length === 0) {
      setText(
        this.#status,
        words.length > 0 && items.length === 0 ? translate("library.noMatch") : "",
      );
    }
  }

  /**
   * @param {MessageKey} label
   * @param {string} className
   */
  #createSection(label, className) {
    const list = new KeyedList(
      (/** @type {RowState} */ { path }) => path,
      (state) => this.#createRow(state),
    );
    Object.assign(list.element, {
      className: `preview-list ${className}`,
      tabIndex: 0,
      ariaLabel: translate(label),
    });
    const pager = new Pager(() => {
      this.render();
      list.element.scrollTop = 0;
    });
    const showItems = (/** @type {Item[]} */ items) =>
      list.setItems(
        pager.selectPage(items).map((item) => ({
          ...item,
          reason: this.#selection.isExcludedCopy(item) ? "withdrawn_copy" : item.reason,
          isNew: this.#selection.hasOfferedFiles && !item.reason && item.file?.is_offered === false,
          isChecked: this.#selection.isChecked(item),
          isDisabled:
            this.#selection.hasExcludedAncestor(item.path) || this.#selection.isExcludedCopy(item),
        })),
      );
    return { list, pager, showItems };
  }

  /** @param {RowState} state */
  #createRow(state) {
    const { path } = state;
    const relativePath = sanitizeText(this.#selection.getRelativePath(path) || path);
    const checkbox = createInput({
      type: "checkbox",
      ariaLabel: translate("preview.include", { name: relativePath }),
      onchange: () => {
        const result = this.#onChange(state, checkbox.checked);
        // The box shows the selection, also after a click that has not changed it.
        checkbox.checked = state.isChecked;
        return result;
      },
    });
    const play = createIconButton("player.play", "play", () => this.#playFile(path, relativePath));
    let body = createBox("");
    const element = createElement("li", {}, checkbox, body, play);
    const update = (/** @type {RowState} */ newState) => {
      state = newState;
      // A share that is one file is left out by going back.
      checkbox.hidden = path === this.#selection.root || !(state.fileCount || isSelectable(state));
      checkbox.checked = state.isChecked;
      checkbox.disabled = state.isDisabled;
      play.hidden = !state.file || !isPlayable(state.file);
      element.className = state.isChecked ? "included" : "omitted";
      body.replaceWith((body = createBox("row-body", ...createLines(state, relativePath))));
    };
    return { element, update };
  }

  /**
   * @param {string} path
   * @param {string} name
   */
  #playFile(path, name) {
    setText(this.#status, name);
    const src = `${getContentUrl("preview")}&${new URLSearchParams({ path })}`;
    Object.assign(this.#audio, { hidden: false, autoplay: true, src });
  }
}

/**
 * @param {RowState} state
 * @param {string} relativePath
 * @returns {Child[]}
 */
function createLines({ file, reason, fileCount, isNew }, relativePath) {
  const name = file
    ? sanitizeText([file.directory, file.name].filter(Boolean).join("/"))
    : relativePath;
  const title = createElement("p", { className: "preview-name" }, name);
  if (fileCount) {
    const count = translate("library.files", { count: fileCount });
    return [createIcon("directory"), title, createElement("p", { className: "muted" }, count)];
  }
  return [
    title,
    isNew && createElement("p", { className: "muted" }, translate("preview.new")),
    reason && createElement("p", { className: "muted" }, translate(`omission.${reason}`)),
    createElement(
      "p",
      { className: "muted tags" },
      ...listTags(file).map((tag) => createElement("bdi", {}, sanitizeText(tag))),
    ),
    ...(file?.disclosures ?? []).map((disclosure) =>
      createElement(
        "p",
        { className: isWarning(disclosure) ? "muted warning" : "muted" },
        translate(`disclosure.${disclosure.kind}`),
        disclosure.text && ": ",
        createElement("bdi", {}, sanitizeText(disclosure.text)),
      ),
    ),
  ];
}

/** @param {PreviewFile} [file] */
function listTags(file) {
  return [file?.title, file?.artist, file?.album, file?.date].flatMap((tag) => tag || []);
}
