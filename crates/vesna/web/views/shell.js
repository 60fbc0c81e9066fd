// Navigation, the connection summary and the player, around the current view.

import { createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { translate } from "../lib/i18n.js";
import { status } from "../lib/resources.js";
import { toastRegion } from "../lib/widgets.js";
import { BrowseView } from "./browse.js";
import { createCatalogAlert } from "./catalog-review.js";
import { createDepositAlerts } from "./deposits/alerts.js";
import { DownloadsView } from "./downloads.js";
import { createAlerts } from "./entries.js";
import { createNewEpisodeCount } from "./follows.js";
import { FriendsView } from "./friends.js";
import { createBrand, createGate } from "./gate.js";
import { LibraryView } from "./library.js";
import { createRoute, startNavigation } from "./navigation.js";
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
    createRoute("browse", new BrowseView()),
    createRoute("downloads", new DownloadsView()),
    createRoute("library", new LibraryView()),
    createRoute("friends", new FriendsView()),
    createRoute("settings", new SettingsView()),
  ];
  routes[0].anchor.append(createNewEpisodeCount((link) => search.submitText(link)));
  routes[2].anchor.append(downloadCount);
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

  startNavigation(routes, main, search, alerts, depositAlerts, createCatalogAlert());
  if (link) void search.showLink(link);
}
