# The page blamed itself for a long list of links

**Found by** an independent test of the clients.

**Symptom.** 365 pasted links gave "Vesna did not understand this page. Reload it."

**Cause.** `/api/links` had the general limit of 64 KiB, and status 413 had no reason of its own.

**Fix.** The route takes 1 MiB, and every 413 has the reason `request_too_large`.

**Cost.** None.

**Test.** "a year of pasted links is listed" in `tests/browser/pasted-text.test.js`.
