// A SOCKS5 proxy, for the node or for one friend. The node never returns a user name or a password.

import { sendRequest } from "../lib/api.js";
import { createElement } from "../lib/dom.js";
import { sanitizeText } from "../lib/format.js";
import { translate } from "../lib/i18n.js";
import { friends, status } from "../lib/resources.js";
import { Dialog, createField, createForm, createInput, createNotice } from "../lib/widgets.js";

/** @import { Friend, ProxyDescription } from "../lib/api.js" */

export class ProxyFields {
  #address = createInput({ placeholder: translate("settings.noProxy") });
  #username = createInput();
  // With "off", a browser would fill in a saved passphrase.
  #password = createInput({ type: "password", autocomplete: "new-password" });
  #target = createInput();

  /**
   * @param {"friend" | "node"} scope
   * @param {ProxyDescription | null} [current]
   */
  constructor(scope, current) {
    this.#address.value = current?.address ?? "";
    this.#target.value = current?.target ?? "";
    const isFriend = scope === "friend";
    const hint = isFriend ? "proxy.friendHint" : "settings.proxyHint";
    this.elements = [
      createField("settings.proxy", this.#address, { hint }),
      Boolean(current?.has_password) && createNotice(translate("proxy.hasPassword")),
      createField("proxy.username", this.#username),
      createField("proxy.password", this.#password),
      isFriend && createField("proxy.target", this.#target, { hint: "proxy.targetHint" }),
    ];
  }

  getRequest() {
    return {
      address: this.#address.value.trim(),
      username: this.#username.value,
      password: this.#password.value,
      target: this.#target.value.trim(),
    };
  }

  /** Returns the fields in a collapsed section. */
  createDetails() {
    const summary = createElement("summary", {}, translate("proxy.use"));
    const fields = createElement("div", { className: "stack" }, ...this.elements);
    return createElement("details", {}, summary, fields);
  }
}

/**
 * @param {Friend | null} friend `null` for the node's proxy.
 * @param {ProxyDescription | null} current
 * @param {(address: string) => void} [onSave]
 */
export function openProxyDialog(friend, current, onSave) {
  const fields = new ProxyFields(friend ? "friend" : "node", current);
  const dialog = new Dialog(
    friend
      ? translate("proxy.friendTitle", { name: sanitizeText(friend.name) })
      : translate("proxy.nodeTitle"),
  );
  dialog.show(
    createForm({
      fields: fields.elements,
      submitLabel: "settings.save",
      async onSubmit() {
        const proxy = fields.getRequest();
        await sendRequest("POST", "/api/proxy", { friend: friend?.name ?? null, proxy });
        friends.refresh();
        status.refresh();
        onSave?.(proxy.address);
        dialog.close();
      },
    }),
  );
}

/**
 * Asks how to reach a friend from a backup, which may be older than the friend's proxy.
 * @param {Friend} friend
 */
export function openRestoreDialog({ name, proxy }) {
  const fields = new ProxyFields("friend");
  const direct = createInput({ type: "checkbox" });
  async function restoreFriend() {
    const request = { name, proxy: fields.getRequest(), may_dial_directly: direct.checked };
    await sendRequest("POST", "/api/friends/restore", request);
    friends.refresh();
    status.refresh();
  }
  if (proxy ?? status.value?.proxy) return restoreFriend();
  const dialog = new Dialog(translate("proxy.friendTitle", { name: sanitizeText(name) }));
  dialog.show(
    createForm({
      fields: [
        createNotice(translate("proxy.restoreText")),
        fields.createDetails(),
        createField("proxy.restoreDirect", direct),
      ],
      submitLabel: "friends.restore",
      async onSubmit() {
        await restoreFriend();
        dialog.close();
      },
    }),
  );
}
