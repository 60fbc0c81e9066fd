// Discards a repeated click or key press that reaches another control than the first one did.
// The first may have opened a dialog, removed a row or moved the focus.

const CONTROL_SELECTOR = "button, a, input, select, textarea, label, summary";
const ACTIVATION_KEYS = ["Enter", " "];

/** The longest interval between two presses that count as a repetition, as for a double click. */
export const KEY_REPEAT_INTERVAL_MS = 500;

/** @type {Element | null | undefined} */
let firstClickedControl;
/** @type {{ key: string, firstTarget: EventTarget | null, lastTimeMs: number } | undefined} */
let keySequence;

export function installRepeatedInputFilter() {
  addEventListener("mousedown", filterMouseEvent, true);
  addEventListener("click", filterMouseEvent, true);
  addEventListener("keydown", filterKeyEvent, true);
  addEventListener("pointerdown", () => (keySequence = undefined), true);
  addEventListener("beforeinput", (event) => event.data && (keySequence = undefined), true);
}

/** @param {MouseEvent} event Its `detail` is the click count, or 0 for a key or a script. */
function filterMouseEvent(event) {
  const element = event.target instanceof Element ? event.target.closest(CONTROL_SELECTOR) : null;
  const control = element instanceof HTMLLabelElement ? element.control : element;
  if (event.detail === 1) firstClickedControl = control;
  else if (event.detail > 1 && control && control !== firstClickedControl) discardEvent(event);
}

/** @param {KeyboardEvent} event */
function filterKeyEvent(event) {
  const { key, target, timeStamp } = event;
  if (key !== keySequence?.key) keySequence = undefined;
  if (!ACTIVATION_KEYS.includes(key)) return;
  const intervalMs = timeStamp - (keySequence?.lastTimeMs ?? -Infinity);
  const isRepeated = event.repeat || intervalMs < KEY_REPEAT_INTERVAL_MS;
  const firstTarget = isRepeated && keySequence ? keySequence.firstTarget : target;
  keySequence = { key, firstTarget, lastTimeMs: timeStamp };
  if (target !== firstTarget) discardEvent(event);
}

/** @param {Event} event */
function discardEvent(event) {
  event.preventDefault();
  event.stopImmediatePropagation();
}
