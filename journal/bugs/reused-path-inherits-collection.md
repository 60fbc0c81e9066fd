# Another disk at the same path inherited a suspended collection

**Found by** an independent review of the fixes to collections.

**Symptom.** After `share remove`, other files were shared at that path. A plain `collection create` signed them under the earlier title.

**Cause.** A removed share keeps its collections, which are found by path alone.

**Fix.** If the directory has left the shares and has not returned with the same files, `collection create` needs `--title`.

**Cost.** An optional field `was_unshared` in `collections.vesna`. A disk that is swapped while its path stays shared still continues the collection, since a programme may replace all its episodes.

**Test.** `collection_lifecycle::other_files_at_a_reused_path_continue_a_collection_only_with_its_title`. Before, the command succeeded.
