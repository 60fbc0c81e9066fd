// Starting and stopping without a terminal: set-up, the passphrase, and the start at login.

import { ApiError, sendRequest } from "../lib/api.js";
import { createBox, createElement, setChildren } from "../lib/dom.js";
import { translate } from "../lib/i18n.js";
import { Resource } from "../lib/resources.js";
import {
  Dialog,
  createButton,
  createField,
  createForm,
  createInput,
  describeError,
  showToast,
} from "../lib/widgets.js";
import { createGate } from "./gate.js";

/** In bytes. */
const MAX_BACKUP_SIZE = 500_000;

const AUTOSTART_INTERVAL_MS = 60_000;

export const autostart = new Resource(
  /** @returns {Promise<{ is_enabled: boolean }>} */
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
        resolve(await sendRequest("POST", "/api/startup", { passphrase: first.value || null }));
      },
    });
    const gate = createGate(`startup.${state}`, [`startup.${state}Text`]);
    gate.lastElementChild?.before(form);
    if (state === "new")
      form.after(createButton("backup.restore", () => openRestoreDialog(resolve)));
    setChildren(document.body, gate);
    // A second attempt shows the cause of the first one's failure.
    if (state === "failed") form.requestSubmit();
    else first.focus();
  });
}

/** @param {(result: unknown) => void} onStart */
function openRestoreDialog(onStart) {
  const fileInput = createInput({ type: "file", required: true });
  const passphrase = createInput({ type: "password", required: true });
  const dialog = new Dialog(translate("backup.restore"));
  dialog.show(
    createForm({
      fields: [createField("backup.file", fileInput), createField("backup.passphrase", passphrase)],
      submitLabel: "startup.start",
      async onSubmit() {
        const file = /** @type {File} */ (fileInput.files?.[0]);
        // The node refuses the start of any larger file as damaged.
        const bytes = new Uint8Array(await file.slice(0, MAX_BACKUP_SIZE).arrayBuffer());
        const content = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
        const body = { passphrase: passphrase.value, backup: { name: file.name, content } };
        const result = await sendRequest("POST", "/api/startup", body);
        dialog.close();
        onStart(result);
      },
    }),
  );
}

export class StartupCard {
  #autostart = createInput({ type: "checkbox", onchange: () => this.#save() });
  element = createElement(
    "section",
    { className: "card stack" },
    createElement("h2", {}, translate("startup.title")),
    createField("startup.atLogin", this.#autostart, { hint: "startup.atLoginHint" }),
    createBox(
      "action-row",
      createButton("startup.stop", () => sendRequest("POST", "/api/shutdown")),
      createElement("p", { className: "muted" }, translate("startup.stopHint")),
    ),
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    autostart.subscribe(({ is_enabled }) => (this.#autostart.checked = is_enabled), signal);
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
