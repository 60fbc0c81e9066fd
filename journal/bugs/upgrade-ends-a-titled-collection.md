# An upgrade silently ended a collection whose title is a hidden directory name (ended in 0.3.0)

**Found by** an independent test of the fix for [titles with hidden names](collection-title-keeps-hidden-directory-names.md), which had
caused it.

**Symptom.** After the upgrade, the stable link of a collection made with `--title Show` in the hidden directory `Show` opened nothing.
`collection list` said that it named a withdrawn file.

**Cause.** The records of earlier releases have no approval of their title. The state `outdated` had one text for all causes.

**Fix.** The first start approves the title of an offered collection whose names are hidden already. Names that are hidden later still make
it outdated. The text names both causes.

**Cost.** `is_title_approved` is always stored, so that its absence identifies an earlier record. If the first start cannot store it, hiding
names fails until it can. A title that was left over from names hidden before the upgrade stays public until `collection remove`.

**Test.** `upgrade_approves_a_title_only_if_its_directory_names_were_hidden_before` in the store.
`known_issue_default_title_keeps_names_that_were_hidden_before_the_upgrade` shows the title that stays public.
