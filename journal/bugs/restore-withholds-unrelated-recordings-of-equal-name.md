# After a restore, a new file withheld unrelated recordings, and an edit in a shared subdirectory did not withhold its old version

**Found by:** an independent test of the fixes to deposits. `Night/Season 1/episode 1.mp3` withheld `Morning/Season 1/episode 1.mp3`.
That came with [an earlier fix](edit-before-resharing-keeps-old-version-served.md), after fb2d487.

**Cause.** Only the common suffix of the two offered directories was compared, and an empty directory matched no other.

**Fix.** The new file's directory on the disk must end with the whole deposited directory.

**Cost.** The deposit does not name a share's root. So equal paths below two roots still match, and a file that was deposited without a directory matches
only one that is offered without one.

**Test.** `restored_publisher_withholds_an_old_version_only_if_its_whole_directory_matches` in `crates/vesna/tests/end_to_end/deposit_withdrawals.rs`.
