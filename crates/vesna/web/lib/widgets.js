// Buttons, fields, forms, dialogs and messages that the views have in common.

import { ApiError } from "./api.js";
import { createBox, createElement, setChildren } from "./dom.js";
import { sanitizeText } from "./format.js";
import { hasMessage, translate } from "./i18n.js";
import { createIcon } from "./icons.js";

/** @import { Child } from "./dom.js" */
/** @import { IconName } from "./icons.js" */
/** @import { MessageKey } from "./i18n.js" */

const TOAST_DURATION_MS = 5000;

/**
 * Keeps typed text out of the browser's form history and session files, and away from its online
 * spelling checker.
 * @type {{ autocomplete: "off", spellcheck: false, autocapitalize: "off" }}
 */
export const PRIVATE_INPUT = { autocomplete: "off", spellcheck: false, autocapitalize: "off" };

export const toastRegion = createElement("div", { className: "toasts", role: "status" });

let fieldCount = 0;

/**
 * A button that ignores clicks while `onClick` is pending, and shows its failure as a toast.
 * @param {MessageKey} label
 * @param {() => unknown} onClick
 * @param {{ icon?: IconName, variant?: string }} options `variant` holds CSS classes.
 */
export function createButton(label, onClick, { icon, variant = "" } = {}) {
  const button = createElement("button", { type: "button", className: `button ${variant}` });
  setButtonLabel(button, label, icon);
  button.onclick = () =>
    runExclusively(button, onClick, (error) => showToast(...describeError(error)));
  return button;
}

/**
 * @param {MessageKey} label The tooltip and the accessible name.
 * @param {IconName} icon
 * @param {() => unknown} onClick
 */
export function createIconButton(label, icon, onClick) {
  return createButton(label, onClick, { icon, variant: "icon-only" });
}

/**
 * @param {HTMLButtonElement} button
 * @param {MessageKey} label
 * @param {IconName} [icon]
 */
export function setButtonLabel(button, label, icon) {
  const text = translate(label);
  if (button.ariaLabel === text) return;
  const isIconOnly = button.classList.contains("icon-only");
  button.ariaLabel = text;
  if (isIconOnly) button.title = text;
  setChildren(button, icon && createIcon(icon), !isIconOnly && createElement("span", {}, text));
}

/** @param {Partial<HTMLInputElement>} properties */
export function createInput(properties = {}) {
  return createElement("input", { ...PRIVATE_INPUT, ...properties });
}

/**
 * Labels `control`, and describes it with `hint`.
 * @param {MessageKey} label
 * @param {HTMLElement} control
 * @param {{ hint?: MessageKey, suffix?: Child }} options `suffix` is displayed beside `control`.
 */
export function createField(label, control, { hint, suffix } = {}) {
  control.id = `field-${++fieldCount}`;
  const hintId = `${control.id}-hint`;
  if (hint) control.setAttribute("aria-describedby", hintId);
  return createBox(
    "field",
    createElement("label", { htmlFor: control.id }, translate(label)),
    suffix ? createBox("input-group", control, suffix) : control,
    hint && createElement("p", { className: "muted", id: hintId }, translate(hint)),
  );
}

/**
 * A form that shows the failure of `onSubmit` above its buttons.
 * @param {object} options
 * @param {Child[]} options.fields
 * @param {MessageKey} options.submitLabel
 * @param {() => unknown} options.onSubmit
 * @param {string} [options.variant] The CSS class of the submit button.
 * @param {() => void} [options.onCancel] Adds a button that has the initial focus.
 */
export function createForm(options) {
  const { fields, submitLabel, onSubmit, variant = "primary", onCancel } = options;
  const alert = createElement("div", { className: "error", role: "alert" });
  const submit = createElement(
    "button",
    { className: `button ${variant}` },
    translate(submitLabel),
  );
  const cancel = onCancel && createButton("common.back", onCancel);
  const actions = createBox("cluster actions", cancel, submit);
  const form = createElement("form", { className: "stack" }, ...fields, alert, actions);
  form.oninput = () => setChildren(alert);
  form.onsubmit = (event) => {
    event.preventDefault();
    setChildren(alert);
    void runExclusively(submit, onSubmit, (error) => setChildren(alert, ...describeError(error)));
  };
  return form;
}

/**
 * Returns the cause of `error` in the user's language, or else the node's own message.
 * @param {unknown} error
 * @returns {Child[]}
 */
export function describeError(error) {
  if (!(error instanceof ApiError)) throw error;
  const key = `error.${error.reason}`;
  if (key !== "error.unknown" && hasMessage(key)) {
    return [createElement("p", {}, sanitizeText(translate(key, error.parameters)))];
  }
  return [
    createElement("p", {}, translate("error.unknown")),
    createElement("p", { className: "muted", lang: "en" }, sanitizeText(error.message)),
  ];
}

/**
 * Uses `aria-disabled`, because `disabled` would drop the keyboard focus.
 * @param {HTMLButtonElement} button
 * @param {() => unknown} action
 * @param {(error: unknown) => void} onError
 */
async function runExclusively(button, action, onError) {
  if (button.ariaDisabled === "true") return;
  button.ariaDisabled = "true";
  try {
    await action();
  } catch (error) {
    onError(error);
  } finally {
    button.ariaDisabled = null;
  }
}

/** A modal dialog that leaves the document when it is closed. */
export class Dialog {
  #controller = new AbortController();
  #body = createBox("stack");
  #element;
  /** Aborted when the dialog is closed. */
  signal = this.#controller.signal;

  /** @param {string} title */
  constructor(title) {
    const closeButton = createIconButton("common.close", "close", () => this.close());
    const header = createElement("header", {}, createElement("h2", {}, title), closeButton);
    this.#element = createElement("dialog", { ariaLabel: title }, header, this.#body);
    this.#element.onclose = () => {
      this.#element.remove();
      this.#controller.abort();
    };
  }

  /**
   * Opens the dialog or replaces its content, and focuses the first control.
   * @param {...Child} children
   */
  show(...children) {
    if (this.signal.aborted) return;
    setChildren(this.#body, ...children);
    if (!this.#element.open) {
      document.body.append(this.#element);
      this.#element.showModal();
    }
    /** @type {HTMLElement | null} */ (
      this.#body.querySelector("input, textarea, button")
    )?.focus();
  }

  /** Exempts the dialog from being closed when the node stops responding. */
  keepOpenWhenStopped() {
    this.#element.classList.add("persistent");
  }

  close() {
    this.#element.close();
  }
}

/**
 * Asks before running a destructive action.
 * @param {object} options
 * @param {string} options.title
 * @param {MessageKey} options.text
 * @param {MessageKey} options.submitLabel
 * @param {() => Promise<void>} options.onConfirm
 */
export function confirmAction({ title, text, submitLabel, onConfirm }) {
  const dialog = new Dialog(title);
  dialog.show(
    createForm({
      fields: [createElement("p", {}, translate(text))],
      submitLabel,
      variant: "danger",
      onSubmit: () => onConfirm().then(() => dialog.close()),
      onCancel: () => dialog.close(),
    }),
  );
}

/** @param {...Child} children */
export function showToast(...children) {
  const toast = createBox("toast", ...children);
  setChildren(toastRegion, toast);
  setTimeout(() => toast.remove(), TOAST_DURATION_MS);
}

/**
 * @param {HTMLElement} button
 * @param {MessageKey} hint
 */
export function createActionRow(button, hint) {
  return createBox(
    "action-row",
    button,
    createElement("p", { className: "muted" }, translate(hint)),
  );
}

/** @param {...Child} children */
export function createNotice(...children) {
  return createBox("notice", createIcon("warning"), createElement("p", {}, ...children));
}

/**
 * @param {IconName} icon
 * @param {MessageKey} title
 * @param {MessageKey} text
 */
export function createEmptyState(icon, title, text) {
  return createBox(
    "empty-state",
    createIcon(icon),
    createElement("h2", {}, translate(title)),
    createElement("p", {}, translate(text)),
  );
}

/**
 * @param {MessageKey} title
 * @param {...Child} actions
 */
export function createViewHeader(title, ...actions) {
  const heading = createElement("h1", {}, translate(title));
  return createBox("cluster spread view-header", heading, createBox("cluster", ...actions));
}

/**
 * A list row: `icon`, then `lines` below each other, then `actions`.
 * @param {Child} icon
 * @param {Child[]} lines
 * @param {Child[]} actions
 */
export function createRowElement(icon, lines, actions) {
  const body = createBox("row-body", ...lines);
  return createElement(
    "li",
    { className: "row" },
    icon,
    body,
    createBox("row-actions", ...actions),
  );
}
