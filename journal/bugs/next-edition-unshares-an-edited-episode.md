# The next edition unshares an edited episode (ended in 0.3.0)

**Found by** an independent test of everyday use.

**Symptom.** A listener retags an episode of a shared collection. The next edition moves it to `Title (retracted)`, even with `--only`, and
fetches the original. Neither is offered.

**Cause.** A signed name must have the signed content, and the original [may hold what the edit has
cut](original-of-a-redacted-episode-is-offered.md).

**Failed attempt.** `--only` left the edited episodes alone. `get` then failed, since a signed name had other content.

**Fix.** None. Offering the edit under another name was rejected: it is no member of later editions, so it would stay offered after its
publisher has retracted or corrected that episode.

**Cost.** None.

**Test.** `shared_editions::known_issue_next_edition_unshares_an_edited_episode`.
