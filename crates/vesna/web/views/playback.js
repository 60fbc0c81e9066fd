// The position and the mark that a download remembers. The browser stores neither.

import { sendRequest } from "../lib/api.js";
import { formatClock } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { Resource, downloads } from "../lib/resources.js";

/** @import { Download, Playback } from "../lib/api.js" */

/** An earlier position is not worth continuing from. */
const MIN_POSITION_SECONDS = 5;
/** A recording counts as played with this much of it left, unless that is over `MAX_REST_SHARE`. */
const MAX_REST_SECONDS = 30;
const MAX_REST_SHARE = 0.02;
/** The page refreshes the list itself. This catches the changes of other tabs. */
const POLL_INTERVAL_MS = 300_000;

export const begunDownloads = new Resource(
  /** @returns {Promise<Download[]>} */
  async () => (await sendRequest("GET", "/api/playback")).downloads,
  () => POLL_INTERVAL_MS,
);

/** The last request. Two that overlapped could be stored in the wrong order. */
let lastSave = Promise.resolve();

/**
 * @param {number} positionSeconds
 * @param {import("./media-clock.js").MediaClock} clock
 * @param {boolean} wasPlayed
 * @returns {Playback}
 */
export function createPlayback(positionSeconds, clock, wasPlayed) {
  const durationSeconds = clock.getDuration();
  const duration_s = Number.isFinite(durationSeconds) ? Math.round(durationSeconds) : 0;
  const maxRestSeconds = Math.min(MAX_REST_SECONDS, MAX_REST_SHARE * duration_s);
  const isAtEnd = clock.isAtEnd(positionSeconds, maxRestSeconds);
  const isKept = !isAtEnd && positionSeconds >= MIN_POSITION_SECONDS;
  const position_s = isKept ? Math.floor(positionSeconds) : 0;
  return { position_s, duration_s, is_played: wasPlayed || isAtEnd };
}

/**
 * @param {string} hash
 * @param {Partial<Playback>} playback
 */
export async function savePlayback(hash, playback) {
  const save = lastSave.then(() => sendRequest("PUT", `/api/playback/${hash}`, playback));
  lastSave = save.catch(() => {});
  await save;
}

/** Resolves when the node has answered each earlier `savePlayback`. */
export function waitForSaves() {
  return lastSave;
}

/**
 * Refreshes the begun downloads if one has left `list`, as by a deletion in another tab or a terminal.
 * @param {Download[]} list
 */
export function dropRemovedPlaybacks(list) {
  const isRemoved = (/** @type {Download} */ { id, is_cleared }) =>
    !is_cleared && !list.some((download) => download.id === id);
  if (begunDownloads.value?.some(isRemoved)) begunDownloads.refresh();
}

export function refreshPlaybacks() {
  downloads.refresh();
  begunDownloads.refresh();
}

/** @param {Download | undefined} download */
export function describePlayback(download) {
  const { position_s = 0, duration_s = 0, is_played = false } = download?.playback ?? {};
  if (position_s === 0) return is_played ? translate("playback.played") : "";
  const [position, duration] = [position_s, duration_s].map(formatClock);
  return duration_s > 0
    ? translate("playback.positionOf", { position, duration })
    : translate("playback.position", { position });
}
