export const SHARES = {
  "library.none": "You share nothing yet",
  "library.noneHint":
    "Sharing is optional. Each extra copy keeps a recording available while its other holders are offline.",
  "library.filter": "Find in your library",
  "library.noMatch": "Type whole words from a file’s name or tags.",
  "library.files": { one: "{count} file", other: "{count} files" },

  "shares.add": "Share a folder",
  "shares.submit": "Share this folder",
  "shares.warning":
    "Anyone on the network can download every file in this folder and its subfolders, except hidden ones. File names and tags (title, artist, album, date) travel with the files: check that nothing in them points to you. The folder’s path stays private.",
  "shares.busy": "Reading files…",
  "shares.progress": "Reading files: {done} of {total}. You can close this window.",
  "shares.added": { one: "{count} file is now shared.", other: "{count} files are now shared." },
  "shares.skipped": { one: "{count} file was skipped.", other: "{count} files were skipped." },
  "shares.missing": "This folder cannot be found. Is its disk connected?",
  "shares.remove": "Stop sharing",
  "shares.removeTitle": "Stop sharing {path}?",
  "shares.removeText": "The files stay on your disk. Others will no longer find them here.",

  "picker.path": "Folder",
  "picker.up": "Up one level",
  "picker.contents": "Subfolders",
  "picker.empty": "No subfolders",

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
  "error.not_withheld": "“{path}” has no changed file that waits to be accepted.",
  "error.not_shared": "“{path}” is not shared.",
};
