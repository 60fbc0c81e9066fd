// Starting and stopping without a terminal: set-up, the passphrase, and the start at login.

import { ApiError, sendRequest, sendSecret } from "../lib/api.js";
import { createElement, setChildren } from "../lib/dom.js";
import { translate } from "../lib/i18n.js";
import { Resource } from "../lib/resources.js";
import {
  createActionRow,
  createButton,
  createField,
  createForm,
  createInput,
  describeError,
  showToast,
} from "../lib/widgets.js";
import { createGate } from "./gate.js";
import { createRecoveryOptions, openRestoreDialog } from "./recovery.js";

/** During set-up, these failures mean that another tab has set a different passphrase. */
const PASSPHRASE_REASONS = ["wrong_passphrase", "passphrase_required", "not_encrypted"];

const AUTOSTART_INTERVAL_MS = 60_000;

export const autostart = new Resource(
  /** @returns {Promise<{ is_enabled: boolean, has_service: boolean }>} */
  () => sendRequest("GET", "/api/autostart"),
  () => AUTOSTART_INTERVAL_MS,
);

/**
 * Resolves once the node runs. Until then, asks for what it needs.
 * @param {"new" | "locked" | "failed" | "running"} state
 */
export async function waitForNode(state) {
  if (state === "running") return;
  const [first, second] = [0, 1].map(() =>
    createInput({ type: "password", required: state === "locked" }),
  );
  const fields = [
    state === "new" && createField("passphrase.new", first, { hint: "passphrase.hint" }),
    state === "new" && createField("passphrase.repeat", second),
    state === "locked" && createField("startup.passphrase", first),
  ];
  await new Promise((resolve) => {
    const form = createForm({
      fields,
      submitLabel: "startup.start",
      async onSubmit() {
        if (state === "new" && first.value !== second.value) {
          throw new ApiError("passphrases_differ");
        }
        try {
          resolve(await sendSecret("/api/startup", { passphrase: first.value || null }));
        } catch (error) {
          const isSetUp = error instanceof ApiError && PASSPHRASE_REASONS.includes(error.reason);
          throw state === "new" && isSetUp ? new ApiError("already_set_up") : error;
        }
      },
    });
    const gate = createGate(`startup.${state}`, [`startup.${state}Text`]);
    gate.lastElementChild?.before(form);
    if (state === "new")
      form.after(
        createButton("backup.restore", () =>
          openRestoreDialog(resolve, { typedPassphrases: [first.value, second.value] }),
        ),
      );
    else form.after(createRecoveryOptions(state, resolve));
    setChildren(document.body, gate);
    // A second attempt shows the cause of the first one's failure.
    if (state === "failed") form.requestSubmit();
    else first.focus();
  });
}

export class StartupCard {
  #autostart = createInput({ type: "checkbox", onchange: () => this.#save() });
  #serviceNote = createElement("p", { hidden: true }, translate("startup.service"));
  element = createElement(
    "section",
    { className: "card stack" },
    createElement("h2", {}, translate("startup.title")),
    this.#serviceNote,
    createField("startup.atLogin", this.#autostart, { hint: "startup.atLoginHint" }),
    createActionRow(
      createButton("startup.stop", () => sendRequest("POST", "/api/shutdown")),
      "startup.stopHint",
    ),
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    autostart.subscribe(({ is_enabled, has_service }) => {
      this.#autostart.checked = is_enabled;
      this.#serviceNote.hidden = !has_service;
    }, signal);
    autostart.refresh();
  }

  #save() {
    const isEnabled = this.#autostart.checked;
    setAutostart(isEnabled).catch((error) => {
      this.#autostart.checked = !isEnabled;
      showToast(...describeError(error));
    });
  }
}

/** @param {boolean} isEnabled */
export async function setAutostart(isEnabled) {
  await sendRequest("PUT", "/api/autostart", { is_enabled: isEnabled });
  autostart.refresh();
}
