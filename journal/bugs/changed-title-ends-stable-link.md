# A changed title ended the stable link

**Found by** an independent test of the page.

**Symptom.** Update with "Show One" for "Show one" replaced the edition, and the link that listeners had stopped working.

**Cause.** A directory's new collection replaced the old one whatever its title.

**Fix.** Another title for a collection that the current key has signed is refused until `collection remove`.

**Cost.** Renaming a programme takes two commands.

**Test.** `collection_lifecycle::signed_collection_gets_another_title_only_after_its_removal`. Before, the command succeeded.
