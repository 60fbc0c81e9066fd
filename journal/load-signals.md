# What a backlog and a refusal show

## Problem

[A backlog](backlog.md) and [the admission of circuits](full-line.md) make a node respond to a full line. Nobody had measured what those responses tell a source, a downloader or a relay.

## Measurements

Simulated, on small trees with 8 seeds and no other traffic, so these are the observer's best cases. The tests are in `probes/load_signals.rs`.

| The observer | Learns | Flagged | Controls |
| --- | --- | --- | --- |
| Serves 100 downloads of a backlog, stops, and reads the locators of 200 other files for a minute | That one user waits for those files too: 15 to 39 of them flood, against 7 to 10 if another user waits | 8 | 0 |
| Opens one circuit while others overload a holder | That this holder has that file too, since the open is refused. The control is another client of the same entry. | 8 | 0 |
| Relays those opens, and counts the slots that each refusal's route has lost | That its friend refuses them itself, and so is the entry of the overloaded holder. The control has one more relay. | 8 | 2 |
| Serves one of only two downloads and stops, while an accomplice serves the other | That they have one downloader, since the other's rate doubles | 8 | 0 |

None names a user. The first tells a source which other known recordings its downloader waits for, without serving them, which is new with the backlog. It must guess each file to recognize its locator.

## Options

| Option | Why not |
| --- | --- |
| No deferral and no backlog | The last row has neither, and links the downloads all the same. They share the user's line. |
| Waiting downloads search on a fixed schedule | It would hide the first row, but for whoever serves one of those files. Their hits would fill the line that the backlog spares. Not built. |
| An early refusal gets the virtual hops of a source | It would hide the third row. [The last copy of a query](last-copy.md) finds the same entry with 16 queries and no overload. Not built. |
| No refusal | The circuit then starves, which shows the same in a few more seconds. |
