# A retagged and renamed download was called gone, and offered

**Found by** an independent test of everyday use.

**Symptom.** A tag editor edited a download in place and renamed it. It was listed as `gone`, Delete left it on disk, and in a share it was
offered as the user's own file.

**Cause.** The search for a moved download compared its size and time. Only a scan that saw both the old entry and the edit compared their
inodes.

**Fix.** The record keeps a keyed hash of the file's exact identifier, by which a move is followed. The download's restriction marks that
hash for as long as it lasts, so it also holds after an edit in any other directory.

At first, a check that added this hash could overwrite a concurrent completion, which made
`saving::downloads_have_their_records_at_every_moment_of_repeated_swaps` fail in 7 of 96 runs. A check now compares and replaces a record
under one lock.

**Cost.** A field and a mark for each download in restrictions.vesna. exFAT and Windows have no exact identifier, and gain nothing.

**Test.** `edited_downloads::download_that_is_edited_elsewhere_is_left_out_of_a_share` and
`retagged_and_renamed_download_is_listed_as_altered`.
