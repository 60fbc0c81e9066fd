// A browser for the node's directories. A browser's own file dialog never reveals a path.

import { sendRequest } from "../lib/api.js";
import { createBox, createElement, setChildren } from "../lib/dom.js";
import { sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { createIcon } from "../lib/icons.js";
import { createField, createIconButton, createInput, describeError } from "../lib/widgets.js";

/** @import { Directory, DirectoryListing } from "../lib/api.js" */

export class DirectoryPicker {
  /** @type {DirectoryListing | undefined} */
  #listing;
  #input = createInput({ required: true });
  #upButton = createIconButton("picker.up", "up", () => this.open(this.#listing?.parent ?? ""));
  #entries = createElement("div", {
    className: "directory-list",
    role: "group",
    ariaLabel: translate("picker.contents"),
    tabIndex: -1,
  });
  element = createBox(
    "field",
    createField("picker.path", this.#input, { suffix: this.#upButton }),
    this.#entries,
  );

  /** The path that the user has opened or typed. */
  get path() {
    return this.#input.value.trim();
  }

  /** @param {string} path An empty path is the home directory. */
  async open(path) {
    const hadFocus = this.#entries.contains(document.activeElement);
    const textBefore = this.#input.value;
    try {
      const query = path && `?${new URLSearchParams({ path })}`;
      /** @type {DirectoryListing} */
      const listing = await sendRequest("GET", `/api/directories${query}`);
      this.#listing = listing;
      if (this.#input.value === textBefore) this.#input.value = listing.path;
      this.#input.dispatchEvent(new Event("input", { bubbles: true }));
      this.#upButton.disabled = listing.parent === null;
      const entries = listing.directories.map((directory) => this.#createEntry(directory));
      const placeholder = createElement("p", { className: "muted" }, translate("picker.empty"));
      this.#entries.replaceChildren(...(entries.length > 0 ? entries : [placeholder]));
    } catch (error) {
      setChildren(this.#entries, ...describeError(error));
    }
    this.#entries.scrollTop = 0;
    if (hadFocus) this.#entries.focus();
  }

  /** @param {Directory} directory */
  #createEntry({ name, path }) {
    const properties = { type: /** @type {const} */ ("button"), onclick: () => this.open(path) };
    return createElement("button", properties, createIcon("directory"), sanitizeText(name));
  }
}
