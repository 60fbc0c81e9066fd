// The download list: progress, rate, time left, and the reason for a stall or a failure.

import { sendRequest } from "../lib/api.js";
import { KeyedList, createBox, createElement, setText } from "../lib/dom.js";
import { formatRate, formatSize, formatTimeSpan, sanitizeText } from "../lib/format.js";
import { translate, translateCode } from "../lib/i18n.js";
import { Pager } from "../lib/pager.js";
import { downloads, status } from "../lib/resources.js";
import {
  confirmAction,
  createButton,
  createEmptyState,
  createIconButton,
  createRowElement,
  createViewHeader,
  setButtonLabel,
} from "../lib/widgets.js";
import { createCopyLinkButton, formatName } from "./file.js";
import { isPlayable, playFile } from "./player.js";

/** @import { Download } from "../lib/api.js" */
/** @import { Row } from "../lib/dom.js" */
/** @typedef {"pause" | "resume" | "remove"} Command */

/** The stalls that every download passes through, which are not displayed as warnings. */
const ROUTINE_STALLS = ["queued", "searching", "connecting"];

/** Leaves one of the browser's six connections free for polling. */
const COMMAND_BATCH_SIZE = 5;

export class DownloadsView {
  #unfinished = new DownloadSection("downloads.unfinished", [
    createBulkButton("downloads.pauseAll", "running", "pause"),
    createBulkButton("downloads.resumeAll", "paused", "resume"),
  ]);
  #completed = new DownloadSection("downloads.completed", [
    createBulkButton("downloads.clear", "completed", "remove"),
  ]);
  #empty = createEmptyState("download", "downloads.none", "downloads.noneHint");
  element = createBox(
    "stack",
    createViewHeader("nav.downloads"),
    this.#unfinished.element,
    this.#completed.element,
    this.#empty,
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    this.#empty.hidden = true;
    downloads.subscribe((list) => {
      this.#unfinished.setItems(list.filter(({ state }) => state !== "completed").map(selectStall));
      this.#completed.setItems(list.filter(({ state }) => state === "completed").reverse());
      this.#empty.hidden = list.length > 0;
    }, signal);
  }
}

class DownloadSection {
  /** @type {Download[]} */
  #items = [];
  #title;
  #buttons;
  #heading = createElement("h2", {});
  #list = new KeyedList(({ id }) => String(id), createDownloadRow);
  #pager = new Pager(() => this.setItems(this.#items));

  /**
   * @param {"downloads.unfinished" | "downloads.completed"} title
   * @param {HTMLButtonElement[]} buttons Each is displayed if a download's state is its `value`.
   */
  constructor(title, buttons) {
    this.#title = title;
    this.#buttons = buttons;
    this.element = createElement(
      "section",
      { className: "stack list-section", hidden: true },
      createBox("cluster spread", this.#heading, createBox("cluster", ...buttons)),
      this.#list.element,
      this.#pager.element,
    );
  }

  /** @param {Download[]} items */
  setItems(items) {
    this.#items = items;
    setText(this.#heading, translate(this.#title, { count: items.length }));
    this.#list.setItems(this.#pager.selectPage(items));
    for (const button of this.#buttons) {
      button.hidden = !items.some(({ state }) => state === button.value);
    }
    this.element.hidden = items.length === 0;
  }
}

/**
 * The node reports the latest break. With no friend online, the user can act only on that.
 * @param {Download} download
 */
function selectStall(download) {
  const isOffline = status.value?.online_friend_count === 0 && download.stall !== null;
  return isOffline && download.state === "running" ? { ...download, stall: "offline" } : download;
}

/**
 * A button that applies `command` to every download in `state`.
 * @param {import("../lib/i18n.js").MessageKey} label
 * @param {Download["state"]} state
 * @param {Command} command
 */
function createBulkButton(label, state, command) {
  const button = createButton(label, () => {
    const targets = (downloads.value ?? []).filter((download) => download.state === state);
    // From the head of the queue, each pause would start the next download and its search.
    return sendCommand(command, ...(command === "pause" ? targets.reverse() : targets));
  });
  button.value = state;
  return button;
}

/**
 * @param {Download} initial
 * @returns {Row<Download>}
 */
function createDownloadRow(initial) {
  let current = initial;
  const isCompleted = initial.state === "completed";
  const title = createElement("p", { className: "row-title" });
  const progress = createElement("progress", {});
  const facts = createElement("p", { className: "muted" });
  const detail = createElement("p", {});
  const toggle = createIconButton("downloads.pause", "pause", () =>
    sendCommand(current.state === "running" ? "pause" : "resume", current),
  );
  const play = createButton("player.play", () => playFile(current), { icon: "play" });
  const actions = [
    isCompleted ? isPlayable(initial) && play : toggle,
    createCopyLinkButton(() => current),
    createIconButton(isCompleted ? "downloads.remove" : "downloads.cancel", "close", () =>
      isCompleted || current.verified_bytes === 0
        ? sendCommand("remove", current)
        : confirmCancel(current),
    ),
  ];
  return {
    element: createRowElement(undefined, [title, progress, facts, detail], actions),
    update(download) {
      current = download;
      const { state, stall, size } = download;
      setText(title, formatName(download));
      progress.ariaLabel = title.textContent;
      progress.hidden = isCompleted || size === null;
      progress.value = size ? download.verified_bytes / size : 0;
      progress.classList.toggle("inactive", state !== "running" || stall !== null);
      setText(facts, describeAmounts(download));
      setText(detail, describeState(download));
      detail.className = "muted";
      if (state === "failed") detail.classList.add("error");
      else if (stall && !ROUTINE_STALLS.includes(stall)) detail.classList.add("warning");
      if (state === "running") setButtonLabel(toggle, "downloads.pause", "pause");
      else if (state === "paused") setButtonLabel(toggle, "downloads.resume", "download");
      else setButtonLabel(toggle, "downloads.retry", "retry");
    },
  };
}

/** @param {Download} download */
function describeAmounts({ state, stall, size, verified_bytes, bytes_per_s, remaining_s }) {
  if (size === null) return "";
  if (state === "completed") return `${formatSize(size)} · ${translate("downloads.verified")}`;
  const parts = [
    translate("common.progress", { done: formatSize(verified_bytes), total: formatSize(size) }),
  ];
  if (state === "running" && stall === null && bytes_per_s > 0) {
    parts.push(formatRate(bytes_per_s));
    if (remaining_s !== null) {
      parts.push(translate("downloads.remaining", { time: formatTimeSpan(remaining_s) }));
    }
  }
  return parts.join(" · ");
}

/** @param {Download} download */
function describeState(download) {
  switch (download.state) {
    case "completed":
      return sanitizeText(download.path ?? "");
    case "paused":
      return translate("downloads.paused");
    case "failed":
      return `${translateCode("failure", download.failure?.reason)} ${sanitizeText(download.failure?.message ?? "")}`;
    case "running":
      return translateCode("stall", download.stall);
  }
}

/** @param {Download} download */
function confirmCancel(download) {
  confirmAction({
    title: translate("downloads.cancelTitle", { name: formatName(download) }),
    text: "downloads.cancelText",
    submitLabel: "downloads.cancel",
    onConfirm: () => sendCommand("remove", download),
  });
}

/**
 * @param {Command} command
 * @param {...Download} targets
 */
async function sendCommand(command, ...targets) {
  const sendOne = (/** @type {Download} */ { id }) =>
    command === "remove"
      ? sendRequest("DELETE", `/api/downloads/${id}`)
      : sendRequest("POST", `/api/downloads/${id}/${command}`);
  for (let index = 0; index < targets.length; index += COMMAND_BATCH_SIZE) {
    await Promise.all(targets.slice(index, index + COMMAND_BATCH_SIZE).map(sendOne));
  }
  downloads.refresh();
  status.refresh();
}
