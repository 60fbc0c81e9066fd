// What a volunteer with a fast line or a mirror can do for the network. It names nobody.

import { createElement, setText } from "../lib/dom.js";
import { translate } from "../lib/i18n.js";
import { status } from "../lib/resources.js";
import { createActionRow, createButton } from "../lib/widgets.js";
import { mirror } from "./mirror.js";
import { autostart, setAutostart } from "./startup.js";

export class AdviceCard {
  #fastFriends = createElement("p", {});
  #stayOnline = createElement("p", {}, translate("advice.stayOnline"));
  #startAtLogin = createActionRow(
    createButton("advice.startAtLogin", () => setAutostart(true)),
    "startup.atLoginHint",
  );
  element = createElement(
    "section",
    { className: "card stack", hidden: true },
    createElement("h2", {}, translate("advice.title")),
    this.#fastFriends,
    this.#stayOnline,
    this.#startAtLogin,
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    for (const resource of [status, mirror, autostart]) {
      resource.subscribe(() => this.#updateAdvice(), signal);
    }
  }

  #updateAdvice() {
    const isMirror = Boolean(mirror.value?.quota_bytes);
    const count = status.value?.fast_friend_count ?? 0;
    setText(this.#fastFriends, translate("advice.fastFriends", { count }));
    this.#fastFriends.hidden = !status.value?.needs_fast_friends;
    this.#stayOnline.hidden = !isMirror;
    const { is_enabled = true, has_service = false } = autostart.value ?? {};
    this.#startAtLogin.hidden = !isMirror || is_enabled || has_service;
    this.element.hidden = this.#fastFriends.hidden && !isMirror;
  }
}
