// Navigation, the connection summary and the player, around the current view.
//
// The URL's fragment names the view and nothing else, because the browser records it.

import { createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { translate } from "../lib/i18n.js";
import { createIcon } from "../lib/icons.js";
import { status } from "../lib/resources.js";
import { toastRegion } from "../lib/widgets.js";
import { createDepositAlerts } from "./deposits/alerts.js";
import { DownloadsView } from "./downloads.js";
import { createAlerts } from "./entries.js";
import { createNewEpisodeCount } from "./follows.js";
import { FriendsView } from "./friends.js";
import { createBrand, createGate } from "./gate.js";
import { LibraryView } from "./library.js";
import { pausePlayer, playerElement } from "./player.js";
import { SearchView } from "./search.js";
import { SettingsView } from "./settings.js";
import { createTrafficGraph } from "./traffic.js";

/** @param {string | null | undefined} link A `vesna:` link to show in the search view. */
export function showApplication(link) {
  const search = new SearchView();
  const downloadCount = createElement("span", { className: "count", hidden: true });
  const routes = [
    createRoute("search", search),
    createRoute("downloads", new DownloadsView()),
    createRoute("library", new LibraryView()),
    createRoute("friends", new FriendsView()),
    createRoute("settings", new SettingsView()),
  ];
  routes[0].anchor.append(createNewEpisodeCount((link) => search.submitText(link)));
  routes[1].anchor.append(downloadCount);
  const connection = createElement("a", { className: "connection", href: "#friends" });
  const alerts = createAlerts();
  const depositAlerts = createDepositAlerts();
  const main = createElement("main", { tabIndex: -1 });
  const shell = createBox(
    "shell",
    createElement(
      "header",
      { className: "sidebar" },
      createBrand(),
      createElement("nav", {}, ...routes.map(({ anchor }) => anchor)),
      connection,
      createTrafficGraph(),
    ),
    main,
    createElement("footer", {}, toastRegion, playerElement),
  );
  const stoppedScreen = createGate("gate.stopped", ["gate.stoppedText", "vesna start"]);
  stoppedScreen.hidden = true;
  setChildren(document.body, shell, stoppedScreen);

  status.subscribe(({ friend_count, online_friend_count: count, active_download_count }) => {
    shell.hidden = status.isStale;
    stoppedScreen.hidden = !status.isStale;
    if (status.isStale) {
      const dialog = document.querySelector("dialog");
      if (!dialog?.classList.contains("persistent")) dialog?.close();
      pausePlayer();
    }
    const summary = translate("connection.online", { count, total: friend_count });
    setText(connection, friend_count > 0 ? summary : translate("friends.none"));
    connection.classList.toggle("online", count > 0);
    setText(downloadCount, active_download_count > 99 ? "99+" : String(active_download_count));
    downloadCount.hidden = active_download_count === 0;
  });

  let activation = new AbortController();
  function showCurrentView() {
    const current = routes.find(({ anchor }) => anchor.hash === location.hash) ?? routes[0];
    for (const route of routes) route.anchor.ariaCurrent = route === current ? "page" : null;
    activation.abort();
    activation = new AbortController();
    setChildren(main, alerts, depositAlerts, current.view.element);
    current.view.activate(activation.signal);
    scrollTo(0, 0);
    if (current.view === search) search.focusInput();
    else main.focus({ preventScroll: true });
  }
  addEventListener("hashchange", showCurrentView);
  showCurrentView();

  addEventListener("keydown", (event) => {
    // `code` is the same key on a Russian layout, where it types a full stop.
    if (event.key !== "/" && event.code !== "Slash") return;
    if (document.activeElement?.closest("input:not([type=range]), textarea, dialog")) return;
    event.preventDefault();
    location.hash = "search";
    search.focusInput();
  });
  if (link) void search.submitText(link);
}

/**
 * @param {"search" | "downloads" | "library" | "friends" | "settings"} name
 * @param {{ element: HTMLElement, activate: (signal: AbortSignal) => void }} view `signal` is
 *   aborted when the user leaves the view.
 */
function createRoute(name, view) {
  const icon = createIcon(name === "downloads" ? "download" : name);
  const label = createElement("span", {}, translate(`nav.${name}`));
  return { view, anchor: createElement("a", { href: `#${name}` }, icon, label) };
}
