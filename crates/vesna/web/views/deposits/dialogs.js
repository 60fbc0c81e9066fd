// The dialogs in which a publisher chooses a custodian and a schedule, and sees the files.

import { sendRequest } from "../../lib/api.js";
import { createElement, setChildren } from "../../lib/dom.js";
import { decodeHex, saveFile } from "../../lib/files.js";
import { formatSize, sanitizeText } from "../../lib/format.js";
import { translate } from "../../lib/i18n.js";
import { Pager } from "../../lib/pager.js";
import {
  Dialog,
  confirmAction,
  createButton,
  createField,
  createForm,
  createInput,
  createNotice,
  createRowElement,
} from "../../lib/widgets.js";
import { createCopyLinkButton } from "../file.js";
import { changeDeposits, deposits } from "./state.js";

/** @import { FileInfo } from "../../lib/api.js" */
/** @typedef {FileInfo & { state: "withdrawn" | "queued" | "waiting" | "withheld" | "released", is_missing: boolean, is_pinned: boolean }} DepositedFile */

const MINUTE_MS = 60_000;
const DAY_MINUTES = 24 * 60;
const DEFAULT_LOCAL_MINUTE = 18 * 60;

export function openRequestDialog() {
  const { own, candidates = [] } = deposits.value ?? {};
  const options = candidates
    .filter((name) => name !== own?.custodian)
    .map((name) => createElement("option", { value: name }, sanitizeText(name)));
  const friend = createElement("select", {}, ...options);
  const dialog = new Dialog(translate("deposit.request"));
  dialog.show(
    createForm({
      fields: [
        createElement("p", {}, translate("deposit.requestText")),
        own && createNotice(translate("deposit.changeText")),
        createField("deposit.friend", friend),
      ],
      submitLabel: "deposit.ask",
      onSubmit: () =>
        changeDeposits("PUT", "own", { name: friend.value }).then(() => dialog.close()),
    }),
  );
  friend.focus();
}

export function openScheduleDialog() {
  const { daily_minute_utc = null, max_file_count = 1 } = deposits.value?.own?.schedule ?? {};
  const utcOffset = new Date().getTimezoneOffset();
  const wrapMinute = (/** @type {number} */ minute) => (minute + DAY_MINUTES) % DAY_MINUTES;
  const isDaily = createInput({ type: "checkbox", checked: daily_minute_utc !== null });
  const time = createInput({ type: "time", required: true, disabled: !isDaily.checked });
  time.valueAsNumber =
    MINUTE_MS *
    (daily_minute_utc === null ? DEFAULT_LOCAL_MINUTE : wrapMinute(daily_minute_utc - utcOffset));
  isDaily.onchange = () => (time.disabled = !isDaily.checked);
  const count = createInput({
    type: "number",
    required: true,
    min: "1",
    max: "65535",
    value: `${max_file_count}`,
  });
  const dialog = new Dialog(translate("deposit.schedule"));
  dialog.show(
    createForm({
      fields: [
        createField("deposit.daily", isDaily, { hint: "deposit.dailyHint" }),
        createField("deposit.time", time),
        createField("deposit.count", count, { hint: "deposit.countHint" }),
      ],
      submitLabel: "deposit.saveSchedule",
      async onSubmit() {
        await changeDeposits("PUT", "own/schedule", {
          daily_minute_utc: isDaily.checked
            ? wrapMinute(time.valueAsNumber / MINUTE_MS + utcOffset)
            : null,
          max_file_count: count.valueAsNumber,
        });
        dialog.close();
      },
    }),
  );
}

/** The confirmation covers only the files that are missing when the dialog opens. */
export async function confirmMissingFilesWithdrawal() {
  /** @type {{ files: DepositedFile[] }} */
  const { files } = await sendRequest("GET", "/api/deposits/own/files");
  const hashes = files.filter((file) => file.is_missing).map((file) => file.hash);
  confirmAction({
    title: translate("deposit.withdraw") + (hashes.length > 0 ? ` (${hashes.length})` : ""),
    text: "deposit.withdrawText",
    submitLabel: "deposit.withdraw",
    onConfirm: () => changeDeposits("DELETE", "own/missing", { confirmed_hashes: hashes }),
  });
}

export async function openFilesDialog() {
  const list = createElement("ul", { className: "rows deposited-files" });
  const pager = new Pager(loadPage);
  async function loadPage() {
    /** @type {{ files: DepositedFile[] } | undefined} */
    const page = await pager.fetchPage("/api/deposits/own/files");
    if (page) setChildren(list, ...page.files.map((file) => createFileRow(file, loadPage)));
  }
  await loadPage();
  new Dialog(translate("deposit.files")).show(list, pager.element);
}

/**
 * @param {DepositedFile} file
 * @param {() => Promise<void>} reload
 */
function createFileRow(file, reload) {
  const facts = [formatSize(file.size), translate(`deposit.file.${file.state}`)];
  if (file.is_missing) facts.push(translate("deposit.file.missing"));
  if (file.is_pinned) facts.push(translate("deposit.file.pinned"));
  const lines = [
    createElement(
      "p",
      { className: "row-title" },
      createElement("bdi", {}, sanitizeText(file.name)),
    ),
    createElement("p", { className: "muted" }, facts.join(" · ")),
  ];
  const confirmWithdrawal = () =>
    confirmAction({
      title: sanitizeText(file.name),
      text: "deposit.file.withdrawText",
      submitLabel: "deposit.file.withdraw",
      onConfirm: () => changeDeposits("DELETE", `own/missing/${file.hash}`).then(reload),
    });
  const pinPath = `own/pins/${file.hash}`;
  const confirmPin = () =>
    confirmAction({
      title: sanitizeText(file.name),
      text: "deposit.file.pinText",
      submitLabel: "deposit.file.pin",
      onConfirm: () => changeDeposits("PUT", pinPath).then(reload),
    });
  const unpinFile = () => changeDeposits("DELETE", pinPath).then(reload);
  const canPin = Boolean(deposits.value?.own) && !["withdrawn", "queued"].includes(file.state);
  return createRowElement(undefined, lines, [
    createCopyLinkButton(() => file),
    file.is_pinned
      ? createButton("deposit.file.unpin", unpinFile)
      : canPin && createButton("deposit.file.pin", confirmPin),
    file.is_missing &&
      file.state !== "queued" &&
      createButton("deposit.file.recover", () => recoverFile(file)),
    file.is_missing && createButton("deposit.file.withdraw", confirmWithdrawal),
  ]);
}

/**
 * Saves the custodian's copy of a file through the browser, whose history keeps its name. So
 * that name has only the extension of the real one.
 * @param {DepositedFile} file
 */
async function recoverFile({ hash, name, size }) {
  const chunks = [];
  for (let received = 0; received < size;) {
    const path = `/api/deposits/own/files/${hash}/chunks/${chunks.length}`;
    const chunk = decodeHex((await sendRequest("GET", path)).content);
    chunks.push(chunk);
    received += chunk.length;
  }
  saveFile(`recording${name.match(/\.[a-z0-9]{1,4}$/i)?.[0] ?? ""}`, chunks);
}
