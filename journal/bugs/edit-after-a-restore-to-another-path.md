# After a restore to another path, an edit left the old version served

**Found by** a review of the deleted tests.

**Symptom.** A publisher restored a backup under another home directory, and shared a recording from which a name had been cut. The custodian served both versions.

**Cause.** An edit was recognized only by the absolute path in the manifest.

**Fix.** A deposited recording without an entry, whose path is in no share, is hidden once the library offers another content under its public directory and name. It is kept, and a pin still holds.

**Cost.** Of two shares with a file of the same public name, the one that is shared later has that file hidden until then.

**Test.** `backup::catch_up::edit_hides_the_old_version_after_a_restore_to_another_path`.
