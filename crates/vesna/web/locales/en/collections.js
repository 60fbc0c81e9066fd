export const COLLECTIONS = {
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
