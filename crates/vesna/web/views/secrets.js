// What protects the user if the computer is seized: the passphrase, a backup, locking and wiping.

import { ApiError, lockPages, sendRequest, sendSecret } from "../lib/api.js";
import { createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { decodeHex, saveFile } from "../lib/files.js";
import { translate } from "../lib/i18n.js";
import {
  Dialog,
  createActionRow,
  createButton,
  createField,
  createForm,
  createInput,
  createNotice,
  describeError,
  setButtonLabel,
  showToast,
} from "../lib/widgets.js";
import { openWipeDialog } from "./wipe.js";

/** @import { Child } from "../lib/dom.js" */
/** @import { MessageKey } from "../lib/i18n.js" */

/** A neutral name, since the browser lists it among its downloads. */
const BACKUP_FILE_NAME = "backup.bin";

export class SecretsCard {
  #hasPassphrase = false;
  #passphraseState = createElement("p", { className: "muted" });
  #passphraseButton = createButton("passphrase.add", () => this.#openPassphraseDialog());
  element = createElement(
    "section",
    { className: "card stack" },
    createElement("h2", {}, translate("secrets.title")),
    createBox("action-row", this.#passphraseButton, this.#passphraseState),
    createActionRow(
      createButton("backup.make", () => this.#openBackupDialog()),
      "backup.hint",
    ),
    createActionRow(createButton("privacy.lock", lockPages), "privacy.lockHint"),
    createActionRow(
      createButton("wipe.open", () => openWipeDialog({ canDeleteDownloads: true }), {
        variant: "danger",
      }),
      "wipe.hint",
    ),
  );

  activate() {
    sendRequest("GET", "/api/passphrase").then(
      ({ has_passphrase }) => this.#setPassphraseState(has_passphrase),
      (error) => setChildren(this.#passphraseState, ...describeError(error)),
    );
  }

  /** @param {boolean} hasPassphrase */
  #setPassphraseState(hasPassphrase) {
    this.#hasPassphrase = hasPassphrase;
    setText(this.#passphraseState, translate(hasPassphrase ? "passphrase.on" : "passphrase.off"));
    setButtonLabel(this.#passphraseButton, hasPassphrase ? "passphrase.change" : "passphrase.add");
  }

  #openPassphraseDialog() {
    const title = this.#hasPassphrase ? "passphrase.change" : "passphrase.add";
    const notice = createNotice(translate("passphrase.notice"));
    this.#askPassphrases(title, notice, "passphrase.new", async (body) => {
      await sendSecret("/api/passphrase", body);
      this.#setPassphraseState(true);
      showToast(translate("passphrase.saved"));
    });
  }

  #openBackupDialog() {
    const text = createElement("p", {}, translate("backup.text"));
    this.#askPassphrases("backup.make", text, "backup.passphrase", async (body) => {
      const { own_key: key } = await sendRequest("GET", "/api/publishers");
      const { content } = await sendSecret("/api/backup", body);
      saveFile(BACKUP_FILE_NAME, [decodeHex(content)]);
      if (key) this.#confirmBackup(key);
      else showToast(translate("backup.saved", { name: BACKUP_FILE_NAME }));
    });
  }

  /**
   * Asks the user whether the file exists, since a browser does not report a failed download.
   * @param {string} key The publishing key in the backup.
   */
  #confirmBackup(key) {
    const dialog = new Dialog(translate("backup.make"));
    dialog.show(
      createForm({
        fields: [createElement("p", {}, translate("backup.check", { name: BACKUP_FILE_NAME }))],
        submitLabel: "backup.confirm",
        async onSubmit() {
          await sendRequest("POST", "/api/backup/confirm", { key });
          dialog.close();
        },
        onCancel: () => dialog.close(),
      }),
    );
  }

  /**
   * Asks for the current passphrase, if there is one, and twice for a new one.
   * @param {MessageKey} title
   * @param {Child} introduction
   * @param {MessageKey} newLabel
   * @param {(body: { current: string | null, new: string }) => Promise<void>} submit
   */
  #askPassphrases(title, introduction, newLabel, submit) {
    const [current, first, second] = [0, 1, 2].map(() =>
      createInput({ type: "password", required: true }),
    );
    const dialog = new Dialog(translate(title));
    dialog.show(
      createForm({
        fields: [
          introduction,
          this.#hasPassphrase && createField("passphrase.current", current),
          createField(newLabel, first, { hint: "passphrase.hint" }),
          createField("passphrase.repeat", second),
        ],
        submitLabel: "settings.save",
        async onSubmit() {
          if (first.value !== second.value) throw new ApiError("passphrases_differ");
          // Adding a passphrase restarts the node.
          dialog.keepOpenWhenStopped();
          await submit({ current: current.value || null, new: first.value });
          dialog.close();
        },
      }),
    );
  }
}
