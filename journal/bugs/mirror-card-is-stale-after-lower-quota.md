# The mirror's card was wrong after a lower quota, and ignored an emptied link

**Found by:** an independent test of the page. The card showed the old usage for 60 s, and then an unlisted copy. Emptying the link
closed the dialog and changed nothing.

**Cause.** The mirror was reported idle before its review. The lower quota unlisted shards that still fitted. The dialog skipped an
empty link.

**Fix.** A mirror is not idle until it has reviewed its quota, and the card polls while the copies exceed the space. [Shards that fit
are retained](full-size-mirror-drops-listed-files.md). The dialog refuses an emptied link, and says that less space deletes copies.

Cost: none.

**Tests.** The last test of `tests/browser/mirror.test.js`, and `lower_quota_hides_nothing_that_fits` in
`crates/vesna-proto/src/endpoint/mirror/tests/preservation.rs`.
