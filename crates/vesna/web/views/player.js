// The player bar. It plays the stream of a file, which has only verified bytes.

import {
  ApiError,
  fetchHeadStatus,
  getStreamUrl,
  isContentAbsent,
  sendRequest,
} from "../lib/api.js";
import { createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { formatClock } from "../lib/format.js";
import { LANGUAGE, translate, translateCode } from "../lib/i18n.js";
import { downloads } from "../lib/resources.js";
import {
  createButton,
  createIconButton,
  createInput,
  describeError,
  setButtonLabel,
  showToast,
} from "../lib/widgets.js";
import { formatName } from "./file.js";
import { MediaClock } from "./media-clock.js";
import { createPlayback, refreshPlaybacks, savePlayback, waitForSaves } from "./playback.js";

/** @import { Download } from "../lib/api.js" */
/** @import { FileReference, Gap } from "./file.js" */

/**
 * One attempt to play a file.
 * @typedef {object} Track
 * @property {FileReference & { size?: number | null }} file
 * @property {AbortController} controller Aborted when the player leaves the track.
 * @property {Prepare} [prepare]
 * @property {number} [downloadId] Absent for a file that is only in the library.
 * @property {number} [positionSeconds] Absent until the browser has opened the file.
 * @property {string} [streamUrl] With the newest header, which the browser gets at its next seek.
 * @property {boolean} [isPlayed]
 * @property {boolean} [isPaused] Whether the user has paused it while it had no stream.
 * @property {boolean} [hasFailed]
 * @property {boolean} [isResumedByItself] Whether the next attempt begins without the user.
 * @property {number} [lockCount] How often the node had been locked when this attempt began.
 * @property {string} [savedPlayback] As JSON.
 * @property {number} [storedSeconds] The node's position, when this player last read or wrote it.
 * @property {boolean} [isReadingPosition] Whether it must not save, since it may be out of date.
 */
/** @typedef {(signal: AbortSignal) => Promise<unknown>} Prepare */

const SKIP_SECONDS = 15;
const SAVE_INTERVAL_MS = 10_000;
const STALL_POLL_INTERVAL_MS = 1000;
const ACCESS_CHECK_INTERVAL_MS = 5000;
const MAX_RESUME_DELAY_MS = 5 * 60_000;
const PLAYBACK_RATES = [0.75, 1, 1.25, 1.5, 2];
/** In `sessionStorage`, so that the speed outlasts a reload, but not the tab. */
const RATE_KEY = "playback-rate";
/** The extensions that the node serves with a media type. */
const PLAYABLE_NAME = /\.(aac|flac|m4a|m4b|m4v|mp3|mp4|oga|ogg|opus|wav|weba|webm)$/i;

/** A `video` element plays audio too. It is displayed only if the file has a picture. */
const media = createElement("video", { hidden: true, disableRemotePlayback: true, controls: true });
const title = createElement("p", { className: "row-title" });
const alert = createElement("div", { className: "error", role: "alert" });
const stall = createElement("p", { className: "muted", role: "status" });
const elapsed = createElement("span", { className: "muted" });
const duration = createElement("span", { className: "muted" });
const position = createInput({ type: "range", ariaLabel: translate("player.position") });
const toggle = createButton("player.pause", togglePlayback, {
  icon: "pause",
  variant: "primary icon-only",
});
const next = createIconButton("player.next", "skip", playNextEpisode);
const rate = createElement(
  "select",
  { ariaLabel: translate("player.speed"), onchange: changeRate },
  ...PLAYBACK_RATES.map(
    (value) => new Option(`${value.toLocaleString(LANGUAGE)}×`, String(value), false, value === 1),
  ),
);
rate.value = sessionStorage.getItem(RATE_KEY) ?? "1";

export const playerElement = createElement(
  "section",
  { className: "player", hidden: true, ariaLabel: translate("player.title") },
  media,
  createBox("player-title", title, stall, alert),
  createBox(
    "player-buttons",
    createIconButton("player.rewind", "rewind", skipBackward),
    toggle,
    createIconButton("player.forward", "forward", skipForward),
    next,
  ),
  createBox("player-position", elapsed, position, duration),
  rate,
  createIconButton("player.close", "close", closePlayer),
);

/** @type {Track | undefined} */
let track;
/** Each track has its own. */
let clock = new MediaClock(media);
let lastMediaSeconds = 0;
let savedAt = 0;
let stallTimer = 0;

media.ontimeupdate = media.onseeking = () => {
  clock.handleTimeChange();
  renderPosition();
  // Firefox has no `waiting` event if the data ends during playback.
  if (!media.paused && !media.seeking && media.currentTime !== lastMediaSeconds) {
    clearStall();
    scheduleStallNotice();
  }
  lastMediaSeconds = media.currentTime;
  if (track && media.readyState > 0 && !media.error)
    track.positionSeconds = clock.getResumePosition();
  if (performance.now() - savedAt >= SAVE_INTERVAL_MS) void savePosition();
};
media.ondurationchange = renderPosition;
media.onloadedmetadata = () => {
  media.hidden = media.videoWidth === 0;
  clock.handleMetadata();
};
media.onplay = () => {
  renderToggle(false);
  void adoptStoredPosition();
};
media.onpause = () => {
  renderToggle(true);
  clearStall();
  void savePosition().then(refreshPlaybacks);
};
media.onwaiting = scheduleStallNotice;
media.onplaying = media.oncanplay = clearStall;
media.onended = () => {
  if (clock.isCutShort()) setText(alert, translate("player.chained"));
  else if (clock.hasMissedSeek()) setText(alert, translate("player.missedSeek"));
  else void playNextEpisode();
};
media.onerror = explainFailure;
position.oninput = () => seekTo(position.valueAsNumber);
position.onchange = () => void savePosition();
addEventListener("pagehide", () => void savePosition());

/**
 * The session gets no title, since the system would show it on its lock screen and to other programs.
 * @type {[MediaSessionAction, MediaSessionActionHandler][]}
 */
const MEDIA_KEY_HANDLERS = [
  ["play", () => media.paused && togglePlayback()],
  ["pause", pausePlayer],
  ["stop", closePlayer],
  ["seekbackward", skipBackward],
  ["seekforward", skipForward],
  ["seekto", ({ seekTime }) => (media.currentTime = seekTime ?? media.currentTime)],
  ["previoustrack", skipBackward],
  ["nexttrack", () => (next.hidden ? skipForward() : playNextEpisode())],
];
for (const [action, handler] of MEDIA_KEY_HANDLERS) {
  navigator.mediaSession?.setActionHandler(action, handler);
}

/** @param {Pick<FileReference, "name">} file */
export function isPlayable({ name }) {
  return PLAYABLE_NAME.test(name ?? "");
}

/**
 * Plays `file` from its remembered position, and starts or resumes its download if it needs one.
 * @param {Track["file"]} file
 * @param {Prepare} [prepare] Runs first. It may request the download in another way, or refuse.
 */
export function playFile(file, prepare) {
  void loadTrack(file, prepare);
  toggle.focus({ preventScroll: true });
}

/**
 * Plays a file of the library. If that has vanished, the network is not asked for it.
 * @param {FileReference} file
 */
export function playHeldFile(file) {
  playFile(file, async () => {
    if (await isContentAbsent(file.hash)) throw new ApiError("file_not_held");
  });
}

/**
 * Closes the player if it has one of `files`, which are about to be deleted.
 * @param {FileReference[]} files
 */
export function closePlayerOf(files) {
  if (files.some(({ hash }) => hash === track?.file.hash)) closePlayer();
}

/**
 * Sets or clears the mark of `file`, and erases its position.
 * @param {FileReference} file
 * @param {boolean} isPlayed
 */
export async function markPlayed(file, isPlayed) {
  closePlayerOf([file]);
  await savePlayback(file.hash, { is_played: isPlayed });
  refreshPlaybacks();
}

export function pausePlayer() {
  if (track?.hasFailed) track.isPaused = true;
  media.pause();
}

/**
 * @param {Track["file"]} file
 * @param {Prepare} [prepare]
 * @param {Track} [failed] The attempt that this one continues, unless another player has gone on.
 */
async function loadTrack(file, prepare, failed) {
  unloadTrack();
  const controller = new AbortController();
  /** @type {Track} */
  const own = (track = { file, controller, prepare, positionSeconds: failed?.positionSeconds });
  next.hidden = true;
  setText(title, formatName(file));
  setText(stall, translate("player.waiting"));
  renderToggle(false);
  playerElement.hidden = false;
  renderPosition();
  try {
    await Promise.all([prepare?.(controller.signal), waitForSaves()]);
    if (own !== track) return;
    const { hash, name, directory, size } = file;
    /** @type {{ download: Download | null, lock_count: number }} */
    const { download, lock_count } = await sendRequest("POST", "/api/playback", {
      hash,
      name,
      directory,
      size,
    });
    downloads.refresh();
    const [timeline, streamUrl] = await Promise.all([readTimeline(hash), readStreamUrl(hash)]);
    if (own !== track) return;
    clock.timeline = timeline;
    own.lockCount = lock_count;
    // A phone cannot tell a lock from an outage until the node answers. After a lock it waits for Play.
    if (failed?.isResumedByItself && failed.lockCount !== lock_count) {
      own.isPaused = true;
      clearStall();
      renderToggle(true);
    }
    own.downloadId = download?.id;
    own.isPlayed = download?.playback?.is_played;
    own.storedSeconds = download?.playback?.position_s ?? 0;
    const isNewest = (failed?.storedSeconds ?? own.storedSeconds) === own.storedSeconds;
    media.src = own.streamUrl = streamUrl;
    const startSeconds = (isNewest ? failed?.positionSeconds : undefined) ?? own.storedSeconds;
    clock.seekTo(clock.convertStored(startSeconds));
  } catch (error) {
    if (own === track) showFailure(own, ...describeError(error));
    return;
  }
  media.playbackRate = Number(rate.value);
  if (!own.isPaused) togglePlayback();
  const accessTimer = setInterval(() => {
    if (media.readyState > 0) void checkAccess(own).then(() => adoptCompleteFile(own));
  }, ACCESS_CHECK_INTERVAL_MS);
  controller.signal.addEventListener("abort", () => clearInterval(accessTimer));
  if (await findNextEpisode()) next.hidden = false;
}

/**
 * Resolves to `null` until the file is complete, and after a failure.
 * @param {string} hash
 * @returns {Promise<import("./media-clock.js").Timeline | null>}
 */
function readTimeline(hash) {
  return sendRequest("GET", `/api/playback/${hash}/timeline`).catch(() => null);
}

/**
 * Resolves to the URL of the stream, with the node's header if the browser needs that to seek.
 * @param {string} hash
 */
async function readStreamUrl(hash) {
  const header = await sendRequest("GET", `/api/playback/${hash}/header`).catch(() => null);
  return getStreamUrl(hash) + (header ? `&${new URLSearchParams(header)}` : "");
}

/**
 * Takes the timeline and the header of `own` once its file is complete.
 * @param {Track} own
 */
async function adoptCompleteFile(own) {
  if (own !== track || clock.timeline) return;
  const timeline = await readTimeline(own.file.hash);
  if (own !== track || !timeline) return;
  const streamUrl = await readStreamUrl(own.file.hash);
  if (own !== track || clock.timeline) return;
  own.streamUrl = streamUrl;
  clock.adoptTimeline(timeline);
  renderPosition();
}

/** @param {number} seconds */
function seekTo(seconds) {
  if (!track?.hasFailed) setChildren(alert);
  if (track?.streamUrl && media.src && media.getAttribute("src") !== track.streamUrl) {
    const wasPlaying = !media.paused;
    media.src = track.streamUrl;
    media.playbackRate = Number(rate.value);
    if (wasPlaying) togglePlayback();
  }
  clock.seekTo(seconds);
}

function unloadTrack() {
  if (track) void savePosition().then(refreshPlaybacks);
  track?.controller.abort();
  track = undefined;
  clearStall();
  setChildren(alert);
  discardMedia();
  clock = new MediaClock(media);
}

/** Makes the browser drop the bytes that it has buffered. */
function discardMedia() {
  media.removeAttribute("src");
  media.load();
}

/**
 * Ends the playback of `own` if its file is deleted, or the node is locked or gone. The browser would
 * go on with what it has buffered, which may be the whole recording, and Firefox has that on disk.
 * @param {Track} own
 */
async function checkAccess(own) {
  const status = await fetchHeadStatus(getStreamUrl(own.file.hash));
  if (own !== track) return;
  if (status === 404) {
    closePlayer();
    showToast(translate("error.stream_absent"));
  } else if (status === null || status === 401) {
    const wasPlaying = !media.paused;
    showFailure(own, ...describeError(new ApiError("stopped")));
    discardMedia();
    if (status === null && wasPlaying) void resumeAfterOutage(own);
  }
}

/**
 * Plays `own` again once the node answers for its file, as when a phone's network returns.
 * @param {Track} own
 */
async function resumeAfterOutage(own) {
  const deadline = Date.now() + MAX_RESUME_DELAY_MS;
  while (own === track && !own.isPaused && Date.now() < deadline) {
    await new Promise((resolve) => setTimeout(resolve, STALL_POLL_INTERVAL_MS));
    const status = own === track ? await fetchHeadStatus(getStreamUrl(own.file.hash)) : null;
    if (status === null) continue;
    const isDue = own === track && !own.isPaused && Date.now() < deadline;
    if (status === 200 && isDue)
      void loadTrack(own.file, own.prepare, { ...own, isResumedByItself: true });
    return;
  }
}

function closePlayer() {
  document.querySelector("main")?.focus({ preventScroll: true });
  unloadTrack();
  media.hidden = playerElement.hidden = true;
  setText(title, "");
}

/** A failure costs only the position, and the next call tries again. */
async function savePosition() {
  const own = track;
  savedAt = performance.now();
  if (own?.downloadId === undefined || own.isReadingPosition || media.readyState === 0) return;
  const positionSeconds = media.error ? own.positionSeconds : clock.getResumePosition();
  const playback = createPlayback(positionSeconds ?? 0, clock, own.isPlayed ?? false);
  if (JSON.stringify(playback) === own.savedPlayback) return;
  own.savedPlayback = JSON.stringify(playback);
  own.isPlayed = playback.is_played;
  await savePlayback(own.file.hash, playback).then(
    () => (own.storedSeconds = playback.position_s),
    () => (own.savedPlayback = undefined),
  );
}

/** Goes on from where another tab or device has stopped while this player was paused. */
async function adoptStoredPosition() {
  const own = track;
  if (own?.savedPlayback === undefined || own.isReadingPosition) return;
  own.isReadingPosition = true;
  await waitForSaves();
  /** @type {Download | null} */
  const download = await queryDownload();
  own.isReadingPosition = false;
  if (own !== track) return;
  if (download) {
    const { position_s = 0, is_played = false } = download.playback ?? {};
    if (position_s > 0 && position_s !== own.storedSeconds) seekTo(position_s);
    own.isPlayed = is_played;
  }
  if (media.paused) void savePosition().then(refreshPlaybacks);
}

/** @returns {Promise<any>} The answer for `path` below the current download, or `null`. */
async function queryDownload(path = "") {
  const own = track;
  if (own?.downloadId === undefined) return null;
  const url = `/api/downloads/${own.downloadId}${path}`;
  const answer = await sendRequest("GET", url).catch(() => null);
  return own === track ? answer : null;
}

function scheduleStallNotice() {
  clearTimeout(stallTimer);
  stallTimer = setTimeout(showStall, STALL_POLL_INTERVAL_MS);
}

async function showStall() {
  const timer = stallTimer;
  /** @type {Download | null} */
  const download = document.hidden ? null : await queryDownload();
  if (timer !== stallTimer) return;
  setText(stall, translateCode("stall", download?.stall ?? null) || translate("player.waiting"));
  scheduleStallNotice();
}

function clearStall() {
  clearTimeout(stallTimer);
  stallTimer = 0;
  setText(stall, "");
}

/** The browser reports a stream that has ended with an error like a file that it cannot decode. */
async function explainFailure() {
  const own = track;
  const wasPlaying = !media.paused;
  const isNetworkError = media.error?.code === MediaError.MEDIA_ERR_NETWORK;
  /** @type {Download | null} */
  const download = await queryDownload();
  if (own?.downloadId !== undefined && !download) await checkAccess(own);
  if (!own || own !== track || !media.src) return;
  if (download?.state === "paused" || download?.state === "failed") {
    showFailure(own, translate("player.stopped"));
  } else if (download?.state === "running" && (download.stall || isNetworkError)) {
    showFailure(own, translate("player.stalled"));
    if (wasPlaying) void resumeAfterStall(own);
  } else {
    showFailure(own, translate("player.error"));
  }
}

/**
 * Plays `own` again once its download receives data, or is complete. After a long silence the
 * listener may have left, and others may be in the room, so then it waits for Play.
 * @param {Track} own
 */
async function resumeAfterStall(own) {
  const deadline = Date.now() + MAX_RESUME_DELAY_MS;
  while (own === track) {
    await new Promise((resolve) => setTimeout(resolve, ACCESS_CHECK_INTERVAL_MS));
    /** @type {Download | null} */
    const download = own === track ? await queryDownload() : null;
    if (own.isPaused || Date.now() > deadline) return;
    if (download?.state !== "running" && download?.state !== "completed") return;
    if (!download.stall) return loadTrack(own.file, undefined, { ...own, isResumedByItself: true });
  }
}

/**
 * @param {Track} own
 * @param {...import("../lib/dom.js").Child} message
 */
function showFailure(own, ...message) {
  own.hasFailed = true;
  media.pause();
  clearStall();
  setChildren(alert, ...message);
  renderToggle(true);
}

async function playNextEpisode() {
  const episode = await findNextEpisode();
  if (!episode) return;
  if (!["completed", "running"].includes(episode.download.state)) {
    setText(alert, translate("player.nextUnfinished"));
    return;
  }
  void loadTrack(episode.download);
  if (!episode.gap) return;
  const { first, last } = episode.gap;
  setText(alert, translate(first === last ? "player.gap" : "player.gapRange", { first, last }));
}

/**
 * Asks the node each time, because downloads are added and completed during playback.
 * @returns {Promise<{ download: Download, gap: Gap | null } | null>}
 */
function findNextEpisode() {
  return queryDownload("/next");
}

function togglePlayback() {
  if (!track) return;
  if (track.hasFailed) {
    void loadTrack(track.file, track.prepare, track);
  } else if (!media.src) {
    track.isPaused = !track.isPaused;
    renderToggle(track.isPaused);
  } else if (media.paused) {
    // `play` rejects when another file replaces this one, or with a failure that `onerror` reports.
    media.play().catch(() => {});
  } else {
    media.pause();
  }
}

function changeRate() {
  media.playbackRate = Number(rate.value);
  if (rate.value === "1") sessionStorage.removeItem(RATE_KEY);
  else sessionStorage.setItem(RATE_KEY, rate.value);
}

/** @param {boolean} isPaused */
function renderToggle(isPaused) {
  if (isPaused) setButtonLabel(toggle, "player.play", "play");
  else setButtonLabel(toggle, "player.pause", "pause");
}

function skipBackward() {
  seekTo(clock.getPosition() - SKIP_SECONDS);
}

function skipForward() {
  seekTo(clock.getPosition() + SKIP_SECONDS);
}

function renderPosition() {
  const durationSeconds = Number.isFinite(clock.getDuration()) ? clock.getDuration() : 0;
  const positionSeconds = clock.getPosition();
  position.max = String(Math.floor(durationSeconds));
  position.valueAsNumber = Math.floor(positionSeconds);
  position.ariaValueText = formatClock(positionSeconds);
  setText(elapsed, formatClock(positionSeconds));
  setText(duration, formatClock(durationSeconds));
}
