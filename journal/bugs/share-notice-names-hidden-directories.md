# `share add` said that others get directory names that it hides

**Found by** an independent test of deposits.

**Symptom.** After `share add --no-directory-names`, the notice said that others get the directory names.

**Cause.** The notice was a constant.

**Fix.** It follows the stored option of the innermost share that contains the path, so it is also right when the option is not repeated.

**Cost.** One more request to the local API.

**Test.** `notice_of_a_share_names_directories_only_if_others_get_them`.

An independent test of this fix found that the notice omitted the names that an inner share sends. Those shares count too now.
