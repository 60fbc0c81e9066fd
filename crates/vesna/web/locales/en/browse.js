export const BROWSE = {
  "nav.browse": "Browse",
  "browse.start": "Browse the archive",
  "browse.none": "No catalog yet",
  "browse.noneText":
    "A catalog lists an archive by station, programme and year. Ask a friend for its link.",
  "browse.link": "Link of a catalog",
  "browse.linkHint": "It begins with vesna:. Vesna keeps no record of what you open in a catalog.",
  "browse.open": "Open",
  "browse.save": "Save",
  "browse.remove": "Remove from this list",
  "browse.refresh": "Check for a newer edition",
  "browse.retry": "Try again",
  "browse.catalogs": "Catalogs",
  "browse.trail": "Path in the catalog",
  "browse.searching": "Looking for the newest edition. This takes about 10 seconds.",
  "browse.loading": "Opening…",
  "browse.recordings": { one: "{count} recording", other: "{count} recordings" },
  "browse.suggested": "An invite suggests a catalog",
  "browse.suggestedText":
    "Whoever has the key below chooses its recordings and their names. Use it if you trust the person who invited you, or know that this is the archive’s key. Nothing is fetched until you do.",
  "browse.confirm": "Save and browse",
  "browse.dismiss": "Dismiss",
  "browse.invite": "Suggest a catalog",
  "browse.inviteNone": "None",
  "browse.inviteHint": "Your friend can then browse it. Whoever reads the code learns its link.",
  "error.unexpected_collection":
    "This is the link of a programme, and not of a catalog. Paste it into Search.",
  "error.catalog_has_no_index":
    "An earlier version of Vesna signed this catalog, so it has no index to browse. Search still finds its recordings. Its maintainer’s next change adds the index.",
  "error.catalog_lacks_directory": "The newest edition of the catalog has no such folder.",
  "error.index_not_found":
    "No reachable computer has this part of the catalog. Try again later, or use Search.",
  "error.too_many_saved_catalogs": "At most {max_count} catalogs can be saved. Remove one first.",
  "error.catalog_not_saved": "This catalog is no longer in your list.",
};
