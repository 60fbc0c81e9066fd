// The dialogs that make and accept an invite, and the safety number.

import { sendRequest } from "../lib/api.js";
import { createBox, createElement, createSvgElement, setText } from "../lib/dom.js";
import { formatDate, sanitizeText } from "../lib/format.js";
import { translate, translateCode } from "../lib/i18n.js";
import { friends, status } from "../lib/resources.js";
import {
  Dialog,
  PRIVATE_INPUT,
  createButton,
  createField,
  createForm,
  createInput,
  createNotice,
  setButtonLabel,
} from "../lib/widgets.js";

/** @import { Friend, Invite } from "../lib/api.js" */

/** The light border that a scanner needs, in modules. */
const QR_QUIET_ZONE = 4;

export function createInviteButtons() {
  return [
    createButton("invite.make", openInviteDialog, { icon: "plus", variant: "primary" }),
    createButton("invite.accept", openAcceptDialog),
  ];
}

/** @param {Friend} friend */
export function openSafetyDialog(friend) {
  const dialog = new Dialog(translate("safety.title"));
  showSafetyNumber(dialog, friend);
}

function openInviteDialog() {
  const dialog = new Dialog(translate("invite.make"));
  const nameInput = createInput({ required: true });
  dialog.show(
    createForm({
      fields: [createNameField(nameInput), createNotice(translate("invite.trust"))],
      submitLabel: "invite.create",
      async onSubmit() {
        const body = { name: nameInput.value };
        showInvite(dialog, await sendRequest("POST", "/api/friends/invite", body));
      },
    }),
  );
}

function openAcceptDialog() {
  const dialog = new Dialog(translate("invite.accept"));
  const nameInput = createInput({ required: true });
  const codeInput = createElement("textarea", {
    ...PRIVATE_INPUT,
    className: "monospace",
    required: true,
    rows: 4,
  });
  dialog.show(
    createForm({
      fields: [
        createField("invite.code", codeInput, { hint: "invite.codeHint" }),
        createNameField(nameInput),
        createNotice(translate("invite.trust")),
      ],
      submitLabel: "invite.connect",
      async onSubmit() {
        const body = { name: nameInput.value, code: codeInput.value };
        const { name } = await sendRequest("POST", "/api/friends/accept", body);
        dialog.show(
          createConnectionWatcher(dialog, name),
          createElement("p", { className: "muted" }, translate("invite.background")),
          createCloseAction(dialog),
        );
      },
    }),
  );
}

/** @param {HTMLInputElement} input */
function createNameField(input) {
  return createField("invite.name", input, { hint: "invite.nameHint" });
}

/**
 * @param {Dialog} dialog
 * @param {Invite} invite
 */
function showInvite(dialog, { name, code, qr_rows, expires_at_unix_s }) {
  const copyButton = createButton(
    "invite.copy",
    async () => {
      await navigator.clipboard.writeText(code);
      setButtonLabel(copyButton, "invite.copied", "check");
    },
    { icon: "copy", variant: "primary" },
  );
  const date = formatDate(expires_at_unix_s);
  dialog.show(
    createElement("p", {}, translate("invite.instructions", { date })),
    createBox(
      "invite",
      createQrCode(qr_rows),
      createBox("stack", createElement("code", {}, code), copyButton),
    ),
    createNotice(translate("invite.secret")),
    createConnectionWatcher(dialog, name),
  );
}

/**
 * Shows the state of the link to `name`, and replaces the dialog's content once it is up.
 * @param {Dialog} dialog
 * @param {string} name
 */
function createConnectionWatcher(dialog, name) {
  const text = createElement("p", { role: "status" }, translate("friend.connecting"));
  const connected = new AbortController();
  friends.subscribe(
    (list) => {
      const friend = list.find((candidate) => candidate.name === name);
      if (friend?.online) {
        connected.abort();
        showSafetyNumber(dialog, friend);
      } else if (friend?.problem === "invite_pending") setText(text, translate("invite.waiting"));
      else if (friend) setText(text, translateCode("friend", friend.problem));
    },
    AbortSignal.any([dialog.signal, connected.signal]),
  );
  friends.refresh();
  status.refresh();
  return createBox("watcher", createBox("spinner"), text);
}

/**
 * @param {Dialog} dialog
 * @param {Friend} friend
 */
function showSafetyNumber(dialog, { name, online, safety_number }) {
  const groups = (safety_number ?? "").split(/\s+/);
  const heading = translate(online ? "safety.online" : "safety.offline", {
    name: sanitizeText(name),
  });
  dialog.show(
    createElement("h3", {}, heading),
    createElement("p", {}, translate("safety.instructions")),
    createBox(
      "safety-number monospace",
      ...groups.map((group) => createElement("span", {}, group)),
    ),
    createElement("p", { className: "muted" }, translate("safety.mismatch")),
    createCloseAction(dialog),
  );
}

/** @param {Dialog} dialog */
function createCloseAction(dialog) {
  const button = createButton("common.done", () => dialog.close(), { variant: "primary" });
  return createBox("cluster actions", button);
}

/** @param {string[]} rows One character for each module, `1` for dark. */
function createQrCode(rows) {
  const runs = rows.flatMap((row, y) =>
    [...row.matchAll(/1+/g)].map(({ index, 0: run }) => `M${index} ${y}h${run.length}v1H${index}z`),
  );
  const side = rows.length + 2 * QR_QUIET_ZONE;
  return createSvgElement(
    "svg",
    {
      class: "qr-code",
      viewBox: `${-QR_QUIET_ZONE} ${-QR_QUIET_ZONE} ${side} ${side}`,
      role: "img",
      "aria-label": translate("invite.qr"),
    },
    createSvgElement("path", { d: runs.join("") }),
  );
}
