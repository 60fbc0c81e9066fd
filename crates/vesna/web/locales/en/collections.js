export const COLLECTIONS = {
  "collections.heading": "Collections",
  "collections.create": "Make a collection",
  "collections.title": "Title",
  "collections.defaultTitle": "The folder’s name",
  "collections.sign": "Sign it",
  "collections.signHint":
    "Those who know your key can tell it from a forgery. The key does not name you, but it links all that you sign, and it is stored on this computer.",
  "collections.warning":
    "One link will fetch all shared files in this folder. Anyone can find its title and see that these files belong together.",
  "collections.submit": "Make the collection",
  "collections.created": "Others can find it by its title, or open this link:",
  "collections.signed": "signed",
  "collections.suspended": "Not offered while one of its files is unavailable.",
  "collections.outdated":
    "Not offered, because one of its files was changed, renamed or withdrawn. Update it.",
  "collections.update": "Update the collection",
  "collections.remove": "Remove the collection",
  "collections.removeTitle": "Remove the collection “{title}”?",
  "collections.removeText": "Its files stay shared.",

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
};
