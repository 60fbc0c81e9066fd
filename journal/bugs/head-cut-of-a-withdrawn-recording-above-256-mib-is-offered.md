# A cut at the start of a large withdrawn recording was offered

**Found by** an independent test of the sketches.

**Symptom.** A WAV of 1.15 GB was offered without its first 9%.

**Cause.** The sketch covered only the first 256 MiB.

**Fix.** It covers 2 GiB, which is the size of the largest recordings.

**Cost.** Large files are read for up to eight times as long.

**Test.** `audio_beyond_256_mib_is_sketched` in `sketch.rs`.
