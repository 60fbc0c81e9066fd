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
  "shares.directoryWarning":
    "Recordings that you put here later are shared too. The folder’s own name and path stay private.",
  "shares.busy": "Reading files…",
  "shares.progress": "Reading files: {done} of {total}. You can close this window.",
  "shares.added": { one: "{count} file is now shared.", other: "{count} files are now shared." },
  "shares.missing":
    "This folder is empty or cannot be found, or a link has replaced it. Is its disk connected?",
  "shares.remove": "Stop sharing",
  "shares.removeTitle": "Stop sharing?",
  "shares.removeText":
    "The files stay on your disk. Others will no longer find them here, but the copies that they have made remain.",
  "shares.removeCollection":
    "The collection “{title}” will not be offered until you share this again, or update it.",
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
  "shares.unsaved":
    "Sharing has stopped, but Vesna could not save that, so a restart would undo it. Free some space on its disk before you quit.",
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
  "preview.flagged": {
    one: "{count} file holds more than a name and tags. Check that it does not point to you.",
    other: "{count} files hold more than a name and tags. Check that they do not point to you.",
  },

  "disclosure.location": "Location",
  "disclosure.unchecked": "Content that Vesna cannot check",
  "disclosure.comment": "Comment",
  "disclosure.owner": "Owner or maker",
  "disclosure.picture": "Embedded picture",
  "disclosure.encoder": "Program or device",

  "omissions.title": "Left out",
  "omissions.count": "{count} left out",
  "omissions.share": "Share…",
  "omissions.accept": "Accept",
  "omissions.acceptTitle": "Share the new content of {path}?",
  "omissions.acceptText":
    "This file changed in a way that often means disk damage. If you did not change it, restore it from a copy instead. The new content gets a new link.",

  "omission.changed": "Changed or damaged",
  "omission.unreviewed":
    "New or edited. It may belong with files that you left out, resembles one of them or a download, or has a location, comment, name, picture or unchecked metadata in a version that you have not accepted",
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

  "upgrade.title": "Vesna now shares less",
  "upgrade.recordings":
    "Your folders now offer recordings only. Library lists the other files, and you can share them again there.",
  "upgrade.downloads":
    "Your earlier downloads are no longer offered, unless you add them to your library.",
  "upgrade.directories":
    "Names of subfolders help others to find a series. They stay private until you allow them for each folder.",
  "upgrade.open": "Open Library",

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
  "error.not_withheld": "“{path}” has no file that waits to be accepted.",
  "error.exclusion_not_in_share": "“{path}” cannot be left out: it is no longer in this folder.",
  "error.inclusion_not_in_share": "“{path}” cannot be shared: it is no longer in this folder.",
  "error.not_shared": "“{path}” is not shared.",
};
