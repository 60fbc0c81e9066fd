// The dialog that shows what others will get from a directory, and then shares it.

import { ApiError, readStream } from "../../lib/api.js";
import { createBox, createElement, setChildren, setText } from "../../lib/dom.js";
import { formatSize, sanitizeText } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import { downloads } from "../../lib/resources.js";
import {
  Dialog,
  createButton,
  createField,
  createForm,
  createInput,
  createNotice,
  describeError,
  showToast,
} from "../../lib/widgets.js";
import { createServingNotice } from "../deposits/own.js";
import { DirectoryPicker } from "../directory-picker.js";
import { PreviewList } from "./preview-list.js";
import { Selection, isWarning } from "./selection.js";
import { refreshLibrary } from "./state.js";

/** @import { Item } from "./selection.js" */
/** @import { ShareOptions } from "./state.js" */

/**
 * The options that the user chose for each directory, and that the node has not been told of.
 * @type {Map<string, ShareOptions>}
 */
const chosenOptions = new Map();

export async function openShareDialog() {
  const dialog = new Dialog(translate("shares.add"));
  const picker = new DirectoryPicker();
  await picker.open("");
  const form = createForm({
    fields: [picker.element],
    submitLabel: "shares.next",
    onSubmit: async () =>
      new Preview(dialog, await picker.confirmPath(), () => dialog.show(form)).load(),
  });
  dialog.show(form);
}

/** @param {string} path A share, a download, or a file or directory that a share leaves out. */
export function openPreviewDialog(path) {
  const dialog = new Dialog(translate("shares.options"));
  dialog.signal.addEventListener("abort", () => downloads.refresh());
  return new Preview(dialog, path, () => dialog.close()).load();
}

class Preview {
  #dialog;
  #path;
  #controller = new AbortController();
  /** The request whose preview is shown, once that is complete. @type {object | undefined} */
  #shownRequest;
  #selection = new Selection();
  #title = createElement("p", { className: "row-title" });
  #summary = createElement("p", { role: "status" });
  #warning = createBox("");
  #list = new PreviewList(this.#selection, (item, isChecked) => {
    const needsReload = this.#selection.setChecked(item, isChecked);
    this.#render();
    return needsReload && this.load();
  });
  #allFiles = createInput({ type: "checkbox", onchange: () => this.#changeOptions() });
  #directoryNames = createInput({ type: "checkbox", onchange: () => this.#changeOptions() });
  #optionFields = createBox(
    "stack preview",
    createField("shares.allFiles", this.#allFiles),
    createField("shares.directoryNames", this.#directoryNames),
    createElement("p", { className: "muted" }, translate("shares.directoryWarning")),
  );
  #choices = createElement(
    "fieldset",
    { className: "stack preview" },
    this.#list.element,
    this.#optionFields,
  );
  #progress = createElement("progress", { hidden: true, ariaLabel: translate("shares.busy") });
  #alert = createElement("div", { className: "error", role: "alert" });
  #submit = createButton(
    "shares.submit",
    () => this.#addShare().catch((error) => this.#showError(error)),
    { variant: "primary" },
  );
  #backButton;
  #element;

  /**
   * @param {Dialog} dialog
   * @param {string} path
   * @param {() => void} onBack
   */
  constructor(dialog, path, onBack) {
    this.#dialog = dialog;
    this.#path = path;
    dialog.signal.addEventListener("abort", () => this.#controller.abort());
    this.#backButton = createButton("common.back", () => {
      this.#controller.abort();
      onBack();
    });
    // This is no form, so that Enter confirms nothing unless the button has the focus.
    this.#element = createBox(
      "stack preview",
      createBox("", this.#title, this.#summary),
      this.#warning,
      this.#choices,
      createElement("p", { className: "muted" }, translate("shares.warning")),
      createServingNotice(dialog.signal),
      this.#progress,
      this.#alert,
      createBox("cluster actions", this.#backButton, this.#submit),
    );
  }

  /** Rejects if the node refuses the path. Otherwise it replaces the dialog's content. */
  async load() {
    this.#controller.abort();
    const { signal } = (this.#controller = new AbortController());
    this.#shownRequest = undefined;
    this.#submit.disabled = true;
    const include = [...this.#selection.includedPaths];
    const request = { path: this.#path, ...chosenOptions.get(this.#path), include };
    /** @type {Item[]} */
    const items = [];
    setChildren(this.#alert);
    try {
      for await (const item of readStream("/api/shares/preview", request, signal)) {
        if (signal.aborted) return;
        if (item.item === "start") this.#start(item);
        else if (item.item === "file") items.push({ path: item.path, file: item });
        else if (item.item === "omission") items.push(item);
        else return this.#finish({ ...request, path: this.#path }, items);
        setText(this.#summary, translate("preview.reading", { count: items.length }));
      }
      throw new ApiError("stopped");
    } catch (error) {
      if (signal.aborted) return;
      if (!this.#element.isConnected) throw error;
      this.#showError(error);
    }
  }

  #changeOptions() {
    chosenOptions.set(this.#path, {
      all_files: this.#allFiles.checked,
      directory_names: this.#directoryNames.checked,
    });
    return this.load();
  }

  /** @param {{ path: string, is_directory: boolean } & Required<ShareOptions>} share */
  #start({ path, is_directory, all_files, directory_names }) {
    this.#path = this.#selection.root = path;
    this.#allFiles.checked = all_files;
    this.#directoryNames.checked = directory_names;
    this.#optionFields.hidden = !is_directory;
    setText(this.#title, sanitizeText(path));
    if (this.#element.isConnected) return;
    this.#dialog.show(this.#element);
    (is_directory ? this.#allFiles : this.#backButton).focus({ preventScroll: true });
  }

  /**
   * @param {object} request
   * @param {Item[]} items
   */
  #finish(request, items) {
    this.#selection.setItems(items);
    this.#render();
    this.#shownRequest = request;
    this.#submit.disabled = false;
  }

  #render() {
    this.#list.render();
    const { items } = this.#selection;
    const files = items.flatMap((item) => (this.#selection.isChecked(item) && item.file) || []);
    const size = formatSize(files.reduce((sum, file) => sum + file.size, 0));
    const omittedCount = items.length - files.length;
    const parts = [
      translate("preview.summary", { count: files.length, size }),
      omittedCount > 0 && translate("omissions.count", { count: omittedCount }),
    ];
    setText(this.#summary, parts.filter(Boolean).join(" · "));
    const count = files.filter(({ disclosures }) => disclosures.some(isWarning)).length;
    setChildren(this.#warning, count > 0 && createNotice(translate("preview.flagged", { count })));
    this.#warning.hidden = count === 0;
  }

  async #addShare() {
    if (!this.#shownRequest) return;
    // From here on the node acts on the request, so no control may suggest otherwise.
    this.#choices.disabled = this.#backButton.hidden = true;
    for await (const event of readStream("/api/shares/add", {
      ...this.#shownRequest,
      exclude: this.#selection.listExcludedPaths(),
      previewed: true,
    })) {
      if (event.is_done) {
        showToast(translate("shares.added", { count: event.indexed_file_count }));
        break;
      }
      if (this.#progress.hidden) refreshLibrary();
      this.#progress.hidden = false;
      this.#progress.value = event.total_bytes ? event.hashed_bytes / event.total_bytes : 0;
      const amounts = {
        done: formatSize(event.hashed_bytes),
        total: formatSize(event.total_bytes),
      };
      setText(this.#summary, translate("shares.progress", amounts));
    }
    this.#selection.clearExcludedPaths();
    chosenOptions.delete(this.#path);
    this.#dialog.close();
    refreshLibrary();
  }

  /** @param {unknown} error */
  #showError(error) {
    this.#choices.disabled = this.#backButton.hidden = false;
    setChildren(this.#alert, ...describeError(error));
  }
}
