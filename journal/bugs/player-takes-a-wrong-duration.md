# The player took wrong times from the browser

**Found by** an independent test with recordings in unusual formats.

**Symptom.** A pause in an MP3 file of variable rate without a header erased the position and marked it as listened. A chain of Ogg streams ended after the first, and was marked.
The slider of a capture covered the two hours before it, and that of a FLAC file from a pipe nothing.

**Cause.** The page trusted the browser's duration, which is an estimate, includes the first timestamp, or is absent.

**Fix.** The node reads a timeline from the complete file, and the page converts the browser's times with it. The first fix also scaled seeks, which caused three bugs; now
[the node supplies the missing header](../seeking-in-the-player.md). A recording is marked when the browser ends it, or near the end of a complete file. A chain is never marked, and the player says why it has stopped.

**Cost.** Playing a complete MP3 file of variable rate without a header first reads all of it. The page still plays only the first stream of a chain.

**Test.** `tests/browser/timeline.test.js`, and `timeline_has_the_start_of_a_capture_and_the_duration_of_flac_from_a_pipe`.
