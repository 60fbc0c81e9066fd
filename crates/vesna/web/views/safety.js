// The safety number, and the user's confirmation of it.

import { sendRequest } from "../lib/api.js";
import { createBox, createElement } from "../lib/dom.js";
import { sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { friends, status } from "../lib/resources.js";
import { Dialog, createButton, createNotice } from "../lib/widgets.js";

/** @import { Friend } from "../lib/api.js" */

/** @param {Friend} friend */
export function openSafetyDialog(friend) {
  showSafetyNumber(new Dialog(translate("safety.title")), friend);
}

/**
 * The button that confirms is last, so that a stray Enter does not press it.
 * @param {Dialog} dialog
 * @param {Friend} friend
 */
export function showSafetyNumber(dialog, friend) {
  const name = sanitizeText(friend.name);
  const confirm = async () => {
    // Verifying makes a fallback entry a full one, so that waits for the answer.
    if (!friend.is_fallback_entry) await verifyFriend(friend);
    showEntryQuestion(dialog, friend);
  };
  const entryNotice = friend.is_active_entry ? "safety.entry" : "safety.idleEntry";
  dialog.show(
    createElement(
      "h3",
      {},
      translate(friend.online ? "safety.online" : "safety.offline", { name }),
    ),
    friend.is_duplicated && createNotice(translate("safety.duplicated")),
    friend.is_entry && !friend.is_verified && createNotice(translate(entryNotice, { name })),
    ...createSafetyFields(friend),
    createBox(
      "cluster actions",
      createButton(friend.is_verified ? "common.done" : "safety.later", () => dialog.close()),
      !friend.is_verified && createButton("safety.confirm", confirm, { variant: "primary" }),
    ),
  );
}

/**
 * The safe answer is first, and so has the focus. Closing the dialog changes no entry.
 * @param {Dialog} dialog
 * @param {Friend} friend
 */
function showEntryQuestion(dialog, friend) {
  const name = sanitizeText(friend.name);
  const sendAnswer = (/** @type {boolean} */ isEntry) =>
    verifyFriend(friend, isEntry).then(() => dialog.close());
  dialog.show(
    createElement("h3", {}, translate("entries.question", { name })),
    createElement("p", {}, translate("entries.questionText")),
    createNotice(translate("entries.addText", { name })),
    createBox(
      "cluster actions",
      createButton("entries.no", () => sendAnswer(false)),
      createButton("entries.yes", () => sendAnswer(true), { variant: "primary" }),
    ),
  );
}

/** @param {Friend} friend */
export function createSafetyFields({ safety_number }) {
  const groups = (safety_number ?? "")
    .split(/\s+/)
    .map((group) => createElement("span", {}, group));
  return [
    createElement("p", {}, translate("safety.instructions")),
    createBox("safety-number monospace", ...groups),
    createElement("p", { className: "muted" }, translate("safety.mismatch")),
  ];
}

/**
 * Sends the number that was displayed, so that no other identity can be confirmed.
 * @param {Friend} friend
 * @param {boolean} [isEntry]
 */
export async function verifyFriend({ name, safety_number }, isEntry) {
  await sendRequest("POST", "/api/friends/verify", { name, safety_number, is_entry: isEntry });
  friends.refresh();
  status.refresh();
}
