# A raw AAC file was read about 40 times for its duration

**Found by** an independent test of the review of metadata.

**Symptom.** `share preview` of 20 AAC files with 0.85 GB read 35 GB.

**Cause.** lofty visits every frame for the duration, and seeks several times in each. Each seek discarded a buffer of 8 KiB, for a frame of
about 400 bytes.

**Fix.** A buffer of 64 KiB below lofty's outlasts the seeks.

**Cost.** None.

**Test.** `aac_file_is_read_a_bounded_number_of_times`.
