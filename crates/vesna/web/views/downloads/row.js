// One download: progress, rate, time left, the reason for a stall or a failure, and its offer.

import { IS_DEVICE } from "../../lib/api.js";
import { createElement, setText } from "../../lib/dom.js";
import {
  formatRate,
  formatSize,
  formatTimeSpan,
  sanitizeClaim,
  sanitizeText,
} from "../../lib/format.js";
import { LANGUAGE, hasMessage, translate, translateCode } from "../../lib/i18n.js";
import { createIcon } from "../../lib/icons.js";
import { downloads } from "../../lib/resources.js";
import {
  createButton,
  createIconButton,
  createRowElement,
  setButtonLabel,
} from "../../lib/widgets.js";
import { openExportDialog } from "../export.js";
import { COLLECTION_SUFFIX, createCopyLinkButton, formatName } from "../file.js";
import { openPreviewDialog } from "../library/preview.js";
import { describePlayback } from "../playback.js";
import { isPlayable, markPlayed, playFile } from "../player.js";
import { confirmCancel, sendCommand } from "./commands.js";
import { confirmDelete } from "./delete.js";
import { hasEnded, isFinished } from "./list.js";
import { openLocateDialog } from "./locate.js";

/** @import { Download } from "../../lib/api.js" */
/** @import { Row } from "../../lib/dom.js" */
/** @typedef {Download & { isExpanded?: boolean }} DownloadItem */

/** The stalls that every download passes through, which are not displayed as warnings. */
const ROUTINE_STALLS = ["queued", "searching", "connecting"];

/** A longer title loses its middle, since the number of an episode is usually at its end. */
const MAX_TITLE_LENGTH = 160;

const DATE_FORMAT = new Intl.DateTimeFormat(LANGUAGE, { dateStyle: "medium", timeStyle: "short" });

/**
 * @param {DownloadItem} initial
 * @param {() => void} toggleMembers Shows or hides the files of a collection.
 * @returns {Row<DownloadItem>}
 */
export function createDownloadRow(initial, toggleMembers) {
  let current = initial;
  const title = createElement("p", { className: "row-title unclamped" });
  const progress = createElement("progress", {});
  const facts = createElement("p", { className: "muted" });
  const detail = createElement("p", {});
  const publisherText = createElement("span", {});
  const publisher = createElement("p", {}, createIcon("shield"), publisherText);
  const offer = createElement("span", {});
  const keep = createButton("downloads.keep", () => openPreviewDialog(current.path ?? ""), {
    variant: "inline",
  });
  const expand = createButton("downloads.showFiles", toggleMembers, { variant: "inline" });
  const fetchRest = createButton("downloads.fetchRest", () => sendCommand("resume", [current]), {
    variant: "inline",
  });
  const locate = createButton("downloads.locate", () => openLocateDialog(current), {
    variant: "inline",
  });
  const exportButton = createButton("disk.export", () => openExportDialog(current.hash), {
    variant: "inline",
  });
  const toggleMark = () => markPlayed(current, !current.playback?.is_played);
  const mark = createButton("playback.mark", toggleMark, { variant: "inline" });
  const play = createButton("player.play", () => playFirstFile(current), { icon: "play" });
  const footer = createElement(
    "p",
    { className: "muted row-footer" },
    ...(IS_DEVICE ? [mark] : [offer, keep, mark, fetchRest, locate, exportButton]),
    expand,
  );
  const toggle = createIconButton("downloads.pause", "pause", () =>
    sendCommand(current.state === "running" ? "pause" : "resume", [current]),
  );
  const lines = [title, progress, facts, detail, !IS_DEVICE && publisher, footer];
  const element = createRowElement(undefined, lines, [
    play,
    ...createActions(initial, () => current, toggle),
  ]);
  return {
    element,
    update(download) {
      current = download;
      const { state, stall, size, directory, collection } = download;
      element.classList.toggle("member", Boolean(download.member_of));
      const prefix = directory ? `${sanitizeClaim(directory)}/` : "";
      setText(title, shortenTitle(prefix + formatName(download)));
      progress.ariaLabel = title.textContent;
      progress.hidden = isFinished(download) || size === null;
      progress.value = size ? download.verified_bytes / size : 0;
      progress.classList.toggle("inactive", state !== "running" || stall !== null);
      setText(facts, describeAmounts(download));
      setText(detail, describeState(download));
      detail.className = "muted";
      const isMissing = state === "missing" && !collection?.is_emptied;
      if (state === "failed" || isMissing) detail.classList.add("error");
      else if (download.is_retracted) detail.classList.add("warning");
      else if (stall && !ROUTINE_STALLS.includes(stall)) detail.classList.add("warning");

      setText(publisherText, describePublisher(download));
      publisher.className = download.publisher_name ? "publisher verified-mark" : "publisher muted";
      publisher.hidden = !publisherText.textContent;
      setText(offer, describeOffer(download));
      keep.hidden = state !== "completed" || download.is_in_library || Boolean(download.member_of);
      play.hidden = !findFirstPlayable(download);
      mark.hidden = play.hidden || Boolean(collection);
      setButtonLabel(mark, download.playback?.is_played ? "playback.unmark" : "playback.mark");
      fetchRest.hidden =
        state !== "completed" || collection?.requested_file_count === collection?.file_count;
      locate.hidden = !isMissing || collection?.completed_file_count !== 0;
      exportButton.hidden = !collection?.publisher_key || collection.completed_file_count === 0;
      expand.hidden = !collection || Boolean(collection.is_emptied);
      expand.ariaExpanded = String(Boolean(download.isExpanded));
      setButtonLabel(expand, download.isExpanded ? "downloads.hideFiles" : "downloads.showFiles");
      footer.hidden = state !== "completed" && !collection;

      if (state === "running") setButtonLabel(toggle, "downloads.pause", "pause");
      else if (state === "paused" || state === "cancelled")
        setButtonLabel(toggle, "downloads.resume", "download");
      else setButtonLabel(toggle, "downloads.retry", "retry");
    },
  };
}

/** @param {string} text */
export function shortenTitle(text) {
  const characters = [...text];
  if (characters.length <= MAX_TITLE_LENGTH) return text;
  const count = MAX_TITLE_LENGTH / 2;
  return [...characters.slice(0, count), "…", ...characters.slice(-count)].join("");
}

/**
 * @param {Download} initial
 * @param {() => Download} getCurrent
 * @param {HTMLButtonElement} toggle
 */
function createActions(initial, getCurrent, toggle) {
  const copyLink = createCopyLinkButton(() => {
    const download = getCurrent();
    if (download.collection) return { ...download, name: download.name + COLLECTION_SUFFIX };
    const collection = downloads.value?.find(({ id }) => id === download.member_of?.id);
    return { ...download, directory: `${collection?.name ?? ""}/${download.directory}` };
  });
  if (IS_DEVICE) return [copyLink];
  if (!hasEnded(initial)) {
    const cancel = () => confirmCancel([getCurrent()]);
    return [toggle, copyLink, createIconButton("downloads.cancel", "close", cancel)];
  }
  const erase = createIconButton("downloads.delete", "trash", () => confirmDelete([getCurrent()]));
  if (initial.collection?.is_emptied) return [copyLink, erase];
  const hasRequest = !initial.is_cleared && !initial.is_retracted;
  const remove =
    hasRequest &&
    createIconButton("downloads.remove", "close", () => sendCommand("cancel", [getCurrent()]));
  const isCompleted = initial.state === "completed";
  const hasFile = initial.state === "cancelled" ? initial.collection : initial.presence !== "gone";
  if (!hasFile) return [hasRequest && toggle, copyLink, initial.collection && erase, remove];
  return [!isCompleted && hasRequest && toggle, copyLink, erase, remove];
}

/** @param {Download} download */
function playFirstFile(download) {
  const file = findFirstPlayable(download);
  if (file) playFile(file);
}

/**
 * Returns `download` if it is playable, or else such a file of its collection: the first that has
 * not been played, if there is one.
 * @param {Download} download
 */
function findFirstPlayable(download) {
  /** @param {Download} file */
  const canPlay = (file) => isPlayable(file) && !["missing", "cancelled"].includes(file.state);
  if (!download.collection) return canPlay(download) ? download : undefined;
  const members = (downloads.value ?? [])
    .filter((file) => file.member_of?.id === download.id && !file.is_retracted && canPlay(file))
    .sort((left, right) => (left.member_of?.index ?? 0) - (right.member_of?.index ?? 0));
  return members.find(({ playback }) => !playback?.is_played) ?? members[0];
}

/** @param {Download} download */
function describeAmounts(download) {
  const { state, stall, size, verified_bytes, bytes_per_s, remaining_s, collection } = download;
  if (size === null) return "";
  const parts = [];
  if (collection) {
    const { completed_file_count: done, requested_file_count: count } = collection;
    parts.push(translate("downloads.fileCount", { done, count }));
    if (collection.file_count > count) {
      parts.push(translate("downloads.omittedCount", { count: collection.file_count - count }));
    }
    if (collection.retracted_file_count > 0) {
      parts.push(translate("downloads.retractedCount", { count: collection.retracted_file_count }));
    }
  }
  if (isFinished(download)) {
    parts.push(formatSize(size), state === "completed" && translate("downloads.verified"));
  } else {
    const [done, total] = [verified_bytes, size].map(formatSize);
    parts.push(translate("common.progress", { done, total }));
  }
  if (download.is_prefetched) parts.push(translate("follows.prefetched"));
  if (download.saved_at_unix_s) parts.push(DATE_FORMAT.format(download.saved_at_unix_s * 1000));
  parts.push(describePlayback(download));
  if (state === "running" && stall === null && bytes_per_s > 0) {
    parts.push(formatRate(bytes_per_s));
    if (remaining_s !== null) {
      parts.push(translate("downloads.remaining", { time: formatTimeSpan(remaining_s) }));
    }
  }
  return parts.filter(Boolean).join(" · ");
}

/** @param {Download} download */
function describeState(download) {
  const { state, stall, failure, name, collection, member_of, is_retracted, presence } = download;
  // A device gets no path, and no text of a failure.
  if (IS_DEVICE && ["missing", "failed"].includes(state))
    return translate("devices.downloadUnavailable");
  if (IS_DEVICE && is_retracted) return translate("devices.retracted");
  const path = sanitizeText(download.path ?? "");
  switch (state) {
    case "completed":
      if (is_retracted) return translate("downloads.retracted", { path });
      return member_of && path.endsWith(sanitizeText(name ?? "")) ? "" : path;
    case "missing":
      if (collection?.is_emptied) return translate("downloads.emptied");
      if (presence === "altered" || presence === "disk_absent") {
        return translate(`downloads.presence.${presence}`, { path });
      }
      return translate(collection ? "downloads.missingCollection" : "downloads.missing", { path });
    case "paused":
      return translate("downloads.paused");
    case "cancelled":
      return translate("downloads.cancelled");
    case "failed":
      return failure ? describeFailure(failure) : "";
    case "running":
      return translateCode("stall", stall);
  }
}

/** @param {NonNullable<Download["failure"]>} failure */
function describeFailure({ reason, cause, parameters, message = "", ...fields }) {
  const [key, causeKey] = [`failure.${reason}`, `error.${cause}`];
  const summary = hasMessage(key) ? translate(key, fields) : reason;
  const detail = hasMessage(causeKey) ? translate(causeKey, parameters) : message;
  return sanitizeText(`${detail} ${summary}`.trim());
}

/** @param {Download} download */
function describePublisher({ publisher_name: name, collection }) {
  if (!collection) return "";
  if (collection.is_superseded) return translate("downloads.superseded");
  if (collection.is_revoked) return translate("edition.revoked");
  if (collection.is_resolving) return translate("downloads.resolving");
  if (collection.is_unchecked) return translate("downloads.unchecked");
  if (name) return translate("search.verified", { name: sanitizeText(name) });
  return translate(collection.publisher_key ? "downloads.unknownPublisher" : "downloads.unsigned");
}

/** @param {Download} download */
function describeOffer({ state, is_in_library, offered_until_unix_s }) {
  if (state !== "completed") return "";
  if (is_in_library) return translate("downloads.inLibrary");
  if (!offered_until_unix_s) return translate("downloads.notOffered");
  const time = new Date(offered_until_unix_s * 1000).toLocaleTimeString(LANGUAGE, {
    timeStyle: "short",
  });
  return translate("downloads.offeredUntil", { time });
}
