// One collection's files, the newest first, before any of them is downloaded.

import { ApiError, IS_DEVICE, sendRequest } from "../lib/api.js";
import { KeyedList, createBox, createElement, setChildren } from "../lib/dom.js";
import { formatPercent, formatSize, sanitizeClaim } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { Pager } from "../lib/pager.js";
import { downloads } from "../lib/resources.js";
import {
  createButton,
  createIconButton,
  createNotice,
  createRowElement,
  describeError,
  setButtonLabel,
} from "../lib/widgets.js";
import { openCatalog } from "./browse/catalogs.js";
import { shortenTitle } from "./downloads/row.js";
import { showDownload } from "./downloads/show.js";
import { COLLECTION_SUFFIX, copyLink } from "./file.js";
import { follows } from "./follows.js";
import { createNote, createPublisherMark } from "./notes.js";
import { describePlayback } from "./playback.js";
import { isPlayable, playFile } from "./player.js";

/** @import { Download } from "../lib/api.js" */
/** @import { Row } from "../lib/dom.js" */
/** @import { MessageKey } from "../lib/i18n.js" */
/** @import { IconName } from "../lib/icons.js" */

/**
 * @typedef {object} ListedFile
 * @property {string} path
 * @property {string} link
 * @property {string} name
 * @property {string} hash
 * @property {number} size
 * @property {boolean} is_new
 * @property {boolean} is_retracted
 */
/**
 * @typedef {object} Listing
 * @property {string} title
 * @property {string} hash
 * @property {string | null} stable_link
 * @property {string | null} publisher_key
 * @property {string | null} publisher
 * @property {"current" | "superseded" | "revoked"} edition_status
 * @property {boolean} is_unchecked
 * @property {boolean} is_followed
 * @property {ListedFile[]} files
 */
/** @typedef {{ file: ListedFile, download?: Download }} Episode */

const MEMBER_POLL_INTERVAL_MS = 500;

class EditionPanel {
  /** @type {Listing | undefined} */
  #listing;
  #controller = new AbortController();
  /**
   * The request for the shown edition, until its list arrives.
   * @type {number | undefined}
   */
  #requestId;
  #heading = createBox("row-lines");
  #followButton = createButton("edition.follow", () => this.#toggleFollow());
  #followHint = createElement("p", { className: "muted" }, translate("edition.followHint"));
  #copyButton = createIconButton("file.copyLink", "link", () =>
    copyLink(this.#listing?.stable_link ?? ""),
  );
  #newButton = createButton(
    "edition.downloadNew",
    () => this.#downloadFiles(this.#listNewFiles()),
    { icon: "download", variant: "primary" },
  );
  #actions = createBox(
    "cluster",
    this.#newButton,
    createButton("edition.downloadAll", () => this.#downloadFiles("all"), { icon: "download" }),
    this.#followButton,
    this.#copyButton,
  );
  #progress = createBox(
    "cluster",
    createBox("spinner"),
    createElement("p", { role: "status" }, translate("edition.searching")),
  );
  #alert = createElement("div", { className: "error", role: "alert" });
  #list = new KeyedList(
    (/** @type {Episode} */ { file }) => file.hash + file.path,
    (episode) => this.#createRow(episode),
  );
  #pager = new Pager(() => this.#renderFiles());
  element = createElement("section", { className: "stack edition", hidden: true });

  /**
   * Shows the collection that `link` names. Its new files then count as seen.
   * @param {string} link
   */
  async open(link) {
    this.close();
    const { signal } = this.#controller;
    setChildren(this.#alert);
    setChildren(this.element, this.#progress, this.#alert);
    this.element.hidden = this.#progress.hidden = false;
    this.element.scrollIntoView({ block: "nearest" });
    this.#pager.offset = 0;
    downloads.subscribe((list) => this.#handleDownloads(list), signal);
    // The stored edition of a followed link appears at once, and the search takes 8 s.
    const isStored = follows.value?.some((follow) => follow.link === link && follow.file_count > 0);
    await this.#loadListing(link, isStored ? ["follows", "collections"] : ["collections"]);
  }

  /**
   * @param {string} link
   * @param {("follows" | "collections")[]} sources
   */
  async #loadListing(link, sources) {
    const { signal } = this.#controller;
    try {
      for (const source of sources) {
        const listing = await sendRequest("POST", `/api/${source}/show`, { link });
        if (signal.aborted) return;
        await this.#showListing(listing);
      }
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof ApiError && error.reason === "unexpected_catalog") {
        this.close();
        return openCatalog(link);
      }
      // What was stored must not stay on the screen as verified after a revocation.
      setChildren(this.element, this.#alert);
      setChildren(this.#alert, ...describeError(error));
      follows.refresh();
    }
    if (!signal.aborted) this.#progress.hidden = true;
  }

  close() {
    this.#controller.abort();
    this.#controller = new AbortController();
    this.#listing = undefined;
    this.#requestId = undefined;
    this.element.hidden = true;
    setChildren(this.element);
  }

  /** @param {Listing} listing */
  async #showListing(listing) {
    const { title, publisher, publisher_key, edition_status, stable_link: link, files } = listing;
    const hasUnseenFile = files.some((file) => file.is_new);
    const newHashes = new Set(this.#listing?.files.map((file) => file.is_new && file.hash));
    for (const file of files) file.is_new ||= newHashes.has(file.hash) && !file.is_retracted;
    if (!this.#listing) {
      this.element.prepend(this.#heading, this.#actions, this.#followHint);
      this.element.append(this.#list.element, this.#pager.element);
    }
    this.#listing = listing;

    const isCurrent = edition_status === "current";
    const listed = files.filter((file) => !isCurrent || !file.is_retracted);
    const signature = publisher_key ? "search.unknownKey" : "search.unsigned";
    const facts = [
      translate("library.files", { count: listed.length }),
      formatSize(listed.reduce((sum, { size }) => sum + size, 0)),
      isCurrent &&
        !publisher &&
        translate(listing.is_unchecked ? "downloads.unchecked" : signature),
    ];
    const notice = !isCurrent && createNotice(translate(`edition.${edition_status}`));
    if (notice && link && edition_status === "superseded") {
      notice.append(createButton("edition.openNewest", () => this.open(link)));
    }
    setChildren(
      this.#heading,
      publisher && createPublisherMark(publisher),
      createElement("h2", {}, sanitizeClaim(title)),
      createElement("p", { className: "muted" }, facts.filter(Boolean).join(" · ")),
      notice,
    );
    this.#newButton.hidden = this.#listNewFiles().length === 0;
    this.#copyButton.hidden = !link;
    this.#followButton.hidden = this.#followHint.hidden =
      IS_DEVICE || !link || edition_status === "revoked";
    this.#renderFollowButton();
    this.#renderFiles();
    if (hasUnseenFile) await sendRequest("POST", "/api/follows/seen", { link });
    follows.refresh();
  }

  #listNewFiles() {
    return this.#listing?.files.filter((file) => file.is_new) ?? [];
  }

  #renderFollowButton() {
    if (this.#listing?.is_followed) setButtonLabel(this.#followButton, "edition.unfollow", "check");
    else setButtonLabel(this.#followButton, "edition.follow", "plus");
  }

  #renderFiles() {
    const present = downloads.value?.filter(
      ({ state }) => !["missing", "cancelled"].includes(state),
    );
    const downloadsByHash = new Map(present?.map((download) => [download.hash, download]));
    const files = this.#pager.selectPage(this.#listing?.files ?? []);
    this.#list.setItems(files.map((file) => ({ file, download: downloadsByHash.get(file.hash) })));
  }

  async #toggleFollow() {
    const listing = this.#listing;
    if (!listing) return;
    const action = listing.is_followed ? "remove" : "add";
    this.#progress.hidden = listing.is_followed;
    try {
      await sendRequest("POST", `/api/follows/${action}`, { link: listing.stable_link });
    } finally {
      if (listing === this.#listing) this.#progress.hidden = true;
    }
    listing.is_followed = !listing.is_followed;
    this.#renderFollowButton();
    follows.refresh();
  }

  /**
   * Downloads files of the edition that is shown, or of its successor if nobody provides it.
   * @param {"all" | ListedFile[]} files
   */
  async #downloadFiles(files) {
    const shown = this.#listing;
    if (!shown) return;
    const counts = new Map();
    for (const { hash } of shown.files) counts.set(hash, (counts.get(hash) ?? 0) + 1);
    // The successor may have other content under a path. A hash selects every copy of its file.
    const toMember = (/** @type {ListedFile} */ { hash, path }) =>
      counts.get(hash) === 1 ? hash : path;
    const { id } = await sendRequest("POST", "/api/downloads", {
      hash: shown.hash,
      name: shown.title + COLLECTION_SUFFIX,
      members: files === "all" ? files : files.map(toMember),
      stable_link: shown.edition_status === "current" ? shown.stable_link : null,
    });
    if (shown === this.#listing) this.#requestId = id;
    downloads.refresh();
    return id;
  }

  /**
   * Shows the successor of the edition, if the request has had to take that.
   * @param {Download[]} list
   */
  #handleDownloads(list) {
    this.#renderFiles();
    const opened = list.find(({ id, collection }) => id === this.#requestId && collection);
    if (!opened) return;
    this.#requestId = undefined;
    const link = this.#listing?.stable_link;
    if (link && opened.hash !== this.#listing?.hash) void this.#loadListing(link, ["collections"]);
  }

  /**
   * @param {Episode} episode
   * @returns {{ label: MessageKey, icon: IconName, run: () => unknown }}
   */
  #selectAction({ file, download }) {
    if (download) {
      return { label: "search.show", icon: "next", run: () => showDownload(download) };
    }
    return {
      label: "search.download",
      icon: "download",
      run: () => this.#downloadFiles([file]),
    };
  }

  /**
   * A file without a download is requested from its collection, so that it is saved with the others.
   * @param {Episode} episode
   */
  #playEpisode({ file, download }) {
    if (download) return playFile(download);
    playFile(file, async (signal) => {
      const id = await this.#downloadFiles([file]);
      await waitForMember(id, file.hash, signal);
    });
  }

  /**
   * @param {Episode} initial
   * @returns {Row<Episode>}
   */
  #createRow(initial) {
    let current = initial;
    const lines = createBox("row-lines");
    const button = createButton("search.download", () => this.#selectAction(current).run(), {
      icon: "download",
    });
    const playButton = createButton("player.play", () => this.#playEpisode(current), {
      icon: "play",
    });
    const copyButton = createIconButton("file.copyLink", "link", () => copyLink(current.file.link));
    return {
      element: createRowElement(null, [lines], [playButton, button, copyButton]),
      update: (episode) => {
        current = episode;
        const { file, download } = episode;
        const percent = formatPercent((download?.verified_bytes ?? 0) / (file.size || 1));
        const facts = [
          formatSize(file.size),
          download?.state === "running" && percent,
          download?.state === "completed" && translate("search.state.completed"),
          describePlayback(download),
        ];
        setChildren(
          lines,
          createElement(
            "p",
            { className: "row-title unclamped" },
            shortenTitle(sanitizeClaim(file.path)),
          ),
          createElement("p", { className: "muted" }, facts.filter(Boolean).join(" · ")),
          file.is_new && createNote("new", translate("edition.new")),
          file.is_retracted && createNote("warning", translate("edition.retracted")),
        );
        const { label, icon } = this.#selectAction(episode);
        setButtonLabel(button, label, icon);
        button.hidden = file.is_retracted && !download;
        playButton.hidden = button.hidden || !isPlayable(file);
      },
    };
  }
}

/**
 * Resolves when the collection `id` has a download of `hash`, or `signal` is aborted. Rejects if the
 * collection has ended or is opened without it, as a successor of the shown edition may be.
 * @param {number | undefined} id
 * @param {string} hash
 * @param {AbortSignal} signal
 */
async function waitForMember(id, hash, signal) {
  while (!signal.aborted) {
    /** @type {{ downloads: Download[] }} */
    const { downloads: list } = await sendRequest("GET", "/api/downloads");
    if (list.some((download) => download.hash === hash && download.member_of)) return;
    const request = list.find((download) => download.id === id);
    if (request?.state !== "running" || request.collection) throw new ApiError("stream_absent");
    await new Promise((resolve) => setTimeout(resolve, MEMBER_POLL_INTERVAL_MS));
  }
}

export const editionPanel = new EditionPanel();
