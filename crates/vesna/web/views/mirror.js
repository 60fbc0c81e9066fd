// The mirror: its status, and the dialog in which the user agrees to a quota.

import { ApiError, sendRequest } from "../lib/api.js";
import { createBox, createElement, setText } from "../lib/dom.js";
import { formatSize } from "../lib/format.js";
import { LANGUAGE, translate } from "../lib/i18n.js";
import { Resource } from "../lib/resources.js";
import {
  Dialog,
  confirmAction,
  createButton,
  createField,
  createForm,
  createInput,
  createNotice,
  setButtonLabel,
} from "../lib/widgets.js";

/**
 * @typedef {object} MirrorStatus
 * @property {number} quota_bytes
 * @property {number} capacity_bytes
 * @property {number} used_bytes
 * @property {number} copy_count
 * @property {boolean} is_loading
 */

export const MIRROR_CHANGE_EVENT = "mirrorchange";

const GIGABYTE = 1e9;
const LOADING_INTERVAL_MS = 1000;
/** The first-run steps poll too, for as long as the page is open. */
const INTERVAL_MS = 60_000;

export const mirror = new Resource(
  /** @returns {Promise<MirrorStatus>} */
  () => sendRequest("GET", "/api/mirror"),
  ({ is_loading }) => (is_loading ? LOADING_INTERVAL_MS : INTERVAL_MS),
);

/** The mirror's part of the settings view. */
export class MirrorCard {
  #summary = createElement("p", { className: "muted" });
  #quotaButton = createButton("mirror.setUp", openMirrorDialog);
  #offButton = createButton("mirror.turnOff", confirmTurnOff);
  element = createElement(
    "section",
    { className: "card stack" },
    createElement("h2", {}, translate("mirror.title")),
    createElement("p", {}, translate("mirror.purpose")),
    this.#summary,
    createBox("cluster", this.#quotaButton, this.#offButton),
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    this.#offButton.hidden = !mirror.value?.quota_bytes;
    mirror.subscribe((status) => {
      setText(this.#summary, describeStatus(status));
      this.#offButton.hidden = status.quota_bytes === 0;
      setButtonLabel(this.#quotaButton, status.quota_bytes ? "mirror.change" : "mirror.setUp");
    }, signal);
    mirror.refresh();
  }
}

/** Explains the risk, and asks for a quota. */
export function openMirrorDialog() {
  const quotaGigabytes = (mirror.value?.quota_bytes ?? 0) / GIGABYTE;
  const format = { useGrouping: false, maximumFractionDigits: 9 };
  const quota = createInput({
    inputMode: "decimal",
    required: true,
    value: quotaGigabytes ? quotaGigabytes.toLocaleString(LANGUAGE, format) : "",
  });
  const shareDownloads = createInput({ type: "checkbox" });
  const dialog = new Dialog(translate("mirror.title"));
  dialog.show(
    createForm({
      fields: [
        createElement("p", {}, translate("mirror.purpose")),
        createNotice(translate("mirror.risk")),
        createField("mirror.quota", quota, { hint: "mirror.quotaHint" }),
        quotaGigabytes === 0 &&
          createField("mirror.shareDownloads", shareDownloads, { hint: "settings.shareHint" }),
      ],
      submitLabel: "mirror.agree",
      async onSubmit() {
        await setQuota(parseQuota(quota.value), shareDownloads.checked || undefined);
        dialog.close();
      },
    }),
  );
}

function confirmTurnOff() {
  confirmAction({
    title: translate("mirror.turnOffTitle"),
    text: "mirror.turnOffText",
    submitLabel: "mirror.turnOff",
    onConfirm: () => setQuota(0),
  });
}

/**
 * @param {number} gigabytes
 * @param {true} [shareDownloads]
 */
async function setQuota(gigabytes, shareDownloads) {
  const changes = { mirror_quota_gb: gigabytes, share_downloads: shareDownloads };
  await sendRequest("PATCH", "/api/settings", changes);
  document.dispatchEvent(new Event(MIRROR_CHANGE_EVENT));
  mirror.refresh();
}

/**
 * Parses a positive number of gigabytes, with a decimal point or comma, and with or without unit.
 * @param {string} text
 */
export function parseQuota(text) {
  const digits = text.replace(/\s|(gb|гб)\s*$/gi, "").replace(",", ".");
  if (!/^\d{0,6}(\.\d*)?$/.test(digits) || !(Number(digits) > 0))
    throw new ApiError("invalid_quota");
  return Number(digits);
}

/** @param {MirrorStatus} status */
function describeStatus({ quota_bytes, capacity_bytes, used_bytes, copy_count, is_loading }) {
  if (quota_bytes === 0) return translate("mirror.off");
  if (is_loading) return translate("mirror.loading");
  const sizes = { used: formatSize(used_bytes), quota: formatSize(quota_bytes) };
  const usage = translate("mirror.usage", { count: copy_count, ...sizes });
  if (capacity_bytes === quota_bytes) return usage;
  return `${usage} ${translate("mirror.diskLimit", { capacity: formatSize(capacity_bytes) })}`;
}
