# Tests that device access changed

No assertion changed.

| Test | Change | Reason |
| --- | --- | --- |
| `tests/browser/first-run.test.js` | `scanQrCode` moved to `support/browser.js`. | The pairing test scans a code too. |
| `tests/browser/support/browser.js` | `useBrowser` takes launch options, and `openPage` an address. | The phone's browser runs in another namespace. |

## Review of the changes above

By a model that did not write them, against b4a28206, 54507ed7, 0cca7a97 and 3dd43af9. Both are as strict: `scanQrCode` moved unchanged, and without the new
arguments the helpers do what they did. `player.test.js` only gained a test.

The list omits one change to a new test. In 3dd43af9, an own catalog is expected to give `index_not_found` instead of `device_refused`. That is as exact, but
both answers differed from that for an unreachable catalog, which the test did not compare.

## Changed after the trial

| Test | Change | Reason |
| --- | --- | --- |
| `a device learns no path, friend or share, and names no path` | It no longer expects a refusal of own links and shared hashes. | The refusal was the leak. `device-sources.test.js` and `device-lookups.test.js` require the same answer as for an absent file, for each of those requests. |
| `tests/browser/devices.test.js` | `openUrl` and `fetchUrl` moved to `support/devices.js`. | The new files use them. |
| `bad_input_is_refused_and_turns_nothing_on` | One more assertion | `device listen OFF` |

Reviewed against 054b79e5 by a model that did not write them: all three are as strict. Each of the five removed assertions has a successor that compares the answer with that
for an absent file, and those of the three lookups also require the exact reason. The helpers moved unchanged. No test had a followed own link, which [leaked](../trials/devices.md#leaks).

## A race with the phone's reload

`removal ends a device's access, and no other's` sent the phone a visibility event to hasten its next request. The phone polls by itself, and reloads when it is refused, which once destroyed
the script that sent the event. The event is gone. The same assertion now requires that the phone notices the removal without it.

Reviewed from the diff by a model that did not write it: as strict. The assertion and its timeout are unchanged, and the phone was never hidden, so the event only hastened a poll.
The feed's test in that file now expects `share remove` to exit with status 1, by [the catalog's new rule](catalog-review.md). It still requires that the feed drops the episode.
