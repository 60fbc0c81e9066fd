// The dialog that lists what a share leaves out, and why.

import { KeyedList, createElement } from "../../lib/dom.js";
import { sanitizeText } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import { Pager } from "../../lib/pager.js";
import { Dialog, createButton, createIconButton, createRowElement } from "../../lib/widgets.js";
import { library } from "./state.js";

/** @import { Omission } from "./state.js" */

/** The reasons that sharing the path itself overrides. */
const SHAREABLE_REASONS = [
  "changed",
  "unreviewed",
  "pending",
  "withdrawn_copy",
  "withdrawn",
  "download",
  "not_recording",
];

/** The reasons of the files that wait for a decision, or that a custodian may still have. */
const WITHDRAWABLE_REASONS = ["changed", "unreviewed", "pending", "missing"];

/**
 * @param {Omission} omission
 * @param {string} root The path of the share.
 */
function createOmissionLines({ reason, path }, root) {
  const name = path.length > root.length ? path.slice(root.length + 1) : path;
  return [
    createElement("p", { className: "row-title" }, sanitizeText(name)),
    createElement("p", { className: "muted" }, translate(`omission.${reason}`)),
  ];
}

/**
 * @param {string} root The path of the share.
 * @param {(path: string) => unknown} onShare Called when the user asks to share a path.
 * @param {(paths: string[]) => unknown} onWithdraw Called when the user withdraws a path.
 */
export async function openOmissionsDialog(root, onShare, onWithdraw) {
  const dialog = new Dialog(translate("omissions.title"));
  const list = new KeyedList(
    (/** @type {Omission} */ { reason, path }) => reason + path,
    (omission) => {
      const { reason, path } = omission;
      const actions = [
        SHAREABLE_REASONS.includes(reason) &&
          createButton("omissions.share", () => onShare(path), { icon: "plus" }),
        WITHDRAWABLE_REASONS.includes(reason) &&
          createIconButton("omissions.withdraw", "close", () => onWithdraw([path])),
      ];
      return {
        element: createRowElement(undefined, createOmissionLines(omission, root), actions),
        update() {},
      };
    },
  );
  const pager = new Pager(loadPage);

  async function loadPage() {
    /** @type {{ total_count: number, omissions: Omission[] } | undefined} */
    const page = await pager.fetchPage("/api/shares/omissions", { path: root });
    if (page) list.setItems(page.omissions);
    if (page?.total_count === 0) dialog.close();
  }

  await loadPage();
  dialog.show(list.element, pager.element);
  // A failure here means that the node has stopped, which the shell reports.
  library.subscribe(() => loadPage().catch(() => {}), dialog.signal);
}
