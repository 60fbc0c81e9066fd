# `share remove` missed a file that had just been renamed

**Found by** an independent test of the command line and the API.

**Symptom.** For a renamed download it said "is not shared", and the offer continued. For a shared file it reported 0 files, and neither it
nor `share omitted` named the copy that was withdrawn with it.

**Cause.** The command consulted only the index and the records, which had the old path. The next scan listed its omissions before it hashed
the withdrawn file.

**Fix.** Outside the shares, the command first follows the moved downloads. In a share, it matches the identifiers of up to 1,000 files if
the index has none at that path. A scan that withdraws indexed content is followed by another.

**Cost.** The command reads the metadata of those files. Without exact identifiers, its count for a file that was just renamed in a share is
still 0.

**Test.** `withdrawal_ends_the_offer_of_a_renamed_download` and `withdrawal_directly_after_a_rename_reports_the_file_and_its_copy` in
`renamed_shares.rs`. Before, the first command failed, and the second counted 0.
