# A closed tab left the download of a replaced edition waiting (partly fixed)

## Found by

An independent test of the clients.

## Symptom

Download in an outdated list never ended if the tab was closed within 11 s.

## Cause

The page itself looked up the successor and repeated the request.

## Fix

A task of the API does that, and outlives its client. It also keeps a second selection whose request the first has replaced. The task is not
stored: after a restart of the node in those 11 s, the request waits with `not_found` until the user clicks again.

## Cost

The route `POST /api/downloads/replace-edition`.

## Test

"two episodes of a replaced list are fetched after the tab is closed" in tests/browser/replaced-edition.test.js.
`edition_files::known_issue_restart_leaves_the_request_for_a_replaced_edition_waiting` shows what remains.
