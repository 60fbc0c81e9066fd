// Settings, traffic totals, and what the network does and does not protect.

import { ApiError, sendRequest } from "../lib/api.js";
import { createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { formatSize } from "../lib/format.js";
import { LANGUAGE, translate } from "../lib/i18n.js";
import { normalizeDecimal } from "../lib/number.js";
import { status } from "../lib/resources.js";
import {
  Dialog,
  createButton,
  createField,
  createForm,
  createInput,
  createViewHeader,
  describeError,
  showToast,
} from "../lib/widgets.js";
import { AdviceCard } from "./advice.js";
import { CatalogHealthCard } from "./catalog-health.js";
import { DevicesCard } from "./devices.js";
import { DirectoryPicker } from "./directory-picker.js";
import { createLanguageSelect } from "./gate.js";
import { MIRROR_CHANGE_EVENT, MirrorCard } from "./mirror.js";
import { openProxyDialog } from "./proxy.js";
import { SecretsCard } from "./secrets.js";
import { StartupCard } from "./startup.js";
import { createTrafficGraph } from "./traffic.js";

/** @import { Settings } from "../lib/api.js" */
/** @import { Child } from "../lib/dom.js" */
/** @import { MessageKey } from "../lib/i18n.js" */

/** @type {MessageKey[]} */
const PRIVACY_NOTES = ["privacy.ends", "privacy.friends", "privacy.seizure", "privacy.limits"];

export class SettingsView {
  #form = createBox("card");
  #mirror = new MirrorCard();
  #health = new CatalogHealthCard();
  #advice = new AdviceCard();
  #devices = new DevicesCard();
  #secrets = new SecretsCard();
  #startup = new StartupCard();
  #monthTotal = createElement("p", { className: "muted" });
  #totals = createElement("p", { className: "muted" });
  #reachability = createElement("p", { className: "muted" });
  #about = createElement("p", { className: "muted" });
  element = createBox(
    "stack",
    createViewHeader("nav.settings", createLanguageSelect()),
    this.#form,
    this.#startup.element,
    this.#secrets.element,
    this.#devices.element,
    this.#mirror.element,
    this.#health.element,
    this.#advice.element,
    createCard("traffic.title", createTrafficGraph(), this.#totals, this.#monthTotal),
    createCard(
      "privacy.title",
      createElement(
        "ul",
        { className: "notes" },
        ...PRIVACY_NOTES.map((key) => createElement("li", {}, translate(key))),
      ),
    ),
    this.#about,
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    this.#secrets.activate();
    this.#devices.activate(signal);
    this.#startup.activate(signal);
    this.#advice.activate(signal);
    this.#mirror.activate(signal);
    this.#health.activate(signal);
    status.subscribe(({ month_bytes, quota_state }) => {
      const total = translate("quota.used", { size: formatSize(month_bytes) });
      const state = quota_state === "available" ? "" : translate(`quota.${quota_state}`);
      setText(this.#monthTotal, `${total} ${state}`);
    }, signal);
    const loadForm = () =>
      sendRequest("GET", "/api/settings").then(
        (settings) => setChildren(this.#form, createSettingsForm(settings, this.#reachability)),
        (error) => setChildren(this.#form, ...describeError(error)),
      );
    void loadForm();
    // Turning the mirror on or off can change `share_downloads`.
    document.addEventListener(MIRROR_CHANGE_EVENT, loadForm, { signal });
    status.subscribe((current) => {
      const { version, listen, addresses, sent_bytes, received_bytes } = current;
      const totals = { sent: formatSize(sent_bytes), received: formatSize(received_bytes) };
      setText(this.#totals, translate("traffic.totals", totals));
      const port = listen.slice(listen.lastIndexOf(":") + 1);
      setText(this.#about, translate("settings.about", { version, port }));
      const sentences = [
        translate("settings.addresses", { addresses: addresses.join(", ") }),
        current.listen_state.endsWith("_taken") && translate("settings.tcpPortTaken", { port }),
        describeMapping(current.port_mapping),
      ];
      setText(this.#reachability, sentences.filter(Boolean).join(" "));
    }, signal);
  }
}

/**
 * @param {MessageKey} title
 * @param {...Child} children
 */
function createCard(title, ...children) {
  const heading = createElement("h2", {}, translate(title));
  return createElement("section", { className: "card stack" }, heading, ...children);
}

/**
 * @param {Settings} settings
 * @param {HTMLElement} reachability Describes the addresses in use.
 */
function createSettingsForm(settings, reachability) {
  const directory = createInput({ value: settings.download_directory, required: true });
  const browseButton = createButton("settings.browse", () => chooseDirectory(directory));
  const shareDownloads = createInput({ type: "checkbox", checked: settings.share_downloads });
  const portMapping = createInput({ type: "checkbox", checked: settings.port_mapping });
  const addresses = createInput({
    value: settings.advertised_addresses.join(", "),
    placeholder: translate("settings.automatic"),
  });
  const proxy = createInput({ value: settings.proxy, placeholder: translate("settings.noProxy") });
  const passwordButton = createButton("proxy.setPassword", async () => {
    const current = await sendRequest("GET", "/api/status");
    openProxyDialog(null, current.proxy, (address) => (proxy.value = address));
  });
  const uploadLimit = createLimitInput(settings.upload_limit_kbit);
  const downloadLimit = createLimitInput(settings.download_limit_kbit);
  const quota = createLimitInput(settings.monthly_quota_gb * 1000);
  const relay = createInput({ type: "checkbox", checked: settings.relay });
  /** @type {[name: string, control: HTMLInputElement, readValue: () => unknown][]} */
  const bindings = [
    ["download_directory", directory, () => directory.value.trim()],
    ["share_downloads", shareDownloads, () => shareDownloads.checked],
    ["port_mapping", portMapping, () => portMapping.checked],
    ["advertised_addresses", addresses, () => addresses.value.split(/[\s,;]+/).filter(Boolean)],
    ["upload_limit_kbit", uploadLimit, () => parseLimit(uploadLimit.value)],
    ["download_limit_kbit", downloadLimit, () => parseLimit(downloadLimit.value)],
    ["monthly_quota_gb", quota, () => (parseLimit(quota.value) ?? 0) / 1000],
    ["relay", relay, () => relay.checked],
    ["proxy", proxy, () => proxy.value.trim()],
  ];
  const form = createBox(
    "stack",
    createElement("p", { className: "muted" }, translate("settings.autosave")),
    createField("settings.directory", directory, { suffix: browseButton }),
    createField("settings.share", shareDownloads, { hint: "settings.shareHint" }),
    createBox(
      "columns",
      createField("settings.uploadLimit", uploadLimit),
      createField("settings.downloadLimit", downloadLimit),
      createElement("p", { className: "muted" }, translate("settings.limitHint")),
    ),
    createField("settings.quota", quota, { hint: "settings.quotaHint" }),
    createField("settings.relay", relay, { hint: "settings.relayHint" }),
    createField("settings.portMapping", portMapping, { hint: "settings.portMappingHint" }),
    createField("settings.address", addresses, { hint: "settings.addressHint" }),
    reachability,
    createField("settings.proxy", proxy, { hint: "settings.proxyHint", suffix: passwordButton }),
  );
  for (const binding of bindings) saveOnChange(...binding);
  return form;
}

/**
 * Saves the setting `name` whenever `control` is changed, and shows a failure below it.
 * @param {string} name
 * @param {HTMLInputElement} control
 * @param {() => unknown} readValue
 */
function saveOnChange(name, control, readValue) {
  const alert = createElement("div", { className: "error", role: "alert" });
  control.closest(".field")?.append(alert);
  control.onchange = async () => {
    const { checked } = control;
    try {
      await sendRequest("PATCH", "/api/settings", { [name]: readValue() });
    } catch (error) {
      control.checked = !checked;
      const describeFailure = () => [
        createElement("p", {}, translate("settings.notSaved")),
        ...describeError(error),
      ];
      // A text field is often committed by the click that leaves the view.
      if (document.activeElement !== control) showToast(...describeFailure());
      return setChildren(alert, ...describeFailure());
    }
    setChildren(alert);
    status.refresh();
    showToast(translate("settings.saved"));
  };
}

/** @param {number | null} limit In thousandths of the displayed unit. */
function createLimitInput(limit) {
  return createInput({
    inputMode: "decimal",
    placeholder: translate("settings.noLimit"),
    value: limit ? (limit / 1000).toLocaleString(LANGUAGE, { useGrouping: false }) : "",
  });
}

/**
 * Converts a number with a decimal point or comma to thousandths. Empty text and 0 are no limit.
 * @param {string} text
 */
function parseLimit(text) {
  const digits = normalizeDecimal(text);
  if (digits === null) throw new ApiError("invalid_limit");
  return Math.ceil(Number(`${digits || 0}e3`)) || null;
}

/** @param {HTMLInputElement} input Receives the chosen path. */
async function chooseDirectory(input) {
  const dialog = new Dialog(translate("settings.directory"));
  const picker = new DirectoryPicker();
  await picker.open(input.value);
  // The download directory does not exist before the first download.
  if (!picker.path) await picker.open("");
  dialog.show(
    createForm({
      fields: [picker.element],
      submitLabel: "settings.choose",
      async onSubmit() {
        input.value = await picker.confirmPath();
        input.dispatchEvent(new Event("change"));
        dialog.close();
      },
    }),
  );
}

/** @param {import("../lib/api.js").Status["port_mapping"]} mapping */
function describeMapping({ state, tcp_failure }) {
  if (state === "disabled") return "";
  return translate(tcp_failure ? "settings.mapping.udpOnly" : `settings.mapping.${state}`);
}
