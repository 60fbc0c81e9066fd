# Names in copyright notices and in MP4 boxes were not flagged

**Found by** an independent test of the review of metadata.

**Symptom.** A copyright notice, a composer, APE's `Record Location`, and the authors and descriptions of 3GPP and QuickTime were neither
shown nor flagged.

**Cause.** The lists of keys lacked them, and lofty drops the APE items that it has no name for.

**Fix.** The keys are added, and APE items are read by their own keys.

**Cost.** A new file with a copyright notice or a composer needs `share accept`. Chapter titles are still not read.

**Test.** `copyright_composer_and_ape_location_are_flagged` in `tags/tests.rs`, and
`preview::comments_locations_encoders_and_pictures_are_flagged` with `3gpp.m4a` and `quicktime.m4a`.
