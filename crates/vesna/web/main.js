// The entry point: redeems the login code in the URL's fragment, then shows the application.

import { logIn } from "./lib/api.js";
import { setChildren } from "./lib/dom.js";
import { LANGUAGE } from "./lib/i18n.js";
import { createGate } from "./views/gate.js";
import { showApplication } from "./views/shell.js";

function getLoginCode() {
  return new URLSearchParams(location.hash.slice(1)).get("login");
}

document.documentElement.lang = LANGUAGE;

// Pasting a login URL into an open tab changes only the fragment, which does not load the page.
addEventListener("hashchange", () => getLoginCode() && location.reload());

const code = getLoginCode();
if (code) history.replaceState(null, "", "/");
const session = await logIn(code);
if (session) showApplication(session.link);
else setChildren(document.body, createGate("gate.locked", ["gate.lockedText", "vesna web"]));
