// Fixed API responses that show every kind of row.

import { createHash } from "node:crypto";
import { createWave } from "./network.js";

const NO_TAGS = { title: "", artist: "", album: "", date: "", duration_s: 0 };
const CLAIMS = { directory: "", rank: "exact", other_names: [], source_count: 1, is_held: false };

export function createHit(number, name, fields) {
  const hash = createHash("sha256").update(String(number)).digest("hex");
  return { hash, name, size: 1, ...NO_TAGS, ...CLAIMS, ...fields };
}

export const HITS = [
  ["Интервью с Ивановым, часть 1.mp3", 43, 5, "Голоса города", "Радио Весна", "1989"],
  ["Интервью с Ивановым, часть 2.mp3", 51, 3, "Голоса города", "Радио Весна", "1989"],
  ["Interview with the lighthouse keeper.ogg", 27, 2, "Night Shift", "Vesna Radio", "1994-03-12"],
  ["1991-08-20_evening_interview_uncut.flac", 118, 1],
  ["Intervju s učiteljicom iz Sombora.opus", 12, 1, "Pisma", "Radio Proljeće", "2003"],
  ["Interview transcripts.pdf", 6, 1],
].map(([name, megabytes, source_count, album = "", artist = "", date = ""], index) => {
  const duration_s = name.endsWith(".pdf") ? 0 : megabytes * 61;
  const size = megabytes * 1_011_000;
  return createHit(index, name, { size, duration_s, source_count, album, artist, date });
});

const DOWNLOADS = [
  [HITS[0], 1, { state: "completed", path: `/home/anna/Downloads/Vesna/${HITS[0].name}` }],
  [HITS[1], 0.62, { bytes_per_s: 640_000, remaining_s: 31 }],
  [createHit(10, "Evening concert.flac", { size: 412e6 }), 0.27, { stall: "link_down" }],
  [createHit(11, "Новости 1993-10-04.mp3", { size: 18e6 }), 0.45, { state: "paused" }],
  [createHit(12, null, { size: null }), 0, { stall: "not_found" }],
].map(([{ hash, name, size }, fraction, fields], id) => ({
  ...{ id, hash, name, size, verified_bytes: size * fraction, state: "running", path: null },
  ...{ bytes_per_s: 0, remaining_s: null, stall: null, failure: null, ...fields },
}));

const FRIENDS = [
  ["Boris", null],
  ["Галя", null],
  ["Misha from the archive", "no_response"],
  ["Оля", "invite_pending"],
].map(([name, problem], index) => {
  const safety_number = problem === "invite_pending" ? null : "01234 ".repeat(8).trim();
  const online = problem === null;
  return {
    ...{ name, online, problem, safety_number, is_verified: index === 0, is_duplicated: false },
    ...{ is_entry: index % 2 === 0, is_active_entry: index === 0, can_be_entry: online || null },
    uplink_kbit: online ? 2400 + 38_000 * index : null,
    invite_expires_at_unix_s: safety_number ? null : 1_800_000_000,
  };
});

const SAMPLES = Array.from({ length: 120 }, (_, second) => ({
  received_bytes: 110_000 + 20_000 * Math.sin(second) + (second > 65 ? 560_000 : 0),
  sent_bytes: 190_000 + 60_000 * Math.sin(second / 9) + 20_000 * Math.cos(second),
}));

/** Replaces the responses that describe the network. Every search returns `hits`. */
export async function mockApi(page, hits) {
  const responses = {
    downloads: { downloads: DOWNLOADS },
    friends: { friends: FRIENDS },
    entries: { suggestion: FRIENDS[1] },
    traffic: { samples: SAMPLES },
    shares: {
      shares: [
        {
          path: "/home/anna/Radio",
          file_count: 6,
          size: 26e7,
          directory_names: true,
          omitted: { changed: 1, not_recording: 12 },
        },
      ],
      revision: 1,
    },
    collections: { collections: [] },
    "library?*": {
      total_count: HITS.length,
      files: HITS.map((hit) => ({
        ...hit,
        path: `/home/anna/Radio/${hit.name}`,
        offer: { kind: "by_name" },
      })),
    },
  };
  for (const [path, json] of Object.entries(responses)) {
    await page.route(`**/api/${path}`, (route) => route.fulfill({ json }));
  }
  await page.route("**/api/status", (route) => {
    const json = {
      ...{ version: "0.2.0", listen: "[::]:21480", addresses: ["192.0.2.7:21480"] },
      ...{ friend_count: 3, online_friend_count: 2, active_download_count: 2 },
      ...{ shared_file_count: 6, sent_bytes: 81e7, received_bytes: 124e7 },
      ...{ entry_count: 2, entry_vacancy_count: 0, active_entry: "Boris", held_friend_count: 0 },
      ...{ online_entry_count: 1, unverified_entries: [], duplicated_friends: [] },
      filtered_friends: [],
      ...{ month_bytes: 41e9, quota_state: "available" },
      listen_state: "udp_and_tcp",
      port_mapping: { state: "disabled" },
    };
    return route.fulfill({ json });
  });
  const progress = { state: "complete", is_final: true, can_continue: false, suggestions: [] };
  const order = hits.map(({ hash }) => ({ hash, gap: null, is_in_download_all: true }));
  const lines = [...hits, { ...progress, order }]
    .map((update) => `${JSON.stringify(update)}\n`)
    .join("");
  await page.route("**/api/search", (route) => route.fulfill({ body: lines }));
  await page.route("**/api/playback", (route) => route.fulfill({ json: { downloads: [] } }));
  await page.route("**/api/content/**", (route) => route.fulfill({ body: createWave(600) }));
}
