// The health of the catalogs that the user maintains. The card is hidden for other users.

import { sendRequest } from "../lib/api.js";
import { createBox, createElement, setChildren } from "../lib/dom.js";
import { sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { Resource } from "../lib/resources.js";
import { createButton, createField, createNotice } from "../lib/widgets.js";

/**
 * @typedef {object} CatalogHealth
 * @property {string} title
 * @property {boolean} is_running
 * @property {number} file_count
 * @property {number} planned_file_count
 * @property {number} sampled_file_count
 * @property {number} shard_count
 * @property {number} sampled_shard_count
 * @property {number} unreleased_shard_count
 * @property {number[]} histogram
 * @property {number} at_risk_count
 * @property {{ name: string, directory: string, copy_count: number }[]} files_at_risk
 */

const PATH = "/api/catalogs/health";
const RUNNING_INTERVAL_MS = 2000;
const INTERVAL_MS = 60_000;
const MAX_SHOWN_COUNT = 20;

const catalogs = new Resource(
  /** @returns {Promise<{ title: string }[]>} */
  async () => (await sendRequest("GET", "/api/catalogs")).catalogs,
  () => INTERVAL_MS,
);

const health = new Resource(
  /** @returns {Promise<CatalogHealth | null>} */
  async () => (await sendRequest("GET", PATH)).health ?? null,
  (value) => (value?.is_running ? RUNNING_INTERVAL_MS : INTERVAL_MS),
);

export class CatalogHealthCard {
  #select = createElement("select", {});
  #field = createField("health.catalog", this.#select);
  #startButton = createButton("health.start", () =>
    sendCheckRequest("POST", { catalog: this.#select.value }),
  );
  #stopButton = createButton("health.stop", () => sendCheckRequest("DELETE"));
  #result = createBox("stack");
  element = createElement(
    "section",
    { className: "card stack", hidden: true },
    createElement("h2", {}, translate("health.title")),
    createElement("p", {}, translate("health.purpose")),
    this.#field,
    createBox("cluster", this.#startButton, this.#stopButton),
    this.#result,
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    catalogs.subscribe((list) => {
      this.element.hidden = list.length === 0;
      this.#field.hidden = list.length < 2;
      const options = list.map(({ title }) => {
        const selected = title === this.#select.value;
        return createElement("option", { value: title, selected }, sanitizeText(title));
      });
      setChildren(this.#select, ...options);
    }, signal);
    this.#stopButton.hidden = !health.value?.is_running;
    health.subscribe((value) => {
      this.#startButton.hidden = Boolean(value?.is_running);
      this.#stopButton.hidden = !value?.is_running;
      this.#result.hidden = !value;
      if (value) setChildren(this.#result, ...describeHealth(value));
    }, signal);
  }
}

/**
 * @param {"POST" | "DELETE"} method
 * @param {object} [body]
 */
async function sendCheckRequest(method, body) {
  await sendRequest(method, PATH, body);
  health.refresh();
}

/** @param {CatalogHealth} value */
function describeHealth(value) {
  const { sampled_file_count, at_risk_count, unreleased_shard_count } = value;
  const unknownCount = value.shard_count - value.sampled_shard_count;
  const sentences = [
    value.is_running && translate("health.running", { count: value.planned_file_count }),
    translate("health.sampled", {
      title: sanitizeText(value.title),
      count: sampled_file_count,
      total: value.file_count,
    }),
    unknownCount > 0 &&
      translate("health.unknown", { count: unknownCount, total: value.shard_count }),
    unreleased_shard_count > 0 && translate("health.unreleased", { count: unreleased_shard_count }),
  ];
  const summary = createElement("p", {}, sentences.filter(Boolean).join(" "));
  if (sampled_file_count === 0) return [summary];
  const files = value.files_at_risk.slice(0, MAX_SHOWN_COUNT).map((file) => {
    const path = sanitizeText([file.directory, file.name].filter(Boolean).join("/"));
    const key = file.copy_count === 0 ? "health.noCopy" : "health.oneCopy";
    return createElement("li", {}, translate(key, { path }));
  });
  const risk = translate("health.atRisk", { count: at_risk_count, total: sampled_file_count });
  return [
    summary,
    createHistogram(value.histogram),
    at_risk_count > 0 ? createNotice(risk) : createElement("p", {}, risk),
    at_risk_count > 0 && createElement("ul", { className: "notes file-notes" }, ...files),
    createElement("p", { className: "muted" }, translate("health.limits")),
  ];
}

/** @param {number[]} histogram The number of shards for each number of copies. */
function createHistogram(histogram) {
  const max = Math.max(...histogram);
  const rows = histogram.map((value, index) =>
    createElement(
      "tr",
      {},
      createElement("th", { scope: "row" }, index + (index === histogram.length - 1 ? "+" : "")),
      createElement("td", {}, translate("health.count", { count: value })),
      createElement("td", { ariaHidden: "true" }, createElement("progress", { max, value })),
    ),
  );
  const headers = /** @type {const} */ (["health.copies", "health.shards"]).map((key, index) =>
    createElement("th", { scope: "col", colSpan: 1 + index }, translate(key)),
  );
  return createElement(
    "table",
    { className: "histogram" },
    createElement("caption", {}, translate("health.histogram")),
    createElement("thead", {}, createElement("tr", {}, ...headers)),
    createElement("tbody", {}, ...rows),
  );
}
