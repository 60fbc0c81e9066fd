# A collection could test what was just searched for

**Found by** a review of the known limits.

**Symptom.** A member that one of the user's searches had found in the last 10 minutes was fetched without a locator, which the collection's
author could notice.

**Cause.** A download starts from the cached hits for its hash, whoever has chosen that hash.

**Fix.** The cached hits are discarded when a transfer starts only for members of another's collection.

**Open.** A single link to a held file is still copied locally, and an unsigned update still takes over the earlier files. [The earlier
decision](../collection-directories.md#which-files-the-node-holds) has the reasons, and each has a `known_issue_` test. The author
sees which files are requested, so only fetching all of them for every update, the deleted ones too, would hide the earlier collection.

**Cost.** Such a member, and one that is resumed, sends a locator as every other member does.

**Test.** `collection_lifecycle::collection_does_not_show_which_of_its_files_a_search_has_found`. Before, the node sent 1 locator for the
list and its 3 files.
