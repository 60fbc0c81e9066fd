export const DISK = {
  "disk.export": "Export to a disk",
  "disk.exportText":
    "Choose the USB stick or a folder on it. The export names neither you nor this computer. It is not encrypted, and neither Delete nor the wipe reaches it.",
  "disk.exportStart": "Export",
  "disk.exported": "Files exported: {count} ({size}). Eject the disk before you unplug it.",
  "disk.omitted": "Files left out as not downloaded, missing or retracted: {count}.",
  "disk.superseded": "There is a newer edition, which you have not downloaded.",
  "disk.others":
    "Files that are not part of this edition, and stay on the disk until you delete them: {count}. {paths}",
  "disk.unreleased":
    "If this is your own edition and your custodian has not released it, whoever gets the disk can tell that it comes from you.",
  "disk.import": "Import from a disk",
  "disk.importText":
    "Choose the USB stick, or the collection's folder on it. Every file is checked against the publisher's signature, without the network.",
  "disk.importStart": "Import",
  "disk.imported": "Files imported: {count} ({size}). Each is the one that was signed.",
  "disk.verified": "Verified, signed by {name}.",
  "disk.signed": "Signed by {name}. Only the network can show a later revocation.",
  "disk.ownKey": "Signed with your own key.",
  "disk.unknownKey": "Signed by an unknown key. Compare the link with one that you trust.",
  "disk.retracted": "Files left out as retracted by a newer edition: {count}.",
  "disk.deleted":
    "Files left out because you have deleted them before: {count}. The command “vesna collection import” with “--all” saves them again.",
  "disk.conflict": "The collection needs your attention in Downloads.",
  "disk.verifying": "Checking the files on the disk…",
  "disk.copying": "Copying…",

  "error.nothing_to_export": "You have no files of this collection. Download them first.",
  "error.export_unsigned": "Only a signed collection can be exported.",
  "error.export_too_large": "“{path}” needs {missing_mb} MB more free space. Nothing was written.",
  "error.export_withdrawn":
    "“{name}” was withdrawn during the export, which has stopped. The disk may have its name or a copy, so delete the export there and repeat it.",
  "error.export_source_changed":
    "“{path}” is damaged, edited or unreadable, so the export lacks it.",
  "error.export_is_newer": "“{path}” has a newer edition than yours. Import it first.",
  "error.export_not_found": "Neither “{path}” nor a folder in it has an exported collection.",
  "error.several_exports": "There are several collections. Open the folder of one: {paths}",
  "error.export_damaged": "“{path}” is damaged or forged, so nothing was imported.",
  "error.export_incomplete":
    "“{path}” is missing, so nothing was imported. Repeat the export to complete it.",
  "error.export_superseded":
    "This edition of “{title}” is replaced by a newer one, and may have retracted files. Nothing was imported.",
  "error.export_key_retired":
    "The key that has signed “{title}” is revoked or replaced, so anyone may have signed it.",
  "error.import_interrupted":
    "“{path}” was not imported. Check that the disk is connected and that your own has space, and import it again.",
};
