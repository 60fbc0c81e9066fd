// Message lookup. The type checker requires every locale to define every key of the English one.

import { IS_DEVICE, sendRequest } from "./api.js";
import { ENGLISH } from "../locales/en.js";
import { RUSSIAN } from "../locales/ru.js";

/** @typedef {keyof typeof ENGLISH} MessageKey */
/** @typedef {string | Partial<Record<Intl.LDMLPluralRule, string>>} Message */
/** @typedef {Record<MessageKey, Message>} Catalog */

const STORAGE_KEY = "language";
const UNSAVED_KEY = "unsaved-language";

/** @type {Record<string, Catalog>} */
const CATALOGS = { en: ENGLISH, ru: RUSSIAN };

/** The language chosen on the page, or else the browser's first supported language. */
export const LANGUAGE =
  [
    localStorage.getItem(UNSAVED_KEY) ?? localStorage.getItem(STORAGE_KEY) ?? "",
    ...navigator.languages,
  ]
    .map((tag) => tag.split("-")[0])
    .find((language) => Object.hasOwn(CATALOGS, language)) ?? "en";

const PLURAL_RULES = new Intl.PluralRules(LANGUAGE);
const NUMBER_FORMAT = new Intl.NumberFormat(LANGUAGE);

/**
 * Returns the message with each `{name}` replaced. The parameter `count` selects the plural form.
 * @param {MessageKey} key
 * @param {Record<string, string | number>} parameters
 */
export function translate(key, parameters = {}) {
  const message = CATALOGS[LANGUAGE][key];
  const template =
    typeof message === "string" ? message : message[PLURAL_RULES.select(Number(parameters.count))];
  return (template ?? key).replace(/\{(\w+)\}/g, (_, name) => {
    const value = parameters[name];
    return typeof value === "number" ? NUMBER_FORMAT.format(value) : value;
  });
}

/**
 * Returns the message for one of the API's codes, or `code` itself if it has none.
 * @param {"stall" | "failure" | "friend"} prefix
 * @param {string | null | undefined} code
 */
export function translateCode(prefix, code) {
  const key = `${prefix}.${code}`;
  return hasMessage(key) ? translate(key) : (code ?? "");
}

/**
 * @param {string} key
 * @returns {key is MessageKey}
 */
export function hasMessage(key) {
  return Object.hasOwn(ENGLISH, key);
}

/**
 * Stores `language` and reloads the page.
 * @param {string} language
 */
export async function setLanguage(language) {
  localStorage.setItem(STORAGE_KEY, language);
  localStorage.setItem(UNSAVED_KEY, language);
  await saveLanguage();
  location.reload();
}

/** Sends the node a choice that it has not stored yet, as during set-up or while it is locked. */
export async function saveLanguage() {
  const language = localStorage.getItem(UNSAVED_KEY);
  if (!language || IS_DEVICE) return;
  await sendRequest("PATCH", "/api/settings", { language }).then(
    () => localStorage.removeItem(UNSAVED_KEY),
    () => undefined,
  );
}
