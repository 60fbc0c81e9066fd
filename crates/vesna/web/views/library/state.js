// The shares and the user's collections, as the node has them.

import { sendRequest } from "../../lib/api.js";
import { Resource, downloads, status } from "../../lib/resources.js";

/**
 * @typedef {"changed" | "unreviewed" | "pending" | "withdrawn_copy" |
 *   "disk_absent" | "data_disk_full" | "unreadable" | "too_large" |
 *   "being_written" | "withdrawn" | "scheduled" | "missing" | "download" | "symbolic_link" |
 *   "special_file" | "data_directory" | "hidden" | "recycle_bin" | "temporary" |
 *   "not_recording"} OmissionReason
 */

/** @typedef {{ reason: OmissionReason, path: string }} Omission */
/** @typedef {{ all_files?: boolean, directory_names?: boolean, auto?: boolean }} ShareOptions */

/**
 * @typedef {object} Share
 * @property {string} path
 * @property {boolean} all_files
 * @property {boolean} directory_names
 * @property {boolean} auto
 * @property {number} file_count
 * @property {number} size
 * @property {Partial<Record<OmissionReason, number>>} omitted
 * @property {boolean} is_indexing
 * @property {boolean} is_missing
 * @property {boolean} is_disk_absent
 */

/**
 * @typedef {object} OwnCollection
 * @property {string} link
 * @property {string} path
 * @property {string} title
 * @property {number} file_count
 * @property {number} total_size
 * @property {string | null} publisher_key
 * @property {string | null} stable_link
 * @property {"current" | "superseded" | "revoked"} edition_status
 * @property {boolean} is_fetched
 * @property {{ path: string }[]} omissions
 * @property {"offered" | "incomplete" | "suspended" | "outdated"} state
 * @property {"directory_missing" | "file_missing" | "file_changed" | "file_withdrawn" |
 *   "list_withdrawn" | "hidden_names" | null} cause
 * @property {string | null} cause_path
 * @property {number} unlisted_count
 */

/**
 * @typedef {object} OutdatedEntry
 * @property {string} catalog
 * @property {string} hash
 * @property {string} path
 * @property {string | null} new_path
 * @property {string | null} successor
 * @property {"library" | "pending" | "publisher" | "catalog"} cause
 */

const POLL_INTERVAL_MS = 2000;
const UNDECIDED_INTERVAL_MS = 15_000;
const DECIDED_INTERVAL_MS = 3_600_000;

/**
 * What the user's catalogs still list although the library has taken it back. Each action that can
 * add an entry refreshes it, and a command reports its own.
 */
export const outdatedEntries = new Resource(
  /** @returns {Promise<OutdatedEntry[]>} */
  async () => (await sendRequest("GET", "/api/catalogs/review")).entries,
  ({ length }) => (length > 0 ? UNDECIDED_INTERVAL_MS : DECIDED_INTERVAL_MS),
);

/** `revision` changes whenever the list of files does. */
export const library = new Resource(
  /** @returns {Promise<{ shares: Share[], revision: number, collections: OwnCollection[] }>} */
  async () => ({
    ...(await sendRequest("GET", "/api/shares")),
    ...(await sendRequest("GET", "/api/collections")),
  }),
  () => POLL_INTERVAL_MS,
);

export const LIBRARY_CHANGE_EVENT = "librarychange";

export function refreshLibrary() {
  document.dispatchEvent(new Event(LIBRARY_CHANGE_EVENT));
  library.refresh();
  outdatedEntries.refresh();
  downloads.refresh();
  status.refresh();
}

/**
 * Returns whether `path` is `directory` or lies below it.
 * @param {string} path
 * @param {string} directory
 */
export function isWithin(path, directory) {
  return path.startsWith(directory) && /^([/\\]|$)/.test(path.slice(directory.length));
}

/** @param {OwnCollection} collection */
export function isOffered({ state }) {
  return state === "offered" || state === "incomplete";
}
