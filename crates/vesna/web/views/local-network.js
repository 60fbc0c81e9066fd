// Finding friends again after their addresses have changed: by a typed address, or by discovery.

import { sendRequest } from "../lib/api.js";
import { createBox, createElement, setText } from "../lib/dom.js";
import { sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { friends, status } from "../lib/resources.js";
import {
  Dialog,
  confirmAction,
  createButton,
  createField,
  createForm,
  createInput,
} from "../lib/widgets.js";

/** @import { Friend } from "../lib/api.js" */

/** @param {Friend} friend */
export function openAddressDialog({ name, typed_address }) {
  const dialog = new Dialog(translate("local.addressTitle", { name: sanitizeText(name) }));
  const address = createInput({ value: typed_address ?? "", placeholder: "192.168.1.7:20000" });
  const addresses = status.value?.addresses.join(", ") ?? "";
  dialog.show(
    createForm({
      fields: [
        createField("local.addressLabel", address, { hint: "local.addressHint" }),
        addresses && createElement("p", {}, translate("local.ownAddresses", { addresses })),
      ],
      submitLabel: "local.connect",
      async onSubmit() {
        await sendRequest("POST", "/api/friends/address", { name, address: address.value });
        dialog.close();
        friends.refresh();
      },
    }),
  );
}

export class DiscoveryCard {
  #state = createElement("p", { className: "muted", role: "status" });
  #enableButton = createButton("local.enable", () =>
    confirmAction({
      title: translate("local.heading"),
      text: "local.warning",
      submitLabel: "local.start",
      onConfirm: enableDiscovery,
    }),
  );
  #repeatButton = createButton("local.repeat", requestDiscovery);
  #disableButton = createButton("local.disable", () => setDiscoveryEnabled(false));
  element = createElement(
    "section",
    { className: "card stack", hidden: true },
    createElement("h2", {}, translate("local.heading")),
    this.#state,
    createBox("cluster", this.#enableButton, this.#repeatButton, this.#disableButton),
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    status.subscribe(({ discovery_state: state = "off", friend_count, online_friend_count }) => {
      this.element.hidden = state === "off" && online_friend_count === friend_count;
      setText(this.#state, translate(`local.${state}`));
      this.#enableButton.hidden = state !== "off" && state !== "other_network";
      this.#repeatButton.hidden = state !== "idle";
      this.#disableButton.hidden = state === "off";
    }, signal);
  }
}

/** @param {boolean} isEnabled */
function setDiscoveryEnabled(isEnabled) {
  const settings = { lan_discovery: isEnabled };
  return sendRequest("PATCH", "/api/settings", settings).finally(() => status.refresh());
}

function requestDiscovery() {
  return sendRequest("POST", "/api/friends/discover").finally(() => status.refresh());
}

/** Turning it off first erases the network on which it was turned on. */
async function enableDiscovery() {
  await setDiscoveryEnabled(false);
  await setDiscoveryEnabled(true);
  await requestDiscovery();
}
