// The user's own collections, and the dialog that makes one.

import { sendRequest } from "../../lib/api.js";
import { KeyedList, createBox, createElement, setText } from "../../lib/dom.js";
import { formatSize, sanitizeText } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import { createIcon } from "../../lib/icons.js";
import { status } from "../../lib/resources.js";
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
} from "../../lib/widgets.js";
import { DirectoryPicker } from "../directory-picker.js";
import { openExportDialog } from "../export.js";
import { copyLink } from "../file.js";
import { acceptPendingFiles } from "./preview.js";
import { openPublishDialog } from "./publish.js";
import { isOffered, library, refreshLibrary } from "./state.js";

/** @import { Row } from "../../lib/dom.js" */
/** @import { OwnCollection } from "./state.js" */

export function createCollectionList() {
  return new KeyedList(({ path, link }) => link + path, createCollectionRow);
}

/**
 * @param {string} path The directory that the picker opens.
 * @param {OwnCollection} [updated] The collection that the user updates. Its directory may have moved.
 */
export async function openCollectionDialog(path, updated) {
  const dialog = new Dialog(translate("collections.create"));
  const picker = new DirectoryPicker();
  await openNearestDirectory(picker, path);
  const moved = picker.path === path ? undefined : updated;
  const title = createInput({ required: true });
  const sign = createInput({ type: "checkbox" });
  let [proposedPath, proposedTitle] = ["", ""];

  /** Shows the title that the picked directory would have, unless the user has typed another. */
  async function proposeTitle() {
    const shownPath = picker.path;
    if (!shownPath || shownPath === proposedPath) return;
    const response = await sendRequest("POST", "/api/collections/title", { path: shownPath });
    if (shownPath !== picker.path) return;
    const previous = library.value?.collections.find((own) => own.path === shownPath) ?? moved;
    const defaultTitle = previous?.title ?? response.title;
    if (title.value === proposedTitle) title.value = defaultTitle;
    proposedPath = shownPath;
    proposedTitle = defaultTitle;
    const staysSigned = Boolean(previous?.publisher_key && !previous.is_fetched);
    if (staysSigned !== sign.disabled) sign.checked = sign.disabled = staysSigned;
  }
  await proposeTitle();
  picker.element.addEventListener("input", proposeTitle);

  async function createCollection() {
    const shownPath = picker.path;
    // A path that was only typed is shown first with its title, and confirmed by the next click.
    if ((await picker.confirmPath()) !== shownPath || shownPath !== proposedPath) return;
    if (!(await reviewPendingFiles(shownPath))) return;
    const request = { path: shownPath, title: title.value, sign: sign.checked, offered_only: true };
    /** @type {OwnCollection} */
    const collection = await sendRequest("POST", "/api/collections/create", request);
    // A signed collection takes the place of the one with its title by itself.
    if (
      moved &&
      !moved.stable_link &&
      moved.title === collection.title &&
      moved.path !== collection.path
    ) {
      await sendRequest("POST", "/api/collections/remove", { path: moved.path });
    }
    refreshLibrary();
    dialog.show(
      createBox(
        "",
        createElement("p", { className: "row-title" }, sanitizeText(collection.title)),
        createElement("p", { className: "muted" }, describeCollection(collection)),
      ),
      collection.omissions.length > 0 &&
        createNotice(
          translate("collections.omitted", { path: sanitizeText(collection.omissions[0].path) }),
        ),
      createElement(
        "p",
        {},
        translate(collection.stable_link ? "collections.createdStable" : "collections.created"),
      ),
      createElement("code", {}, getLink(collection)),
      status.value?.deposit_state && createNotice(translate("collections.awaitsRelease")),
      createBox(
        "cluster actions",
        createButton("file.copyLink", () => copyLink(getLink(collection)), {
          icon: "link",
          variant: "primary",
        }),
      ),
    );
  }

  dialog.show(
    createForm({
      fields: [
        moved && createNotice(translate("collections.chooseDirectory")),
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
function getLink({ link, stable_link }) {
  return stable_link ?? link;
}

/** @param {OwnCollection} collection */
function describeCollection({ file_count, total_size, publisher_key, is_fetched }) {
  const parts = [
    translate("library.files", { count: file_count }),
    formatSize(total_size),
    publisher_key && translate("collections.signed"),
    is_fetched && translate("collections.fetched"),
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
  const copyButton = createIconButton("file.copyLink", "link", () => copyLink(getLink(collection)));
  const actions = [
    collection.stable_link &&
      !collection.is_fetched &&
      createIconButton("publish.title", "plus", () => openPublishDialog(collection)),
    copyButton,
    collection.stable_link &&
      createIconButton("disk.export", "directory", () => openExportDialog(getLink(collection))),
    !collection.is_fetched &&
      createIconButton("collections.update", "retry", () => openCollectionDialog(path, collection)),
    createIconButton("collections.remove", "close", confirmRemoval),
  ];
  return {
    element: createRowElement(createIcon("collection"), lines, actions),
    update(current) {
      const { state, cause, cause_path, unlisted_count: count, edition_status } = current;
      copyButton.hidden = state === "outdated";
      const warnings = [
        !isOffered(current) && translate("collections.offline"),
        edition_status !== "current" && translate(`edition.${edition_status}`),
      ];
      if (cause && !current.is_fetched) {
        warnings.push(translate(`collections.${cause}`, { path: sanitizeText(cause_path ?? "") }));
      } else if (count > 0 && !current.is_fetched) {
        warnings.push(translate("collections.unlisted", { count }));
      }
      setText(warning, warnings.filter(Boolean).join(" "));
    },
  };
}

/**
 * Opens `path`, or else its nearest ancestor that exists.
 * @param {DirectoryPicker} picker
 * @param {string} path
 */
async function openNearestDirectory(picker, path) {
  await picker.open(path);
  const parent = path.replace(/[/\\][^/\\]*$/, "");
  if (!picker.path && parent !== path) await openNearestDirectory(picker, parent);
}

/**
 * Resolves to whether the user is content with what is offered in the directory `path`.
 * @param {string} path
 */
async function reviewPendingFiles(path) {
  const query = new URLSearchParams({ path, limit: "1", reason: "pending" });
  const { total_count } = await sendRequest("GET", `/api/shares/omissions?${query}`);
  return total_count === 0 || acceptPendingFiles(path);
}
