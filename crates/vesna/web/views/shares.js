// The shared directories, and the dialog that adds one.

import { readStream, sendRequest } from "../lib/api.js";
import { KeyedList, createElement, setText } from "../lib/dom.js";
import { formatSize, sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { createIcon } from "../lib/icons.js";
import { shares, status } from "../lib/resources.js";
import {
  Dialog,
  confirmAction,
  createForm,
  createIconButton,
  createNotice,
  createRowElement,
  showToast,
} from "../lib/widgets.js";
import { DirectoryPicker } from "./directory-picker.js";

/** @import { Share } from "../lib/api.js" */
/** @import { Row } from "../lib/dom.js" */

export function createShareList() {
  return new KeyedList(({ path }) => path, createShareRow);
}

export async function openShareDialog() {
  const dialog = new Dialog(translate("shares.add"));
  const picker = new DirectoryPicker();
  await picker.open("");
  const progress = createElement("progress", { hidden: true, ariaLabel: translate("shares.busy") });
  const progressText = createElement("p", { className: "muted" });

  async function addShare() {
    for await (const event of readStream("/api/shares/add", { path: picker.path })) {
      if (event.is_done) {
        const { indexed_file_count: count, skipped_file_count: skippedCount } = event;
        const skipped = skippedCount > 0 && translate("shares.skipped", { count: skippedCount });
        showToast(translate("shares.added", { count }), " ", skipped);
        break;
      }
      if (progress.hidden) shares.refresh();
      progress.hidden = false;
      progress.value = event.total_bytes ? event.hashed_bytes / event.total_bytes : 0;
      const amounts = {
        done: formatSize(event.hashed_bytes),
        total: formatSize(event.total_bytes),
      };
      setText(progressText, translate("shares.progress", amounts));
    }
    dialog.close();
    shares.refresh();
    status.refresh();
  }

  dialog.show(
    createForm({
      fields: [picker.element, createNotice(translate("shares.warning")), progress, progressText],
      submitLabel: "shares.submit",
      onSubmit: addShare,
    }),
  );
}

/**
 * @param {Share} share
 * @returns {Row<Share>}
 */
function createShareRow({ path }) {
  const title = createElement("p", { className: "row-title" }, sanitizeText(path));
  const facts = createElement("p", { className: "muted" });
  const removeButton = createIconButton("shares.remove", "close", () =>
    confirmAction({
      title: translate("shares.removeTitle", { path: sanitizeText(path) }),
      text: "shares.removeText",
      submitLabel: "shares.remove",
      async onConfirm() {
        await sendRequest("POST", "/api/shares/remove", { path });
        shares.refresh();
        status.refresh();
      },
    }),
  );
  return {
    element: createRowElement(createIcon("directory"), [title, facts], [removeButton]),
    update({ file_count, size, is_indexing, is_missing }) {
      const parts = [translate("library.files", { count: file_count }), formatSize(size)];
      if (is_indexing) parts.push(translate("shares.busy"));
      setText(facts, is_missing ? translate("shares.missing") : parts.join(" · "));
      facts.classList.toggle("warning", is_missing);
    },
  };
}
