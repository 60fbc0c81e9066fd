# A link failed if it was signed again during its lookup

**Found by** an independent test of downloads and editions.

**Symptom.** `collection show` said that no node had the collection, although its publisher was online.

**Cause.** The lookup takes 8 s, and the publisher no longer offered the edition that had answered at its start.

**Fix.** If an offered edition cannot be fetched, the link is looked up again, up to three times while its edition changes. Showing, exporting and polling share that step; downloads had it already.

**Cost.** If the only holder leaves during a lookup, the error comes 8 s later.

**Test.** `programme_identity::link_opens_the_edition_that_is_signed_during_its_lookup`.
