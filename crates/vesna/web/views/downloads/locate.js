// Points a missing collection at the directory to which the user has renamed or moved it.

import { sendRequest } from "../../lib/api.js";
import { createElement } from "../../lib/dom.js";
import { translate } from "../../lib/i18n.js";
import { downloads, status } from "../../lib/resources.js";
import { Dialog, createForm } from "../../lib/widgets.js";
import { DirectoryPicker } from "../directory-picker.js";
import { COLLECTION_SUFFIX, formatName } from "../file.js";

/** @import { Download } from "../../lib/api.js" */

/** @param {Download} download A collection. */
export async function openLocateDialog(download) {
  const dialog = new Dialog(translate("downloads.locateTitle", { name: formatName(download) }));
  const picker = new DirectoryPicker();
  await picker.open((download.path ?? "").replace(/[^/\\]*$/, ""));
  if (!picker.path) await picker.open("");
  dialog.show(
    createForm({
      fields: [createElement("p", {}, translate("downloads.locateText")), picker.element],
      submitLabel: "downloads.locateSubmit",
      async onSubmit() {
        const output = await picker.confirmPath();
        const name = download.name + COLLECTION_SUFFIX;
        await sendRequest("POST", "/api/downloads", { hash: download.hash, name, output });
        dialog.close();
        downloads.refresh();
        status.refresh();
      },
      onCancel: () => dialog.close(),
    }),
  );
}
