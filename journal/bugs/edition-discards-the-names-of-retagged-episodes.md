# An edition discarded the name of a retagged episode

**Found by** an independent test of 6f22137.

**Symptom.** A listener retagged and renamed an episode. An edition that renamed it too moved it out of the share, to `Title (retracted)`,
under the publisher's name.

**Cause.** Such a file is now followed as `altered`, and a publisher's rename moved every member that had a file.

**Fix.** A publisher's rename does not move an altered file that has the user's own name in the collection's directory.

**Cost.** As for every altered member, the original is fetched again and not offered, and the edit is listed as retracted. An attempt to
skip that fetch failed: the collection was `missing`, and `get` reported an error.

**Test.** `shared_editions::next_edition_keeps_retagged_and_renamed_episodes`.
