// The entry friends: what they can learn, how to choose them, and the warnings on every view.

import { sendRequest } from "../lib/api.js";
import { createBox, createElement, setChildren } from "../lib/dom.js";
import { formatRate, sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { Resource, friends, status } from "../lib/resources.js";
import { Dialog, confirmAction, createButton, createForm, createNotice } from "../lib/widgets.js";
import { createSafetyFields, verifyFriend } from "./safety.js";

/** @import { Friend, Status } from "../lib/api.js" */
/** @import { MessageKey } from "../lib/i18n.js" */

const INTERVAL_MS = 15_000;

const entries = new Resource(
  /** @returns {Promise<{ suggestion: Friend | null }>} */
  () => sendRequest("GET", "/api/entries"),
  () => INTERVAL_MS,
);

/** The part of the friends view that explains entries, and suggests a faster one. */
export class EntryCard {
  #suggestion = createBox("cluster spread");
  element = createElement(
    "section",
    { className: "card stack", hidden: true },
    createElement("h2", {}, translate("entries.title")),
    createElement("p", {}, translate("entries.learns")),
    createElement("p", { className: "muted" }, translate("entries.rules")),
    this.#suggestion,
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    let shownText = "";
    this.#suggestion.hidden = true;
    entries.subscribe(({ suggestion }) => {
      this.#suggestion.hidden = !suggestion;
      if (!suggestion) return;
      const parameters = { name: sanitizeText(suggestion.name), rate: formatUplink(suggestion) };
      const text = translate("entries.suggestion", parameters);
      if (text === shownText) return;
      shownText = text;
      const button = createButton("entries.add", () => openAddEntryDialog(suggestion));
      setChildren(this.#suggestion, createElement("p", {}, text), button);
    }, signal);
    friends.subscribe((list) => {
      this.element.hidden = !list.some(({ safety_number }) => safety_number);
    }, signal);
  }
}

/** @param {Friend} friend */
export function formatUplink({ uplink_kbit }) {
  return formatRate(((uplink_kbit ?? 0) * 1000) / 8);
}

/**
 * Explains the risk. An unverified friend is added only together with its safety number.
 * @param {Friend} friend
 */
export function openAddEntryDialog(friend) {
  const name = sanitizeText(friend.name);
  const dialog = new Dialog(translate("entries.addTitle", { name }));
  dialog.show(
    createForm({
      fields: [
        createNotice(translate("entries.addText", { name })),
        ...(friend.is_verified ? [] : createSafetyFields(friend)),
      ],
      submitLabel: friend.is_verified ? "entries.add" : "entries.verifyAndAdd",
      async onSubmit() {
        if (!friend.is_verified) await verifyFriend(friend);
        await changeEntry("add", friend);
        dialog.close();
      },
      onCancel: () => dialog.close(),
    }),
  );
}

/** @param {Friend} friend */
export function confirmRemoveEntry(friend) {
  confirmAction({
    title: translate("entries.removeTitle", { name: sanitizeText(friend.name) }),
    text: "entries.removeText",
    submitLabel: "entries.remove",
    onConfirm: () => changeEntry("remove", friend),
  });
}

/** Returns the region above every view that says what needs the user's attention. */
export function createAlerts() {
  const region = createElement("div", { className: "stack alerts", hidden: true });
  let snapshot = "";
  status.subscribe((current) => {
    const alerts = listAlerts(current);
    if (snapshot === JSON.stringify(alerts)) return;
    snapshot = JSON.stringify(alerts);
    const notices = alerts.map(([text, href, label]) =>
      createNotice(text, " ", createElement("a", { href }, translate(label))),
    );
    setChildren(region, ...notices);
    region.hidden = alerts.length === 0;
  });
  return region;
}

/**
 * @param {Status} current
 * @returns {[text: string, href: string, label: MessageKey][]}
 */
function listAlerts(current) {
  /** @type {[string, string, MessageKey][]} */
  const alerts = [];
  if (current.database_damage) {
    const { effect, path } = current.database_damage;
    const parts = [
      translate("alert.damage"),
      translate(`alert.damage.${effect}`),
      translate("alert.damage.end", { path: sanitizeText(path) }),
    ];
    alerts.push([parts.join(" "), "#library", "nav.library"]);
  }
  for (const name of current.duplicated_friends.map(sanitizeText)) {
    alerts.push([translate("alert.duplicated", { name }), "#friends", "alert.review"]);
  }
  if (current.filtered_friends.length > 0) {
    const names = current.filtered_friends.map(sanitizeText).join(", ");
    alerts.push([translate("alert.filtered", { names }), "#friends", "alert.review"]);
  }
  if (current.is_clock_wrong) alerts.push([translate("alert.clock"), "#friends", "nav.friends"]);
  if (current.has_unsaved_withdrawal)
    alerts.push([translate("shares.unsaved"), "#library", "nav.library"]);
  if (current.is_key_save_failing)
    alerts.push([translate("alert.keySave"), "#settings", "nav.settings"]);
  if (current.has_unsaved_publishing_key)
    alerts.push([translate("backup.unsavedKey"), "#settings", "nav.settings"]);
  if (current.held_friend_count > 0)
    alerts.push([translate("alert.held"), "#friends", "alert.review"]);
  if (current.quota_state === "exhausted")
    alerts.push([translate("quota.exhausted"), "#settings", "alert.changeQuota"]);
  else if (current.online_entry_count === 0 && current.friend_count > current.held_friend_count) {
    const label = current.online_friend_count > 0 ? "alert.addEntry" : "alert.review";
    alerts.push([translate("alert.noEntry"), "#friends", label]);
  }
  if (current.is_partitioned)
    alerts.push([translate("alert.partition"), "#friends", "alert.review"]);
  if (current.unverified_entries.length > 0) {
    const names = current.unverified_entries.map(sanitizeText).join(", ");
    alerts.push([translate("alert.unverified", { names }), "#friends", "alert.compare"]);
  }
  return alerts;
}

/**
 * @param {"add" | "remove"} action
 * @param {Friend} friend
 */
async function changeEntry(action, { name }) {
  await sendRequest("POST", `/api/entries/${action}`, { name });
  for (const resource of [entries, friends, status]) resource.refresh();
}
