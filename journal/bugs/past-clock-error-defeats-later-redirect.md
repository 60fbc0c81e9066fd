# A clock that was once ahead defeated the recovery after an arrest

**Found by:** an independent test of replication. After one edition with a clock a year ahead, a colleague's redirect from the root key, or an
edition from the imported key, succeeded and lost.

**Cause.** All later serials continued the future one, a redirect's too, and the key file had no serial.

**Fix.** A redirect ignores the future serial of an edition. A key that has moved looks up its statements before it redirects, unless the node has a
custodian. A key file has the last serial if that is over a day ahead. A moved key adds the minutes since 1970 to such a serial, so that
it outranks what was signed after the export, and a later import outranks an earlier one.

Cost: 8 s or more for that redirect, and earlier releases refuse such a key file. A key file from before the wrong clock lacks the serial, so its
node must open the link before it signs an edition, as after a [restored image](restored-files-repeat-serials.md).

**Tests.** `redirect_from_the_root_key_outranks_one_after_a_clock_that_was_ahead` in `end_to_end/revocation.rs`, and
`imported_key_outranks_the_editions_after_a_clock_that_was_ahead` in `crates/vesna-store/tests/store/collections.rs`.
