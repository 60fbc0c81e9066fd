// Stroke icons on a 24 by 24 grid.

import { createSvgElement } from "./dom.js";

const PATHS = {
  search: "M4 10.5a6.5 6.5 0 1 0 13 0a6.5 6.5 0 1 0-13 0M15.5 15.5L20.5 20.5",
  browse: "M4 4h6.5v6.5H4zM13.5 4H20v6.5h-6.5zM4 13.5h6.5V20H4zM13.5 13.5H20V20h-6.5z",
  download: "M12 4v11M7.5 10.5L12 15l4.5-4.5M5 19.5h14",
  library: "M5 4.5v15M10 4.5v15M14.5 5.5l4.5 14",
  friends:
    "M5.5 8a3.5 3.5 0 1 0 7 0a3.5 3.5 0 1 0-7 0M2.5 20a6.5 6 0 0 1 13 0M16 4.8a3.5 3.5 0 0 1 0 6.4M18 14.7a6 6 0 0 1 3.5 5.3",
  settings:
    "M4 7h9M19 7h1M4 17h1M11 17h9M13.5 7a2.5 2.5 0 1 0 5 0a2.5 2.5 0 1 0-5 0M5.5 17a2.5 2.5 0 1 0 5 0a2.5 2.5 0 1 0-5 0",
  play: "M8 5.5v13l10.5-6.5z",
  pause: "M9 5.5v13M15 5.5v13",
  retry: "M19.5 12a7.5 7.5 0 1 1-2.5-5.6M17.5 2.5v4.5H13",
  close: "M6 6l12 12M18 6L6 18",
  trash: "M4.5 7h15M9.5 7V4.5h5V7M6.5 7l1 12.5h9l1-12.5M10.3 11v5M13.7 11v5",
  skip: "M6.5 6v12l9-6zM18 6v12",
  check: "M5 12.5l4.5 4.5L19 7.5",
  plus: "M12 5v14M5 12h14",
  link: "M10 14l4-4M11 6.5l1.3-1.3a4.6 4.6 0 0 1 6.5 6.5L17.5 13M13 17.5l-1.3 1.3a4.6 4.6 0 0 1-6.5-6.5L6.5 11",
  copy: "M9 9h11v11H9zM5 15H4V4h11v1",
  collection: "M4 9h13v11H4zM7 5.5h13.5V17M7.5 13h6M7.5 16.5h4",
  directory: "M3.5 5.5h6l2 2.5h9v11h-17z",
  shield: "M12 3l7.5 3v5.5c0 4.5-3 8-7.5 9.5c-4.5-1.5-7.5-5-7.5-9.5V6zM9 12l2.2 2.2L15 10",
  warning: "M12 4L21.5 20h-19zM12 10.5v4M12 17.2v.1",
  up: "M12 19V5M6.5 10.5L12 5l5.5 5.5",
  previous: "M14.5 6l-6 6l6 6",
  next: "M9.5 6l6 6l-6 6",
  rewind: "M11 7l-5 5l5 5M18 7l-5 5l5 5",
  forward: "M13 7l5 5l-5 5M6 7l5 5l-5 5",
};

/** @typedef {keyof typeof PATHS} IconName */

/** @param {IconName} name */
export function createIcon(name) {
  return createSvgElement(
    "svg",
    { class: "icon", viewBox: "0 0 24 24", "aria-hidden": "true" },
    createSvgElement("path", { d: PATHS[name] }),
  );
}
