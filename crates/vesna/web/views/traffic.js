// The traffic graph, computed from the byte counters of the status that is polled anyway.

import { createBox, createElement, createSvgElement, setText } from "../lib/dom.js";
import { formatRate } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { status } from "../lib/resources.js";

const WINDOW_SECONDS = 120;
const HEIGHT = 40;
/** The least full scale, 1 Mbit/s, so that keepalives do not look like load. */
const MIN_SCALE_BYTES_PER_S = 125_000;
/** A shorter interval gives a noisy rate. */
const MIN_SAMPLE_SECONDS = 1;

/** @typedef {{ seconds: number, received_bytes: number, sent_bytes: number }} Sample */

export function createTrafficGraph() {
  const series = [
    createSeries("received_bytes", "traffic.received"),
    createSeries("sent_bytes", "traffic.sent"),
  ];
  /** @type {Sample[]} */
  const samples = [];
  status.subscribe(({ received_bytes, sent_bytes }) => {
    const seconds = performance.now() / 1000;
    if (seconds - (samples.at(-1)?.seconds ?? -Infinity) < MIN_SAMPLE_SECONDS) return;
    samples.push({ seconds, received_bytes, sent_bytes });
    while (samples[1]?.seconds < seconds - WINDOW_SECONDS) samples.shift();
    if (samples.length < 2) return;

    const rates = series.map(({ key }) => computeRates(samples, key));
    const scale = Math.max(MIN_SCALE_BYTES_PER_S, ...rates.flat());
    const getX = (/** @type {number} */ index) => WINDOW_SECONDS + samples[index].seconds - seconds;
    series.forEach(({ line, area, value }, seriesIndex) => {
      const ownRates = rates[seriesIndex];
      const points = [ownRates[0], ...ownRates]
        .map((rate, index) => `${getX(index)},${HEIGHT * (1 - rate / scale)}`)
        .join(" ");
      line.setAttribute("points", points);
      area.setAttribute("points", `${getX(0)},${HEIGHT} ${points} ${WINDOW_SECONDS},${HEIGHT}`);
      setText(value, formatRate(ownRates[ownRates.length - 1]));
    });
  });
  const graph = createSvgElement(
    "svg",
    {
      viewBox: `0 -1 ${WINDOW_SECONDS} ${HEIGHT + 2}`,
      preserveAspectRatio: "none",
      role: "img",
      "aria-label": translate("traffic.graph"),
    },
    ...series.flatMap(({ area, line }) => [area, line]),
  );
  return createBox("traffic", graph, ...series.map(({ legend }) => legend));
}

/**
 * @param {"received_bytes" | "sent_bytes"} key
 * @param {"traffic.received" | "traffic.sent"} label
 */
function createSeries(key, label) {
  const value = createElement("span", {}, "–");
  return {
    key,
    value,
    line: createSvgElement("polyline", { class: key }),
    area: createSvgElement("polygon", { class: key }),
    legend: createElement("p", { className: `legend ${key}` }, translate(label), value),
  };
}

/**
 * Returns the bytes per second between each two consecutive samples.
 * @param {Sample[]} samples
 * @param {"received_bytes" | "sent_bytes"} key
 */
function computeRates(samples, key) {
  return samples.slice(1).map((sample, index) => {
    const previous = samples[index];
    return (sample[key] - previous[key]) / (sample.seconds - previous.seconds);
  });
}
