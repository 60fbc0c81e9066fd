// The friend list, which says why a friend is not connected and what to try.

import { sendRequest } from "../lib/api.js";
import { KeyedList, createBox, createElement, setText } from "../lib/dom.js";
import { sanitizeText } from "../lib/format.js";
import { translate, translateCode } from "../lib/i18n.js";
import { friends, status } from "../lib/resources.js";
import {
  confirmAction,
  createEmptyState,
  createIconButton,
  createRowElement,
  createViewHeader,
} from "../lib/widgets.js";
import { createInviteButtons, openSafetyDialog } from "./invite.js";

/** @import { Friend } from "../lib/api.js" */
/** @import { Row } from "../lib/dom.js" */

/** The lower end of the number of friends that the network is designed for. */
const RECOMMENDED_FRIEND_COUNT = 6;

export class FriendsView {
  #list = new KeyedList(({ name }) => name, createFriendRow);
  #empty = createEmptyState("friends", "friends.none", "guide.friendText");
  #advice = createElement("p", { className: "muted" }, translate("friends.advice"));
  element = createBox(
    "stack",
    createViewHeader("nav.friends", ...createInviteButtons()),
    this.#list.element,
    this.#advice,
    this.#empty,
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    this.#empty.hidden = this.#advice.hidden = true;
    friends.subscribe((list) => {
      this.#list.setItems(list);
      this.#empty.hidden = list.length > 0;
      this.#advice.hidden = list.length === 0 || list.length >= RECOMMENDED_FRIEND_COUNT;
    }, signal);
  }
}

/**
 * @param {Friend} initial
 * @returns {Row<Friend>}
 */
function createFriendRow(initial) {
  let current = initial;
  const name = sanitizeText(initial.name);
  const avatar = createElement("div", { className: "badge avatar", ariaHidden: "true" });
  setText(avatar, [...name][0].toUpperCase());
  const state = createElement("p", { className: "muted" });
  const safetyButton = createIconButton("safety.title", "shield", () => openSafetyDialog(current));
  const removeButton = createIconButton("friends.remove", "close", () =>
    confirmAction({
      title: translate("friends.removeTitle", { name }),
      text: current.safety_number ? "friends.removeText" : "friends.revokeText",
      submitLabel: "friends.remove",
      async onConfirm() {
        await sendRequest("POST", "/api/friends/remove", { name: current.name });
        friends.refresh();
        status.refresh();
      },
    }),
  );
  const lines = [createElement("p", { className: "row-title" }, name), state];
  return {
    element: createRowElement(avatar, lines, [safetyButton, removeButton]),
    update(friend) {
      current = friend;
      avatar.classList.toggle("online", friend.online);
      setText(
        state,
        friend.online ? translate("friends.online") : translateCode("friend", friend.problem),
      );
      safetyButton.hidden = !friend.safety_number;
    },
  };
}
