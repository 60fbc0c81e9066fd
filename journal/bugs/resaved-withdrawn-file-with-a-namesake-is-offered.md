# A resaved withdrawn file was offered if another had its name

**Found by** an independent test of the fixes to withdrawals and renames.

**Symptom.** Two withdrawn files were named `ZOOM0001.mp3`. One was saved anew and moved to an offered directory, and a stranger fetched it.
A review of the fix found the reverse too: after one of two such files was deleted, every later file in its directory was `unreviewed`.

**Cause.** One mark stood for all files with a name. It did not expire while any of them existed, and it counted as an identifier of its
withdrawal.

**Fix.** A name is marked once for each file, with an index, so that a scan sees their number fall. These marks have their own tag.

**Cost.** One mark for each namesake. The number does not fall if another file with that name is withdrawn in the same scan.

**Test.** `resaved_withdrawn_file_needs_a_review_although_another_has_its_name` and
`deleted_withdrawn_file_withholds_no_later_file_although_another_has_its_name` in `withdrawals.rs`. Before, the first offered the edit, and
the second withheld the later file.
