// A browser for the node's directories. A browser's own file dialog never reveals a path.
//
// The chosen directory is always the one whose content is shown. Typing only navigates.

import { ApiError, sendRequest } from "../lib/api.js";
import { createBox, createElement, setChildren } from "../lib/dom.js";
import { sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { createIcon } from "../lib/icons.js";
import { createField, createIconButton, createInput, describeError } from "../lib/widgets.js";

/** @typedef {{ name: string, path: string }} Directory */

/**
 * @typedef {object} Listing
 * @property {string} path
 * @property {string | null} parent
 * @property {Directory[]} directories
 * @property {string[]} file_names
 * @property {number} file_count
 */

export class DirectoryPicker {
  /** @type {Listing | undefined} */
  #listing;
  #requestCount = 0;
  #input = createInput({
    required: true,
    onkeydown: (event) => {
      if (event.key !== "Enter") return;
      event.preventDefault();
      void this.open(this.#input.value);
    },
  });
  #upButton = createIconButton("picker.up", "up", () => this.open(this.#listing?.parent ?? ""));
  #entries = createElement("div", {
    className: "directory-list",
    role: "group",
    ariaLabel: translate("picker.contents"),
    tabIndex: 0,
  });
  element = createBox(
    "field",
    createField("picker.path", this.#input, { suffix: this.#upButton }),
    this.#entries,
  );

  /** The path of the directory that is shown, or else an empty string. */
  get path() {
    return this.#listing?.path ?? "";
  }

  /** Opens a path that was typed but not yet opened, and resolves to the path that is shown. */
  async confirmPath() {
    if (!this.#listing || this.#input.value !== this.path) await this.#load(this.#input.value);
    return this.path;
  }

  /** @param {string} path An empty path is the home directory. */
  async open(path) {
    const hadFocus = this.#entries.contains(document.activeElement);
    await this.#load(path).catch((error) => setChildren(this.#entries, ...describeError(error)));
    this.#entries.scrollTop = 0;
    if (hadFocus) this.#entries.focus();
  }

  /** @param {string} path */
  async #load(path) {
    const requestNumber = ++this.#requestCount;
    const textBefore = this.#input.value;
    const listing = await fetchListing(path).catch((error) => {
      if (requestNumber !== this.#requestCount) return undefined;
      this.#listing = undefined;
      setChildren(this.#entries);
      throw error;
    });
    if (!listing || requestNumber !== this.#requestCount) return;
    this.#listing = listing;
    if (this.#input.value === textBefore) this.#input.value = listing.path;
    this.#input.dispatchEvent(new Event("input", { bubbles: true }));
    this.#upButton.disabled = listing.parent === null;
    const { directories, file_names: names, file_count: count } = listing;
    const notes = [
      ...names.map(sanitizeText),
      count > names.length && translate("picker.more", { count: count - names.length }),
      count + directories.length === 0 && translate("picker.empty"),
    ];
    setChildren(
      this.#entries,
      ...directories.map((directory) => this.#createEntry(directory)),
      ...notes.map((text) => text && createElement("p", { className: "muted" }, text)),
    );
  }

  /** @param {Directory} directory */
  #createEntry({ name, path }) {
    const button = createElement(
      "button",
      { type: "button" },
      createIcon("directory"),
      sanitizeText(name),
    );
    button.onclick = () => this.open(path);
    return button;
  }
}

/**
 * A name may end in a space, so pasted white space is dropped only if no such directory exists.
 * @param {string} path
 * @returns {Promise<Listing>}
 */
async function fetchListing(path) {
  try {
    return await sendRequest("GET", `/api/directories?${new URLSearchParams({ path })}`);
  } catch (error) {
    if (error instanceof ApiError && path !== path.trim()) return fetchListing(path.trim());
    throw error;
  }
}
