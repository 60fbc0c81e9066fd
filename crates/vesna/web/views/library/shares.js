// The rows of the shares, and the dialogs that stop offering something.

import { sendRequest } from "../../lib/api.js";
import { KeyedList, createBox, createElement, setChildren, setText } from "../../lib/dom.js";
import { formatSize, sanitizeText } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import { createIcon } from "../../lib/icons.js";
import { status } from "../../lib/resources.js";
import {
  Dialog,
  createButton,
  createField,
  createForm,
  createIconButton,
  createNotice,
  createRowElement,
} from "../../lib/widgets.js";
import { openCatalogReview } from "../catalog-review.js";
import { openCollectionDialog } from "./collections.js";
import { openOmissionsDialog } from "./omissions.js";
import { openPreviewDialog } from "./preview.js";
import { refreshLibrary } from "./state.js";
import { createCollectionNotices } from "./withdrawal-notices.js";

/** @import { Row } from "../../lib/dom.js" */
/** @import { Share } from "./state.js" */

/** The omissions that the user did not choose, and has to act on. */
const FAULTS = /** @type {const} */ ([
  "changed",
  "withdrawn_copy",
  "disk_absent",
  "data_disk_full",
  "unreadable",
]);

export function createShareList() {
  return new KeyedList(({ path }) => path, createShareRow);
}

/**
 * @param {Share} share
 * @returns {Row<Share>}
 */
function createShareRow({ path }) {
  const title = createElement("p", { className: "row-title" }, sanitizeText(path));
  const facts = createElement("p", { className: "muted" });
  const faults = createElement("p", { className: "muted warning" });
  const omissionsButton = createButton(
    "omissions.title",
    () => openOmissionsDialog(path, openPreviewDialog, confirmWithdrawal),
    { variant: "link" },
  );
  omissionsButton.ariaLabel = null;
  const pendingText = createElement("p", { className: "warning" });
  const reviewButton = createButton("shares.review", () => openPreviewDialog(path), {
    icon: "check",
  });
  const pending = createBox("cluster", pendingText, reviewButton);
  const lines = [title, facts, pending, faults, createElement("p", {}, omissionsButton)];
  const actions = [
    createIconButton("collections.create", "collection", () => openCollectionDialog(path)),
    createIconButton("shares.options", "settings", () => openPreviewDialog(path)),
    createIconButton("shares.remove", "close", () => confirmWithdrawal([path])),
  ];
  return {
    element: createRowElement(createIcon("directory"), lines, actions),
    update(share) {
      const { file_count, size, omitted, all_files, directory_names, is_indexing, is_missing } =
        share;
      const parts = [
        translate("library.files", { count: file_count }),
        formatSize(size),
        share.auto && translate("shares.withAuto"),
        all_files && translate("shares.withAllFiles"),
        !directory_names && translate("shares.withoutDirectoryNames"),
        is_indexing && translate("shares.busy"),
      ];
      const warnings = [
        translate("shares.missing"),
        share.is_disk_absent &&
          status.value?.deposit_state &&
          translate("shares.missingStaysDeposited"),
      ];
      const warning = warnings.filter(Boolean).join(" ");
      setText(facts, is_missing ? warning : parts.filter(Boolean).join(" · "));
      facts.classList.toggle("warning", is_missing);
      const texts = FAULTS.filter((reason) => omitted[reason]).map(
        (reason) => `${translate(`omission.${reason}`)}: ${omitted[reason]}`,
      );
      setText(faults, texts.join(" · "));
      const waiting = [
        omitted.pending && translate("shares.pending", { count: omitted.pending }),
        omitted.unreviewed && translate("shares.flagged", { count: omitted.unreviewed }),
      ].filter(Boolean);
      setText(pendingText, waiting.join(" "));
      pending.hidden = waiting.length === 0;
      const count = Object.values(omitted).reduce((sum, value) => sum + value, 0);
      omissionsButton.hidden = count === 0;
      setChildren(omissionsButton, translate("omissions.count", { count }));
    },
  };
}

/** @param {string[]} paths The user chooses one of them. The first is the default. */
export function confirmWithdrawal(paths) {
  const dialog = new Dialog(translate("shares.removeTitle"));
  const options = paths.map((value) => createElement("option", { value }, sanitizeText(value)));
  const select = createElement("select", { className: "path-select" }, ...options);
  const choice =
    paths.length > 1
      ? createField("shares.removeChoice", select)
      : createElement("p", { className: "row-title" }, sanitizeText(paths[0]));

  const collectionNotices = createElement("div", { className: "stack" });
  function showCollectionNotices() {
    const notices = createCollectionNotices([select.value]);
    setChildren(collectionNotices, ...notices);
    collectionNotices.hidden = notices.length === 0;
  }
  select.addEventListener("change", showCollectionNotices);
  showCollectionNotices();

  async function withdrawPath() {
    /** @type {{ copy_count: number, copies: { path: string }[], withdrawn_copy_count: number, unread_count?: number, mirror_hashes: string[], is_saved: boolean }} */
    const {
      copy_count: count,
      copies,
      withdrawn_copy_count,
      unread_count = 0,
      mirror_hashes,
      is_saved,
    } = await sendRequest("POST", "/api/shares/remove", {
      path: select.value,
    });
    refreshLibrary();
    if (dialog.signal.aborted) void openCatalogReview();
    else dialog.signal.onabort = openCatalogReview;
    const notices = [
      !is_saved && translate("shares.unsaved"),
      unread_count > 0 && translate("shares.unread", { count: unread_count }),
      withdrawn_copy_count > 0 &&
        translate("shares.withdrawnCopies", { count: withdrawn_copy_count }),
      mirror_hashes.length > 0 &&
        translate("shares.mirrorCopies", { hashes: mirror_hashes.join(" ") }),
    ].flatMap((text) => (text ? createNotice(text) : []));
    if (count === 0) return notices.length > 0 ? dialog.show(...notices) : dialog.close();
    const list = createElement("ul", { className: "preview-list", tabIndex: 0 });
    for (const { path } of copies) list.append(createElement("li", {}, sanitizeText(path)));
    dialog.show(
      createForm({
        fields: [...notices, createNotice(translate("shares.copies", { count })), list],
        submitLabel: "shares.removeCopies",
        variant: "danger",
        async onSubmit() {
          for (const { path } of copies) await sendRequest("POST", "/api/shares/remove", { path });
          refreshLibrary();
          dialog.close();
        },
        onCancel: () => dialog.close(),
      }),
    );
  }

  dialog.show(
    createForm({
      fields: [
        choice,
        createElement("p", {}, translate("shares.removeText")),
        collectionNotices,
        status.value?.deposit_state && createNotice(translate("deposit.withdrawalNotice")),
      ],
      submitLabel: "shares.remove",
      variant: "danger",
      onSubmit: withdrawPath,
      onCancel: () => dialog.close(),
    }),
  );
}
