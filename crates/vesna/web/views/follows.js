// The followed links, and the notice of their new episodes.

import { sendRequest } from "../lib/api.js";
import { KeyedList, createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { formatDate, sanitizeClaim } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { Resource, status } from "../lib/resources.js";
import {
  Dialog,
  createButton,
  createField,
  createForm,
  createIconButton,
  createNotice,
  createRowElement,
  showToast,
} from "../lib/widgets.js";
import { createNote, createPublisherMark } from "./notes.js";

/** @import { Row } from "../lib/dom.js" */

/**
 * @typedef {object} Follow
 * @property {string} link
 * @property {string} title
 * @property {string | null} publisher
 * @property {boolean} is_revoked
 * @property {number} file_count
 * @property {{ hash: string }[]} new_files
 * @property {number | null} checked_unix_s
 * @property {number | null} updated_unix_s
 * @property {number} keep_count
 * @property {boolean} is_keep_stopped
 */

/** New episodes appear sooner, through the status's count of them. */
const POLL_INTERVAL_MS = 300_000;

const KEEP_COUNTS = [0, 1, 3, 5, 10, 20];

export const follows = new Resource(
  /** @returns {Promise<Follow[]>} */
  async () => (await sendRequest("GET", "/api/follows")).follows,
  () => POLL_INTERVAL_MS,
);

/**
 * Returns the count of new episodes for the navigation, and announces each increase.
 * @param {(link: string) => unknown} openLink Gets the link of the only programme that has new
 *   episodes, or else an empty text, for the list of all.
 */
export function createNewEpisodeCount(openLink) {
  const onclick = () => {
    const updated = follows.value?.filter(({ new_files }) => new_files.length > 0) ?? [];
    openLink(updated.length === 1 ? updated[0].link : "");
  };
  const element = createElement("span", { className: "count", hidden: true, onclick });
  /** @type {Set<string>} */
  const announcedHashes = new Set();
  let count = 0;
  document.addEventListener("visibilitychange", expediteFollows);
  expediteFollows();
  status.subscribe(({ new_episode_count }) => new_episode_count !== count && follows.refresh());
  follows.subscribe((list) => {
    count = list.reduce((sum, { new_files }) => sum + new_files.length, 0);
    setText(element, count > 99 ? "99+" : String(count));
    element.hidden = count === 0;
    for (const { title, new_files } of list) {
      if (new_files.every(({ hash }) => announcedHashes.has(hash))) continue;
      for (const { hash } of new_files) announcedHashes.add(hash);
      showToast(translate("follows.notice", { title: sanitizeClaim(title) }));
    }
  });
  return element;
}

/** Has the node look for new episodes within minutes, if the user is looking at the page. */
function expediteFollows() {
  // The regular polls remain after a failure.
  if (!document.hidden) sendRequest("POST", "/api/follows/expedite").catch(() => {});
}

/** @param {Follow} follow */
function openKeepDialog({ link, title, keep_count }) {
  const counts = [...new Set([...KEEP_COUNTS, keep_count])].sort((left, right) => left - right);
  const options = counts.map((count) =>
    createElement(
      "option",
      { value: String(count), selected: count === keep_count },
      count === 0 ? translate("follows.keepNone") : String(count),
    ),
  );
  const select = createElement("select", {}, ...options);
  const dialog = new Dialog(translate("follows.keep"));
  dialog.show(
    createForm({
      fields: [
        createElement("p", { className: "row-title" }, sanitizeClaim(title)),
        createField("follows.keepCount", select, { hint: "follows.keepHint" }),
        createNotice(translate("follows.keepWarning")),
      ],
      submitLabel: "follows.keepSave",
      onSubmit: async () => {
        await sendRequest("POST", "/api/follows/keep", { link, keep_count: Number(select.value) });
        dialog.close();
        follows.refresh();
      },
      onCancel: () => dialog.close(),
    }),
  );
}

/** @param {(link: string) => unknown} openLink */
export function createFollowSection(openLink) {
  const list = new KeyedList(
    (/** @type {Follow} */ { link }) => link,
    (follow) => createFollowRow(follow, openLink),
  );
  const refresh = () =>
    sendRequest("POST", "/api/follows/refresh", {}).then(() => follows.refresh());
  const content = createBox(
    "stack",
    createBox(
      "cluster spread",
      createElement("h2", {}, translate("follows.heading")),
      createButton("follows.refresh", refresh, { icon: "retry" }),
    ),
    list.element,
  );
  const section = createElement("section", { className: "follows" });
  follows.subscribe((items) => {
    list.setItems(items);
    if (items.length === 0) content.remove();
    else if (!section.hasChildNodes()) section.append(content);
  });
  return section;
}

/**
 * @param {Follow} initial
 * @param {(link: string) => unknown} openLink
 * @returns {Row<Follow>}
 */
function createFollowRow(initial, openLink) {
  const { link } = initial;
  let current = initial;
  const keepButton = createButton("follows.keep", () => openKeepDialog(current), {
    icon: "download",
  });
  const lines = createBox("row-lines");
  const actions = [
    createButton("edition.open", () => openLink(link), { icon: "collection" }),
    keepButton,
    createIconButton("edition.unfollow", "close", () =>
      sendRequest("POST", "/api/follows/remove", { link }).then(() => follows.refresh()),
    ),
  ];
  return {
    element: createRowElement(null, [lines], actions),
    update(follow) {
      current = follow;
      keepButton.hidden = !follow.publisher && follow.keep_count === 0;
      const count = follow.new_files.length;
      setChildren(
        lines,
        follow.publisher && createPublisherMark(follow.publisher),
        createElement("p", { className: "row-title" }, sanitizeClaim(follow.title)),
        count > 0 && createNote("new", translate("follows.new", { count })),
        follow.is_revoked
          ? createNote("warning", translate("edition.revoked"))
          : createElement("p", { className: "muted" }, describeFollow(follow)),
        follow.is_keep_stopped && createNote("warning", translate("follows.keepStopped")),
      );
    },
  };
}

/** @param {Follow} follow */
function describeFollow({
  file_count,
  checked_unix_s,
  updated_unix_s,
  keep_count,
  is_keep_stopped,
}) {
  if (updated_unix_s === null) return translate("follows.unanswered");
  return [
    translate("library.files", { count: file_count }),
    translate("follows.updated", { date: formatDate(updated_unix_s) }),
    checked_unix_s !== null && translate("follows.checked", { date: formatDate(checked_unix_s) }),
    keep_count > 0 && !is_keep_stopped && translate("follows.keeping", { count: keep_count }),
  ]
    .filter(Boolean)
    .join(" · ");
}
