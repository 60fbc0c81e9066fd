export const COLLECTIONS = {
  "collections.heading": "Collections",
  "collections.create": "Make a collection",
  "collections.title": "Title",
  "collections.sign": "Sign it",
  "collections.signHint":
    "Those who know your key can tell it from a forgery. The key does not name you, but it links all that you sign, and it is stored on this computer.",
  "collections.warning":
    "One link will fetch all shared files in this folder. Anyone can find its title and see that these files belong together.",
  "collections.submit": "Make the collection",
  "collections.created": "Others can find it by its title, or open this link:",
  "collections.signed": "signed",
  "collections.createdStable":
    "Others can find it by its title. This link always opens its newest edition:",
  "collections.awaitsRelease": "Others get it only once your custodian has released it.",
  "collections.omitted":
    "“{path}” is not in the collection. The shared folder’s list of left-out files says why.",
  "collections.fetched": "downloaded",
  "collections.offline": "Not offered.",
  "collections.directory_missing":
    "Its folder was renamed or deleted, or its disk is not connected. Bring the folder back, or update the collection and choose the new one.",
  "collections.file_missing": "It still lists “{path}”, which was deleted or renamed. Update it.",
  "collections.file_changed": "It lists “{path}”, which has changed or is not read yet. Update it.",
  "collections.file_withdrawn":
    "It lists “{path}”, which you stopped sharing, and the new edition could not be saved yet. Free some space on Vesna’s disk.",
  "collections.list_withdrawn":
    "It ended when you stopped sharing its files. Share them, and update it.",
  "collections.hidden_names":
    "It shows folder names that you have hidden. Allow them again, or stop sharing those folders. If only the title has them, update it.",
  "collections.unlisted": {
    one: "{count} shared file in its folder is not in it. Update it.",
    other: "{count} shared files in its folder are not in it. Update it.",
  },
  "collections.chooseDirectory":
    "The collection’s folder is no longer there. Open the folder that has its files now.",
  "collections.update": "Update the collection",
  "collections.remove": "Remove the collection",
  "collections.removeTitle": "Remove the collection “{title}”?",
  "collections.removeText": "Its files stay shared.",

  "edition.open": "Show the files",
  "edition.searching": "Looking for the newest edition…",
  "edition.superseded": "The publisher has replaced this edition with a newer one.",
  "edition.revoked": "The publisher has revoked the key, so anyone may have signed this.",
  "edition.openNewest": "Open the newest",
  "edition.downloadAll": "Download all",
  "edition.downloadNew": "Download the new ones",
  "edition.follow": "Follow",
  "edition.unfollow": "Stop following",
  "edition.followHint":
    "If you follow it, Vesna tells you of new episodes, and downloads none unless you ask. The link is then stored on this computer.",
  "edition.new": "New",
  "edition.retracted": "Retracted by the publisher",
  "follows.heading": "Following",
  "follows.new": { one: "{count} new episode", other: "{count} new episodes" },
  "follows.notice": "There is something new in “{title}”.",
  "follows.updated": "updated {date}",
  "follows.checked": "last answer {date}",
  "follows.unanswered": "Nobody who has it has answered yet.",
  "follows.refresh": "Check now",
  "follows.keep": "Download ahead",
  "follows.keepCount": "Newest episodes to keep",
  "follows.keepNone": "None",
  "follows.keepHint":
    "They arrive at a random time, usually within an hour, and take up to 2 GB. Vesna deletes older episodes, usually one a day, but none that you have requested, played here or changed.",
  "follows.keepWarning":
    "Whoever seizes the publisher's key can put recordings on this computer, and try to trace their transfer. Do not turn this on if you may be watched.",
  "follows.keepSave": "Save",
  "follows.keeping": "keeping the newest {count}",
  "follows.keepStopped":
    "Downloading ahead has stopped: the publisher's key is replaced, revoked or no longer in your list.",
  "follows.prefetched": "downloaded ahead",

  "publishers.title": "Publishers",
  "publishers.purpose":
    "Collections signed with these keys are marked as verified. Take a key only from a source that you trust.",
  "publishers.name": "Publisher’s name",
  "publishers.key": "Publisher’s key",
  "publishers.add": "Add",
  "publishers.remove": "Forget",
  "publishers.ownKey": "Your publishing key",
  "publishers.ownKeyHint":
    "Whoever gets it from you knows that the collections signed with it are yours.",
  "publishers.copyKey": "Copy the key",
  "publishers.keyCopied": "The key is copied.",

  "error.collection_malformed": "The collection is damaged.",
  "error.collection_too_new": "This collection needs a newer version of Vesna.",
  "error.collection_too_large": "The collection’s list of files is too long to be accepted.",
  "error.collection_file_count":
    "A collection must have 1 to {max_count} files, and this one has {count}.",
  "error.collection_title": "The title is empty, too long, or has invisible characters.",
  "error.collection_unsafe_path":
    "The collection is refused: “{path}” would be saved outside its folder, or cannot be saved.",
  "error.collection_repeated_path": "The collection is refused: it lists “{path}” twice.",
  "error.collection_false_size": "The collection is refused: it gives “{path}” an impossible size.",
  "error.collection_forged": "The collection’s signature is invalid: it was altered or forged.",
  "error.collection_not_in_share": "“{path}” is not a shared folder. Share it first.",
  "error.share_is_indexing": "The files in “{path}” are still being read. Try again later.",
  "error.collection_needs_directory_names":
    "A collection of “{path}” would show the names of its subfolders. Allow that in the shared folder’s options first.",
  "error.no_collection": "“{path}” has no collection.",
  "error.invalid_publisher_key": "Paste exactly one key. It starts with “vesna-key-”.",
  "error.invalid_publisher_name": "Type a name of at most {max_len} characters.",
  "error.publisher_exists": "The publisher “{name}” already has this name or this key.",
  "error.unknown_publisher": "There is no publisher “{name}”.",
  "error.collection_title_taken":
    "The signed collection of “{path}” has this title. Choose another.",
  "error.collection_title_changed":
    "Another title would end the permanent link of “{title}”. If you want that, remove the collection first.",
  "error.collection_files_changed":
    "This folder had the collection “{title}” until you stopped sharing its files. Enter that title to continue it, or remove the collection first.",
  "error.collection_needs_title": "The title “{title}” has a hidden folder name. Enter a title.",
  "error.mistyped_publisher_key": "The key is incomplete or mistyped. Copy it again.",
  "error.no_publishing_key": "You have no publishing key yet. Signing a collection creates one.",
  "error.publishing_key_exists": "This computer already has another publishing key.",
  "error.key_not_exported": "Export your key first: this computer has its only copy.",
  "error.invalid_key_file": "This file is not an exported publishing key.",
  "error.invalid_revocation": "This file is not a revocation.",
  "error.key_revoked":
    "The publisher has revoked this key, so nothing that it signs can be trusted.",
  "error.key_redirected": "Your key is redirected, so only the new key can sign editions.",
  "error.too_many_redirects":
    "Listeners follow no further redirect. Import the key in your links, and redirect that.",
  "error.unverified_publisher": "Episodes are downloaded ahead only from a verified publisher.",
  "error.keep_count_too_large": "At most {max_count} episodes of a programme can be kept.",
  "error.not_followed": "You do not follow this link.",
  "error.too_many_follows": "You can follow at most {max_count} links.",
  "error.edition_not_found":
    "Nobody who is online has “{title}”. Check the link, or try again later.",
  "error.collection_not_found": "Nobody who is online has this collection. Try again later.",
  "error.edition_offline":
    "No entry friend is online, or your monthly traffic limit is used up, so the link cannot be opened.",
  "error.unexpected_catalog": "This is the link of a catalog. Open it in Browse.",
  "error.damaged_stable_link":
    "The link is incomplete or mistyped. Copy all of it again, on one line.",
  "error.unexpected_stable_link": "This is a permanent link. The link of one file is needed here.",
  "error.no_stable_link": "This is not a permanent link. Only a signed collection has one.",
};
