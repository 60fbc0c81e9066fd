export const SESSION = {
  "gate.locked": "This page is locked",
  "gate.lockedText":
    "Its address works only once, so that nobody can open it from the browser’s history. To open it again, click Vesna’s icon, or run this in a terminal:",
  "gate.stopped": "Vesna has stopped",
  "gate.stoppedText":
    "Unfinished downloads will continue when it runs again. To start it, click Vesna’s icon, or run this in a terminal:",

  "error.not_initialized": "“{path}” has no Vesna identity. Create one with “vesna init”.",
  "error.data_without_identity":
    "“{path}” has Vesna’s data, but its file identity.vesna is gone. Put that file back, or move the folder away to start anew.",
  "error.mixed_releases":
    "“{path}” has both state.vesna and the files of an earlier Vesna, as after a copy over it. To go on with the earlier files, move state.vesna and state.required.vesna away. To go on with state.vesna, move these away: {file_names}.",
  "error.exists": "“{path}” already has a Vesna identity.",
  "error.locked": "Vesna is already running in “{path}”.",
  "error.passphrase_required": "Enter the passphrase.",
  "error.wrong_passphrase": "The passphrase is wrong.",
  "error.unsupported_version": "“{path}” was written by a newer Vesna. Update the program.",
  "error.damaged": "“{path}” is damaged.",
  "error.not_encrypted": "“{path}” has no passphrase.",
  "error.empty_passphrase": "The passphrase is empty.",
  "error.missing":
    "“{path}” is missing. Restore it, or delete “{marker_path}” to go on without it.",
  "gate.wiped": "Vesna’s data is destroyed",
  "gate.wipedText":
    "Your own files and the program itself are still on this computer. Close this tab, and clear the browser’s history.",
  "secrets.title": "If this computer is taken or lost",
  "passphrase.add": "Set a passphrase",
  "passphrase.change": "Change the passphrase",
  "passphrase.off": "Without one, whoever takes this computer can read your list of friends.",
  "passphrase.on":
    "Your friends and unfinished downloads are encrypted. That protects them while Vesna is stopped.",
  "passphrase.notice":
    "Vesna will ask for it at every start. A forgotten passphrase cannot be recovered.",
  "passphrase.current": "Current passphrase",
  "passphrase.new": "New passphrase",
  "passphrase.repeat": "Repeat it",
  "passphrase.hint": "Use five or more random words.",
  "passphrase.saved": "The passphrase is set.",
  "backup.make": "Save a backup",
  "backup.hint": "One encrypted file that brings back your friends on another computer.",
  "backup.text":
    "The file holds your identity, your friends and your settings, but no recordings. Move it off this computer. A new Vesna offers to restore it when it first starts.",
  "backup.saved":
    "The backup is among your browser’s downloads, as {name}. Move it off this computer.",
  "backup.check":
    "Check that {name} is among your browser’s downloads, and move it off this computer. It has your publishing key.",
  "backup.confirm": "The file is saved",
  "backup.unsavedKey":
    "Your publishing key is in no backup, and your links end if this disk is lost. Save a backup.",
  "backup.lostHistory":
    "Vesna was restored, or has lost its database, and does not know what you decided last. Uncheck each file that you have withdrawn or given a time since your backup. If you have chosen a custodian since, ask them again first.",
  "backup.passphrase": "Passphrase for the backup",
  "wipe.open": "Destroy my data",
  "wipe.hint": "Destroys your identity, friends and keys at once, and stops Vesna.",
  "wipe.title": "Destroy your identity and friends?",
  "wipe.text":
    "This cannot be undone. Unfinished downloads, the mirror and the settings go too. Your own files stay.",
  "wipe.downloads": "Also delete the recordings that I downloaded, even those in my shared folders",
  "wipe.unprovenFiles": "Nothing proves that Vesna has saved these files. They may be your own:",
  "wipe.unproven": "Delete these files too",
  "wipe.incomplete": "Your keys are destroyed, but files remain",
  "wipe.keptDownloads": "The recordings that you downloaded were not deleted.",
  "wipe.absentFiles":
    "The disk or folder of these recordings is absent. Connect it, and delete them yourself:",
  "wipe.hiddenFiles":
    "A disk is mounted on each of these folders, and may hide earlier files. Disconnect the disks, and delete the files that then appear:",
  "wipe.undeletedFiles": "These files have changed, or could not be deleted. Delete them yourself:",
  "wipe.ownFiles": "You had these files before you requested them, so they were kept:",
  "wipe.missingFiles":
    "Downloads that you moved or deleted, and that were not found: {count}. Check the trash and your other folders.",
  "wipe.unrecordedFiles":
    "Vesna does not know what you downloaded between your backup and its restore, or before its records were lost. Check the folders in which you saved files.",
  "wipe.remainingDirectory": "Files remain in the download folder:",
  "wipe.confirm": "Destroy",
  "error.passphrases_differ": "The two passphrases differ.",
  "backup.restore": "Restore a backup",
  "backup.file": "Backup file",
};
