// The dialog with the known publishers, and with the user's own publishing key.

import { sendRequest } from "../../lib/api.js";
import { KeyedList, createElement } from "../../lib/dom.js";
import { sanitizeText } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import { createIcon } from "../../lib/icons.js";
import { downloads } from "../../lib/resources.js";
import {
  Dialog,
  createField,
  createForm,
  createIconButton,
  createInput,
  createRowElement,
  showToast,
} from "../../lib/widgets.js";
import { follows } from "../follows.js";

/** @typedef {{ name: string, key: string }} Publisher */

export async function openPublishersDialog() {
  const dialog = new Dialog(translate("publishers.title"));
  const list = new KeyedList(
    (/** @type {Publisher} */ { key }) => key,
    ({ name, key }) => {
      const removeButton = createIconButton("publishers.remove", "close", async () => {
        await sendRequest("POST", "/api/publishers/remove", { name });
        await refreshMarks();
      });
      const lines = [
        createElement("p", { className: "row-title" }, sanitizeText(name)),
        createElement("p", { className: "muted monospace" }, key),
      ];
      return {
        element: createRowElement(createIcon("shield"), lines, [removeButton]),
        update() {},
      };
    },
  );

  /** Resolves to the user's own key, if there is one. */
  async function loadPublishers() {
    /** @type {{ publishers: Publisher[], own_key: string | null }} */
    const { publishers, own_key } = await sendRequest("GET", "/api/publishers");
    list.setItems(publishers);
    return own_key;
  }

  /** Reloads each list that shows whether a publisher is known. */
  function refreshMarks() {
    follows.refresh();
    downloads.refresh();
    return loadPublishers();
  }

  const name = createInput({ required: true });
  const key = createInput({ required: true, placeholder: "vesna-key-…" });
  const form = createForm({
    fields: [createField("publishers.name", name), createField("publishers.key", key)],
    submitLabel: "publishers.add",
    async onSubmit() {
      await sendRequest("POST", "/api/publishers/add", { name: name.value, key: key.value });
      form.reset();
      await refreshMarks();
    },
  });
  const ownKey = await loadPublishers();
  dialog.show(
    createElement("p", {}, translate("publishers.purpose")),
    form,
    list.element,
    ownKey && createOwnKeyField(ownKey),
  );
}

/** @param {string} key */
function createOwnKeyField(key) {
  const copyButton = createIconButton("publishers.copyKey", "copy", async () => {
    await navigator.clipboard.writeText(key);
    showToast(translate("publishers.keyCopied"));
  });
  const input = createInput({ value: key, readOnly: true });
  return createField("publishers.ownKey", input, {
    hint: "publishers.ownKeyHint",
    suffix: copyButton,
  });
}
