# Lock left the terminal open

**Found by** a review of the journal's accepted limits on seizure.

**How it showed.** With a passphrase, **Lock this page** made every browser ask for it. But `vesna friend list` in a terminal of the same
account still printed the friends, and every other command worked too, those that sign with the publishing key included.

**Cause.** The guard accepted the token in `api.json` before it looked at the lock. The process forbids dumps and tracing, so that token
was the easy way to its secrets.

**Fix.** While a node with a passphrase is locked, that token opens what the locked page gets, and two more routes: `POST /api/shutdown`,
and `GET /api/wipe`, which lists the completed downloads. So `stop` and `wipe --downloads` still ask for nothing. The downloads are not
encrypted anyway. [Open streams](lock-leaves-a-stream-open.md) were ended later.

**Rejected.** Unlocking by `VESNA_PASSPHRASE_FILE` in every command: a nightly script would then unlock the page unnoticed.

**Relatives.** `passphrase` and `backup export` do not use the running node, and ask for the passphrase themselves.

**Cost.** Scripts fail with `page_locked` from Lock until the passphrase is entered.

**Tests.** `lock_refuses_commands_until_the_passphrase_is_entered`; on fb2d487, `friend list` exits with status 0.
`locked_node_is_wiped_with_its_downloads_and_without_its_passphrase` guards the exception.
