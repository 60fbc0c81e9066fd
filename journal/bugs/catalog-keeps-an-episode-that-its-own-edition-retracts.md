# A catalog keeps an episode that the user's own edition has retracted

**Found by** an independent test of the fixes to publishing.

**Symptom.** An episode was replaced by an edited file with another name. After `catalog add` of the new edition, the catalog listed both, and the review was empty.

**Cause.** The retraction was left to the comparison with the library, for which a missing file is not outdated.

**Fix.** The retraction of a missing file is reported like another publisher's.

**Test.** `catalog_review::editions::deleted_episode_that_the_own_edition_retracts_is_outdated`.
