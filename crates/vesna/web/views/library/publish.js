// The dialog that adds an episode to a signed collection, now or at a given time.

import { sendRequest } from "../../lib/api.js";
import { createBox, createElement } from "../../lib/dom.js";
import { sanitizeText } from "../../lib/format.js";
import { LANGUAGE, translate } from "../../lib/i18n.js";
import {
  Dialog,
  createField,
  createForm,
  createIconButton,
  createInput,
  createNotice,
  createRowElement,
} from "../../lib/widgets.js";
import { createWithdrawalNotice } from "../deposits/own.js";
import { isWithin, refreshLibrary } from "./state.js";

/** @import { Omission, OwnCollection } from "./state.js" */
/** @import { Disclosure } from "./selection.js" */

/**
 * @typedef {object} Publication
 * @property {string} path
 * @property {number | null} release_unix_s
 * @property {"waiting" | "signed" | "changed" | "overdue" | "unconfirmed" | "restored"} stage
 */

const PUBLISHABLE_REASONS = ["changed", "unreviewed", "pending", "withdrawn", "scheduled"];
const MAX_CHOICE_COUNT = 1000;

const TIME_FORMAT = new Intl.DateTimeFormat(LANGUAGE, { dateStyle: "full", timeStyle: "short" });

/** A browser that hides its user's zone reports UTC, so every time names its zone. */
const TIME_ZONE = TIME_FORMAT.resolvedOptions().timeZone;

/** @param {number} unixSeconds */
function formatTime(unixSeconds) {
  return `${TIME_FORMAT.format(unixSeconds * 1000)} (${TIME_ZONE})`;
}

/** @param {OwnCollection} collection */
export async function openPublishDialog({ path: directory }) {
  const dialog = new Dialog(translate("publish.title"));
  const getName = (/** @type {string} */ path) => sanitizeText(path.slice(directory.length + 1));
  const withdrawalNotice = createWithdrawalNotice(dialog.signal);

  async function showForm() {
    const query = new URLSearchParams({ path: directory, limit: String(MAX_CHOICE_COUNT) });
    /** @type {{ omissions: Omission[] }} */
    const { omissions } = await sendRequest("GET", `/api/shares/omissions?${query}`);
    /** @type {{ publications: Publication[] }} */
    const { publications } = await sendRequest("GET", "/api/publications");
    const choices = omissions.filter(({ reason }) => PUBLISHABLE_REASONS.includes(reason));
    const options = choices.map(
      ({ path, reason }) =>
        new Option(`${getName(path)} (${translate(`omission.${reason}`)})`, path),
    );
    // Only the user can tell an episode from a private recording, so no file is chosen beforehand.
    const placeholder = new Option(translate("publish.choose"), "");
    const attributes = { required: true, autocomplete: /** @type {const} */ ("off") };
    const file = createElement("select", attributes, placeholder, ...options);
    const time = createInput({ placeholder: "18:00" });
    const rows = publications.filter(({ path }) => isWithin(path, directory)).map(createRow);
    const isCopying = omissions.some(({ reason }) => reason === "being_written");
    dialog.show(
      isCopying && createNotice(translate("publish.beingWritten")),
      choices.length === 0
        ? !isCopying &&
            createElement("p", {}, translate("publish.noFile", { path: sanitizeText(directory) }))
        : createForm({
            fields: [
              createField("publish.file", file),
              createField("publish.time", time, { hint: "publish.timeHint" }),
              createElement("p", {}, translate("publish.zone", { zone: TIME_ZONE })),
            ],
            submitLabel: "publish.submit",
            onSubmit: () =>
              publishFile({
                path: file.value,
                at: time.value.trim() || null,
                time_zone: TIME_ZONE,
              }),
          }),
      rows.length > 0 && createElement("ul", { className: "list" }, ...rows),
      withdrawalNotice,
    );
  }

  /** @param {Publication} publication */
  function createRow({ path, release_unix_s, stage }) {
    const facts = [release_unix_s && formatTime(release_unix_s), translate(`publish.${stage}`)];
    const lines = [
      createElement("p", { className: "row-title" }, getName(path)),
      createElement("p", { className: "muted" }, facts.filter(Boolean).join(" · ")),
    ];
    const cancel = () =>
      sendRequest("POST", "/api/shares/remove", { path }).then(refreshLibrary).then(showForm);
    return createRowElement(null, lines, [createIconButton("publish.cancel", "close", cancel)]);
  }

  /** @param {object} request */
  async function publishFile(request) {
    const result = await sendRequest("POST", "/api/publications", request);
    if (result.state === "published") {
      refreshLibrary();
      const isAtRisk = result.is_auto_share && result.release_unix_s * 1000 > Date.now();
      const warning = isAtRisk && createNotice(translate("publish.autoShare"));
      const name = createElement("p", { className: "row-title" }, getName(result.path));
      return dialog.show(name, ...describeReport(result), warning);
    }
    const values = result.disclosures.map((/** @type {Disclosure} */ { kind, text }) =>
      createElement(
        "p",
        { className: "warning" },
        translate(`disclosure.${kind}`),
        text && ": ",
        createElement("bdi", {}, sanitizeText(text)),
      ),
    );
    dialog.show(
      createForm({
        fields: [createNotice(translate("publish.review")), createBox("", ...values)],
        submitLabel: "publish.accept",
        onSubmit: () => publishFile({ ...request, reviewed_hash: result.hash }),
        onCancel: () => dialog.close(),
      }),
    );
  }

  await showForm();
}

/** @param {Publication & { available_unix_s: number | null, deposit_state: string | null }} report */
function describeReport({ stage, release_unix_s, available_unix_s, deposit_state }) {
  const time = available_unix_s ? formatTime(available_unix_s) : "";
  if (!deposit_state) {
    const key = stage === "signed" ? "publish.now" : "publish.fromNode";
    return [createElement("p", {}, translate(key, { time }))];
  }
  const isOnTime = available_unix_s === release_unix_s;
  const key = !time ? "publish.afterBacklog" : isOnTime ? "publish.fromCustodian" : "publish.by";
  const isSending = deposit_state === "sending" || deposit_state === "complete";
  return [
    createElement("p", {}, translate(key, { time })),
    release_unix_s !== null &&
      !isOnTime &&
      createElement("p", {}, translate("publish.found", { time: formatTime(release_unix_s) })),
    createNotice(translate(isSending ? "publish.stayOnline" : "publish.custodianAbsent")),
  ];
}
