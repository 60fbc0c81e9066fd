// Switches between the views.
//
// The URL's fragment names the view and nothing else, because the browser records it.

import { createElement, setChildren } from "../lib/dom.js";
import { translate } from "../lib/i18n.js";
import { createIcon } from "../lib/icons.js";

/**
 * Shows in `main` the view that the URL names, now and after each change.
 * @param {ReturnType<typeof createRoute>[]} routes
 * @param {HTMLElement} main
 * @param {import("./search.js").SearchView} search
 * @param {...HTMLElement} banners Displayed above every view.
 */
export function startNavigation(routes, main, search, ...banners) {
  let activation = new AbortController();
  function showCurrentView() {
    const current = routes.find(({ anchor }) => anchor.hash === location.hash) ?? routes[0];
    for (const route of routes) route.anchor.ariaCurrent = route === current ? "page" : null;
    activation.abort();
    activation = new AbortController();
    setChildren(main, ...banners, current.view.element);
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
}

/**
 * @param {"search" | "browse" | "downloads" | "library" | "friends" | "settings"} name
 * @param {{ element: HTMLElement, activate: (signal: AbortSignal) => void }} view `signal` is
 *   aborted when the user leaves the view.
 */
export function createRoute(name, view) {
  const icon = createIcon(name === "downloads" ? "download" : name);
  const label = createElement("span", {}, translate(`nav.${name}`));
  return { view, anchor: createElement("a", { href: `#${name}` }, icon, label) };
}
