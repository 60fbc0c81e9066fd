# The old version stayed served if a file was edited and renamed between two scans

**Found by** an independent test of deposits and mirrors.

**Symptom.** The uncut version was served under the old name.

**Cause.** A record had only a path.

**Fix.** It also has the file's identifier. If the path is gone and that identifier has other content, the old version is hidden. An identifier
can be reused, so it never deletes.

**Cost.** Where identifiers are reused, a deleted file can be hidden wrongly.

**Test.** `deposit_withdrawals::each_kind_of_edit_hides_the_old_version_which_can_be_recovered_or_withdrawn`. Before, a search found this file.
