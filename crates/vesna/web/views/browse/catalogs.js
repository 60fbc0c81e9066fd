// The saved and the suggested catalogs, and the cards that lead to them.

import { sendRequest } from "../../lib/api.js";
import { createBox, createElement, setChildren } from "../../lib/dom.js";
import { sanitizeClaim } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import { Resource } from "../../lib/resources.js";
import { createButton } from "../../lib/widgets.js";

/** @typedef {{ link: string, title: string, is_confirmed: boolean }} SavedCatalog */

/** The page refreshes the list itself. This catches the changes of other tabs and of a terminal. */
const POLL_INTERVAL_MS = 300_000;

export const savedCatalogs = new Resource(
  /** @returns {Promise<SavedCatalog[]>} */
  async () => (await sendRequest("GET", "/api/browse/catalogs")).catalogs,
  () => POLL_INTERVAL_MS,
);

/** The Browse view opens the link in the `detail` of each `open` event. */
export const catalogRequests = new EventTarget();

/**
 * Goes to the Browse view, and opens the catalog `link` there.
 * @param {string} link
 */
export function openCatalog(link) {
  location.hash = "browse";
  catalogRequests.dispatchEvent(new CustomEvent("open", { detail: link }));
}

/**
 * @param {"save" | "remove"} action
 * @param {string} link
 */
export async function changeCatalog(action, link) {
  await sendRequest("POST", `/api/browse/${action}`, { link });
  savedCatalogs.refresh();
}

export function listConfirmedCatalogs() {
  return (savedCatalogs.value ?? []).filter(({ is_confirmed }) => is_confirmed);
}

/**
 * Returns a card for each suggestion, and with `hasShortcuts` one for each saved catalog.
 * @param {boolean} hasShortcuts
 */
export function createCatalogCards(hasShortcuts) {
  const section = createBox("stack catalog-cards");
  let snapshot = "";
  savedCatalogs.subscribe((catalogs) => {
    if (snapshot === (snapshot = JSON.stringify(catalogs))) return;
    const shown = catalogs.filter(({ is_confirmed }) => hasShortcuts || !is_confirmed);
    setChildren(
      section,
      ...shown.map((it) => (it.is_confirmed ? createShortcut : createOffer)(it)),
    );
  });
  return section;
}

/** @param {SavedCatalog} catalog */
function createShortcut({ link, title }) {
  const options = /** @type {const} */ ({ icon: "browse", variant: "primary" });
  const button = createButton("browse.start", () => openCatalog(link), options);
  return createBox("card cluster spread", createElement("h2", {}, sanitizeClaim(title)), button);
}

/**
 * Nothing is sent for a suggested link before the user confirms it.
 * @param {SavedCatalog} catalog
 */
function createOffer({ link, title }) {
  const confirm = () => changeCatalog("save", link).then(() => openCatalog(link));
  return createBox(
    "card stack",
    createElement("h2", {}, translate("browse.suggested")),
    createElement("p", { className: "row-title" }, sanitizeClaim(title)),
    createElement("p", {}, translate("browse.suggestedText")),
    createElement("code", { className: "muted" }, link.split(":")[1]),
    createBox(
      "cluster",
      createButton("browse.confirm", confirm, { icon: "browse", variant: "primary" }),
      createButton("browse.dismiss", () => changeCatalog("remove", link)),
    ),
  );
}
