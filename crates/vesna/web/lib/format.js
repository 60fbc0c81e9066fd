// Formatting of quantities and of untrusted names.

import { LANGUAGE, translate } from "./i18n.js";

const SIZE_FORMATS = ["byte", "kilobyte", "megabyte", "gigabyte", "terabyte"].map((unit) =>
  createUnitFormat(unit),
);
// Not `Intl` units: their "Mb/s" is easily read as megabytes.
const RATE_FORMATS = /** @type {const} */ (["unit.kbit", "unit.mbit"]).map((key) => ({
  format: (/** @type {number} */ value) => translate(key, { value: Math.round(value * 10) / 10 }),
}));
const TIME_FORMATS = [
  { unitSeconds: 86_400, format: createUnitFormat("day") },
  { unitSeconds: 3600, format: createUnitFormat("hour") },
  { unitSeconds: 60, format: createUnitFormat("minute") },
  { unitSeconds: 1, format: createUnitFormat("second") },
];
const DATE_FORMAT = new Intl.DateTimeFormat(LANGUAGE, { dateStyle: "long", timeStyle: "short" });
const PERCENT_FORMAT = new Intl.NumberFormat(LANGUAGE, { style: "percent" });

/** Control characters, line separators, and the bidirectional controls that reorder a name. */
const UNSAFE_CHARACTERS = /[\p{Cc}\p{Zl}\p{Zp}\u202a-\u202e\u2066-\u2069]/gu;

/** Emoji and dingbats, among them every check mark and shield, and "√", but not "©", "®" or "™". */
const PICTOGRAPHS =
  /(?![©®™])[√⍻\p{Extended_Pictographic}\u2600-\u27bf\u{1f100}-\u{1fbff}]\ufe0f?/gu;

/** @param {string} unit */
function createUnitFormat(unit) {
  const unitDisplay = unit === "byte" ? "long" : "short";
  return new Intl.NumberFormat(LANGUAGE, {
    style: "unit",
    unit,
    unitDisplay,
    maximumFractionDigits: 1,
  });
}

/**
 * @param {number} value
 * @param {{ format: (value: number) => string }[]} formats One format for each power of 1,000.
 */
function formatScaled(value, formats) {
  let index = 0;
  for (; value >= 999.5 && index < formats.length - 1; index++) value /= 1000;
  return formats[index].format(value < 100 ? value : Math.round(value));
}

/** @param {number} byteCount */
export function formatSize(byteCount) {
  return formatScaled(byteCount, SIZE_FORMATS);
}

/**
 * Formats a rate in bits per second, the unit in which providers sell a connection.
 * @param {number} bytesPerSecond
 */
export function formatRate(bytesPerSecond) {
  return formatScaled(Math.round(bytesPerSecond / 125), RATE_FORMATS);
}

/**
 * Formats a time span in the largest unit of which it has at least 1.5.
 * @param {number} seconds
 */
export function formatTimeSpan(seconds) {
  const { unitSeconds, format } =
    TIME_FORMATS.find(({ unitSeconds }) => seconds >= 1.5 * unitSeconds) ?? TIME_FORMATS[3];
  return format.format(Math.max(1, Math.round(seconds / unitSeconds)));
}

/**
 * Like `formatTimeSpan`, but in hours at most.
 * @param {number} seconds
 */
export function formatPlayingTime(seconds) {
  const { unitSeconds, format } = TIME_FORMATS[1];
  if (seconds < 1.5 * unitSeconds) return formatTimeSpan(seconds);
  return format.format(Math.round(seconds / unitSeconds));
}

/**
 * Formats a playing time as `m:ss` or `h:mm:ss`.
 * @param {number} seconds
 */
export function formatClock(seconds) {
  const padField = (/** @type {number} */ value) => String(Math.floor(value) % 60).padStart(2, "0");
  const minutes = Math.floor(seconds / 60);
  const prefix = minutes < 60 ? minutes : `${Math.floor(minutes / 60)}:${padField(minutes)}`;
  return `${prefix}:${padField(seconds)}`;
}

/** @param {number} unixSeconds */
export function formatDate(unixSeconds) {
  return DATE_FORMAT.format(unixSeconds * 1000);
}

/**
 * Makes invisible controls visible, so that "a\u202e3pm.exe" cannot be displayed as "aexe.mp3".
 * @param {string} text
 */
export function sanitizeText(text) {
  return text.replace(UNSAFE_CHARACTERS, "\ufffd");
}

/**
 * Also removes pictographs from a stranger's text, with which it could imitate the page's marks.
 * @param {string} text
 */
export function sanitizeClaim(text) {
  return sanitizeText(text).replace(PICTOGRAPHS, "\ufffd");
}

/**
 * Rounds down, so that an unfinished download never shows 100%.
 * @param {number} fraction
 */
export function formatPercent(fraction) {
  return PERCENT_FORMAT.format(Math.floor(fraction * 100) / 100);
}

/** Orders names so that episode 2 precedes episode 10. */
export const compareNames = new Intl.Collator(LANGUAGE, { numeric: true }).compare;

/**
 * Removes the differences of case, of Unicode composition and between `ё` and `е`.
 * @param {string} text
 */
export function foldText(text) {
  return text.normalize("NFKC").toLowerCase().replaceAll("ё", "е");
}
