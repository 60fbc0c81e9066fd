# An old disk was not answered after starts with a wrong clock

**Found by** an independent test of connections between friends.

**Symptom.** After ten starts with a clock that was behind, the friend ignored every dial of an older disk image.

**Cause.** Each such start begins an epoch of serial numbers, and the friend kept only eight skipped ranges.

**Fix.** A number with the present time [needs no range](copy-is-not-noticed-after-a-clock-correction.md). More ranges would only have raised the count of starts.

**Cost.** None. If the image's epoch had a clock that was ahead, and eight ranges have followed, the image is answered only once that time has passed, or when the friend dials it.

**Test.** `old_disk_connects_after_many_starts_with_a_wrong_clock_and_its_dials_are_void`.
