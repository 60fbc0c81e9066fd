export const DOWNLOADS = {
  "downloads.none": "No downloads yet",
  "downloads.noneHint": "Search for a recording, or paste a vesna: link into the search box.",
  "downloads.unfinished": "Unfinished: {count}",
  "downloads.completed": "Completed: {count}",
  "downloads.cleared": "Taken off the list: {count}",
  "downloads.showCleared": "Show files taken off the list",
  "downloads.hideCleared": "Hide files taken off the list",
  "downloads.pauseAll": "Pause all",
  "downloads.resumeAll": "Resume all",
  "downloads.clear": "Clear list",
  "downloads.pause": "Pause",
  "downloads.resume": "Resume",
  "downloads.retry": "Try again",
  "downloads.cancel": "Cancel download",
  "downloads.cancelTitle": "Cancel “{name}”?",
  "downloads.cancelText":
    "The part that is already downloaded will be deleted. To keep it, pause the download instead.",
  "downloads.remove": "Remove from the list; the file stays",
  "downloads.paused": "Paused",
  "downloads.cancelled": "Cancelled",
  "downloads.fetchRest": "Download the rest",
  "downloads.retracted":
    "Retracted: the newest edition does not have this file. It is kept as {path}",
  "downloads.retractedCount": "retracted: {count}",
  "downloads.omittedCount": "left out: {count}",
  "downloads.resolving": "Checking that this edition is still valid",
  "downloads.unchecked": "Not verified: Vesna could not yet check that this edition is valid",
  "downloads.superseded": "An old edition: its publisher has replaced it",
  "downloads.verified": "intact",
  "downloads.remaining": "{time} left",
  "downloads.cancelAll": "Cancel all",
  "downloads.cancelAllTitle": {
    one: "Cancel {count} download?",
    other: "Cancel {count} downloads?",
  },
  "downloads.cancelCollectionText":
    "Unfinished files will be deleted. The files of a collection that are complete will stay.",
  "downloads.delete": "Delete",
  "downloads.deleteTitle": "Delete “{name}”?",
  "downloads.deleteAll": "Delete all shown",
  "downloads.deleteAllTitle": {
    one: "Delete {count} download?",
    other: "Delete {count} downloads?",
  },
  "downloads.deleteText": {
    one: "{count} file will be deleted from this computer, with Vesna’s records of it.",
    other: "{count} files will be deleted from this computer, with Vesna’s records of them.",
  },
  "downloads.deleteNoCopy": "Vesna has no other copy, so nobody will be able to get this from you.",
  "downloads.deleteAltered":
    "These files have changed since they were downloaded. Your changes will be deleted too:",
  "downloads.deleteUnproven":
    "These files may be your own and not downloads. They will be deleted too:",
  "downloads.deleteAbsent":
    "These files will stay, because their disk or folder is absent. Vesna will only forget them:",
  "downloads.deleteMissing":
    "These were not found. If you have moved them, they will stay on disk:",
  "downloads.deleteCopies":
    "The same recordings are also here, and others may still get them from you:",
  "downloads.mirrorCopy": "Your mirror",
  "downloads.depositCopy": "A friend’s deposit, which stays until you delete all of it",
  "downloads.custodianCopy": "Your custodian",
  "downloads.alteredCopy": "{path} (it has changed, and stays in any case)",
  "downloads.unfinishedCopy": "An unfinished download",
  "downloads.allCopies": "Remove these copies too",
  "downloads.allCopiesHint": "Your own files are not deleted; they are only no longer shared.",
  "downloads.missing": "The file was deleted, moved or changed. This entry will disappear soon.",
  "downloads.missingCollection":
    "None of its files is in {path}. If you renamed or moved that folder, press “Locate folder”.",
  "downloads.emptied":
    "No file is left. This entry keeps deleted files from returning; delete it to erase the title too.",
  "downloads.locate": "Locate folder",
  "downloads.locateTitle": "Where is “{name}” now?",
  "downloads.locateText":
    "Open the folder that has its files. If the folder has none of them, the collection is downloaded into it again.",
  "downloads.locateSubmit": "Use this folder",
  "downloads.presence.altered": "The file has changed since it was downloaded: {path}",
  "downloads.presence.disk_absent": "Its disk or folder is absent: {path}",
  "downloads.filter": "Filter by name",
  "downloads.filterPlaceholder": "Filter",
  "downloads.noMatch": "No download has such a name.",
  "downloads.order": "Order",
  "downloads.order.time": "By time added",
  "downloads.order.name": "By name",
  "downloads.order.size": "Largest first",
  "downloads.offeredUntil": "Until {time}, people who have its link can get it from you.",
  "downloads.notOffered": "Not shared.",
  "downloads.inLibrary": "In your library: anyone can find it.",
  "downloads.keep": "Add to library",
  "downloads.fileCount": { one: "{done} of {count} file", other: "{done} of {count} files" },
  "downloads.showFiles": "Show files",
  "downloads.hideFiles": "Hide files",
  "downloads.unknownPublisher": "Signed, but not by a publisher that you know",
  "downloads.unsigned": "Not signed: anyone could have made this collection",

  "stall.queued": "Waiting for other downloads to finish.",
  "stall.offline":
    "No entry friend is online, or your monthly traffic limit is used up. The download continues when an entry friend connects.",
  "stall.not_found": "Nobody who has this recording is online. Waiting for them to return…",
  "stall.searching": "Looking for someone who has this recording…",
  "stall.connecting": "Connecting to a source…",
  "stall.disk_full": "The disk is full. Free some space, and the download will continue.",
  "stall.write_failed": "Cannot write to the disk. Check that it is connected and writable.",
  "stall.link_down":
    "A computer on the way went offline. Looking for another route; nothing is lost.",
  "stall.congested": "A connection on the way is overloaded. Vesna will try again shortly.",
  "stall.invalid_route":
    "A computer on the way was reset. Looking for another route; nothing is lost.",
  "stall.route_expired": "The route has expired. Looking for a new one; nothing is lost.",
  "stall.timeout": "The source stopped answering. Looking for another route; nothing is lost.",
  "stall.source_busy": "The source is busy with other listeners. Vesna will try again shortly.",
  "stall.source_unavailable": "The source no longer has this recording. Looking for another.",
  "stall.corrupt_data": "A source sent damaged data, which was discarded. Looking for another.",

  "failure.name_conflict":
    "“{path}” is not the file that the publisher signed under this name. It is edited or your own, or cannot be renamed, so it stays. Move or rename it.",
  "failure.unknown_member": "The collection has no file or folder “{path}”.",
  "failure.save_failed": "The file cannot be saved. Check the download folder in Settings.",
  "failure.unstable_disk": "The downloaded data keeps changing on disk. The disk may be failing.",
  "failure.invalid_collection": "Nothing was downloaded.",
  "failure.too_many_downloads":
    "Too many downloads are unfinished (the limit is {max_count}). Remove some.",
  "failure.repeated_file":
    "The collection is refused: it lists one file more than {max_count} times.",
  "failure.false_size": "The collection gives a false size for this file. It may be a forgery.",

  "error.too_many_downloads":
    "Too many downloads are unfinished (the limit is {max_count}). Remove some.",
  "error.output_path_requested": "Another download is being saved as “{path}”.",
  "error.output_path_exists": "“{path}” already exists.",
  "error.unknown_member": "The collection has no file or folder “{path}”.",
  "error.retracted_file":
    "A retracted file stays in the list until you delete it, or remove its collection.",
  "error.unknown_download": "This download is no longer in the list.",
  "error.file_not_held": "This recording is not on this computer.",
  "error.destination_exists": "“{path}” already exists and has other content.",
  "error.saving_among_keys": "“{path}” holds Vesna’s keys. Choose another folder.",
  "error.saving_in_collection":
    "“{path}” holds a collection and no other download. Choose another folder.",
  "error.deletion_changed":
    "A file has just changed, so nothing was deleted. Press Cancel, and try again.",
  "error.output_disk_absent": "The disk at “{path}” is absent. Connect it, and try again.",
  "error.download_origin_unknown":
    "“{path}” may be your own file and not the download, so it was not deleted. Check it, and delete it yourself.",
  "error.download_changed": "“{path}” has changed since it was downloaded, so it was not deleted.",
  "error.download_disk_absent": "“{path}” was not deleted, because its disk or folder is absent.",
  "error.content_mismatch": "The file has changed on disk since it was verified.",
};
