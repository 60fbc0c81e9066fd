export const MIRROR = {
  "mirror.title": "Mirror",
  "mirror.purpose":
    "A mirror stores copies of other people’s recordings. That makes them faster to get, and keeps them if their holder is gone.",
  "mirror.risk":
    "You choose a catalog, and its maintainer chooses the recordings. They may be illegal where you live. They are encrypted, but without a passphrase whoever takes this computer also has the key. The command “vesna wipe” destroys them.",
  "mirror.stayOnline":
    "While this computer stays on, others can get your copies at any hour, friends can use you as their entry, and downloads have one more path. In a simulated evening, everybody’s downloads were nearly twice as fast when half of the mirrors stayed on. On Linux, “vesna service install” keeps Vesna running without a login.",
  "mirror.quota": "Disk space, GB",
  "mirror.quotaHint":
    "100 GB is a good size. Copies are made mostly outside peak hours, and no more are made while less than 1 GiB is free. Lowering the space deletes the copies that no longer fit.",
  "mirror.shareDownloads": "Also pass on my own downloads",
  "mirror.agree": "I agree",
  "mirror.setUp": "Set up a mirror",
  "mirror.change": "Change the space or the catalog",
  "mirror.turnOff": "Turn off",
  "mirror.turnOffTitle": "Turn off the mirror?",
  "mirror.turnOffText":
    "All of its copies are deleted, and “Share what I download” is turned off too. Your own files stay.",
  "mirror.finding":
    "The mirror is starting: Vesna is looking for the catalog, which can take 20 seconds. Closing the dialog does not cancel that.",
  "mirror.off": "The mirror is off.",
  "mirror.loading": "The mirror is starting.",
  "mirror.usage": {
    one: "{count} copy in {used} of {quota}.",
    other: "{count} copies in {used} of {quota}.",
  },
  "mirror.diskLimit": "Only {capacity} of that is available.",
  "mirror.diskFull":
    "The disk has less than 1 GiB free, so the mirror keeps its copies and makes no more. Free some space, or give the mirror less.",
  "mirror.link": "Link of the catalog",
  "mirror.linkHint":
    "Take it from the archive itself: whoever holds its key decides what your disk stores. You can add it later.",
  "mirror.noCatalog": "It copies nothing until you choose a catalog.",
  "mirror.notFound": "The catalog “{title}” has not been found yet.",
  "mirror.following": "It follows the catalog “{title}” (last update: {date}).",
  "mirror.revoked":
    "The key of the catalog “{title}” is revoked. The copies stay; ask the archive for a new link.",
  "mirror.unreadable": "The newest edition is damaged, or needs a newer version of Vesna.",
  "mirror.hasCustodian": "While you have a custodian, it offers none of the catalog’s files.",
  "mirror.missing": "Still to copy: {count}.",
  "mirror.unlisted": "Copies that the catalog does not list for this mirror: {count}.",
  "mirror.skipped":
    "Parts of the catalog that are left out: {count}. Their names and tags are too long for a mirror of this size.",
  "mirror.writeFailure":
    "The mirror cannot write to its disk, and offers nothing until it can. Check the disk.",
  "mirror.loadFailure": "The mirror cannot read its copies. Check the disk.",
  "mirror.purge": "Delete unlisted copies",
  "mirror.purgeTitle": "Delete the copies that the catalog does not list?",
  "mirror.purgeText":
    "Some may be the last copies of their recordings. If the catalog’s key may have been seized, keep them.",
  "mirror.guide": "Keep copies for others, if you accept the risk",

  "import.fromDisk": "Import from a disk",
  "import.fromLibrary": "Import from my library",
  "import.diskText":
    "The mirror copies the files in this folder that the catalog lists for it, instead of fetching them. It checks each one, and changes nothing in the folder.",
  "import.libraryText":
    "The mirror copies those of your shared files that the catalog lists for it. It goes on offering these copies if you stop sharing the files, until the catalog withdraws them or you run “vesna mirror purge”.",
  "import.start": "Import",
  "import.cancel": "Stop the import",
  "import.waiting": "The import waits for the catalog.",
  "import.running": "The import is running.",
  "import.completed": "The import has finished.",
  "import.cancelled": "The import was stopped.",
  "import.failed": "The import has failed. Check the mirror’s disk, and start it again.",
  "import.imported": "Imported files: {count} ({size}).",
  "import.skipped": "Already stored, or not listed for this mirror: {count}.",
  "import.withheld": "Left out as withdrawn, pending or downloaded: {count}.",
  "import.hiddenFolders": "Hidden or system folders that were not read: {count}.",
  "import.hiddenFolder": "Not read, as hidden or a recycle bin: {path}",
  "import.noSpace": "No space for: {count}.",
  "import.beyondQuota":
    "Not in the parts of the catalog that fit into the mirror’s space: {count}. To import more, give it more space.",
  "import.missingShards":
    "Parts of the catalog that have not arrived: {count}. Repeat the import when a holder is online and the disk has space.",
  "import.problems": "Damaged or unreadable: {count}.",
  "import.damaged": "Damaged, or another file of a listed name: {path}",
  "import.unreadable": "Cannot be read: {path}",
  "error.mirror_has_no_catalog": "The mirror is off, or has not found its catalog yet.",
  "error.mirror_import_running": "An import is already running.",
  "error.mirror_import_unreadable": "The folder {path} cannot be read.",

  "review.alert":
    "Your catalog still lists files that you or a publisher have withdrawn, replaced or renamed: {count}.",
  "review.open": "Decide",
  "review.title": "Change your catalog too?",
  "review.text":
    "Listeners still see these names, and mirrors still send these files. Your catalog would change so:",
  "review.unlist": "In “{title}”, unlist {path}",
  "review.rename": "In “{title}”, rename {path} to {newPath}",
  "review.replace": "In “{title}”, replace {path} by its next edition",
  "review.cause.pending": "another file has its name; share its new name to rename it instead",
  "review.cause.publisher": "changed by its publisher",
  "review.cause.catalog": "it names a file that the catalog has withdrawn",
  "review.consequences":
    "Mirrors delete an unlisted recording, which may be its last copy. They keep a renamed one.",
  "review.custodian":
    "Your custodian may withhold the catalog until you decide, and a change waits for the next release. Keeping an entry publishes its old name, if that still waits. A kept file that you have withdrawn can withhold later editions.",
  "review.decision": "Your decision",
  "review.apply": "Change the catalog",
  "review.keep": "Keep it as it is",
  "review.submit": "Confirm",
  "review.applied":
    "The catalog is changed. Listeners see the old names until mirrors have copied it, so leave Vesna running. Each mirror hides at most 5% of its copies, or one file, in 30 days.",
  "review.postponed":
    "Files that wait for a later release and were left out: {count}. After the release, add their programme to the catalog again.",
  "error.catalog_entry_not_outdated": "The list has changed. Open it again.",
  "health.title": "Health of your catalog",
  "health.purpose":
    "A check searches for up to 600 random files of your catalog, and counts the holders that answer. It takes about 5 minutes in a quiet network, and changes nothing. Your entry friend can see these searches.",
  "health.catalog": "Catalog",
  "health.start": "Count the copies",
  "health.stop": "Stop the check",
  "health.running":
    "The check is running while an entry friend is online. Files to count: {count}.",
  "health.sampled": "Sampled files of “{title}”: {count} of {total}.",
  "health.unknown": "Parts that are not sampled, and so unknown: {count} of {total}.",
  "health.unreleased": "Your custodian has yet to release {count} of those.",
  "health.histogram": "Parts of the catalog, by the online copies of their rarest sampled file",
  "health.copies": "Copies",
  "health.shards": "Parts",
  "health.count": "{count}",
  "health.atRisk": "Sampled files with one online copy or none: {count} of {total}.",
  "health.noCopy": "No copy: {path}",
  "health.oneCopy": "One copy: {path}",
  "health.limits":
    "Offline holders are not counted, and any member can claim copies that it lacks. Delete nothing because of these numbers.",

  "error.invalid_quota":
    "The space must be a number of gigabytes above 0 and up to a million, such as 100 or 0.5.",
  "error.not_a_catalog":
    "This is not the link of a catalog. Ask the archive for the link that mirrors follow.",
  "error.catalog_link_required":
    "Enter the link of a catalog. To follow none, turn the mirror off, which deletes its copies.",
  "error.mirror_key_lost": "The key of the mirror’s copies is missing or damaged.",
  "error.catalog_deposit_unknown":
    "Your custodian may have a newer edition of the catalog. Try again when they are online.",
  "error.catalog_offline":
    "No entry friend is online, so a newer edition of the catalog cannot be ruled out.",
  "error.mirror_not_ready": "The mirror is still starting or reading its catalog. Try again later.",
  "error.catalog_exists_elsewhere":
    "Your key has signed a newer edition of this catalog than this node has. Restore that one.",
  "error.catalog_changed_during_restore": "The catalog was changed meanwhile. Repeat the restore.",
  "error.catalog_file_excluded":
    "A file was withdrawn or replaced meanwhile. Try again, and it is left out.",
  "error.catalog_unconfirmed":
    "This computer’s data were restored or copied, and no mirror or custodian has confirmed that its catalog is the newest. Try again when one is online.",
  "error.catalog_unknown": "You maintain no such catalog.",
  "error.catalog_ambiguous": "You maintain several catalogs. Name one of them.",
  "error.catalog_title_taken":
    "You have signed a collection as “{title}”. Give the catalog another title.",
  "error.catalog_incomplete":
    "A part of the catalog is missing on this computer. Restore it from the network.",
  "error.catalog_malformed": "The catalog is damaged, or needs a newer version of Vesna.",
  "error.catalog_invalid_file": "The file {hash} has no name, or an impossible size.",
  "error.catalog_over_planned_size": "The catalog would exceed its planned size.",
  "error.catalog_lacks_file": "The catalog does not list the file {hash}.",
  "error.catalog_file_not_found": "No reachable node offers {hash}.",
  "error.catalog_file_ambiguous": "The holders of {hash} give different names or sizes.",
  "error.catalog_shards_not_found": "A part of the catalog was not found. Try again later.",
};
