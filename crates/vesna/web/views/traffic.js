// The graph of the node's traffic.

import { createBox, createElement, createSvgElement, setText } from "../lib/dom.js";
import { formatRate } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { traffic } from "../lib/resources.js";

/** @import { TrafficSample } from "../lib/api.js" */

/** The node keeps one sample a second. The x axis is in seconds. */
const WIDTH = 120;
const HEIGHT = 40;
/** The least full scale, 1 Mbit/s, so that keepalives do not look like load. */
const MIN_SCALE_BYTES_PER_S = 125_000;
/** The number of latest samples that the legend averages. */
const LEGEND_SAMPLE_COUNT = 3;

export function createTrafficGraph() {
  const series = [
    createSeries("received_bytes", "traffic.received"),
    createSeries("sent_bytes", "traffic.sent"),
  ];
  traffic.subscribe((samples) => {
    const rates = samples.flatMap((sample) => [sample.received_bytes, sample.sent_bytes]);
    const scale = Math.max(MIN_SCALE_BYTES_PER_S, ...rates);
    for (const { update } of series) update(samples, scale);
  });
  const graph = createSvgElement(
    "svg",
    {
      viewBox: `1 -2 ${WIDTH - 1} ${HEIGHT + 3}`,
      preserveAspectRatio: "none",
      role: "img",
      "aria-label": translate("traffic.graph"),
    },
    ...series.flatMap(({ shapes }) => shapes),
  );
  return createBox("traffic", graph, ...series.map(({ legend }) => legend));
}

/**
 * @param {keyof TrafficSample} key
 * @param {"traffic.received" | "traffic.sent"} label
 */
function createSeries(key, label) {
  const value = createElement("span", {});
  const area = createSvgElement("polygon", { class: key });
  const line = createSvgElement("polyline", { class: key });
  return {
    shapes: [area, line],
    legend: createElement("p", { className: `legend ${key}` }, translate(label), value),
    /**
     * @param {TrafficSample[]} samples
     * @param {number} scale The bytes per second at the top of the graph.
     */
    update(samples, scale) {
      const rates = samples.map((sample) => sample[key]);
      const firstX = WIDTH - rates.length + 1;
      const points = rates.map((rate, index) => `${firstX + index},${HEIGHT * (1 - rate / scale)}`);
      line.setAttribute("points", points.join(" "));
      area.setAttribute("points", `${firstX},${HEIGHT} ${points.join(" ")} ${WIDTH},${HEIGHT}`);
      const byteCount = rates.slice(-LEGEND_SAMPLE_COUNT).reduce((sum, rate) => sum + rate, 0);
      setText(value, formatRate(byteCount / LEGEND_SAMPLE_COUNT));
    },
  };
}
