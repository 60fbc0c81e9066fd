// The wipe's dialog, and the screen that says what the wipe has left.

import { logOutOtherTabs, sendRequest } from "../lib/api.js";
import { createElement, setChildren } from "../lib/dom.js";
import { translate } from "../lib/i18n.js";
import { Dialog, createField, createForm, createInput, createNotice } from "../lib/widgets.js";
import { createGate } from "./gate.js";
import { createPathList } from "./path-list.js";

/** The reasons of remaining files that have a list of their own. */
const LISTED_REASONS = ["download_disk_absent", "download_origin_unknown", "hidden_by_mount"];

/**
 * @typedef {object} WipeReport
 * @property {{ path: string, reason: string }[]} remaining_files
 * @property {string[]} own_files
 * @property {number} missing_count
 * @property {boolean} has_unrecorded_downloads
 * @property {string | null} remaining_directory
 */

/** @param {{ canDeleteDownloads: boolean }} options A locked node cannot read their records. */
export function openWipeDialog({ canDeleteDownloads }) {
  const deleteDownloads = createInput({ type: "checkbox" });
  const deleteUnproven = createInput({ type: "checkbox" });
  const unprovenFiles = createElement("div", { hidden: true });
  deleteDownloads.addEventListener("change", () => {
    unprovenFiles.hidden = !deleteDownloads.checked;
  });
  // The wipe never waits for this list. Without it, those files are kept and named.
  if (canDeleteDownloads) showUnprovenFiles(unprovenFiles, deleteUnproven).catch(() => {});
  const dialog = new Dialog(translate("wipe.title"));
  dialog.show(
    createForm({
      fields: [
        createElement("p", {}, translate("wipe.text")),
        canDeleteDownloads
          ? createField("wipe.downloads", deleteDownloads)
          : createElement("p", {}, translate("recovery.wipeText")),
        unprovenFiles,
      ],
      submitLabel: "wipe.confirm",
      variant: "danger",
      async onSubmit() {
        // The node stops before it answers, which must not hide a failure in this dialog.
        dialog.keepOpenWhenStopped();
        const body = {
          delete_downloads: deleteDownloads.checked,
          delete_unproven: deleteUnproven.checked,
        };
        const report = await sendRequest("POST", "/api/wipe", body);
        logOutOtherTabs();
        setChildren(document.body, createReport(report, deleteDownloads.checked));
      },
      onCancel: () => dialog.close(),
    }),
  );
}

/**
 * Fills `container` with the downloads that may be the user's own files, if there are any.
 * @param {HTMLElement} container
 * @param {HTMLInputElement} checkbox
 */
async function showUnprovenFiles(container, checkbox) {
  /** @type {{ files: { path: unknown, record: { origin: string } }[] }} */
  const { files } = await sendRequest("GET", "/api/wipe");
  const unproven = files.filter(({ record }) => record.origin === "unproven");
  const paths = unproven.map(({ path }) => (typeof path === "string" ? path : "\ufffd"));
  const list = createPathList("wipe.unprovenFiles", paths);
  if (list) setChildren(container, list, createField("wipe.unproven", checkbox));
}

/**
 * @param {WipeReport} report
 * @param {boolean} hasDeletedDownloads
 */
function createReport(
  { remaining_files, own_files, missing_count, has_unrecorded_downloads, remaining_directory },
  hasDeletedDownloads,
) {
  const listPaths = (/** @type {string | undefined} */ listedReason) =>
    remaining_files
      .filter(({ reason }) => LISTED_REASONS.find((other) => other === reason) === listedReason)
      .map(({ path }) => path);
  const lists = [
    createPathList("wipe.absentFiles", listPaths("download_disk_absent")),
    createPathList("wipe.hiddenFiles", listPaths("hidden_by_mount")),
    createPathList("wipe.unprovenFiles", listPaths("download_origin_unknown")),
    createPathList("wipe.undeletedFiles", listPaths(undefined)),
    createPathList("wipe.ownFiles", own_files),
    createPathList("wipe.remainingDirectory", remaining_directory ? [remaining_directory] : []),
  ].filter((list) => list !== undefined);
  const isIncomplete = hasDeletedDownloads && lists.length > 0;
  const gate = createGate(isIncomplete ? "wipe.incomplete" : "gate.wiped", ["gate.wipedText"]);
  const notes = hasDeletedDownloads
    ? []
    : [createElement("p", {}, translate("wipe.keptDownloads"))];
  const warnings =
    missing_count > 0
      ? [createNotice(translate("wipe.missingFiles", { count: missing_count }))]
      : [];
  if (has_unrecorded_downloads) warnings.push(createNotice(translate("wipe.unrecordedFiles")));
  gate.querySelector("h1")?.after(...notes, ...lists, ...warnings);
  return gate;
}
