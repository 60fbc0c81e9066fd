# The armv7 program completed no download above 2 MB

**Found by** an independent test of the packages.

**Symptom.** A download of 5 MB stopped 64 KiB short, and reported `congested` for good. The program never requested the chunks 96, 160, 224 and so on.

**Cause.** LLVM 22.1.8 miscompiles `1u64 << (index & 32)` for 32-bit ARM, and sets both bits. `ChunkSet::insert` became that expression where it was inlined for the first chunk of a group. No test could see it:
the suite built the profile `unoptimized`, and fetched 300 kB.

**Fix.** The set has words of 32 bits, which no target splits. That avoids one instance of a compiler's bug, so the fix for the kind is in the tests: CI builds the static and Windows programs with the profile `dist`, and each fetches and serves 20 MB.

**Cost.** Each of the four programs takes about 45 minutes of CPU time, 10 of them in a link step on one core. CI starts them first, at the lowest priority, and runs its other stages meanwhile.

**Test.** `tests/static/run`.
