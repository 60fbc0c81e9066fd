// The dialog that says what deleting downloads would leave, and can remove that too.

import { sendRequest } from "../../lib/api.js";
import { createElement } from "../../lib/dom.js";
import { translate } from "../../lib/i18n.js";
import { Dialog, createField, createForm, createInput } from "../../lib/widgets.js";
import { formatName } from "../file.js";
import { createPathElement, createPathList } from "../path-list.js";
import { closePlayerOf } from "../player.js";
import { sendCommand } from "./commands.js";

/** @import { Download } from "../../lib/api.js" */
/** @typedef {{ path: string, presence: string, is_unproven?: boolean }} PlannedFile */
/** @typedef {{ kind: "download" | "altered_download" | "missing" | "own_file" | "mirror" | "deposit" | "custodian", path: string | null }} OtherCopy */

/** @param {Download[]} targets */
export async function confirmDelete(targets) {
  const ids = new Set(targets.map(({ id }) => id));
  /** @type {[{ files: PlannedFile[], copies: OtherCopy[] }, { downloads: Download[] }]} */
  const [{ files, copies }, { downloads }] = await Promise.all([
    sendRequest("POST", "/api/downloads/copies", { ids: [...ids] }),
    sendRequest("GET", "/api/downloads"),
  ]);
  const rows = [...downloads, ...targets.filter(({ is_cleared }) => is_cleared)].filter(
    ({ id, collection, member_of }) => !collection && (ids.has(id) || ids.has(member_of?.id ?? id)),
  );
  const [alteredPaths, absentPaths] = ["altered", "disk_absent"].map((expected) =>
    files.filter(({ presence }) => presence === expected).map(({ path }) => path),
  );
  const presentFiles = files.filter(({ presence }) => presence === "present");
  const unprovenPaths = presentFiles.filter((file) => file.is_unproven).map(({ path }) => path);
  const paths = presentFiles.filter((file) => !file.is_unproven).map(({ path }) => path);
  const leavesNothing = copies.length === 0 && absentPaths.length === 0;
  const missingPaths = copies
    .filter(({ kind }) => kind === "missing")
    .map(({ path }) => path ?? "");
  const foundCopies = copies.filter(({ kind }) => kind !== "missing");
  const allCopies = createInput({ type: "checkbox" });
  const dialog = new Dialog(
    targets.length === 1
      ? translate("downloads.deleteTitle", { name: formatName(targets[0]) })
      : translate("downloads.deleteAllTitle", { count: targets.length }),
  );
  dialog.show(
    createForm({
      fields: [
        createElement("p", {}, translate("downloads.deleteText", { count: files.length })),
        paths.length > 0 && createPathElement(paths),
        leavesNothing && createElement("p", {}, translate("downloads.deleteNoCopy")),
        createPathList("downloads.deleteUnproven", unprovenPaths),
        createPathList("downloads.deleteAltered", alteredPaths),
        createPathList("downloads.deleteAbsent", absentPaths),
        createPathList("downloads.deleteMissing", missingPaths),
        createPathList("downloads.deleteCopies", [...new Set(foundCopies.map(describeCopy))]),
        foundCopies.length > 0 &&
          createField("downloads.allCopies", allCopies, { hint: "downloads.allCopiesHint" }),
      ],
      submitLabel: "downloads.delete",
      variant: "danger",
      async onSubmit() {
        closePlayerOf(rows);
        await sendCommand("delete", targets, { all_copies: allCopies.checked, files });
        dialog.close();
      },
      onCancel: () => dialog.close(),
    }),
  );
}

/** @param {OtherCopy} copy */
function describeCopy({ kind, path }) {
  if (kind === "mirror" || kind === "deposit" || kind === "custodian") {
    return translate(`downloads.${kind}Copy`);
  }
  if (kind === "altered_download") return translate("downloads.alteredCopy", { path: path ?? "" });
  return path ?? translate("downloads.unfinishedCopy");
}
