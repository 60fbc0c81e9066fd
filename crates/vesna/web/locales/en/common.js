export const COMMON = {
  "common.back": "Go back",
  "common.close": "Close",
  "common.done": "Done",
  "common.progress": "{done} of {total}",
  "unit.kbit": "{value}\u00a0kbit/s",
  "unit.mbit": "{value}\u00a0Mbit/s",

  "nav.search": "Search",
  "nav.downloads": "Downloads",
  "nav.library": "Library",
  "nav.friends": "Friends",
  "nav.settings": "Settings",
  "connection.online": "Friends online: {count} of {total}",

  "pager.previous": "Previous page",
  "pager.next": "Next page",
  "pager.range": "{first}–{last} of {total}",

  "file.unnamed": "Recording {hash}",
  "file.copyLink": "Copy link",
  "file.linkCopied": "Link copied. It names the recording, and says nothing about you.",

  "error.unknown": "That did not work.",
  "error.stopped": "Vesna does not answer. Check that it is running.",
  "error.panicked": "Vesna has stopped because of a fault in the program. Start it again.",
  "error.invalid_request": "Vesna did not understand this page. Reload it. Details: {detail}",
  "error.request_too_large": "That is too much for one step. Try it in smaller parts.",
  "error.system_failure": "The operating system reported a failure: {detail}",
  "error.path_not_absolute":
    "“{path}” is not a full path. Start it from the root of the disk, or with ~/.",
  "error.path_not_unicode": "The path “{path}” has characters in an unknown encoding. Rename it.",
  "error.path_not_found": "There is no file or folder “{path}”.",
  "error.permission_denied": "You have no access to “{path}”.",
  "error.disk_full": "The disk with “{path}” is full.",
  "error.disk_read_only": "The disk with “{path}” is read-only.",
  "error.not_a_directory": "“{path}” is not a folder.",
  "error.file_access_failed": "“{path}” cannot be read or written: {detail}",
};
