# A joined MP3 file that was offered before an upgrade was withheld when it moved

**Found by** an independent test of [the search for joined tags](bug-partly-parsed-tag-passes-as-clean.md), which had caused it.

**Symptom.** Such a file without a Xing header became `unreviewed` when it returned to its share, or was copied to another directory.

**Cause.** The upgrade did not search the audio of an offered file, so it did not record its content as accepted. Under a new path it was
searched and flagged.

**Fix.** The audio is searched unless the file's entry is both clean and of the current version.

**Cost.** The first scan after the upgrade reads all of each MP3 and AAC file without a Xing header.

**Test.** `offered_joined_mp3_is_accepted_at_an_upgrade`.
