# A source that has lost its keys is reported as a timeout (a limit of the design)

## Found by

An independent check of fault histories.

## Symptom

After a wiped source had returned, its downloader reported `timeout`, and not `invalid_route`. The download then went on over a new route.

## Cause

An endpoint discards a cell whose route it cannot open.

## Fix

None. The obvious one was built: like a relay, the endpoint returned `InvalidRoute` in the 12 minutes after its start. The reason was then
right. But a friend that is no entry changed one bit in the route of a hit, sent a cell through the user's entry, and got the error in 4 of
4 seeds. A friend sees when the user's node starts, so that confirms the holder. Without its old keys, the source cannot tell an old route
from an altered one. Limiting the error to a start with new keys would expose every new or restored node in the same way.

An entry could tell them apart, if its client announced a number for its keys that went into the entry's layer. That changes the protocol,
and was not tried.

## Cost

A download whose only source was wiped loses up to 13 s, and shows a less exact reason.

## Test

`known_issue_source_that_has_lost_its_keys_reports_no_invalid_route` shows the bug.
`source_that_has_just_started_does_not_answer_an_altered_route` fails with the rejected fix.
