// The parts of a file's row that search, downloads and library have in common.

import { sendRequest } from "../lib/api.js";
import { createElement } from "../lib/dom.js";
import { formatClock, formatSize, sanitizeClaim } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { formatLink } from "../lib/link.js";
import { downloads } from "../lib/resources.js";
import { createIconButton, showToast } from "../lib/widgets.js";

/** @import { FileInfo } from "../lib/api.js" */
/** @typedef {{ hash: string, name: string | null, directory?: string, id?: number }} FileReference */
/** @typedef {{ first: number, last: number }} Gap */

/** In a link, it tells a collection from a file. */
export const COLLECTION_SUFFIX = ".vesna-collection";

/** @param {FileReference} file */
export function formatName({ hash, name }) {
  return name ? sanitizeClaim(name) : translate("file.unnamed", { hash: hash.slice(0, 8) });
}

/** @param {Gap} gap */
export function describeGap({ first, last }) {
  return translate(first === last ? "search.gap" : "search.gapRange", { first, last });
}

/**
 * Returns the lines that describe `file`. Each tag is a bidirectional isolate of its own.
 * @param {FileInfo} file
 * @param {...string} extraFacts Displayed after the size and the playing time.
 */
export function createFileLines(file, ...extraFacts) {
  const tags = [file.title, file.artist, file.album, file.date].filter(Boolean);
  const facts = [
    file.size >= 0 && formatSize(file.size),
    file.duration_s > 0 && formatClock(file.duration_s),
    ...extraFacts,
  ];
  return [
    createElement("p", { className: "row-title" }, formatName(file)),
    createElement(
      "p",
      { className: "muted tags" },
      ...tags.map((tag) => createElement("bdi", {}, sanitizeClaim(tag))),
    ),
    createElement("p", { className: "muted" }, facts.filter(Boolean).join(" · ")),
  ];
}

/** @param {string} link */
export async function copyLink(link) {
  await navigator.clipboard.writeText(link);
  showToast(translate("file.linkCopied"));
}

/** @param {() => FileReference} getFile */
export function createCopyLinkButton(getFile) {
  return createIconButton("file.copyLink", "link", async () =>
    copyLink(await formatLink(getFile())),
  );
}

/**
 * Starts the downloads of `files`, each under the name and the directory that the user saw.
 * @param {(FileReference & { directory?: string, size?: number })[]} files
 */
export async function startDownloads(files) {
  const items = files.map(({ hash, name, directory, size }) => ({ hash, name, directory, size }));
  await sendRequest("POST", "/api/downloads/batch", { items });
  downloads.refresh();
}
