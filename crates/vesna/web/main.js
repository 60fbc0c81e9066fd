// The entry point: redeems the login code in the URL's fragment, then shows the application.

import { IS_DEVICE, logIn, logInDevice, sendRequest } from "./lib/api.js";
import { setChildren } from "./lib/dom.js";
import { installRepeatedInputFilter } from "./lib/repeated-input.js";

function getLoginCode() {
  return new URLSearchParams(location.hash.slice(1)).get("login");
}

// Pasting a login URL into an open tab changes only the fragment, which does not load the page.
addEventListener("hashchange", () => getLoginCode() && location.reload());

installRepeatedInputFilter();

const code = getLoginCode();
if (code) history.replaceState(null, "", "/");
await (IS_DEVICE ? startDevicePage() : startOwnerPage());

async function startOwnerPage() {
  const session = await logIn(code);

  // The port, and with it `localStorage`, is by default new at every start, so the node stores the language.
  // Modules translate their text when they load, so they are imported only now.
  const startup = session && (await sendRequest("GET", "/api/startup"));
  const language = startup?.language;
  if (language) localStorage.setItem("language", language);
  const [{ LANGUAGE, saveLanguage }, { createGate }, { showApplication }, { waitForNode }] =
    await Promise.all([
      import("./lib/i18n.js"),
      import("./views/gate.js"),
      import("./views/shell.js"),
      import("./views/startup.js"),
    ]);
  document.documentElement.lang = LANGUAGE;

  if (startup) await waitForNode(startup.state).then(saveLanguage);
  if (session) showApplication(session.link);
  else setChildren(document.body, createGate("gate.locked", ["gate.lockedText", "vesna web"]));
}

async function startDevicePage() {
  const [isPaired, { LANGUAGE }, { createGate }, { showDeviceApplication }] = await Promise.all([
    logInDevice(code),
    import("./lib/i18n.js"),
    import("./views/gate.js"),
    import("./views/device-shell.js"),
  ]);
  document.documentElement.lang = LANGUAGE;
  if (isPaired) showDeviceApplication();
  else setChildren(document.body, createGate("devices.unpaired", ["devices.unpairedText"]));
}
