// Who serves the library: the user's own computer, or a custodian's.

import { createBox, createElement, setChildren, setText } from "../../lib/dom.js";
import { formatDate, formatSize, sanitizeText } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import { confirmAction, createButton, createNotice, setButtonLabel } from "../../lib/widgets.js";
import {
  confirmMissingFilesWithdrawal,
  openFilesDialog,
  openRequestDialog,
  openScheduleDialog,
} from "./dialogs.js";
import { changeDeposits, deposits } from "./state.js";

/** @import { DepositStatus, OwnDeposit, FileTotals } from "./state.js" */

/** The deposit's part of the library view. */
export class DepositCard {
  #summary = createElement("p", {});
  #pendingNotice = createNotice(translate("deposit.notArrived"));
  #facts = createElement("ul", { className: "notes" });
  #requestButton = createButton("deposit.request", openRequestDialog);
  #withdrawButton = createButton("deposit.withdraw", confirmMissingFilesWithdrawal);
  #releaseButton = createConfirmedButton("release", "POST", "own/release");
  #askAgainButton = createButton("deposit.askAgain", askAgain, { variant: "primary" });
  #filesButton = createButton("deposit.files", openFilesDialog);
  #depositButtons = [
    createButton("deposit.schedule", openScheduleDialog),
    createConfirmedButton("stop", "DELETE", "own"),
  ];
  element = createElement(
    "section",
    { className: "card stack", hidden: true },
    createElement("h2", {}, translate("deposit.title")),
    this.#summary,
    this.#pendingNotice,
    this.#facts,
    createBox(
      "cluster",
      this.#askAgainButton,
      this.#releaseButton,
      this.#withdrawButton,
      this.#requestButton,
      this.#filesButton,
      ...this.#depositButtons,
    ),
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    deposits.subscribe((status) => this.#update(status), signal);
  }

  /** @param {DepositStatus} status */
  #update(status) {
    const { own, candidates, former_custodians } = status;
    const facts = [
      ...(own ? listFacts(own) : []),
      ...former_custodians.map((name) => translate("deposit.former", { name: sanitizeText(name) })),
      ...status.former_custodians_with_unknown_files.map((name) =>
        translate("deposit.formerUnknown", { name: sanitizeText(name) }),
      ),
      ...(status.removed_former_custodian_count > 0 ? [translate("deposit.formerRemoved")] : []),
      ...status.outdated_friends.map((name) =>
        translate("deposit.outdated", { name: sanitizeText(name) }),
      ),
    ];
    this.element.hidden = !own && candidates.length + facts.length === 0;
    setText(this.#summary, own ? describeState(own) : describeRisk(status));
    setChildren(this.#facts, ...facts.map((fact) => fact && createElement("li", {}, fact)));
    this.#pendingNotice.hidden = !hasUndeliveredChanges(own);
    this.#facts.hidden = facts.length === 0;
    setButtonLabel(this.#requestButton, own ? "deposit.change" : "deposit.request");
    this.#requestButton.classList.toggle("primary", !own);
    this.#requestButton.hidden = candidates.every((name) => name === own?.custodian);
    this.#withdrawButton.hidden = !own?.missing.file_count && !own?.is_list_lost;
    this.#releaseButton.hidden = !own?.waiting.file_count;
    this.#askAgainButton.hidden = !own?.custodian || !["deleted", "declined"].includes(own.state);
    this.#filesButton.hidden = !own && status.former_custodians_with_unknown_files.length === 0;
    for (const button of this.#depositButtons) button.hidden = !own;
  }
}

/**
 * Says who will serve a new share, and proposes a custodian if an entry can be one.
 * @param {AbortSignal} signal
 */
export function createServingNotice(signal) {
  const element = createBox("stack");
  let shownText = "";
  deposits.subscribe((status) => {
    const text = status.own ? translate("deposit.servedByCustodian") : describeRisk(status);
    if (text === shownText) return;
    shownText = text;
    const button = createButton("deposit.request", openRequestDialog, { variant: "primary" });
    if (status.own) setChildren(element, createElement("p", { className: "muted" }, text));
    else setChildren(element, createNotice(text), status.candidates.length > 0 && button);
  }, signal);
  deposits.refresh();
  return element;
}

/**
 * Warns while a withdrawal cannot reach the custodian.
 * @param {AbortSignal} signal
 */
export function createWithdrawalNotice(signal) {
  const element = createNotice(translate("deposit.notArrived"));
  element.hidden = true;
  deposits.subscribe(({ own }) => (element.hidden = !hasUndeliveredChanges(own)), signal);
  return element;
}

/** @param {OwnDeposit | null} own */
function hasUndeliveredChanges(own) {
  if (!own || own.state === "sending") return false;
  return own.withdrawal_count + own.pending_change_count > 0;
}

function askAgain() {
  return changeDeposits("PUT", "own", { name: deposits.value?.own?.custodian });
}

/**
 * @param {"release" | "stop"} action
 * @param {"POST" | "DELETE"} method
 * @param {string} path
 */
function createConfirmedButton(action, method, path) {
  return createButton(`deposit.${action}`, () =>
    confirmAction({
      title: translate(`deposit.${action}`),
      text: `deposit.${action}Text`,
      submitLabel: `deposit.${action}`,
      onConfirm: () => changeDeposits(method, path),
    }),
  );
}

/** @param {DepositStatus} status */
function describeRisk({ candidates }) {
  const advice = candidates.length > 0 ? "deposit.proposal" : "deposit.noCandidate";
  return `${translate("deposit.risk")} ${translate(advice)}`;
}

/** @param {OwnDeposit} own */
function describeState({ custodian, state }) {
  const name = custodian && translate("deposit.custodian", { name: sanitizeText(custodian) });
  return `${name ?? ""} ${translate(`deposit.state.${state}`)}`;
}

/** @param {OwnDeposit} own */
function listFacts(own) {
  /** @param {FileTotals} totals */
  const toParameters = ({ file_count, size }) => ({ count: file_count, size: formatSize(size) });
  const release = { time: formatDate(own.next_release_unix_s), count: own.schedule.max_file_count };
  const quota = { used: formatSize(own.used_bytes ?? 0), quota: formatSize(own.quota_bytes ?? 0) };
  return [
    translate("deposit.released", toParameters(own.released)),
    translate("deposit.waiting", toParameters(own.waiting)),
    own.queued.file_count > 0 &&
      translate("deposit.queued", {
        ...toParameters(own.queued),
        sent: formatSize(own.sent_bytes),
      }),
    translate(own.has_backlog ? "deposit.backlog" : "deposit.nextRelease", release),
    ...own.waiting_editions.map(({ title, release_unix_s, is_first }) =>
      translate(is_first ? "deposit.firstEdition" : "deposit.nextEdition", {
        title: sanitizeText(title),
        time: formatDate(release_unix_s),
      }),
    ),
    own.timed_count > 0 && translate("publish.timed", { count: own.timed_count }),
    own.quota_bytes !== null && translate("deposit.quota", quota),
    own.withdrawal_count > 0 && translate("deposit.withdrawals", { count: own.withdrawal_count }),
    own.pending_change_count > 0 &&
      translate("deposit.pendingChanges", { count: own.pending_change_count }),
    own.is_padding && translate("deposit.padding"),
    own.is_list_lost && translate("deposit.listLost"),
    own.missing.file_count > 0 && translate("deposit.missing", toParameters(own.missing)),
    own.lost.file_count > 0 && translate("deposit.lost", toParameters(own.lost)),
    own.withheld.file_count > 0 && translate("deposit.withheld", toParameters(own.withheld)),
    own.withdrawn.file_count > 0 && translate("deposit.refused", toParameters(own.withdrawn)),
    ...own.catalog_blocking_hashes.map((hash) => translate("deposit.catalogBlocked", { hash })),
  ];
}
