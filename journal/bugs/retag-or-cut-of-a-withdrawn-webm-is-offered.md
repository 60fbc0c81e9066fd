# A retag or a cut of a withdrawn WebM or WMA was offered

**Found by** an independent test of the sketches.

**Symptom.** So was the same audio in another container: WebM to Ogg, and ADTS to MP4.

**Cause.** The sketch included the header of each packet, which a muxer rewrites. With packets of 100 bytes, that changes most windows.

**Fix.** `packets.rs` skips the headers of Matroska, ASF and ADTS. After an invalid header, all bytes count.

**Cost.** None.

**Test.** `headers_between_short_packets_have_no_weight` in `sketch.rs`.
