// The user's own collections, and the dialog that makes one.

import { sendRequest } from "../../lib/api.js";
import { KeyedList, createBox, createElement, setText } from "../../lib/dom.js";
import { formatSize, sanitizeText } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import { createIcon } from "../../lib/icons.js";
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
  showToast,
} from "../../lib/widgets.js";
import { DirectoryPicker } from "../directory-picker.js";
import { refreshLibrary } from "./state.js";

/** @import { Row } from "../../lib/dom.js" */
/** @import { OwnCollection } from "./state.js" */

export function createCollectionList() {
  return new KeyedList(({ path, link }) => link + path, createCollectionRow);
}

/**
 * @param {string} path The directory that the picker opens.
 * @param {OwnCollection} [previous] The collection that the new one replaces.
 */
export async function openCollectionDialog(path, previous) {
  const dialog = new Dialog(translate("collections.create"));
  const picker = new DirectoryPicker();
  await picker.open(path);
  const title = createInput({
    value: previous?.title ?? "",
    placeholder: translate("collections.defaultTitle"),
  });
  const sign = createInput({ type: "checkbox", checked: Boolean(previous?.publisher_key) });

  async function createCollection() {
    const shownPath = picker.path;
    // A path that was only typed is shown first, and confirmed by the next click.
    if ((await picker.confirmPath()) !== shownPath) return;
    const request = { path: shownPath, title: title.value.trim() || null, sign: sign.checked };
    /** @type {OwnCollection} */
    const collection = await sendRequest("POST", "/api/collections/create", request);
    refreshLibrary();
    dialog.show(
      createBox(
        "",
        createElement("p", { className: "row-title" }, sanitizeText(collection.title)),
        createElement("p", { className: "muted" }, describeCollection(collection)),
      ),
      createElement("p", {}, translate("collections.created")),
      createElement("code", {}, collection.link),
      createBox(
        "cluster actions",
        createButton("file.copyLink", () => copyLink(collection), {
          icon: "link",
          variant: "primary",
        }),
      ),
    );
  }

  dialog.show(
    createForm({
      fields: [
        picker.element,
        createField("collections.title", title),
        createField("collections.sign", sign, { hint: "collections.signHint" }),
        createNotice(translate("collections.warning")),
      ],
      submitLabel: "collections.submit",
      onSubmit: createCollection,
    }),
  );
}

/** @param {OwnCollection} collection */
async function copyLink({ link }) {
  await navigator.clipboard.writeText(link);
  showToast(translate("file.linkCopied"));
}

/** @param {OwnCollection} collection */
function describeCollection({ file_count, total_size, publisher_key }) {
  const parts = [
    translate("library.files", { count: file_count }),
    formatSize(total_size),
    publisher_key && translate("collections.signed"),
  ];
  return parts.filter(Boolean).join(" · ");
}

/**
 * @param {OwnCollection} collection
 * @returns {Row<OwnCollection>}
 */
function createCollectionRow(collection) {
  const { path, title } = collection;
  const warning = createElement("p", { className: "muted warning" });
  const lines = [
    createElement("p", { className: "row-title" }, sanitizeText(title)),
    createElement("p", { className: "muted" }, describeCollection(collection)),
    warning,
  ];
  const confirmRemoval = () =>
    confirmAction({
      title: translate("collections.removeTitle", { title: sanitizeText(title) }),
      text: "collections.removeText",
      submitLabel: "collections.remove",
      onConfirm: () =>
        sendRequest("POST", "/api/collections/remove", { path }).then(refreshLibrary),
    });
  const copyButton = createIconButton("file.copyLink", "link", () => copyLink(collection));
  const actions = [
    copyButton,
    createIconButton("collections.update", "retry", () => openCollectionDialog(path, collection)),
    createIconButton("collections.remove", "close", confirmRemoval),
  ];
  return {
    element: createRowElement(createIcon("collection"), lines, actions),
    update({ state }) {
      copyButton.hidden = state === "outdated";
      setText(warning, state === "offered" ? "" : translate(`collections.${state}`));
    },
  };
}
