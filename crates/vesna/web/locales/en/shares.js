export const SHARES = {
  "library.none": "You share nothing yet",
  "library.noneHint":
    "Sharing is optional. Each extra copy keeps a recording available while its other holders are offline.",
  "library.filter": "Find in your library",
  "library.noMatch": "No file has this in its name, folder or tags.",
  "library.files": { one: "{count} file", other: "{count} files" },
  "library.recentDownload": "A recent download, offered by link only until {time}",
  "library.withdraw": "Stop offering",

  "shares.add": "Share a folder",
  "shares.submit": "Share",
  "shares.warning":
    "Anyone on the network can find these files and download them whole. You cannot take those copies back.",
  "shares.apply": "Apply the changes",
  "shares.directoryWarning": "The folder’s own name and path stay private.",
  "shares.auto": "Share new recordings automatically",
  "shares.autoHint":
    "Otherwise they wait for you. An edited copy or an excerpt of a private recording counts as new.",
  "shares.withAuto": "new recordings are shared automatically",
  "shares.acceptFlagged": "Share all files that hold more than a name and tags",
  "shares.pending": {
    one: "{count} new, edited or renamed file is not shared yet.",
    other: "{count} new, edited or renamed files are not shared yet.",
  },
  "shares.flagged": {
    one: "{count} file with hidden details waits for your check.",
    other: "{count} files with hidden details wait for your check.",
  },
  "shares.review": "Review…",
  "shares.busy": "Reading files…",
  "shares.progress": "Reading files: {done} of {total}. You can close this window.",
  "shares.added": { one: "{count} file is now shared.", other: "{count} files are now shared." },
  "shares.awaitRelease": {
    one: "{count} file is accepted. Others get it once your custodian has released it.",
    other: "{count} files are accepted. Others get them once your custodian has released them.",
  },
  "shares.withdrawn": {
    one: "{count} file is no longer shared.",
    other: "{count} files are no longer shared.",
  },
  "shares.saved": "Saved. No file was added.",
  "shares.missing":
    "This folder is empty or cannot be found, or a link has replaced it. Is its disk connected?",
  "shares.missingStaysDeposited":
    "Your custodian goes on serving and releasing its files until you choose “Stop sharing”.",
  "shares.remove": "Stop sharing",
  "shares.removeTitle": "Stop sharing?",
  "shares.removeText":
    "The files stay on your disk. Others will no longer find them here, but the copies that they have made remain. If somebody else’s catalog lists a file, mirrors keep sending it until you ask the catalog’s maintainer to remove it.",
  "shares.removeCollection":
    "The collection “{title}” will not be offered until you share its files and update it.",
  "shares.reviseSigned":
    "The collection “{title}” gets a new edition without these files, under the same link. To list them again, share them and update it.",
  "shares.reviseUnsigned":
    "If the collection “{title}” lists these files, it is made again without them, and its old link stops working.",
  "shares.next": "Show what will be shared",
  "shares.options": "What others get",
  "shares.allFiles": "Also share files that are not recordings",
  "shares.directoryNames": "Show the names of subfolders",
  "shares.withAllFiles": "not only recordings",
  "shares.withoutDirectoryNames": "subfolder names are hidden",
  "shares.removeChoice": "File or folder",
  "shares.copies": {
    one: "Others can still get the same content from {count} other file.",
    other: "Others can still get the same content from {count} other files.",
  },
  "shares.withdrawnCopies": {
    one: "{count} other file has the same content, and is no longer shared either.",
    other: "{count} other files have the same content, and are no longer shared either.",
  },
  "shares.mirrorCopies":
    "Your mirror still offers the same content. To delete its copies, run: vesna mirror purge {hashes}",
  "shares.unread":
    "Files that Vesna could not read in time: {count}. It goes on, and withdraws their copies as it reads them. Leave them where they are: one that it cannot read counts as new elsewhere.",
  "shares.unsaved":
    "Sharing has stopped, but Vesna could not save that in full. Free some space on its disk. If that disk is read-only, a restart would undo it.",
  "shares.removeCopies": "Stop sharing these too",

  "picker.path": "Folder",
  "picker.up": "Up one level",
  "picker.contents": "Content of the folder",
  "picker.empty": "This folder is empty",
  "picker.more": "More files: {count}",

  "preview.include": "Share {name}",
  "preview.filter": "Find a file or a folder",
  "preview.unplayable": "This file cannot be played here.",
  "preview.directories": "Folders",
  "preview.files": "Files",
  "preview.reading": "Checking files: {count}…",
  "preview.summary": {
    one: "Others will get {count} file, {size}",
    other: "Others will get {count} files, {size}",
  },
  "preview.new": "Not shared yet",
  "preview.newCount": "new: {count}",
  "preview.unreviewed": {
    one: "{count} file holds more than a name and tags, and is left out until you check it.",
    other: "{count} files hold more than a name and tags, and are left out until you check them.",
  },
  "preview.withdrawn": {
    one: "{count} unchecked file is still shared. It stops when you apply the changes.",
    other: "{count} unchecked files are still shared. They stop when you apply the changes.",
  },
  "preview.flagged": {
    one: "{count} selected file holds more than a name and tags. Check that it does not point to you.",
    other:
      "{count} selected files hold more than a name and tags. Check that they do not point to you.",
  },

  "disclosure.location": "Location",
  "disclosure.unchecked": "Content that Vesna cannot check",
  "disclosure.comment": "Comment",
  "disclosure.owner": "Owner or maker",
  "disclosure.picture": "Embedded picture",
  "disclosure.encoder": "Program or device",

  "omissions.title": "Left out",
  "omissions.count": "{count} left out",
  "omissions.withdraw": "Never share it",
  "omissions.share": "Share…",

  "omission.changed": "Changed or damaged",
  "omission.unreviewed": "Has a location, comment, name, picture or unchecked metadata",
  "omission.pending": "New, edited or renamed, and not accepted yet",
  "omission.missing": "Was shared, and is no longer here",
  "omission.withdrawn_copy": "A copy of a file that you left out",
  "omission.disk_absent": "On a disk that is not connected",
  "omission.data_disk_full": "No space on Vesna’s disk to index it",
  "omission.unreadable": "Cannot be read",
  "omission.too_large": "Larger than 64 GiB",
  "omission.being_written": "Still being written",
  "omission.withdrawn": "You stopped sharing it",
  "omission.download": "A download that is not in your library",
  "omission.symbolic_link": "A link to another file or folder",
  "omission.special_file": "Not an ordinary file",
  "omission.data_directory": "Vesna’s keys and settings",
  "omission.hidden": "Hidden, or its name starts with a dot",
  "omission.recycle_bin": "A recycle bin",
  "omission.temporary": "A temporary file",
  "omission.not_recording": "Not a recording",

  "error.share_contains_home":
    "This would share your whole home folder, with your personal files. Open the folder that holds the recordings.",
  "error.share_in_recycle_bin": "“{path}” cannot be shared: it is in a recycle bin.",
  "error.share_in_data_directory": "“{path}” cannot be shared: it holds Vesna’s keys and settings.",
  "error.share_not_unicode":
    "“{path}” cannot be shared: its path has characters in an unknown encoding.",
  "error.share_is_special_file": "“{path}” is neither a folder nor an ordinary file.",
  "error.share_is_hidden": "“{path}” cannot be shared: it is a hidden file.",
  "error.share_is_partial": "“{path}” cannot be shared: it is a temporary file.",
  "error.share_too_large": "“{path}” cannot be shared: it is larger than 64 GiB.",
  "error.unnamed_share_missing":
    "The shared folder “{path}” hides its subfolder names, and is missing. If you have renamed it, share it again with hidden names.",
  "error.preempted": "A withdrawal has interrupted this. Try again.",
  "error.preview_expired":
    "Another window or command has shown a newer preview, or has stopped sharing this. Check this list again, and then confirm.",
  "error.exclusion_not_in_share": "“{path}” cannot be left out: it is no longer in this folder.",
  "error.inclusion_not_in_share": "“{path}” cannot be shared: it is no longer in this folder.",
  "error.not_shared": "“{path}” is not shared.",
};
