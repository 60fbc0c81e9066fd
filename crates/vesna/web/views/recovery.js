// What works without the passphrase: restoring a backup, and the wipe.

import { ApiError, sendSecret } from "../lib/api.js";
import { createBox, createElement } from "../lib/dom.js";
import { encodeHex } from "../lib/files.js";
import { translate } from "../lib/i18n.js";
import {
  Dialog,
  createButton,
  createField,
  createForm,
  createInput,
  createNotice,
} from "../lib/widgets.js";
import { openWipeDialog } from "./wipe.js";

/** In bytes. `vesna backup import` reads a larger one. */
const MAX_BACKUP_SIZE = 128 * 1024 * 1024;

/**
 * @param {"locked" | "failed"} state
 * @param {(result: unknown) => void} onStart
 */
export function createRecoveryOptions(state, onStart) {
  return createBox(
    "stack",
    createElement("p", { className: "muted" }, translate(`recovery.${state}`)),
    createBox(
      "cluster",
      createButton("backup.restore", () => openRestoreDialog(onStart, { isReplacing: true })),
      createButton("wipe.open", () => openWipeDialog({ canDeleteDownloads: false })),
    ),
  );
}

/**
 * @param {(result: unknown) => void} onStart
 * @param {{ isReplacing?: boolean, typedPassphrases?: string[] }} options `typedPassphrases` are the
 *   two fields of the set-up form.
 */
export function openRestoreDialog(onStart, { isReplacing = false, typedPassphrases = ["", ""] }) {
  const fileInput = createInput({ type: "file", required: true });
  const passphrase = createInput({ type: "password", required: true });
  const [first, second] = typedPassphrases.map((value) => createInput({ type: "password", value }));
  const resumeMirror = createInput({ type: "checkbox" });
  const dialog = new Dialog(translate("backup.restore"));
  dialog.show(
    createForm({
      fields: [
        isReplacing && createNotice(translate("recovery.replaceText")),
        createField("backup.file", fileInput),
        createField("backup.passphrase", passphrase),
        createField("recovery.passphrase", first, { hint: "recovery.passphraseHint" }),
        createField("passphrase.repeat", second),
        createField("recovery.mirror", resumeMirror, { hint: "recovery.mirrorHint" }),
      ],
      submitLabel: isReplacing ? "recovery.replace" : "startup.start",
      variant: isReplacing ? "danger" : "primary",
      async onSubmit() {
        if (first.value !== second.value) throw new ApiError("passphrases_differ");
        const file = /** @type {File} */ (fileInput.files?.[0]);
        if (file.size > MAX_BACKUP_SIZE) throw new ApiError("backup_too_large");
        const bytes = new Uint8Array(await file.arrayBuffer());
        const backup = {
          name: file.name,
          content: encodeHex(bytes),
          new_passphrase: first.value || null,
          replace_identity: isReplacing,
          resume_mirror: resumeMirror.checked,
        };
        const body = { passphrase: passphrase.value, backup };
        const result = await sendSecret("/api/startup", body);
        dialog.close();
        onStart(result);
      },
    }),
  );
}
