// The decision on what the user's catalogs still list although the library has taken it back.

import { ApiError, sendRequest } from "../lib/api.js";
import { createBox, createElement, setText } from "../lib/dom.js";
import { sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { status } from "../lib/resources.js";
import { Dialog, createButton, createField, createForm, createNotice } from "../lib/widgets.js";
import { outdatedEntries, refreshLibrary } from "./library/state.js";

/** @import { OutdatedEntry } from "./library/state.js" */

const PATH = "/api/catalogs/review";
const MAX_SHOWN_COUNT = 200;

/** Returns a notice that every view shows until the user has decided. */
export function createCatalogAlert() {
  const text = createElement("span", {});
  const button = createButton("review.open", openCatalogReview, { variant: "link" });
  const element = createBox("stack alerts", createNotice(text, " ", button));
  element.hidden = true;
  outdatedEntries.subscribe(({ length: count }) => {
    element.hidden = count === 0;
    setText(text, translate("review.alert", { count }));
  });
  let fileCount = status.value?.shared_file_count;
  status.subscribe(({ shared_file_count }) => {
    if (fileCount !== undefined && fileCount !== shared_file_count) outdatedEntries.refresh();
    fileCount = shared_file_count;
  });
  return element;
}

/** Asks for the decision, if there is an outdated entry. */
export async function openCatalogReview() {
  /** @type {{ entries: OutdatedEntry[] }} */
  const { entries } = await sendRequest("GET", PATH).catch((error) => {
    // The alert appears as soon as the node can answer.
    if (error instanceof ApiError) return { entries: [] };
    throw error;
  });
  if (entries.length === 0) return outdatedEntries.refresh();
  // Renames must not push a deletion out of the shown entries.
  entries.sort((left, right) => Number(left.new_path !== null) - Number(right.new_path !== null));
  const dialog = new Dialog(translate("review.title"));
  const list = createElement("ul", { className: "preview-list", tabIndex: 0 });
  list.append(...entries.slice(0, MAX_SHOWN_COUNT).map(createEntryRow));
  const count = entries.length - MAX_SHOWN_COUNT;
  // A decision unlists only what was shown. The alert stays for the other entries.
  const decided = entries.filter(
    (entry, index) => index < MAX_SHOWN_COUNT || entry.new_path !== null,
  );
  if (count > 0) list.append(createElement("li", {}, translate("picker.more", { count })));
  const select = createElement(
    "select",
    { required: true },
    createElement("option", { value: "" }),
    createElement("option", { value: "apply" }, translate("review.apply")),
    createElement("option", { value: "keep" }, translate("review.keep")),
  );
  dialog.show(
    createForm({
      fields: [
        createElement("p", {}, translate("review.text")),
        list,
        createNotice(translate("review.consequences")),
        status.value?.deposit_state && createElement("p", {}, translate("review.custodian")),
        createField("review.decision", select),
      ],
      submitLabel: "review.submit",
      async onSubmit() {
        const decision = select.value;
        const body = { decision, entries: decided };
        const { postponed_count: count } = await sendRequest("POST", PATH, body);
        refreshLibrary();
        if (decision === "keep") return dialog.close();
        dialog.show(
          createElement("p", {}, translate("review.applied")),
          count > 0 && createNotice(translate("review.postponed", { count })),
        );
      },
      onCancel: () => dialog.close(),
    }),
  );
}

/** @param {OutdatedEntry} entry */
function createEntryRow({ catalog, path, new_path, successor, cause }) {
  const removal = successor === null ? "review.unlist" : "review.replace";
  const text = translate(new_path === null ? removal : "review.rename", {
    title: sanitizeText(catalog),
    path: sanitizeText(path),
    newPath: sanitizeText(new_path ?? ""),
  });
  const reason = cause === "library" ? "" : ` (${translate(`review.cause.${cause}`)})`;
  return createElement("li", {}, text + reason);
}
