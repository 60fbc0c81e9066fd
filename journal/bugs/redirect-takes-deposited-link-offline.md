# A redirect at a custodian took the stable link offline

**Found by:** an independent test of publishing.

**Symptom.** After `publisher redirect` and `publish --at`, the link opened nothing until the weekly release. With a scheduled episode, not even `deposit release` or a
withdrawal brought it back.

**Cause.** The old key's edition was deleted as soon as the new key's was served, but the redirect waited. Only the newest edition was signed again, so the
redirect also waited for each scheduled episode, and a withdrawal had no released edition to revise.

**Fix.** A redirect signs every kept edition again. An edition of another key replaces none until the redirect is released. An edition with a time takes the
redirect with it, and the redirect every edition whose files are released. It does not wait for a programme that has never been online.

**Cost.** A redirect can appear before the weekly release, and uploads each waiting edition again.

**Tests.** `edition_with_a_time_takes_the_redirect_and_the_other_programmes_with_it` and `edition_of_the_old_key_stays_until_the_redirect_is_served` in `crates/vesna-deposit/tests/protocol/cases/links.rs`;
`episode_after_a_redirect_appears_under_the_stable_link` and `episode_that_waits_holds_back_neither_a_redirect_nor_a_withdrawal_after_it` in `crates/vesna/tests/end_to_end/deposit_editions.rs`.
