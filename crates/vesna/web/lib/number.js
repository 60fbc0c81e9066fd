// Numbers as people type them.

import { ApiError } from "./api.js";
import { LANGUAGE } from "./i18n.js";

/** In Russian a comma is the decimal separator, but nobody writes 1 as "1,000". */
const THOUSANDS_PATTERN = LANGUAGE === "ru" ? /^0*[1-9]\d*,000$/ : /^0*[1-9]\d*,\d{3}$/;

/**
 * Returns `text` without spaces and with a decimal point, or null unless it is empty or a number
 * below a million. Throws if its comma may be a thousands separator.
 * @param {string} text
 */
export function normalizeDecimal(text) {
  const digits = text.replace(/\s/g, "");
  if (THOUSANDS_PATTERN.test(digits)) throw new ApiError("ambiguous_number");
  return /^(\d{1,6}([.,]\d*)?|[.,]\d+|)$/.test(digits) ? digits.replace(",", ".") : null;
}
