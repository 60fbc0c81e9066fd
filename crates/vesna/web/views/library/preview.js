// The dialog that shows what others will get from a directory, and then shares it.

import { ApiError, readStream } from "../../lib/api.js";
import { createBox, createElement, setChildren, setText } from "../../lib/dom.js";
import { formatSize, sanitizeText } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import { Pager } from "../../lib/pager.js";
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
import { createOmissionLines } from "./omissions.js";
import { refreshLibrary } from "./state.js";

/** @import { FileInfo } from "../../lib/api.js" */
/** @import { Omission, ShareOptions } from "./state.js" */

/** In the order of their gravity. */
const DISCLOSURE_KINDS = /** @type {const} */ ([
  "location",
  "comment",
  "owner",
  "picture",
  "unchecked",
  "encoder",
]);

/** @typedef {{ kind: (typeof DISCLOSURE_KINDS)[number], text: string }} Disclosure */
/** @typedef {{ path: string, directory: string, disclosures: Disclosure[] }} PreviewFields */
/** @typedef {Omit<FileInfo, "hash"> & PreviewFields} PreviewFile */

export async function openShareDialog() {
  const dialog = new Dialog(translate("shares.add"));
  const picker = new DirectoryPicker();
  await picker.open("");
  const form = createForm({
    fields: [picker.element],
    submitLabel: "shares.next",
    onSubmit: async () =>
      new Preview(dialog, await picker.confirmPath(), () => dialog.show(form)).load({}),
  });
  dialog.show(form);
}

/** @param {string} path A share, a download, or a file or directory that a share leaves out. */
export function openPreviewDialog(path) {
  const dialog = new Dialog(translate("shares.options"));
  dialog.signal.addEventListener("abort", () => downloads.refresh());
  return new Preview(dialog, path, () => dialog.close()).load({});
}

class Preview {
  #dialog;
  #path;
  #controller = new AbortController();
  /** The options of the preview that is shown, once it is complete. @type {ShareOptions | undefined} */
  #shownOptions;
  /** @type {PreviewFile[]} */
  #files = [];
  /** @type {Omission[]} */
  #omissions = [];
  /** The paths of the files that the user has unchecked. @type {Set<string>} */
  #excluded = new Set();
  #title = createElement("p", { className: "row-title" });
  #summary = createElement("p", { role: "status" });
  #warning = createBox("");
  #list = createElement("ul", {
    className: "preview-list",
    tabIndex: 0,
    ariaLabel: translate("preview.files"),
  });
  #pager = new Pager(() => this.#showPage());
  #allFiles = createInput({ type: "checkbox", onchange: () => this.#reload() });
  #directoryNames = createInput({ type: "checkbox", onchange: () => this.#reload() });
  #optionFields = createBox(
    "stack preview",
    createField("shares.allFiles", this.#allFiles),
    createField("shares.directoryNames", this.#directoryNames),
    createElement("p", { className: "muted" }, translate("shares.directoryWarning")),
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
    // A double click on the previous step's button must not confirm this step.
    this.#submit.addEventListener(
      "click",
      (event) => event.detail > 1 && event.stopImmediatePropagation(),
      true,
    );
    this.#backButton = createButton("common.back", () => {
      this.#controller.abort();
      onBack();
    });
    // This is no form, so that Enter confirms nothing unless the button has the focus.
    this.#element = createBox(
      "stack preview",
      createBox("", this.#title, this.#summary),
      this.#warning,
      this.#list,
      this.#pager.element,
      this.#optionFields,
      createElement("p", { className: "muted" }, translate("shares.warning")),
      createServingNotice(dialog.signal),
      this.#progress,
      this.#alert,
      createBox("cluster actions", this.#backButton, this.#submit),
    );
  }

  /**
   * Rejects if the node refuses the path. Otherwise it replaces the dialog's content.
   * @param {ShareOptions} options
   */
  async load(options) {
    this.#controller.abort();
    const { signal } = (this.#controller = new AbortController());
    this.#shownOptions = undefined;
    this.#submit.disabled = true;
    this.#files = [];
    this.#omissions = [];
    setChildren(this.#alert);
    try {
      for await (const item of readStream(
        "/api/shares/preview",
        { path: this.#path, ...options },
        signal,
      )) {
        if (signal.aborted) return;
        if (item.item === "start") this.#start(item);
        else if (item.item === "file") this.#files.push(item);
        else if (item.item === "omission") this.#omissions.push(item);
        else return this.#finish(options);
        setText(this.#summary, translate("preview.reading", { count: this.#files.length }));
      }
      throw new ApiError("stopped");
    } catch (error) {
      if (signal.aborted) return;
      if (!this.#element.isConnected) throw error;
      this.#showError(error);
    }
  }

  #reload() {
    return this.load({
      all_files: this.#allFiles.checked,
      directory_names: this.#directoryNames.checked,
    });
  }

  /** @param {{ path: string, is_directory: boolean } & Required<ShareOptions>} share */
  #start({ path, is_directory, all_files, directory_names }) {
    this.#path = path;
    this.#allFiles.checked = all_files;
    this.#directoryNames.checked = directory_names;
    this.#optionFields.hidden = !is_directory;
    setText(this.#title, sanitizeText(path));
    if (this.#element.isConnected) return;
    this.#dialog.show(this.#element);
    (is_directory ? this.#allFiles : this.#backButton).focus({ preventScroll: true });
  }

  /** @param {ShareOptions} options */
  #finish(options) {
    const collator = new Intl.Collator(undefined, { numeric: true });
    this.#files.sort(
      (left, right) =>
        rankFile(left) - rankFile(right) ||
        collator.compare(left.directory, right.directory) ||
        collator.compare(left.name, right.name),
    );
    this.#pager.offset = 0;
    this.#showPage();
    this.#showSummary();
    this.#shownOptions = options;
    this.#submit.disabled = false;
  }

  #showSummary() {
    const files = this.#files.filter(({ path }) => !this.#excluded.has(path));
    const size = formatSize(files.reduce((sum, file) => sum + file.size, 0));
    const omittedCount = this.#omissions.length + this.#files.length - files.length;
    const parts = [
      translate("preview.summary", { count: files.length, size }),
      omittedCount > 0 && translate("omissions.count", { count: omittedCount }),
    ];
    setText(this.#summary, parts.filter(Boolean).join(" · "));
    const count = files.filter(({ disclosures }) => disclosures.length > 0).length;
    setChildren(this.#warning, count > 0 && createNotice(translate("preview.flagged", { count })));
    this.#warning.hidden = count === 0;
  }

  #showPage() {
    const rows = this.#pager
      .selectPage([...this.#files, ...this.#omissions])
      .map((item) =>
        "reason" in item
          ? createElement("li", { className: "omitted" }, ...createOmissionLines(item, this.#path))
          : this.#createFileRow(item),
      );
    setChildren(this.#list, ...rows);
    this.#list.scrollTop = 0;
  }

  /** @param {PreviewFile} file */
  #createFileRow(file) {
    const checkbox = createInput({
      type: "checkbox",
      checked: !this.#excluded.has(file.path),
      ariaLabel: translate("preview.include", { name: sanitizeText(file.name) }),
      onchange: () => {
        if (checkbox.checked) this.#excluded.delete(file.path);
        else this.#excluded.add(file.path);
        this.#showSummary();
      },
    });
    // A share that is one file is left out by going back.
    return createElement(
      "li",
      { className: "included" },
      file.path !== this.#path && checkbox,
      createBox("", ...createPreviewLines(file)),
    );
  }

  async #addShare() {
    if (!this.#shownOptions) return;
    this.#allFiles.disabled = this.#directoryNames.disabled = true;
    for await (const event of readStream("/api/shares/add", {
      path: this.#path,
      ...this.#shownOptions,
      exclude: [...this.#excluded],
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
    this.#dialog.close();
    refreshLibrary();
  }

  /** @param {unknown} error */
  #showError(error) {
    this.#allFiles.disabled = this.#directoryNames.disabled = false;
    setChildren(this.#alert, ...describeError(error));
  }
}

/** @param {PreviewFile} file The node sorts its disclosures by their gravity. */
function rankFile({ disclosures: [gravest] }) {
  return gravest ? DISCLOSURE_KINDS.indexOf(gravest.kind) : DISCLOSURE_KINDS.length;
}

/** @param {PreviewFile} file */
function createPreviewLines({ directory, name, title, artist, album, date, disclosures }) {
  const tags = [title, artist, album, date].filter(Boolean);
  return [
    createElement("p", {}, sanitizeText(directory ? `${directory}/${name}` : name)),
    createElement(
      "p",
      { className: "muted tags" },
      ...tags.map((tag) => createElement("bdi", {}, sanitizeText(tag))),
    ),
    ...disclosures.map(({ kind, text }) =>
      createElement(
        "p",
        { className: "muted warning" },
        translate(`disclosure.${kind}`),
        text && ": ",
        createElement("bdi", {}, sanitizeText(text)),
      ),
    ),
  ];
}
