// The commands on downloads, and the questions that precede those that delete something.

import { sendRequest } from "../../lib/api.js";
import { translate } from "../../lib/i18n.js";
import { downloads, status } from "../../lib/resources.js";
import { confirmAction } from "../../lib/widgets.js";
import { formatName } from "../file.js";
import { closePlayerOf } from "../player.js";

/** @import { Download } from "../../lib/api.js" */

/**
 * @param {"pause" | "resume" | "cancel" | "abort" | "delete"} command
 * @param {Download[]} targets
 */
export async function sendCommand(command, targets) {
  if (command === "delete") closePlayerOf([...targets, ...listMembers(targets)]);
  try {
    await sendRequest("POST", `/api/downloads/${command}`, { ids: targets.map(({ id }) => id) });
  } finally {
    downloads.refresh();
    status.refresh();
  }
}

/**
 * Asks first if there is more to lose than one request without data.
 * @param {Download[]} targets
 */
export function confirmCancel(targets) {
  const [first] = targets;
  if (targets.length === 1 && first.verified_bytes === 0 && !first.collection) {
    return sendCommand("abort", targets);
  }
  const hasCollection = targets.some(({ collection }) => collection);
  confirmAction({
    title:
      targets.length === 1
        ? translate("downloads.cancelTitle", { name: formatName(first) })
        : translate("downloads.cancelAllTitle", { count: targets.length }),
    text: hasCollection ? "downloads.cancelCollectionText" : "downloads.cancelText",
    submitLabel: "downloads.cancel",
    onConfirm: () => sendCommand("abort", targets),
  });
}

/** @param {Download} download */
export function confirmDelete(download) {
  confirmAction({
    title: translate("downloads.deleteTitle", { name: formatName(download) }),
    text: download.collection ? "downloads.deleteCollectionText" : "downloads.deleteText",
    submitLabel: "downloads.delete",
    onConfirm: () => sendCommand("delete", [download]),
  });
}

/** @param {Download[]} collections */
function listMembers(collections) {
  const ids = new Set(collections.map(({ id }) => id));
  return (downloads.value ?? []).filter(({ member_of }) => member_of && ids.has(member_of.id));
}
