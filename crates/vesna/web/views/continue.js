// The recordings that the user has begun, on the first page.

import { KeyedList, createBox, createElement, setText } from "../lib/dom.js";
import { translate } from "../lib/i18n.js";
import { createButton, createIconButton, createRowElement } from "../lib/widgets.js";
import { formatName } from "./file.js";
import { begunDownloads, describePlayback } from "./playback.js";
import { markPlayed, playFile } from "./player.js";

/** @import { Download } from "../lib/api.js" */
/** @import { Row } from "../lib/dom.js" */

export function createContinueSection() {
  const list = new KeyedList((/** @type {Download} */ { hash }) => hash, createRow);
  const heading = createElement("h2", {}, translate("playback.heading"));
  const content = createBox("stack", heading, list.element);
  const section = createElement("section", { className: "continue" });
  begunDownloads.subscribe((items) => {
    list.setItems(items);
    if (items.length === 0) content.remove();
    else if (!section.hasChildNodes()) section.append(content);
  });
  return section;
}

/**
 * @param {Download} initial
 * @returns {Row<Download>}
 */
function createRow(initial) {
  let current = initial;
  const title = createElement("p", { className: "row-title" });
  const position = createElement("p", { className: "muted" });
  const actions = [
    createButton("playback.continue", () => playFile(current), { icon: "play" }),
    createIconButton("playback.mark", "check", () => markPlayed(current, true)),
    createIconButton("playback.forget", "close", () => markPlayed(current, false)),
  ];
  return {
    element: createRowElement(null, [title, position], actions),
    update(download) {
      current = download;
      setText(title, formatName(download));
      setText(position, describePlayback(download));
    },
  };
}
