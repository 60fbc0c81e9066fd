// The player bar. The node serves verified, complete files only, so nothing partial can be played.

import { getContentUrl, sendRequest } from "../lib/api.js";
import { createBox, createElement, setText } from "../lib/dom.js";
import { formatClock } from "../lib/format.js";
import { LANGUAGE, translate } from "../lib/i18n.js";
import { createButton, createIconButton, createInput, setButtonLabel } from "../lib/widgets.js";
import { formatName } from "./file.js";

/** @import { Download } from "../lib/api.js" */
/** @import { FileReference, Gap } from "./file.js" */

const SKIP_SECONDS = 15;
const PLAYBACK_RATES = [0.75, 1, 1.25, 1.5, 2];
/** The extensions that the node serves with a media type. */
const PLAYABLE_NAME = /\.(aac|flac|m4a|m4b|m4v|mp3|mp4|oga|ogg|opus|wav|weba|webm)$/i;

/** A `video` element plays audio too. It is displayed only if the file has a picture. */
const media = createElement("video", { hidden: true, disableRemotePlayback: true, controls: true });
const title = createElement("p", { className: "row-title" });
const alert = createElement("p", { className: "error", role: "alert" });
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
  { ariaLabel: translate("player.speed"), onchange: () => (media.playbackRate = +rate.value) },
  ...PLAYBACK_RATES.map(
    (value) => new Option(`${value.toLocaleString(LANGUAGE)}×`, String(value), false, value === 1),
  ),
);

export const playerElement = createElement(
  "section",
  { className: "player", hidden: true, ariaLabel: translate("player.title") },
  media,
  createBox("player-title", title, alert),
  createBox(
    "player-buttons",
    createIconButton("player.rewind", "rewind", () => (media.currentTime -= SKIP_SECONDS)),
    toggle,
    createIconButton("player.forward", "forward", () => (media.currentTime += SKIP_SECONDS)),
    next,
  ),
  createBox("player-position", elapsed, position, duration),
  rate,
  createIconButton("player.close", "close", closePlayer),
);

/** @type {FileReference | undefined} */
let currentFile;

media.onended = playNextEpisode;
media.ontimeupdate = media.ondurationchange = media.onseeking = renderPosition;
media.onplay = () => setButtonLabel(toggle, "player.pause", "pause");
media.onpause = () => setButtonLabel(toggle, "player.play", "play");
media.onloadedmetadata = () => (media.hidden = media.videoWidth === 0);
media.onerror = () => {
  setText(alert, translate("player.error"));
  setButtonLabel(toggle, "player.play", "play");
};
position.oninput = () => (media.currentTime = position.valueAsNumber);

/** @param {Pick<FileReference, "name">} file */
export function isPlayable({ name }) {
  return PLAYABLE_NAME.test(name ?? "");
}

/** @param {FileReference} file */
export function playFile(file) {
  loadFile(file);
  toggle.focus({ preventScroll: true });
}

/**
 * Closes the player if it has one of `files`, which are about to be deleted.
 * @param {FileReference[]} files
 */
export function closePlayerOf(files) {
  if (files.some(({ hash }) => hash === currentFile?.hash)) closePlayer();
}

/** @param {FileReference} file */
function loadFile(file) {
  currentFile = file;
  next.hidden = true;
  void findNextEpisode().then((episode) => episode && (next.hidden = false));
  setText(title, formatName(file));
  setText(alert, "");
  media.src = getContentUrl(file.hash);
  media.playbackRate = Number(rate.value);
  playerElement.hidden = false;
  renderPosition();
  togglePlayback();
}

async function playNextEpisode() {
  const episode = await findNextEpisode();
  if (!episode) return;
  if (episode.download.state !== "completed") {
    setText(alert, translate("player.nextUnfinished"));
    return;
  }
  loadFile(episode.download);
  if (!episode.gap) return;
  const { first, last } = episode.gap;
  setText(alert, translate(first === last ? "player.gap" : "player.gapRange", { first, last }));
}

/**
 * Asks the node each time, because downloads are added and completed during playback.
 * @returns {Promise<{ download: Download, gap: Gap | null } | null>}
 */
async function findNextEpisode() {
  const file = currentFile;
  /** @param {string} path */
  const read = (path) => sendRequest("GET", `/api/downloads${path}`).catch(() => null);
  /** @param {Download} download */
  const isCopy = ({ hash }) => hash === file?.hash;
  const id = file?.id ?? (await read(""))?.downloads.find(isCopy)?.id;
  const episode = id === undefined ? null : await read(`/${id}/next`);
  return file === currentFile ? episode : null;
}

export function pausePlayer() {
  media.pause();
}

function closePlayer() {
  document.querySelector("main")?.focus({ preventScroll: true });
  currentFile = undefined;
  media.removeAttribute("src");
  media.load();
  media.hidden = playerElement.hidden = true;
  setText(title, "");
}

function togglePlayback() {
  // `play` rejects when another file replaces this one, or with a failure that `onerror` reports.
  if (media.paused) media.play().catch(() => {});
  else media.pause();
}

function renderPosition() {
  const durationSeconds = Number.isFinite(media.duration) ? media.duration : 0;
  position.max = String(Math.floor(durationSeconds));
  position.valueAsNumber = Math.floor(media.currentTime);
  position.ariaValueText = formatClock(media.currentTime);
  setText(elapsed, formatClock(media.currentTime));
  setText(duration, formatClock(durationSeconds));
}
