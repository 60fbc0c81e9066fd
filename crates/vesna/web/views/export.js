// The dialogs that export a signed collection to a removable disk, and import one from there.

import { ApiError, readStream, sendRequest } from "../lib/api.js";
import { createBox, createElement, setText } from "../lib/dom.js";
import { formatSize, sanitizeClaim, sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { downloads, status } from "../lib/resources.js";
import { Dialog, createButton, createForm, createNotice } from "../lib/widgets.js";
import { DirectoryPicker } from "./directory-picker.js";
import { follows } from "./follows.js";

/** @import { Child } from "../lib/dom.js" */

/** @param {string} link */
export function openExportDialog(link) {
  return openCopyDialog("export", { link }, (summary) => {
    const { path, file_count, total_size, omitted_count, other_count, other_paths } = summary;
    const size = formatSize(total_size);
    return [
      createElement("p", {}, translate("disk.exported", { count: file_count, size })),
      createElement("code", {}, sanitizeText(path)),
      omitted_count > 0 && createNotice(translate("disk.omitted", { count: omitted_count })),
      summary.is_superseded && createNotice(translate("disk.superseded")),
      other_count > 0 &&
        createNotice(
          translate("disk.others", {
            count: other_count,
            paths: sanitizeText(other_paths.join(", ")),
          }),
        ),
      status.value?.deposit_state && createNotice(translate("disk.unreleased")),
    ];
  });
}

export function openImportDialog() {
  return openCopyDialog("import", {}, (summary, dialog) => {
    const { download, stable_link: link, publisher, file_count, retracted_count } = summary;
    downloads.refresh();
    follows.refresh();
    const size = formatSize(summary.total_size);
    const follow = async () => {
      await sendRequest("POST", "/api/follows/add", { link });
      follows.refresh();
      dialog.close();
    };
    const isRevoked = download.collection.is_revoked;
    const signedKey = download.publisher_name ? "disk.verified" : "disk.signed";
    return [
      createElement("p", { className: "row-title" }, sanitizeClaim(download.name)),
      createElement("p", {}, translate("disk.imported", { count: file_count, size })),
      publisher && !isRevoked
        ? createElement("p", {}, translate(signedKey, { name: sanitizeText(publisher) }))
        : summary.is_own_key && !isRevoked
          ? createElement("p", {}, translate("disk.ownKey"))
          : createNotice(translate(isRevoked ? "edition.revoked" : "disk.unknownKey")),
      createElement("code", {}, link),
      summary.deleted_count > 0 &&
        createNotice(translate("disk.deleted", { count: summary.deleted_count })),
      retracted_count > 0 && createNotice(translate("disk.retracted", { count: retracted_count })),
      download.failure && createNotice(translate("disk.conflict")),
      !summary.is_followed &&
        !isRevoked &&
        createBox("cluster actions", createButton("edition.follow", follow, { icon: "plus" })),
    ];
  });
}

/**
 * Asks for a directory, and shows the progress and the result. Closing the dialog cancels the copy.
 * @param {"export" | "import"} action
 * @param {object} request
 * @param {(summary: any, dialog: Dialog) => Child[]} describeResult
 */
async function openCopyDialog(action, request, describeResult) {
  const dialog = new Dialog(translate(`disk.${action}`));
  const picker = new DirectoryPicker();
  const stage = createElement("p", { role: "status" });
  const bar = createElement("progress", { ariaLabel: translate(`disk.${action}`) });
  const progress = createElement("div", { className: "stack", hidden: true }, stage, bar);

  async function runCopy() {
    const body = { ...request, path: await picker.confirmPath() };
    for await (const update of readStream(`/api/collections/${action}`, body, dialog.signal)) {
      if (update.state === "completed") return dialog.show(...describeResult(update, dialog));
      if (update.state === "failed") {
        throw new ApiError(update.reason, update.parameters, update.message);
      }
      progress.hidden = false;
      setText(stage, translate(update.stage === "copying" ? "disk.copying" : "disk.verifying"));
      bar.value = update.done_bytes / (update.total_bytes || 1);
    }
    throw new ApiError("stopped");
  }

  await picker.open("");
  dialog.show(
    createForm({
      fields: [createElement("p", {}, translate(`disk.${action}Text`)), picker.element, progress],
      submitLabel: `disk.${action}Start`,
      onSubmit: () => runCopy().finally(() => (progress.hidden = true)),
    }),
  );
}
