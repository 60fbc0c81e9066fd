// Page controls. The document holds one page of rows, however long the list is.

import { sendRequest } from "./api.js";
import { createElement, setText } from "./dom.js";
import { translate } from "./i18n.js";
import { createIconButton } from "./widgets.js";

export const PAGE_SIZE = 50;

export class Pager {
  /** The index of the page's first item. */
  offset = 0;
  #range = createElement("span", { className: "muted" });
  #previous = createIconButton("pager.previous", "previous", () => this.#turnPage(-1));
  #next = createIconButton("pager.next", "next", () => this.#turnPage(1));
  #onChange;
  #requestCount = 0;
  element = createElement(
    "div",
    { className: "cluster pager", hidden: true },
    this.#previous,
    this.#range,
    this.#next,
  );

  /** @param {() => unknown} onChange Called after the user has changed `offset`. */
  constructor(onChange) {
    this.#onChange = onChange;
  }

  /**
   * Updates the controls, and moves `offset` to the last page if it is out of range.
   * @param {number} total
   */
  setTotal(total) {
    const lastOffset = Math.max(0, Math.ceil(total / PAGE_SIZE) - 1) * PAGE_SIZE;
    this.offset = Math.max(0, Math.min(this.offset, lastOffset));
    const last = Math.min(total, this.offset + PAGE_SIZE);
    setText(this.#range, translate("pager.range", { first: this.offset + 1, last, total }));
    this.#previous.disabled = this.offset === 0;
    this.#next.disabled = this.offset === lastOffset;
    this.element.hidden = total <= PAGE_SIZE;
  }

  /**
   * Returns the current page of `items`.
   * @template Item
   * @param {Item[]} items
   */
  selectPage(items) {
    this.setTotal(items.length);
    return items.slice(this.offset, this.offset + PAGE_SIZE);
  }

  /**
   * Fetches the current page of a list that the node pages, or the last page if `offset` is out of
   * range. Resolves to `undefined` if a later call has superseded this one.
   * @param {string} path A route that takes `offset` and `limit`, and returns `total_count`.
   * @param {Record<string, string>} parameters
   * @returns {Promise<any>}
   */
  async fetchPage(path, parameters = {}) {
    const requestNumber = ++this.#requestCount;
    const { offset } = this;
    const query = new URLSearchParams({
      ...parameters,
      offset: `${offset}`,
      limit: `${PAGE_SIZE}`,
    });
    const page = await sendRequest("GET", `${path}?${query}`);
    if (requestNumber !== this.#requestCount) return undefined;
    this.setTotal(page.total_count);
    return this.offset === offset ? page : this.fetchPage(path, parameters);
  }

  /** @param {number} step */
  async #turnPage(step) {
    this.offset += step * PAGE_SIZE;
    await this.#onChange();
    this.element.previousElementSibling?.scrollIntoView();
  }
}
