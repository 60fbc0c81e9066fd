# A start enabled a login entry that the desktop had disabled

**Found by** an independent test of the operator's tools.

**Symptom.** `X-MATE-Autostart-enabled=false`, `NotShowIn` or `Hidden = true` was gone after `vesna run`.

**Cause.** Only two exact lines were known, and each start rewrote the whole file.

**Fix.** A start changes only `Exec`, and the keys are parsed.

**Cost.** None.

**Test.** The login entry's test in `settings`. No real desktop was run.
