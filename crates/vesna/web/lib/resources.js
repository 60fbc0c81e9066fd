// Polled copies of the node's state, shared by the views.

import { ApiError, renewLoginCode, sendRequest } from "./api.js";

/** @import { Download, Friend, Status, TrafficSample } from "./api.js" */

/** While something on the screen is changing. */
const ACTIVE_INTERVAL_MS = 1000;
/** A change of the status's counters refreshes the other resources. */
const STATUS_INTERVAL_MS = 3000;
/** Each response has the last two minutes, so the graph loses no sample. */
const TRAFFIC_INTERVAL_MS = 4000;
/** Catches the changes that no counter shows, such as the reason why a friend is offline. */
const IDLE_INTERVAL_MS = 15_000;

/** @type {(keyof Status)[]} */
const FRIEND_STATUS_KEYS = ["friend_count", "online_friend_count", "entry_count", "active_entry"];

/**
 * A value that is polled while it has a subscriber and the page is visible. Requests never overlap.
 * @template Value
 */
export class Resource {
  /** @type {Value | undefined} */
  value;
  /** Whether the latest request failed. */
  isStale = false;
  /** @type {Set<(value: Value) => void>} */
  #listeners = new Set();
  #fetchValue;
  #getIntervalMs;
  #timer = 0;
  #isFetching = false;
  #isRefreshPending = false;

  /**
   * @param {() => Promise<Value>} fetchValue
   * @param {(value: Value) => number} getIntervalMs
   */
  constructor(fetchValue, getIntervalMs) {
    this.#fetchValue = fetchValue;
    this.#getIntervalMs = getIntervalMs;
    document.addEventListener("visibilitychange", () => this.refresh());
  }

  /**
   * Calls `listener` with the current value, and after every request until `signal` is aborted.
   * @param {(value: Value) => void} listener
   * @param {AbortSignal} [signal]
   */
  subscribe(listener, signal) {
    this.#listeners.add(listener);
    signal?.addEventListener("abort", () => this.#listeners.delete(listener));
    if (this.value !== undefined) listener(this.value);
    if (this.#listeners.size === 1) this.refresh();
  }

  /** Fetches now, or as soon as the request in flight has ended. */
  refresh() {
    clearTimeout(this.#timer);
    if (this.#listeners.size === 0 || document.hidden) return;
    if (this.#isFetching) this.#isRefreshPending = true;
    else void this.#update();
  }

  async #update() {
    this.#isFetching = true;
    this.#isRefreshPending = false;
    let intervalMs = STATUS_INTERVAL_MS;
    try {
      this.value = await this.#fetchValue();
      this.isStale = false;
      intervalMs = this.#getIntervalMs(this.value);
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      this.isStale = true;
    } finally {
      this.#isFetching = false;
      this.#timer = setTimeout(() => this.refresh(), this.#isRefreshPending ? 0 : intervalMs);
    }
    const { value } = this;
    if (value !== undefined) for (const listener of this.#listeners) listener(value);
  }
}

export const status = new Resource(fetchStatus, () => STATUS_INTERVAL_MS);

export const traffic = new Resource(
  /** @returns {Promise<TrafficSample[]>} */
  async () => (await sendRequest("GET", "/api/traffic")).samples,
  () => TRAFFIC_INTERVAL_MS,
);

export const downloads = new Resource(
  /** @returns {Promise<Download[]>} */
  async () => (await sendRequest("GET", "/api/downloads")).downloads,
  (list) => selectInterval(list.some(({ state }) => state === "running")),
);

export const friends = new Resource(
  /** @returns {Promise<Friend[]>} */
  async () => (await sendRequest("GET", "/api/friends")).friends,
  (list) => selectInterval(list.some(({ problem }) => problem === "connecting")),
);

/** @param {boolean} isActive */
function selectInterval(isActive) {
  return isActive ? ACTIVE_INTERVAL_MS : IDLE_INTERVAL_MS;
}

/** @returns {Promise<Status>} */
async function fetchStatus() {
  await renewLoginCode();
  /** @type {Status} */
  const current = await sendRequest("GET", "/api/status");
  /** @param {keyof Status} key */
  const hasChanged = (key) => status.value && status.value[key] !== current[key];
  if (FRIEND_STATUS_KEYS.some(hasChanged)) friends.refresh();
  if (hasChanged("active_download_count")) downloads.refresh();
  return current;
}
