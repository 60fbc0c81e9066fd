// DOM construction. Strings only ever become text nodes or property values, never markup.

/** @typedef {Node | string | false | null | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {...Child} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties, ...children) {
  const element = document.createElement(tag);
  // Without this, a browser writes the value of a form control to its session file.
  if ("autocomplete" in element) element.autocomplete = "off";
  Object.assign(element, properties);
  setChildren(element, ...children);
  return element;
}

/**
 * Creates a `div` with the class attribute `className`.
 * @param {string} className
 * @param {...Child} children
 */
export function createBox(className, ...children) {
  return createElement("div", { className }, ...children);
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Node} children
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, String(value));
  element.append(...children);
  return element;
}

/**
 * Replaces the children of `parent`, skipping falsy entries.
 * @param {Element} parent
 * @param {...Child} children
 */
export function setChildren(parent, ...children) {
  parent.replaceChildren(.../** @type {(Node | string)[]} */ (children.filter(Boolean)));
}

/**
 * Sets the text only if it differs, which preserves the selection and avoids a layout.
 * @param {Node} node
 * @param {string} text
 */
export function setText(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

/**
 * @template Item
 * @typedef {{ element: HTMLElement, update: (item: Item) => void }} Row
 */

/**
 * A `ul` whose rows are keyed, so that an update keeps the focus and touches changed rows only.
 * @template Item
 */
export class KeyedList {
  element = createElement("ul", { className: "rows", hidden: true });
  /** @type {Map<string, { row: Row<Item>, snapshot: string }>} */
  #entries = new Map();
  #getKey;
  #createRow;

  /**
   * @param {(item: Item) => string} getKey
   * @param {(item: Item) => Row<Item>} createRow
   */
  constructor(getKey, createRow) {
    this.#getKey = getKey;
    this.#createRow = createRow;
  }

  /** @param {Item[]} items */
  setItems(items) {
    const itemsByKey = new Map(items.map((item) => [this.#getKey(item), item]));
    for (const [key, { row }] of this.#entries) {
      if (itemsByKey.has(key)) continue;
      if (row.element.contains(document.activeElement))
        this.element.closest("main")?.focus({ preventScroll: true });
      row.element.remove();
      this.#entries.delete(key);
    }
    let cursor = this.element.firstElementChild;
    for (const [key, item] of itemsByKey) {
      const { element } = this.#updateRow(key, item);
      if (element === cursor) cursor = cursor.nextElementSibling;
      else this.element.insertBefore(element, cursor);
    }
    this.element.hidden = items.length === 0;
  }

  /**
   * @param {string} key
   * @param {Item} item
   */
  #updateRow(key, item) {
    const entry = this.#entries.get(key) ?? { row: this.#createRow(item), snapshot: "" };
    const snapshot = JSON.stringify(item);
    if (entry.snapshot !== snapshot) entry.row.update(item);
    entry.snapshot = snapshot;
    this.#entries.set(key, entry);
    return entry.row;
  }
}
