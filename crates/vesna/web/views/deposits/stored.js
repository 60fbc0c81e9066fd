// The deposits that the user stores for friends, and their requests. No file is named.

import { KeyedList, createElement, setText } from "../../lib/dom.js";
import { formatSize, sanitizeText } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import {
  Dialog,
  confirmAction,
  createButton,
  createField,
  createForm,
  createInput,
  createNotice,
  createRowElement,
} from "../../lib/widgets.js";
import { parseQuota } from "../mirror.js";
import { changeDeposits, deposits } from "./state.js";

/** @import { Row } from "../../lib/dom.js" */
/** @import { StoredDeposit } from "./state.js" */

const SHORT_ID_LENGTH = 8;

/** The custodian's part of the library view. */
export class StoredDeposits {
  #requests = new KeyedList((name) => name, createRequestRow);
  #declined = new KeyedList((name) => name, createDeclinedRow);
  #deposits = new KeyedList(({ id, friend }) => `${id} ${friend}`, createDepositRow);
  element = createElement(
    "section",
    { className: "stack list-section", hidden: true },
    createElement("h2", {}, translate("custody.title")),
    this.#requests.element,
    this.#deposits.element,
    this.#declined.element,
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    deposits.subscribe(({ requests, declined, stored }) => {
      this.#requests.setItems(requests);
      this.#declined.setItems(declined);
      this.#deposits.setItems(stored);
      this.element.hidden = requests.length + declined.length + stored.length === 0;
    }, signal);
  }
}

/**
 * @param {string} name
 * @returns {Row<string>}
 */
function createRequestRow(name) {
  const title = translate("custody.request", { name: sanitizeText(name) });
  const actions = [
    createButton("custody.accept", () => openQuotaDialog(name)),
    createButton("custody.decline", () => changeDeposits("POST", "declined", { name })),
  ];
  const lines = [createElement("p", { className: "row-title" }, title)];
  return { element: createRowElement(undefined, lines, actions), update() {} };
}

/**
 * @param {string} name
 * @returns {Row<string>}
 */
function createDeclinedRow(name) {
  const title = translate("custody.declined", { name: sanitizeText(name) });
  const button = createButton("custody.restart", () => openQuotaDialog(name));
  const lines = [createElement("p", { className: "row-title" }, title)];
  return { element: createRowElement(undefined, lines, [button]), update() {} };
}

/**
 * @param {StoredDeposit} deposit
 * @returns {Row<StoredDeposit>}
 */
function createDepositRow({ id, friend }) {
  const title = friend
    ? sanitizeText(friend)
    : translate("custody.unnamed", { id: id.slice(0, SHORT_ID_LENGTH) });
  const usage = createElement("p", { className: "muted" });
  const offNotice = createNotice(translate("custody.off"));
  const pausedNotice = createNotice(translate("custody.paused"));
  const resumeButton = createButton("custody.resume", () =>
    confirmAction({
      title,
      text: "custody.resumeText",
      submitLabel: "custody.resume",
      onConfirm: () => changeDeposits("POST", `stored/${id}/resume`),
    }),
  );
  const actions = [
    resumeButton,
    friend && createButton("custody.change", () => openQuotaDialog(friend)),
    createButton("custody.delete", () =>
      confirmAction({
        title,
        text: "custody.deleteText",
        submitLabel: "custody.delete",
        onConfirm: () => changeDeposits("DELETE", `stored/${id}`),
      }),
    ),
  ];
  const lines = [
    createElement("p", { className: "row-title" }, title),
    usage,
    offNotice,
    pausedNotice,
  ];
  return {
    element: createRowElement(undefined, lines, actions),
    update({ file_count: count, used_bytes, quota_bytes, is_available, is_paused }) {
      offNotice.hidden = is_available;
      pausedNotice.hidden = !is_paused;
      resumeButton.hidden = !is_paused;
      const sizes = { used: formatSize(used_bytes), quota: formatSize(quota_bytes) };
      setText(usage, translate("custody.usage", { count, ...sizes }));
    },
  };
}

/** @param {string} name */
function openQuotaDialog(name) {
  const quota = createInput({ inputMode: "decimal", required: true });
  const dialog = new Dialog(sanitizeText(name));
  dialog.show(
    createForm({
      fields: [
        createNotice(translate("custody.risk")),
        createField("mirror.quota", quota, { hint: "custody.quotaHint" }),
      ],
      submitLabel: "mirror.agree",
      async onSubmit() {
        await changeDeposits("POST", "stored", { name, quota_gb: parseQuota(quota.value) });
        dialog.close();
      },
    }),
  );
}
