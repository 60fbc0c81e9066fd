// The page of a paired device. It has only the views that its token opens.

import { createBox, createElement, setChildren } from "../lib/dom.js";
import { downloads } from "../lib/resources.js";
import { toastRegion } from "../lib/widgets.js";
import { BrowseView } from "./browse.js";
import { DownloadsView } from "./downloads.js";
import { createBrand, createGate, createLanguageSelect } from "./gate.js";
import { createRoute, startNavigation } from "./navigation.js";
import { playerElement } from "./player.js";
import { SearchView } from "./search.js";

export function showDeviceApplication() {
  const search = new SearchView();
  const routes = [
    createRoute("search", search),
    createRoute("browse", new BrowseView()),
    createRoute("downloads", new DownloadsView()),
  ];
  const main = createElement("main", { tabIndex: -1 });
  const shell = createBox(
    "shell",
    createElement(
      "header",
      { className: "sidebar" },
      createBrand(),
      createElement("nav", {}, ...routes.map(({ anchor }) => anchor)),
      createLanguageSelect(),
    ),
    main,
    createElement("footer", {}, toastRegion, playerElement),
  );
  const closedScreen = createGate("devices.closed", ["devices.closedText"]);
  closedScreen.hidden = true;
  setChildren(document.body, shell, closedScreen);
  downloads.subscribe(() => {
    shell.hidden = downloads.isStale;
    closedScreen.hidden = !downloads.isStale;
  });
  startNavigation(routes, main, search);
}
