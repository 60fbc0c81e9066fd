// The commands on downloads, and the question that precedes a cancellation.

import { sendRequest } from "../../lib/api.js";
import { translate } from "../../lib/i18n.js";
import { Resource, downloads, status } from "../../lib/resources.js";
import { confirmAction } from "../../lib/widgets.js";
import { formatName } from "../file.js";
import { begunDownloads } from "../playback.js";
import { closePlayerOf } from "../player.js";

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
    begunDownloads.refresh();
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
    return abortDownloads(targets);
  }
  const hasCollection = targets.some(({ collection }) => collection);
  confirmAction({
    title:
      targets.length === 1
        ? translate("downloads.cancelTitle", { name: formatName(first) })
        : translate("downloads.cancelAllTitle", { count: targets.length }),
    text: hasCollection ? "downloads.cancelCollectionText" : "downloads.cancelText",
    submitLabel: "downloads.cancel",
    onConfirm: () => abortDownloads(targets),
  });
}

/**
 * Closes the player first, if it has one of the files that are discarded.
 * @param {Download[]} targets
 */
function abortDownloads(targets) {
  const ids = new Set(targets.map(({ id }) => id));
  const members = downloads.value?.filter(
    ({ member_of, state }) => member_of && ids.has(member_of.id) && state !== "completed",
  );
  closePlayerOf([...targets, ...(members ?? [])]);
  return sendCommand("abort", targets);
}
