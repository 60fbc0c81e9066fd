// Seeding the mirror from a disk or from the library: the dialog, and the import's progress.

import { sendRequest } from "../lib/api.js";
import { createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { formatSize, sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { Resource } from "../lib/resources.js";
import { Dialog, confirmAction, createButton, createForm } from "../lib/widgets.js";
import { DirectoryPicker } from "./directory-picker.js";

/**
 * @typedef {object} ImportStatus
 * @property {"waiting" | "running" | "completed" | "cancelled" | "failed"} state
 * @property {number} imported_count
 * @property {number} imported_bytes
 * @property {number} skipped_count
 * @property {number} withheld_count
 * @property {number} no_space_count
 * @property {number} beyond_quota_count
 * @property {number} missing_shard_count
 * @property {number} hidden_directory_count
 * @property {string[]} hidden_directories
 * @property {number} problem_count
 * @property {{ path: string, error: string | null }[]} problems
 */

const PATH = "/api/mirror/import";
const RUNNING_INTERVAL_MS = 1000;
const INTERVAL_MS = 60_000;
const MAX_SHOWN_COUNT = 20;

/** @param {ImportStatus | null} status */
const isRunning = (status) => status?.state === "waiting" || status?.state === "running";

const lastImport = new Resource(
  /** @returns {Promise<ImportStatus | null>} */
  async () => (await sendRequest("GET", PATH)).import ?? null,
  (status) => (isRunning(status) ? RUNNING_INTERVAL_MS : INTERVAL_MS),
);

/** A part of the mirror's card. */
export class ImportSection {
  #summary = createElement("p", { role: "status" });
  #problems = createElement("ul", { className: "notes file-notes" });
  #diskButton = createButton("import.fromDisk", openImportDialog);
  #libraryButton = createButton("import.fromLibrary", confirmLibraryImport);
  #cancelButton = createButton("import.cancel", () => sendImportRequest("DELETE"));
  element = createBox(
    "stack",
    createBox("cluster", this.#diskButton, this.#libraryButton, this.#cancelButton),
    this.#summary,
    this.#problems,
  );

  /**
   * @param {AbortSignal} signal
   * @param {() => void} onChange Called when the state or the number of imported files changes.
   */
  activate(signal, onChange) {
    let progress = "";
    this.#showStatus(lastImport.value ?? null);
    lastImport.subscribe((status) => {
      this.#showStatus(status);
      const previous = progress;
      progress = status ? `${status.state} ${status.imported_count}` : "";
      if (progress !== previous) onChange();
    }, signal);
  }

  /** @param {ImportStatus | null} status */
  #showStatus(status) {
    this.#diskButton.hidden = this.#libraryButton.hidden = isRunning(status);
    this.#cancelButton.hidden = !isRunning(status);
    this.#summary.hidden = !status;
    this.#problems.hidden = !status?.problem_count && !status?.hidden_directory_count;
    if (!status) return;
    setText(this.#summary, describeImport(status));
    const items = status.problems.slice(0, MAX_SHOWN_COUNT).map(({ path, error }) => {
      const key = error === null ? "import.damaged" : "import.unreadable";
      return createElement("li", {}, translate(key, { path: sanitizeText(path) }));
    });
    for (const path of status.hidden_directories.slice(0, MAX_SHOWN_COUNT)) {
      const text = translate("import.hiddenFolder", { path: sanitizeText(path) });
      items.push(createElement("li", {}, text));
    }
    setChildren(this.#problems, ...items);
  }
}

/**
 * @param {"POST" | "DELETE"} method
 * @param {object} [body]
 */
async function sendImportRequest(method, body) {
  await sendRequest(method, PATH, body);
  lastImport.refresh();
}

async function openImportDialog() {
  const dialog = new Dialog(translate("import.fromDisk"));
  const picker = new DirectoryPicker();
  await picker.open("");
  dialog.show(
    createForm({
      fields: [createElement("p", {}, translate("import.diskText")), picker.element],
      submitLabel: "import.start",
      async onSubmit() {
        await sendImportRequest("POST", { path: await picker.confirmPath() });
        dialog.close();
      },
    }),
  );
}

function confirmLibraryImport() {
  confirmAction({
    title: translate("import.fromLibrary"),
    text: "import.libraryText",
    submitLabel: "import.start",
    onConfirm: () => sendImportRequest("POST", { library: true }),
  });
}

/** @param {ImportStatus} status */
function describeImport(status) {
  if (status.state === "waiting") return translate("import.waiting");
  const counts = /** @type {const} */ ([
    ["import.skipped", status.skipped_count],
    ["import.withheld", status.withheld_count],
    ["import.hiddenFolders", status.hidden_directory_count],
    ["import.noSpace", status.no_space_count],
    ["import.beyondQuota", status.beyond_quota_count],
    ["import.missingShards", status.missing_shard_count],
    ["import.problems", status.problem_count],
  ]);
  const size = formatSize(status.imported_bytes);
  return [
    translate(`import.${status.state}`),
    translate("import.imported", { count: status.imported_count, size }),
    ...counts.filter(([, count]) => count > 0).map(([key, count]) => translate(key, { count })),
  ].join(" ");
}
