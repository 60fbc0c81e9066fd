// The client of the local API (docs/internals/api.md).
//
// The token exists in this module's memory only, because browsers write sessionStorage to disk.
// To survive a reload, the tab stores a login code, which works once and expires in 10 minutes.
// A paired device stores its own token, which opens less, until the owner revokes that.

/**
 * @typedef {object} FileInfo
 * @property {string} hash
 * @property {string} name
 * @property {number} size
 * @property {string} title
 * @property {string} artist
 * @property {string} album
 * @property {string} date
 * @property {number} duration_s
 */

/**
 * @typedef {object} Download
 * @property {number} id
 * @property {string} hash
 * @property {string | null} name
 * @property {number | null} size
 * @property {number} verified_bytes
 * @property {number} bytes_per_s
 * @property {number | null} remaining_s
 * @property {"running" | "paused" | "cancelled" | "completed" | "failed" | "missing"} state
 * @property {string | null} stall
 * @property {{ reason: string, message?: string, cause?: string, parameters?: {} } | null} failure
 * @property {string | null} path
 * @property {string} directory
 * @property {number | null} offered_until_unix_s
 * @property {boolean} is_in_library
 * @property {CollectionSummary | null} collection
 * @property {{ id: number, index: number } | null} member_of
 * @property {boolean} is_retracted
 * @property {boolean} is_prefetched
 * @property {boolean} is_cleared
 * @property {"present" | "altered" | "disk_absent" | "gone" | null} presence
 * @property {number | null} saved_at_unix_s
 * @property {string | null} publisher_name
 * @property {Playback | null} playback
 */

/** @typedef {{ position_s: number, duration_s: number, is_played: boolean }} Playback */

/**
 * @typedef {object} CollectionSummary
 * @property {number} file_count
 * @property {number} requested_file_count
 * @property {number} completed_file_count
 * @property {number} retracted_file_count
 * @property {boolean} [is_emptied]
 * @property {string | null} publisher_key
 * @property {boolean} is_superseded
 * @property {boolean} is_revoked
 * @property {boolean} is_resolving
 * @property {boolean} is_unchecked
 */

/**
 * @typedef {object} Friend
 * @property {string} name
 * @property {boolean} online
 * @property {string | null} [typed_address]
 * @property {string | null} safety_number
 * @property {boolean} is_verified
 * @property {boolean} is_duplicated
 * @property {boolean} is_entry
 * @property {boolean} is_fallback_entry
 * @property {boolean} is_active_entry
 * @property {boolean | null} can_be_entry
 * @property {number | null} uplink_kbit
 * @property {number | null} online_percent
 * @property {number | null} invite_expires_at_unix_s
 * @property {string | null} problem
 * @property {boolean} is_filtered
 * @property {ProxyDescription | null} proxy
 */

/** @typedef {{ address: string, target: string | null, has_password: boolean }} ProxyDescription */

/**
 * @typedef {object} Status
 * @property {string} version
 * @property {string} listen
 * @property {string[]} addresses
 * @property {{ state: "disabled" | "pending" | "mapped" | "failed", tcp_failure?: string }} port_mapping
 * @property {"udp_and_tcp" | "tcp_port_taken" | "proxy" | "onion_port_taken"} listen_state
 * @property {"off" | "idle" | "running" | "other_network"} [discovery_state]
 * @property {number} friend_count
 * @property {number} online_friend_count
 * @property {number} entry_count
 * @property {number} online_entry_count
 * @property {number} entry_vacancy_count
 * @property {string | null} active_entry
 * @property {string[]} unverified_entries
 * @property {string[]} filtered_friends
 * @property {boolean} is_partitioned
 * @property {ProxyDescription | null} proxy
 * @property {number} fast_friend_count
 * @property {boolean} needs_fast_friends
 * @property {string[]} duplicated_friends
 * @property {number} held_friend_count
 * @property {?{path: string, effect: "nothing_lost" | "rows_lost" | "auto_ended" | "library_pending"}} database_damage
 * @property {boolean} is_key_save_failing
 * @property {boolean} has_unsaved_withdrawal
 * @property {boolean} has_unsaved_publishing_key
 * @property {boolean} is_clock_wrong
 * @property {number} month_bytes
 * @property {"available" | "relaying_stopped" | "exhausted"} quota_state
 * @property {number} shared_file_count
 * @property {import("../views/deposits/state.js").DepositState | null} deposit_state
 * @property {number} deposit_request_count
 * @property {number} unavailable_deposit_count
 * @property {number} active_download_count
 * @property {number} new_episode_count
 * @property {number} sent_bytes
 * @property {number} received_bytes
 */

/**
 * @typedef {object} Settings
 * @property {number | null} upload_limit_kbit
 * @property {number | null} download_limit_kbit
 * @property {number} monthly_quota_gb
 * @property {boolean} relay
 * @property {boolean} share_downloads
 * @property {string} download_directory
 * @property {boolean} port_mapping
 * @property {string} proxy
 * @property {string[]} advertised_addresses
 */

/** @typedef {{ sent_bytes: number, received_bytes: number }} TrafficSample */
/** @typedef {{ name: string, code: string, qr_rows: string[], expires_at_unix_s: number, addresses: string[], has_public_address: boolean }} Invite */
/** @typedef {{ token: string, content_token: string, proof_key: string, link?: string | null }} Session */

/** Whether the page runs on a paired device. Only their port has TLS. */
export const IS_DEVICE = location.protocol === "https:";

const LOGIN_CODE_KEY = "login-code";
const DEVICE_TOKEN_KEY = "device-token";

/** Half of a login code's lifetime. */
const LOGIN_CODE_RENEWAL_MS = 5 * 60_000;

/** @type {Session | undefined} */
let session;
let loginCodeIssuedAt = 0;

const logoutChannel = new BroadcastChannel("logout");
logoutChannel.onmessage = () => session && logOut();

/** A failed request. `reason` is the API's, or `stopped` if there was no response. */
export class ApiError extends Error {
  /**
   * @param {string} reason Selects the message `error.REASON`.
   * @param {Record<string, string | number>} parameters
   * @param {string} message
   */
  constructor(reason, parameters = {}, message = "") {
    super(message);
    this.reason = reason;
    this.parameters = parameters;
  }
}

/**
 * Redeems `code`, or else the stored login code. Resolves to `undefined` if neither is valid.
 * @param {string | null} code
 */
export async function logIn(code) {
  for (const candidate of [code, sessionStorage.getItem(LOGIN_CODE_KEY)]) {
    if (!candidate || session) continue;
    session = await sendRequest("POST", "/login", { code: candidate }).catch(() => undefined);
  }
  sessionStorage.removeItem(LOGIN_CODE_KEY);
  if (session) await renewLoginCode();
  return session;
}

/**
 * Pairs this device by `code`, or else uses its stored token. Resolves to whether it has access.
 * @param {string | null} code
 */
export async function logInDevice(code) {
  const pairing = code && (await sendRequest("POST", "/login", { code }).catch(() => undefined));
  if (pairing) localStorage.setItem(DEVICE_TOKEN_KEY, pairing.token);
  const token = localStorage.getItem(DEVICE_TOKEN_KEY);
  if (!token) return false;
  const headers = { Authorization: `Bearer ${token}` };
  if ((await fetchHeadStatus("/api/playback", headers)) === 401) return false;
  session = { token, content_token: token, proof_key: "" };
  return true;
}

/** Has the node revoke the access of every tab and address, and clears every tab. */
export async function lockPages() {
  try {
    await sendRequest("POST", "/api/lock");
  } finally {
    logOutOtherTabs();
    logOut();
  }
}

/** A hidden tab sends no request, so it would go on displaying and playing what it has. */
export function logOutOtherTabs() {
  logoutChannel.postMessage(null);
}

/** Discards the token, and with it everything that the page displays. */
function logOut() {
  sessionStorage.removeItem(LOGIN_CODE_KEY);
  session = undefined;
  location.reload();
}

/** Replaces the stored login code if half of its lifetime has passed. */
export async function renewLoginCode() {
  if (Date.now() - loginCodeIssuedAt < LOGIN_CODE_RENEWAL_MS) return;
  const { code } = await sendRequest("POST", "/api/login-codes", {});
  if (session) sessionStorage.setItem(LOGIN_CODE_KEY, code);
  loginCodeIssuedAt = Date.now();
}

/**
 * Resolves to the JSON body of the response.
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function sendRequest(method, path, body) {
  return (await fetchResponse(method, path, body)).json();
}

/**
 * Posts a `body` that has a passphrase, once the node has proved that it is the one that logged this
 * tab in. Another user of the machine can take the port of a node that has stopped.
 * @param {string} path
 * @param {object} body
 */
export async function sendSecret(path, body) {
  const encoder = new TextEncoder();
  const challenge = crypto.randomUUID();
  const { proof } = await sendRequest("POST", "/proof", { challenge }).catch(throwStopped);
  const algorithm = { name: "HMAC", hash: "SHA-256" };
  const keyBytes = encoder.encode(session?.proof_key);
  const key = await crypto.subtle.importKey("raw", keyBytes, algorithm, false, ["verify"]);
  const signature = Uint8Array.from(String(proof).match(/../g) ?? [], (pair) => parseInt(pair, 16));
  if (!(await crypto.subtle.verify(algorithm, key, signature, encoder.encode(challenge)))) {
    throw new ApiError("node_replaced");
  }
  return sendRequest("POST", path, body);
}

/**
 * Posts `body` and yields the objects of the NDJSON response as they arrive.
 * @param {string} path
 * @param {object} body
 * @param {AbortSignal} [signal]
 * @returns {AsyncGenerator<any>}
 */
export async function* readStream(path, body, signal) {
  const response = await fetchResponse("POST", path, body, signal);
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  let incompleteLine = "";
  while (reader) {
    const { value, done } = await reader.read().catch(throwStopped);
    if (done) return;
    const lines = (incompleteLine + value).split("\n");
    incompleteLine = lines.pop() ?? "";
    for (const line of lines) if (line) yield JSON.parse(line);
  }
}

/**
 * Returns a URL for a media element, which cannot send the `Authorization` header.
 * @param {string} hash
 */
export function getContentUrl(hash) {
  return `/api/content/${hash}?token=${session?.content_token}`;
}

/**
 * Like `getContentUrl`, for a file that may still be arriving.
 * @param {string} hash
 */
export function getStreamUrl(hash) {
  return getContentUrl(`stream/${hash}`);
}

/**
 * Resolves to whether the node answers that it has no file with `hash`.
 * @param {string} hash
 */
export async function isContentAbsent(hash) {
  return (await fetchHeadStatus(getContentUrl(hash))) === 404;
}

/**
 * Resolves to the status of a `HEAD` request for `url`, or to `null` if the node does not answer.
 * @param {string} url
 * @param {Record<string, string>} [headers]
 */
export async function fetchHeadStatus(url, headers) {
  const options = /** @type {const} */ ({ method: "HEAD", headers, cache: "no-store" });
  return (await fetch(url, options).catch(() => null))?.status ?? null;
}

/**
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @param {AbortSignal} [signal]
 */
async function fetchResponse(method, path, body, signal) {
  const headers = new Headers();
  if (session) headers.set("Authorization", `Bearer ${session.token}`);
  if (body) headers.set("Content-Type", "application/json");
  const response = await fetch(path, {
    method,
    headers,
    body: JSON.stringify(body),
    signal,
    cache: "no-store",
    // The player saves its position while the page is closing.
    keepalive: path.startsWith("/api/playback/"),
  }).catch(throwStopped);
  if (response.ok) return response;
  if (response.status === 401 && session) logOut();
  const { reason, parameters, message } = await response.json().catch(throwStopped);
  throw new ApiError(reason, parameters, message);
}

/** @returns {never} */
function throwStopped() {
  throw new ApiError("stopped");
}
