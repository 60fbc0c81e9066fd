# A list was complete although a holder had left, or its page was lost (a limit of the design)

**Found by** an independent check of clients' histories. A holder of 100 episodes was killed after its first hit, and a holder of 10
others started: `complete` with 11 files. Through a relay of 128 kbit/s, with no fault, lists were `complete` with 8 to 11 of 12 files.

**Cause.** The last round only counted end hits. An end says neither whose it is nor whether the page before it arrived.

**Fix.** The searcher leaves some known files out of the filter, and the last round confirms nothing unless all of these *probes* return. They
are the files named by the holders with more, and others up to 8. A holder cannot tell a probe from an unknown file, so both are lost
alike. It follows a round that brought only the ends. The messages are unchanged, so holders of earlier releases take part.

| Rejected | Why |
| --- | --- |
| An end that counts its page, or names a file on it | A filter that admits one file would show whether the holder of another has it. |
| Probes in every round for all matches | Built. With 20 searches through 256 kbit/s they displaced unknown files, and a third of the lists lacked some. |
| One confirming round unless a loss was seen | Built first. At 20% loss, 1 of 32 lists lost the same file twice and nothing else. |

**A relative.** A late hit that said "more" left the state `complete` until its round ended, 1.5 s later, and a stream could end in
that time. The state now changes with the hit.

**Cost.** A search with pages takes one more round: one query and 5.5 s or more. The last round has up to 256 more hits, so a
whole list behind a saturated relay is often called incomplete. If a
holder withdraws a probe's file during the search, the list stays incomplete.

**What stays open.** Whoever has the named file, or knows its hash, can still confirm for a holder that left. A holder with a subset of
the files sends exactly what the first holder would send if it had only those. Telling them apart needs a value that links the
hits of one holder, which the protocol withholds on purpose.

**Tests.** In the simulator's `completeness.rs`: `holder_of_other_files_does_not_confirm_for_one_that_left`,
`series_that_loses_hits_is_whole_or_incomplete` and `late_hit_with_more_matches_withdraws_the_claim_at_once`. Each saw `Complete`
before. `known_issue_holder_of_the_named_file_confirms_for_one_that_left` shows the rest.
