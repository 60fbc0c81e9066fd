// The commands on downloads, and the question that precedes a cancellation.

import { sendRequest } from "../../lib/api.js";
import { translate } from "../../lib/i18n.js";
import { Resource, downloads, status } from "../../lib/resources.js";
import { confirmAction } from "../../lib/widgets.js";
import { formatName } from "../file.js";

/** @import { Download } from "../../lib/api.js" */

/** Only a command changes these often, and each refreshes them. */
const CLEARED_POLL_INTERVAL_MS = 30_000;

/** The saved files that have been taken off the list. */
export const clearedDownloads = new Resource(
  /** @returns {Promise<Download[]>} */
  async () => (await sendRequest("GET", "/api/downloads/cleared")).downloads,
  () => CLEARED_POLL_INTERVAL_MS,
);

/**
 * @param {"pause" | "resume" | "cancel" | "abort" | "delete"} command
 * @param {Download[]} targets
 * @param {object} [options] Further fields of the request's body.
 */
export async function sendCommand(command, targets, options) {
  const ids = targets.map(({ id }) => id);
  try {
    await sendRequest("POST", `/api/downloads/${command}`, { ids, ...options });
  } finally {
    downloads.refresh();
    clearedDownloads.refresh();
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
