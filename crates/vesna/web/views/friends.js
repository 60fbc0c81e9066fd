// The friend list, which says why a friend is not connected and what to try.

import { sendRequest } from "../lib/api.js";
import { KeyedList, createBox, createElement, setChildren, setText } from "../lib/dom.js";
import { sanitizeText } from "../lib/format.js";
import { translate, translateCode } from "../lib/i18n.js";
import { friends, status } from "../lib/resources.js";
import {
  confirmAction,
  createButton,
  createEmptyState,
  createIconButton,
  createRowElement,
  createViewHeader,
  setButtonLabel,
} from "../lib/widgets.js";
import { AdviceCard } from "./advice.js";
import { EntryCard, confirmRemoveEntry, formatUplink, openAddEntryDialog } from "./entries.js";
import { createInviteButtons } from "./invite.js";
import { DiscoveryCard, openAddressDialog } from "./local-network.js";
import { openProxyDialog, openRestoreDialog } from "./proxy.js";
import { openSafetyDialog } from "./safety.js";

/** @import { Friend } from "../lib/api.js" */
/** @import { Row } from "../lib/dom.js" */

/** The lower end of the number of friends that the network is designed for. */
const RECOMMENDED_FRIEND_COUNT = 6;

export class FriendsView {
  #list = new KeyedList(({ name }) => name, createFriendRow);
  #empty = createEmptyState("friends", "friends.none", "guide.friendText");
  #entries = new EntryCard();
  #discovery = new DiscoveryCard();
  #networkAdvice = new AdviceCard();
  #advice = createElement("p", { className: "muted" }, translate("friends.advice"));
  element = createBox(
    "stack",
    createViewHeader("nav.friends", ...createInviteButtons()),
    this.#list.element,
    this.#networkAdvice.element,
    this.#discovery.element,
    this.#entries.element,
    this.#advice,
    this.#empty,
  );

  /** @param {AbortSignal} signal */
  activate(signal) {
    this.#discovery.activate(signal);
    this.#entries.activate(signal);
    this.#networkAdvice.activate(signal);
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
  const entryButton = createButton("entries.add", () =>
    current.is_entry ? confirmRemoveEntry(current) : openAddEntryDialog(current),
  );
  const verifyButton = createButton("safety.compare", () => openSafetyDialog(current));
  const restoreButton = createButton("friends.restore", () => openRestoreDialog(current));
  const addressButton = createButton("local.address", () => openAddressDialog(current));
  const removeButton = createIconButton("friends.remove", "close", () =>
    confirmAction({
      title: translate("friends.removeTitle", { name }),
      text: selectRemovalText(current),
      submitLabel: "friends.remove",
      onConfirm: () => removeFriend(current),
    }),
  );
  const proxyButton = createIconButton("proxy.change", "settings", () =>
    openProxyDialog(current, current.proxy),
  );
  const tags = createElement("p", { className: "tags muted" });
  const buttons = createBox(
    "cluster friend-buttons",
    restoreButton,
    addressButton,
    verifyButton,
    entryButton,
  );
  const lines = [createElement("p", { className: "row-title" }, name), state, tags, buttons];
  return {
    element: createRowElement(avatar, lines, [safetyButton, proxyButton, removeButton]),
    update(friend) {
      current = friend;
      const hasConnected = friend.invite_expires_at_unix_s === null;
      avatar.classList.toggle("online", friend.online);
      setText(state, describeLink(friend));
      setChildren(tags, ...(hasConnected ? createTags(friend) : []));
      buttons.hidden = tags.hidden = !hasConnected;
      safetyButton.hidden = !friend.is_verified;
      verifyButton.hidden = friend.is_verified;
      addressButton.hidden = friend.online && !friend.typed_address;
      restoreButton.hidden = friend.problem !== "held";
      setButtonLabel(entryButton, friend.is_entry ? "entries.remove" : "entries.add");
      entryButton.hidden = !friend.is_entry && friend.can_be_entry === false;
    },
  };
}

/** @param {Friend} friend */
function describeLink(friend) {
  if (!friend.online) return translateCode("friend", friend.problem);
  if (friend.is_filtered) return translate("friend.filtered");
  if (friend.can_be_entry === false) return translate("friends.notRelaying");
  if (!friend.uplink_kbit) return translate("friends.online");
  return translate("friends.onlineRate", { rate: formatUplink(friend) });
}

/** @param {Friend} friend */
function createTags(friend) {
  const verification = friend.is_duplicated ? "friends.duplicated" : "friends.unverified";
  const reserve = friend.is_fallback_entry ? "entries.fallback" : "entries.standby";
  const percent = friend.online_percent;
  return [
    friend.is_entry &&
      createElement("strong", {}, translate(friend.is_active_entry ? "entries.active" : reserve)),
    friend.is_verified
      ? createElement("span", {}, translate("friends.verified"))
      : createElement("span", { className: "warning" }, translate(verification)),
    friend.proxy &&
      createElement("span", {}, translate("proxy.tag", { address: friend.proxy.address })),
    typeof percent === "number" &&
      createElement("span", {}, translate("friends.onlineShare", { percent })),
  ];
}

/** @param {Friend} friend */
function selectRemovalText({ is_entry, safety_number }) {
  if (is_entry) return "friends.removeEntryText";
  return safety_number ? "friends.removeText" : "friends.revokeText";
}

/** @param {Friend} friend */
async function removeFriend({ name }) {
  await sendRequest("POST", "/api/friends/remove", { name });
  friends.refresh();
  status.refresh();
}
