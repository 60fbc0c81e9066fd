// The mirror: its status, and the dialog in which the user agrees to a quota and chooses a catalog.

import { ApiError, sendRequest } from "../lib/api.js";
import { createBox, createElement, setText } from "../lib/dom.js";
import { formatDate, formatSize, sanitizeText } from "../lib/format.js";
import { LANGUAGE, translate } from "../lib/i18n.js";
import { normalizeDecimal } from "../lib/number.js";
import { Resource } from "../lib/resources.js";
import {
  Dialog,
  confirmAction,
  createButton,
  createField,
  createForm,
  createInput,
  createNotice,
  describeError,
  setButtonLabel,
  showToast,
} from "../lib/widgets.js";
import { ImportSection } from "./mirror-import.js";

/**
 * @typedef {object} MirrorStatus
 * @property {number} quota_bytes
 * @property {number} capacity_bytes
 * @property {number} used_bytes
 * @property {number} copy_count
 * @property {number} missing_count
 * @property {number} skipped_shard_count
 * @property {number} unlisted_count
 * @property {boolean} is_loading
 * @property {boolean} is_idle
 * @property {boolean} is_disk_full
 * @property {boolean} has_custodian
 * @property {boolean} has_unreadable_edition
 * @property {string | null} load_failure
 * @property {string | null} write_failure
 * @property {FollowedCatalog | null} catalog
 */

/**
 * @typedef {object} FollowedCatalog
 * @property {string} link
 * @property {string} title
 * @property {number | null} file_count
 * @property {number} updated_at_unix_s
 * @property {boolean} is_revoked
 */

export const MIRROR_CHANGE_EVENT = "mirrorchange";

const GIGABYTE = 1e9;
/** The largest value that the node accepts. */
const MAX_QUOTA_GIGABYTES = 1e6;
const LOADING_INTERVAL_MS = 1000;
const COPYING_INTERVAL_MS = 5000;
/** The first-run steps poll too, for as long as the page is open. */
const INTERVAL_MS = 60_000;

export const mirror = new Resource(
  /** @returns {Promise<MirrorStatus>} */
  () => sendRequest("GET", "/api/mirror"),
  ({ is_loading, is_idle, is_disk_full, catalog, used_bytes, capacity_bytes }) => {
    if (is_loading) return LOADING_INTERVAL_MS;
    const isChanging = (catalog && !is_idle) || (used_bytes > capacity_bytes && !is_disk_full);
    return isChanging ? COPYING_INTERVAL_MS : INTERVAL_MS;
  },
);

/** Whether a change waits for the lookup of its catalog. Closing its dialog does not cancel it. */
let isFindingCatalog = false;

/** The mirror's part of the settings view. */
export class MirrorCard {
  #summary = createElement("p", { className: "muted" });
  #benefit = createElement("p", { hidden: true }, translate("mirror.stayOnline"));
  #quotaButton = createButton("mirror.setUp", openMirrorDialog);
  #purgeButton = createButton("mirror.purge", confirmPurge);
  #offButton = createButton("mirror.turnOff", confirmTurnOff);
  #import = new ImportSection();
  element = createElement(
    "section",
    { className: "card stack" },
    createElement("h2", {}, translate("mirror.title")),
    createElement("p", {}, translate("mirror.purpose")),
    this.#summary,
    this.#benefit,
    createBox("cluster", this.#quotaButton, this.#purgeButton, this.#offButton),
    this.#import.element,
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    this.#offButton.hidden = !mirror.value?.quota_bytes;
    this.#purgeButton.hidden = !mirror.value || !hasUnlistedCopies(mirror.value);
    this.#import.element.hidden = !mirror.value?.catalog?.file_count;
    this.#import.activate(signal, () => mirror.refresh());
    mirror.subscribe((status) => {
      this.#import.element.hidden = status.quota_bytes === 0 || !status.catalog?.file_count;
      this.#purgeButton.hidden = !hasUnlistedCopies(status);
      setText(this.#summary, describeStatus(status));
      this.#benefit.hidden = status.quota_bytes === 0;
      this.#offButton.hidden = status.quota_bytes === 0;
      setButtonLabel(this.#quotaButton, status.quota_bytes ? "mirror.change" : "mirror.setUp");
    }, signal);
    mirror.refresh();
  }
}

/** Explains the risk, and asks for a quota and a catalog. */
export function openMirrorDialog() {
  const quotaGigabytes = (mirror.value?.quota_bytes ?? 0) / GIGABYTE;
  const format = { useGrouping: false, maximumFractionDigits: 9 };
  const quota = createInput({
    inputMode: "decimal",
    required: true,
    value: quotaGigabytes ? quotaGigabytes.toLocaleString(LANGUAGE, format) : "",
  });
  const followedLink = mirror.value?.catalog?.link ?? "";
  const link = createInput({ value: followedLink });
  const shareDownloads = createInput({ type: "checkbox" });
  const progress = createElement("p", { role: "status", hidden: true });
  setText(progress, translate("mirror.finding"));
  const dialog = new Dialog(translate("mirror.title"));
  dialog.show(
    createForm({
      fields: [
        createElement("p", {}, translate("mirror.purpose")),
        createNotice(translate("mirror.risk")),
        createField("mirror.quota", quota, { hint: "mirror.quotaHint" }),
        createField("mirror.link", link, { hint: "mirror.linkHint" }),
        quotaGigabytes === 0 &&
          createField("mirror.shareDownloads", shareDownloads, { hint: "settings.shareHint" }),
        progress,
      ],
      submitLabel: "mirror.agree",
      async onSubmit() {
        const gigabytes = parseQuota(quota.value);
        if (followedLink && !link.value.trim()) throw new ApiError("catalog_link_required");
        const isNewLink = link.value.trim() && link.value !== followedLink;
        progress.hidden = !isNewLink;
        try {
          await setQuota(
            gigabytes,
            shareDownloads.checked || undefined,
            isNewLink ? link.value : undefined,
          );
        } catch (error) {
          if (!dialog.signal.aborted) throw error;
          showToast(...describeError(error));
        } finally {
          progress.hidden = true;
        }
        dialog.close();
      },
    }),
  );
}

function confirmPurge() {
  confirmAction({
    title: translate("mirror.purgeTitle"),
    text: "mirror.purgeText",
    submitLabel: "mirror.purge",
    async onConfirm() {
      await sendRequest("POST", "/api/mirror/purge-unlisted");
      mirror.refresh();
    },
  });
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
 * @param {string} [link] A catalog to follow. If it is refused, nothing changes.
 */
async function setQuota(gigabytes, shareDownloads, link) {
  const settings = { mirror_quota_gb: gigabytes, share_downloads: shareDownloads };
  isFindingCatalog = Boolean(link);
  mirror.refresh();
  try {
    if (link) await sendRequest("POST", "/api/mirror/follow", { link, settings });
    else await sendRequest("PATCH", "/api/settings", settings);
    document.dispatchEvent(new Event(MIRROR_CHANGE_EVENT));
  } finally {
    isFindingCatalog = false;
    mirror.refresh();
  }
}

/**
 * Parses a positive number of gigabytes, with a decimal point or comma, and with or without unit.
 * @param {string} text
 */
export function parseQuota(text) {
  const digits = normalizeDecimal(text.replace(/(gb|гб)\s*$/i, ""));
  if (!(Number(digits) > 0 && Number(digits) <= MAX_QUOTA_GIGABYTES))
    throw new ApiError("invalid_quota");
  return Number(digits);
}

/**
 * A catalog that is revoked or not found lists nothing, and its successor may list every copy.
 * @param {MirrorStatus} status
 */
function hasUnlistedCopies({ unlisted_count, catalog }) {
  return unlisted_count > 0 && catalog?.file_count !== null;
}

/** @param {MirrorStatus} status */
function describeStatus(status) {
  const { quota_bytes, capacity_bytes, missing_count, unlisted_count } = status;
  if (isFindingCatalog) return translate("mirror.finding");
  if (quota_bytes === 0) return translate("mirror.off");
  if (status.load_failure) return translate("mirror.loadFailure");
  if (status.write_failure) return translate("mirror.writeFailure");
  if (status.is_loading) return translate("mirror.loading");
  const sizes = { used: formatSize(status.used_bytes), quota: formatSize(quota_bytes) };
  const sentences = [
    translate("mirror.usage", { count: status.copy_count, ...sizes }),
    status.is_disk_full && translate("mirror.diskFull"),
    capacity_bytes < quota_bytes &&
      !status.is_disk_full &&
      translate("mirror.diskLimit", { capacity: formatSize(capacity_bytes) }),
    describeCatalog(status.catalog),
    status.has_custodian && status.catalog && translate("mirror.hasCustodian"),
    status.has_unreadable_edition && translate("mirror.unreadable"),
    missing_count > 0 && translate("mirror.missing", { count: missing_count }),
    status.skipped_shard_count > 0 &&
      translate("mirror.skipped", { count: status.skipped_shard_count }),
    hasUnlistedCopies(status) && translate("mirror.unlisted", { count: unlisted_count }),
  ];
  return sentences.filter(Boolean).join(" ");
}

/** @param {FollowedCatalog | null} catalog */
function describeCatalog(catalog) {
  if (!catalog) return translate("mirror.noCatalog");
  const title = sanitizeText(catalog.title);
  if (catalog.is_revoked) return translate("mirror.revoked", { title });
  if (catalog.file_count === null) return translate("mirror.notFound", { title });
  return translate("mirror.following", { title, date: formatDate(catalog.updated_at_unix_s) });
}
