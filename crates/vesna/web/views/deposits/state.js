// The node's own deposit and those that it stores, shared by their views.

import { sendRequest } from "../../lib/api.js";
import { Resource, status } from "../../lib/resources.js";
import { LIBRARY_CHANGE_EVENT, outdatedEntries } from "../library/state.js";

/**
 * @typedef {"not_entry" | "offline" | "outdated" | "unanswered" | "sending" | "complete"
 *   | "no_mirror" | "not_accepted" | "declined" | "deleted" | "quota_exceeded" | "disk_full"
 *   | "disk_error" | "invalid_request"} DepositState
 * @typedef {{ file_count: number, size: number }} FileTotals
 * @typedef {{ daily_minute_utc: number | null, max_file_count: number }} Schedule
 */

/**
 * @typedef {object} OwnDeposit
 * @property {string | null} custodian
 * @property {DepositState} state
 * @property {Schedule} schedule
 * @property {FileTotals} queued
 * @property {FileTotals} waiting
 * @property {FileTotals} released
 * @property {FileTotals} missing
 * @property {FileTotals} lost
 * @property {FileTotals} withheld
 * @property {FileTotals} withdrawn
 * @property {string[]} catalog_blocking_hashes
 * @property {{ title: string, release_unix_s: number, is_first: boolean }[]} waiting_editions
 * @property {number} sent_bytes
 * @property {number} timed_count
 * @property {number} withdrawal_count
 * @property {number} pending_change_count
 * @property {boolean} has_backlog
 * @property {boolean} is_padding
 * @property {boolean} is_list_lost
 * @property {number | null} quota_bytes
 * @property {number | null} used_bytes
 * @property {number} next_release_unix_s
 */

/**
 * @typedef {object} StoredDeposit
 * @property {string} id
 * @property {string | null} friend
 * @property {number} quota_bytes
 * @property {number} used_bytes
 * @property {number} file_count
 * @property {boolean} is_paused
 * @property {boolean} is_available
 */

/**
 * @typedef {object} DepositStatus
 * @property {OwnDeposit | null} own
 * @property {string[]} candidates
 * @property {string[]} former_custodians
 * @property {string[]} former_custodians_with_unknown_files
 * @property {number} removed_former_custodian_count
 * @property {string[]} outdated_friends
 * @property {string[]} requests
 * @property {string[]} declined
 * @property {StoredDeposit[]} stored
 */

const ACTIVE_INTERVAL_MS = 1000;
const IDLE_INTERVAL_MS = 5000;

export const deposits = new Resource(
  /** @returns {Promise<DepositStatus>} */
  () => sendRequest("GET", "/api/deposits"),
  ({ own }) => (own?.state === "sending" ? ACTIVE_INTERVAL_MS : IDLE_INTERVAL_MS),
);
document.addEventListener(LIBRARY_CHANGE_EVENT, () => deposits.refresh());

/**
 * @param {"POST" | "PUT" | "DELETE"} method
 * @param {string} path Below `/api/deposits/`.
 * @param {object} [body]
 */
export async function changeDeposits(method, path, body) {
  await sendRequest(method, `/api/deposits/${path}`, body);
  deposits.refresh();
  outdatedEntries.refresh();
  status.refresh();
}
