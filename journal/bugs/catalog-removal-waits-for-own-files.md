# A removal from a catalog waits for the maintainer's own files

**Found by:** a review of the limits that the documents listed.

**Symptom.** With a custodian, the withdrawn name stays in the released catalog while another own file in the newest edition waits or is hidden.

**Cause.** A catalog has one newest edition, and a custodian releases it only after the files that it names. Releasing it earlier would publish their names.

**Fix.** There were three kinds of such files.

| The own file | Now |
| --- | --- |
| Is unreleased, and missing or beyond the count of the next release | An edition with a removal leaves it out, with the editions that name it, as it already did for a file with a time. |
| Waits or is missing, and a served shard lists it | It stays listed, and no shard waits for it unless it has a time, since the new one shows nothing new. |
| Is withdrawn, and `catalog review --keep` has left it listed | It is no member of its shard. This depends on the stored decision, so an omission of the review still publishes nothing. |

**What failed.** The first form also left out the files that the released edition listed, as when a maintainer shares its own copies of an archive's recordings. An independent test found that the catalog lost those entries.

**Rejected.** Signing the released edition again without the file, and then each waiting one, as collections do. It needs the shards and the index of every waiting edition.

**Cost.** The maintainer adds the files that were left out again, and the command says so. The second row needs a custodian that runs a later release than 0.3.0. An entry that is undecided in the review still holds back the edition.

**Open.** A listed recording whose own copy has a time still holds the edition back, since a rename could otherwise publish that copy's name early: `known_issue_removal_from_a_catalog_waits_for_the_time_of_a_listed_recording`.

**Tests.** `catalog_releases::removal_from_a_catalog_waits_for_no_missing_file`, `removal_from_a_catalog_keeps_and_does_not_wait_for_own_copies_of_its_released_entries`, `removal_from_a_catalog_leaves_out_the_files_beyond_the_next_release` and `kept_withdrawn_file_does_not_hold_back_its_catalog`.
