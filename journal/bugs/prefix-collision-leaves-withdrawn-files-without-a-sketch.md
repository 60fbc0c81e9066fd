# A collision of prefixes left withdrawn files without a sketch

**Found by** an independent test of the sketches.

**Symptom.** Of 20,000 retagged copies of one withdrawn directory's files, 9 were offered.

**Cause.** A sketch has only 3 bytes of its content's keyed hash, and any sketch with those counted as the content's own.

**Fix.** The mark with the audio's length has 9 bytes of it, and decides whether a sketch exists.

**Cost.** None beyond that mark.

**Test.** `content_lacks_a_sketch_although_another_has_its_prefix` in `restrictions/sketches.rs`.
