// The page of a paired device. It has only the views that its token opens.

import { sendRequest } from "../lib/api.js";
import { createBox, createElement, setChildren } from "../lib/dom.js";
import { Resource } from "../lib/resources.js";
import { toastRegion } from "../lib/widgets.js";
import { BrowseView } from "./browse.js";
import { DownloadsView } from "./downloads.js";
import { createBrand, createGate, createLanguageSelect } from "./gate.js";
import { createRoute, startNavigation } from "./navigation.js";
import { playerElement } from "./player.js";
import { SearchView } from "./search.js";

/** How long the page may still display titles after a lock, a wipe or the end of its access. */
const CHECK_INTERVAL_MS = 3000;

/** The response has at most five downloads. */
function checkNodeAnswers() {
  return sendRequest("GET", "/api/playback").then(
    () => true,
    () => false,
  );
}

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
  new Resource(checkNodeAnswers, () => CHECK_INTERVAL_MS).subscribe((isAnswering) => {
    shell.hidden = !isAnswering;
    closedScreen.hidden = isAnswering;
  });
  startNavigation(routes, main, search);
}
