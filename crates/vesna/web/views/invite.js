// The dialogs that make and accept an invite.

import { ApiError, sendRequest } from "../lib/api.js";
import { createBox, createElement, createSvgElement, setText } from "../lib/dom.js";
import { formatDate, sanitizeClaim } from "../lib/format.js";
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
import { listConfirmedCatalogs, savedCatalogs } from "./browse/catalogs.js";
import { ProxyFields } from "./proxy.js";
import { showSafetyNumber } from "./safety.js";

/** @import { Invite } from "../lib/api.js" */

/** The light border that a scanner needs, in modules. */
const QR_QUIET_ZONE = 4;

export function createInviteButtons() {
  return [
    createButton("invite.make", openInviteDialog, { icon: "plus", variant: "primary" }),
    createButton("invite.accept", openAcceptDialog),
  ];
}

function openInviteDialog() {
  const dialog = new Dialog(translate("invite.make"));
  const nameFields = new NameFields();
  const options = listConfirmedCatalogs().map(({ link, title }) =>
    createElement("option", { value: link }, sanitizeClaim(title)),
  );
  const noOption = createElement("option", { value: "" }, translate("browse.inviteNone"));
  const select = createElement("select", {}, noOption, ...options);
  const catalogField = createField("browse.invite", select, { hint: "browse.inviteHint" });
  dialog.show(
    createForm({
      fields: [...nameFields.elements, options.length > 0 && catalogField, createTrustNotice()],
      submitLabel: "invite.create",
      async onSubmit() {
        const body = { catalog: select.value || null };
        showInvite(dialog, await nameFields.post("/api/friends/invite", body));
      },
    }),
  );
}

function openAcceptDialog() {
  const dialog = new Dialog(translate("invite.accept"));
  const nameFields = new NameFields();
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
        ...nameFields.elements,
        createTrustNotice(),
      ],
      submitLabel: "invite.connect",
      async onSubmit() {
        const { name } = await nameFields.post("/api/friends/accept", { code: codeInput.value });
        savedCatalogs.refresh();
        dialog.show(
          createConnectionWatcher(dialog, name),
          createElement("p", { className: "muted" }, translate("invite.background")),
          createCloseAction(dialog),
        );
      },
    }),
  );
}

/** The friend's name, its proxy and, once the node has asked, whether an open invite of that name is theirs. */
class NameFields {
  #name = createInput({ required: true });
  #isSamePerson = createInput({ type: "checkbox" });
  #question = createField("invite.samePerson", this.#isSamePerson);
  #proxy = new ProxyFields("friend");
  elements = [
    createField("invite.name", this.#name, { hint: "invite.nameHint" }),
    this.#question,
    this.#proxy.createDetails(),
  ];

  constructor() {
    this.#question.hidden = true;
    this.#name.oninput = () => {
      this.#question.hidden = true;
      this.#isSamePerson.checked = false;
    };
  }

  /**
   * Posts the fields together with `body`.
   * @param {string} path
   * @param {object} body
   */
  async post(path, body) {
    const fields = {
      name: this.#name.value,
      is_same_person: this.#isSamePerson.checked,
      proxy: this.#proxy.getRequest(),
    };
    try {
      return await sendRequest("POST", path, { ...fields, ...body });
    } catch (error) {
      if (error instanceof ApiError && error.reason === "opposite_invite_open")
        this.#question.hidden = false;
      throw error;
    }
  }
}

function createTrustNotice() {
  const becomesEntry = (status.value?.entry_vacancy_count ?? 1) > 0;
  return createNotice(translate(becomesEntry ? "invite.trustEntry" : "invite.trust"));
}

/**
 * @param {Dialog} dialog
 * @param {Invite} invite
 */
function showInvite(dialog, invite) {
  const { name, code, qr_rows, expires_at_unix_s, addresses, has_public_address } = invite;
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
      createQrCode(qr_rows, "invite.qr"),
      createBox("stack", createElement("code", {}, code), copyButton),
    ),
    createNotice(translate("invite.secret")),
    !has_public_address &&
      createNotice(translate(addresses.length ? "invite.localAddress" : "invite.noAddress")),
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

/** @param {Dialog} dialog */
function createCloseAction(dialog) {
  const button = createButton("common.done", () => dialog.close(), { variant: "primary" });
  return createBox("cluster actions", button);
}

/**
 * @param {string[]} rows One character for each module, `1` for dark.
 * @param {import("../lib/i18n.js").MessageKey} label
 */
export function createQrCode(rows, label) {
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
      "aria-label": translate(label),
    },
    createSvgElement("path", { d: runs.join("") }),
  );
}
