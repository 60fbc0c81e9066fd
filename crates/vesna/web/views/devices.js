// The owner's card for phones and podcast apps: where they connect, and which ones may.

import { sendRequest } from "../lib/api.js";
import { KeyedList, createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { sanitizeClaim, sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { Resource } from "../lib/resources.js";
import {
  Dialog,
  confirmAction,
  createButton,
  createField,
  createForm,
  createIconButton,
  createInput,
  createNotice,
  createRowElement,
} from "../lib/widgets.js";
import { copyLink } from "./file.js";
import { follows } from "./follows.js";
import { createQrCode } from "./invite.js";

/** @import { Child, Row } from "../lib/dom.js" */
/** @import { MessageKey } from "../lib/i18n.js" */

/**
 * @typedef {object} Device
 * @property {string} name
 * @property {"pairing" | "expired" | "paired" | "feed"} state
 * @property {boolean} is_plain_http
 */
/**
 * @typedef {object} DeviceList
 * @property {string | null} device_listen
 * @property {"off" | "listening" | "other_network" | "locked" | "port_unavailable"} state
 * @property {string | null} certificate_sha256
 * @property {string[]} own_ips
 * @property {Device[]} devices
 */

const PAIRING_POLL_INTERVAL_MS = 1000;
const IDLE_POLL_INTERVAL_MS = 15_000;

const devices = new Resource(
  /** @returns {Promise<DeviceList>} */
  () => sendRequest("GET", "/api/devices"),
  (list) =>
    list.devices.some(({ state }) => state === "pairing")
      ? PAIRING_POLL_INTERVAL_MS
      : IDLE_POLL_INTERVAL_MS,
);

export class DevicesCard {
  #state = createElement("p", {});
  #certificate = createElement("p", { className: "muted" });
  #list = new KeyedList((/** @type {Device} */ { name }) => name, createRow);
  #turnOn = createButton("devices.turnOn", openListenDialog);
  #turnOff = createButton("devices.turnOff", () => sendCommand("listen", { device_listen: "" }));
  #pair = createButton("devices.pair", openPairingDialog, { icon: "plus" });
  #addFeed = createButton("devices.addFeed", openFeedDialog, { icon: "plus" });
  element = createElement(
    "section",
    { className: "card stack devices", hidden: true },
    createElement("h2", {}, translate("devices.title")),
    this.#state,
    this.#list.element,
    this.#certificate,
    createBox("cluster", this.#turnOn, this.#pair, this.#addFeed, this.#turnOff),
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    devices.subscribe(
      ({ state, device_listen, certificate_sha256: fingerprint, devices: items }) => {
        setText(this.#state, translate(`devices.state.${state}`, { address: device_listen ?? "" }));
        setText(
          this.#certificate,
          fingerprint ? translate("devices.certificate", { fingerprint }) : "",
        );
        this.#certificate.hidden = state !== "listening";
        this.#list.setItems(items);
        this.#list.element.hidden = items.length === 0;
        this.#pair.hidden = this.#addFeed.hidden = state !== "listening";
        this.#turnOn.hidden = state === "listening";
        this.#turnOff.hidden = state === "off";
        this.element.hidden = false;
      },
      signal,
    );
  }
}

/**
 * @param {"listen" | "add" | "remove"} command
 * @param {object} body
 */
function sendCommand(command, body) {
  return sendRequest("POST", `/api/devices/${command}`, body).finally(() => devices.refresh());
}

/**
 * @param {Device} initial
 * @returns {Row<Device>}
 */
function createRow(initial) {
  const name = sanitizeText(initial.name);
  const stateLine = createElement("p", { className: "muted" });
  const remove = createIconButton("devices.remove", "trash", () =>
    confirmAction({
      title: translate("devices.removeTitle", { name }),
      text: "devices.removeText",
      submitLabel: "devices.remove",
      onConfirm: () => sendCommand("remove", { name: initial.name }),
    }),
  );
  const title = createElement("p", { className: "row-title" }, name);
  return {
    element: createRowElement(null, [title, stateLine], [remove]),
    update: ({ state, is_plain_http }) =>
      setText(stateLine, translate(`devices.row.${is_plain_http ? "plainFeed" : state}`)),
  };
}

/**
 * @param {MessageKey} label The title, and the text of the submit button.
 * @param {Child[]} fields
 * @param {(dialog: Dialog) => unknown} submit
 */
function openFormDialog(label, fields, submit) {
  const dialog = new Dialog(translate(label));
  const onCancel = () => dialog.close();
  dialog.show(createForm({ fields, submitLabel: label, onSubmit: () => submit(dialog), onCancel }));
}

/**
 * @param {MessageKey} title
 * @param {MessageKey} text
 */
function openMessageDialog(title, text) {
  new Dialog(translate(title)).show(createElement("p", {}, translate(text)));
}

function openListenDialog() {
  const ips = devices.value?.own_ips ?? [];
  if (ips.length === 0) return openMessageDialog("devices.turnOn", "devices.noAddress");
  const select = createElement("select", {}, ...ips.map((ip) => new Option(ip)));
  const fields = [
    createField("devices.address", select, { hint: "devices.addressHint" }),
    createNotice(translate("devices.listenWarning")),
  ];
  openFormDialog("devices.turnOn", fields, async (dialog) => {
    await sendCommand("listen", { device_listen: select.value });
    dialog.close();
  });
}

function openPairingDialog() {
  const input = createInput({ required: true });
  const fields = [createField("devices.name", input, { hint: "devices.pairHint" })];
  openFormDialog("devices.pair", fields, async (dialog) => {
    const device = await sendCommand("add", { name: input.value });
    showAddress(dialog, "devices.pairSteps", device);
    devices.subscribe((list) => {
      if (list.devices.some(({ name, state }) => name === device.name && state === "paired")) {
        dialog.close();
      }
    }, dialog.signal);
  });
}

function openFeedDialog() {
  const options = (follows.value ?? []).map(
    ({ title, link }) => new Option(sanitizeClaim(title), link),
  );
  if (options.length === 0) return openMessageDialog("devices.addFeed", "devices.noFollows");
  const input = createInput({ required: true });
  const select = createElement("select", {}, ...options);
  const warning = createBox("stack");
  const transport = createElement(
    "select",
    {
      onchange: () =>
        setChildren(warning, transport.value && createNotice(translate("devices.plainWarning"))),
    },
    new Option(translate("devices.encrypted"), ""),
    new Option(translate("devices.plain"), "plain"),
  );
  const fields = [
    createField("devices.name", input),
    createField("devices.programme", select, { hint: "devices.programmeHint" }),
    createField("devices.transport", transport, { hint: "devices.transportHint" }),
    warning,
  ];
  openFormDialog("devices.addFeed", fields, async (dialog) => {
    const body = { name: input.value, feed: select.value, is_plain_http: transport.value !== "" };
    showAddress(dialog, "devices.feedSteps", await sendCommand("add", body));
  });
}

/**
 * @param {Dialog} dialog
 * @param {MessageKey} steps
 * @param {{ url: string, qr_rows: string[], certificate_sha256: string | null }} device
 */
function showAddress(dialog, steps, { url, qr_rows, certificate_sha256: fingerprint }) {
  const copyButton = createButton("file.copyLink", () => copyLink(url), { icon: "copy" });
  dialog.show(
    createElement("p", {}, translate(steps)),
    createBox(
      "invite",
      createQrCode(qr_rows, "devices.qr"),
      createBox("stack", createElement("code", {}, url), copyButton),
    ),
    createNotice(
      fingerprint
        ? translate("devices.certificate", { fingerprint })
        : translate("devices.plainWarning"),
    ),
  );
}
