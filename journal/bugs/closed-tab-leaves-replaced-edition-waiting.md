# A closed tab left the download of a replaced edition waiting

**Found by** an independent test of the clients.

**Symptom.** Download in an outdated list never ended if the tab was closed or the node stopped within 11 s.

**Cause.** The page itself looked up the successor and repeated the request.

**Fix.** A task of the API does that, and outlives its client. It also keeps a second selection whose request the first has replaced. The
request stores the link and the selection, so a start continues the task.

**Cost.** The route `POST /api/downloads/replace-edition`, and an optional field in `requests.vesna`.

**Test.** "two episodes of a replaced list are fetched after the tab is closed" in tests/browser/replaced-edition.test.js, and
`edition_files::request_for_a_replaced_edition_is_moved_after_a_restart`.
