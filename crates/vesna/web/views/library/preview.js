// The dialog that shows what others will get from a directory, and then shares it.

import { ApiError, readStream, sendRequest } from "../../lib/api.js";
import { createBox, createElement, setChildren, setText } from "../../lib/dom.js";
import { formatSize, sanitizeText } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import { downloads, status } from "../../lib/resources.js";
import {
  Dialog,
  createButton,
  createField,
  createForm,
  createInput,
  createNotice,
  describeError,
  setButtonLabel,
  showToast,
} from "../../lib/widgets.js";
import { createServingNotice } from "../deposits/own.js";
import { DirectoryPicker } from "../directory-picker.js";
import { PreviewList } from "./preview-list.js";
import { Selection, isWarning } from "./selection.js";
import { library, refreshLibrary } from "./state.js";
import { createCollectionNotices } from "./withdrawal-notices.js";

/** @import { Item } from "./selection.js" */
/** @import { ShareOptions } from "./state.js" */

/**
 * The options that the user chose for each directory that offers nothing yet, and that the node has
 * not been told of.
 * @type {Map<string, ShareOptions>}
 */
const unsentOptions = new Map();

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

/**
 * Shows the pending files in a shared directory, and resolves to whether the user accepted them.
 * @param {string} path
 */
export async function acceptPendingFiles(path) {
  const dialog = new Dialog(translate("shares.options"));
  const closed = new Promise((resolve) => dialog.signal.addEventListener("abort", resolve));
  const preview = new Preview(dialog, path, () => dialog.close(), { isInShare: true });
  await preview.load();
  await closed;
  return preview.isApplied;
}

/** Says what a restored node cannot know, before its user confirms its first share. */
function createLostHistoryNotice() {
  const element = createNotice(translate("backup.lostHistory"));
  element.hidden = true;
  Promise.all([sendRequest("GET", "/api/backup/state"), sendRequest("GET", "/api/shares")]).then(
    ([{ has_lost_history }, { shares }]) =>
      (element.hidden = !has_lost_history || shares.length > 0),
    // The preview reports a node that does not answer.
    () => {},
  );
  return element;
}

class Preview {
  /** Whether the node has carried out the request. */
  isApplied = false;
  #isInShare;
  /** Those that the user has changed in this dialog. @type {ShareOptions | undefined} */
  #options;
  #withdrawnCount = 0;
  #dialog;
  #path;
  #controller = new AbortController();
  /** The request whose preview is shown, once that is complete. @type {object | undefined} */
  #shownRequest;
  #selection = new Selection();
  #title = createElement("p", { className: "row-title" });
  #summary = createElement("p", { role: "status" });
  #warning = createBox("stack preview");
  #list = new PreviewList(this.#selection, (item, isChecked) => {
    const needsReload = this.#selection.setChecked(item, isChecked);
    this.#render();
    return needsReload && this.load();
  });
  #allFiles = createInput({ type: "checkbox", onchange: () => this.#changeOptions() });
  #directoryNames = createInput({ type: "checkbox", onchange: () => this.#changeOptions() });
  #auto = createInput({ type: "checkbox", onchange: () => this.#changeOptions() });
  #flagged = createInput({ type: "checkbox", onchange: () => this.load() });
  #flaggedField = Object.assign(createField("shares.acceptFlagged", this.#flagged), {
    hidden: true,
  });
  #optionFields = createBox(
    "stack preview",
    createField("shares.allFiles", this.#allFiles),
    createField("shares.directoryNames", this.#directoryNames, { hint: "shares.directoryWarning" }),
    createField("shares.auto", this.#auto, { hint: "shares.autoHint" }),
  );
  #choices = createElement(
    "fieldset",
    { className: "stack preview" },
    this.#list.element,
    this.#flaggedField,
    this.#optionFields,
  );
  #progress = createElement("progress", { hidden: true, ariaLabel: translate("shares.busy") });
  #alert = createElement("div", { className: "error", role: "alert" });
  #submit = createButton(
    "shares.submit",
    () => this.#addShare().catch((error) => this.#handleRefusal(error)),
    { variant: "primary" },
  );
  #backButton;
  #element;

  /**
   * @param {Dialog} dialog
   * @param {string} path
   * @param {() => void} onBack
   * @param {{ isInShare?: boolean }} options With `isInShare`, it changes no share and no option.
   */
  constructor(dialog, path, onBack, { isInShare = false } = {}) {
    this.#isInShare = isInShare;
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
      createLostHistoryNotice(),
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
    const options = this.#isInShare ? {} : (this.#options ?? unsentOptions.get(this.#path));
    const request = {
      path: this.#path,
      ...options,
      include,
      accepts_flagged: this.#flagged.checked,
    };
    /** @type {Item[]} */
    const items = [];
    /** @type {string[][]} */
    const copyGroups = [];
    let previewId = 0;
    setChildren(this.#alert);
    try {
      for await (const item of readStream("/api/shares/preview", request, signal)) {
        if (signal.aborted) return;
        if (item.item === "start") {
          previewId = item.preview_id;
          this.#start(item);
        } else if (item.item === "file") items.push({ path: item.path, file: item });
        else if (item.item === "omission") items.push(item);
        else if (item.item === "copies") copyGroups.push(item.paths);
        else {
          const shownRequest = { ...request, path: this.#path, preview_id: previewId };
          return this.#finish(shownRequest, items, copyGroups);
        }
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
    this.#options = {
      all_files: this.#allFiles.checked,
      directory_names: this.#directoryNames.checked,
      auto: this.#auto.checked,
    };
    const isShared = library.value?.shares.some(({ path }) => path === this.#path);
    if (!isShared && !this.#selection.hasOfferedFiles) unsentOptions.set(this.#path, this.#options);
    return this.load();
  }

  /** @param {{ path: string, is_directory: boolean } & Required<ShareOptions>} share */
  #start({ path, is_directory, all_files, directory_names, auto }) {
    this.#path = this.#selection.root = path;
    this.#allFiles.checked = all_files;
    this.#directoryNames.checked = directory_names;
    this.#auto.checked = auto;
    this.#optionFields.hidden = !is_directory || this.#isInShare;
    setText(this.#title, sanitizeText(path));
    if (this.#element.isConnected) return;
    this.#dialog.show(this.#element);
    (this.#optionFields.hidden ? this.#backButton : this.#allFiles).focus({ preventScroll: true });
  }

  /**
   * @param {object} request
   * @param {Item[]} items
   * @param {string[][]} copyGroups
   */
  #finish(request, items, copyGroups) {
    this.#selection.setItems(items, copyGroups);
    this.#render();
    this.#shownRequest = request;
    this.#submit.disabled = false;
  }

  #render() {
    this.#list.render();
    const selection = this.#selection;
    const files = selection.items.flatMap((item) => (selection.isChecked(item) && item.file) || []);
    const newFiles = files.filter(({ is_offered }) => !is_offered);
    const withdrawnPaths = selection.items
      .filter((item) => item.file?.is_offered && !selection.isChecked(item))
      .map(({ path }) => path);
    const size = formatSize(files.reduce((sum, file) => sum + file.size, 0));
    const omittedCount = selection.items.length - files.length;
    const parts = [
      translate("preview.summary", { count: files.length, size }),
      selection.hasOfferedFiles &&
        newFiles.length > 0 &&
        translate("preview.newCount", { count: newFiles.length }),
      omittedCount > 0 && translate("omissions.count", { count: omittedCount }),
    ];
    setText(this.#summary, parts.filter(Boolean).join(" · "));

    const flaggedCount = newFiles.filter(({ disclosures }) => disclosures.some(isWarning)).length;
    const unreviewedCount = selection.items.filter(({ reason }) => reason === "unreviewed").length;
    const texts = [
      unreviewedCount > 0 && translate("preview.unreviewed", { count: unreviewedCount }),
      flaggedCount > 0 && translate("preview.flagged", { count: flaggedCount }),
      withdrawnPaths.length > 0 && translate("preview.withdrawn", { count: withdrawnPaths.length }),
      withdrawnPaths.length > 0 &&
        status.value?.deposit_state &&
        translate("deposit.withdrawalNotice"),
    ];
    const notices = [
      ...texts.flatMap((text) => (text ? createNotice(text) : [])),
      ...createCollectionNotices(withdrawnPaths),
    ];
    setChildren(this.#warning, ...notices);
    this.#warning.hidden = notices.length === 0;
    this.#flaggedField.hidden = !this.#flagged.checked && unreviewedCount < 2;
    const onlyShares = withdrawnPaths.length === 0 && (newFiles.length > 0 || files.length === 0);
    setButtonLabel(this.#submit, onlyShares ? "shares.submit" : "shares.apply");
    this.#withdrawnCount = withdrawnPaths.length;
  }

  async #addShare() {
    if (!this.#shownRequest) return;
    // From here on the node acts on the request, so no control may suggest otherwise.
    this.#choices.disabled = this.#backButton.hidden = true;
    const request = { ...this.#shownRequest, exclude: this.#selection.listExcludedPaths() };
    const route = this.#isInShare ? "/api/shares/accept" : "/api/shares/add";
    for await (const event of readStream(route, request)) {
      if (event.error) {
        throw new ApiError(event.error.reason, event.error.parameters, event.error.message);
      }
      if (event.is_done) return this.#close(event.accepted_file_count);
      if (this.#progress.hidden) refreshLibrary();
      this.#progress.hidden = false;
      this.#progress.value = event.total_bytes ? event.hashed_bytes / event.total_bytes : 0;
      const amounts = {
        done: formatSize(event.hashed_bytes),
        total: formatSize(event.total_bytes),
      };
      setText(this.#summary, translate("shares.progress", amounts));
    }
    throw new ApiError("stopped");
  }

  /** @param {number} acceptedCount */
  #close(acceptedCount) {
    const hasCustodian = Boolean(status.value?.deposit_state);
    const texts = [
      acceptedCount > 0 &&
        translate(hasCustodian ? "shares.awaitRelease" : "shares.added", { count: acceptedCount }),
      this.#withdrawnCount > 0 && translate("shares.withdrawn", { count: this.#withdrawnCount }),
    ];
    showToast(texts.filter(Boolean).join(" ") || translate("shares.saved"));
    this.#selection.clearExcludedPaths();
    unsentOptions.delete(this.#path);
    this.isApplied = true;
    this.#dialog.close();
    refreshLibrary();
  }

  /**
   * Shows the files again, since the node has ended their preview.
   * @param {unknown} error
   */
  async #handleRefusal(error) {
    this.#progress.hidden = true;
    await this.load();
    this.#showError(error);
  }

  /** @param {unknown} error */
  #showError(error) {
    this.#choices.disabled = this.#backButton.hidden = false;
    setChildren(this.#alert, ...describeError(error));
  }
}
