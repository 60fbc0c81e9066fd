// What the search view shows before a search: first-run steps, then a short explanation.

import { createBox, createElement } from "../lib/dom.js";
import { translate } from "../lib/i18n.js";
import { createIcon } from "../lib/icons.js";
import { downloads, status } from "../lib/resources.js";
import { createButton, createEmptyState } from "../lib/widgets.js";
import { createInviteButtons } from "./invite.js";
import { mirror, openMirrorDialog } from "./mirror.js";
import { openShareDialog } from "./library/preview.js";

/** @import { MessageKey } from "../lib/i18n.js" */

export function createGuide() {
  const friendStep = createStep(1, "guide.friend", "guide.friendText", ...createInviteButtons());
  const shareButton = createButton("shares.add", openShareDialog, { icon: "directory" });
  const shareStep = createStep(2, "guide.share", "guide.shareText", shareButton);
  const mirrorButton = createButton("mirror.setUp", openMirrorDialog);
  const mirrorStep = createStep(3, "mirror.guide", "mirror.purpose", mirrorButton);
  const showBrowseView = () => (location.hash = "browse");
  const browseButton = createButton("browse.start", showBrowseView, { icon: "browse" });
  const steps = createElement(
    "section",
    { className: "card stack guide", hidden: true },
    createElement("h2", {}, translate("guide.title")),
    createElement(
      "ol",
      { className: "stack" },
      friendStep,
      shareStep,
      mirrorStep,
      createStep(4, "guide.search", "guide.searchText", browseButton),
    ),
  );
  const introduction = createEmptyState("shield", "search.intro", "search.introText");
  introduction.hidden = true;
  status.subscribe(({ friend_count, shared_file_count }) => {
    friendStep.classList.toggle("done", friend_count > 0);
    shareStep.classList.toggle("done", shared_file_count > 0);
    // A listener shares nothing. The search view keeps `downloads` current.
    steps.hidden = friend_count > 0 && (shared_file_count > 0 || Boolean(downloads.value?.length));
    introduction.hidden = !steps.hidden;
  });
  mirror.subscribe(({ quota_bytes }) => mirrorStep.classList.toggle("done", quota_bytes > 0));
  return createBox("", steps, introduction);
}

/**
 * @param {number} number
 * @param {MessageKey} title
 * @param {MessageKey} text
 * @param {...HTMLElement} buttons
 */
function createStep(number, title, text, ...buttons) {
  return createElement(
    "li",
    {},
    createBox("badge", createElement("span", {}, String(number)), createIcon("check")),
    createBox(
      "",
      createElement("h3", {}, translate(title)),
      createElement("p", {}, translate(text)),
      buttons.length > 0 && createBox("cluster", ...buttons),
    ),
  );
}
