// The screens that replace the application, and the parts that they share with it.

import { createBox, createElement } from "../lib/dom.js";
import { LANGUAGE, setLanguage, translate } from "../lib/i18n.js";

/** @import { MessageKey } from "../lib/i18n.js" */

/**
 * @param {MessageKey} title
 * @param {...[text: MessageKey, command?: string]} steps What to do, and the command that does it.
 */
export function createGate(title, ...steps) {
  return createElement(
    "main",
    { className: "gate stack" },
    createBrand(),
    createElement("h1", {}, translate(title)),
    ...steps.flatMap(([text, command]) => [
      createElement("p", {}, translate(text)),
      command && createElement("code", {}, command),
    ]),
    createLanguageSelect(),
  );
}

export function createBrand() {
  const logo = createElement("img", { src: "/assets/icon.svg", alt: "" });
  return createBox("brand", logo, "Vesna");
}

export function createLanguageSelect() {
  const select = createElement(
    "select",
    { ariaLabel: "Language / Язык", onchange: () => setLanguage(select.value) },
    new Option("English", "en"),
    new Option("Русский", "ru"),
  );
  select.value = LANGUAGE;
  return select;
}
