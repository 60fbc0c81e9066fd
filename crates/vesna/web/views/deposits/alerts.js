// The notices, on every view, that a deposit needs the user's decision.

import { createBox, createElement, setChildren } from "../../lib/dom.js";
import { translate } from "../../lib/i18n.js";
import { status } from "../../lib/resources.js";
import { createNotice } from "../../lib/widgets.js";

/** The states that pass by themselves. */
const NORMAL_STATES = ["offline", "unanswered", "sending", "complete"];

export function createDepositAlerts() {
  const element = createBox("stack alerts");
  element.hidden = true;
  let shownText = "";
  status.subscribe(({ deposit_state: state, deposit_request_count, unavailable_deposit_count }) => {
    const texts = [];
    if (state && !NORMAL_STATES.includes(state)) texts.push(translate(`deposit.state.${state}`));
    if (deposit_request_count > 0) texts.push(translate("custody.alert"));
    if (unavailable_deposit_count > 0) texts.push(translate("custody.offAlert"));
    if (texts.join() === shownText) return;
    shownText = texts.join();
    const createLink = () => createElement("a", { href: "#library" }, translate("deposit.details"));
    setChildren(element, ...texts.map((text) => createNotice(`${text} `, createLink())));
    element.hidden = texts.length === 0;
  });
  return element;
}
