// Opens the download list at one download.

import { getFullName } from "./list.js";

/** @import { Download } from "../../lib/api.js" */

let nextFilter = "";

/** @param {Download} download */
export function showDownload(download) {
  nextFilter = getFullName(download);
  location.hash = "downloads";
}

/** Returns the filter with which the list opens. It is empty unless `showDownload` has set it. */
export function takeFilter() {
  const filter = nextFilter;
  nextFilter = "";
  return filter;
}
