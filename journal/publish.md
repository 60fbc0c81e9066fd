# `publish FILE --at TIME`

## The problem

An editor's nightly command failed on 2 of 2 nights, since each episode had the programme's cover and comment. With a custodian, tonight's episode waited until
Monday, or took the one daily time. Without one, nothing could be prepared ahead.

## Who waits

| Option | Outcome |
| --- | --- |
| Accept now, and hide the file and its edition until the time | Every reader of the library would need the rule: searches, groups, catalogs, mirror imports, exports. One that is missed is a leak. |
| Always accept at the time | With a custodian, the editor must be online then, which is what a custodian is there to hide. |
| Hand the file over after the last scheduled release before the time | It needs no new field, but a backlog, an overdue batch or `deposit release` would publish it early. |
| **Without a custodian, accept at the time; with one, accept now, and put the time into the manifest** | Chosen. A file that is not accepted needs no rule in any reader, and a depositor's node serves nobody. Only `deposit stop` and `collection export` need a guard. |

The command commits one row, from which the acceptance and the signature follow, also after a crash. What would refuse the signature is checked before that.
The row blocks its path and its content, so that neither an edit nor a copy gets out through the nightly `collection create`.

A time that a custodian may have cannot be changed in place: a postponement that has not arrived would be confirmed and not hold. A withdrawal has the
same delay, but `deposit status` already reports that one.

## What is remembered

A keyed hash of all values of one kind, for each programme. The first plan was the preview's text. That is cut at 300 bytes, and is empty for a picture, so one
accepted logo would have accepted every later photograph. A picture now counts by the hash of its bytes. Metadata that is not read in full, such as a video track
or an embedded object, is asked about each time.

## Times

The reader is our own, on `jiff`, since it must take Russian too. Each doubt goes to the later time or to an error: a repeated hour
at the end of summer time, a date with slashes, a bare `6`, and a time that has just passed, which means "I am late" and not "tomorrow".

## Five ways to publish early

| Way | Rule now | Rejected |
| --- | --- | --- |
| A custodian kept the copy of a released file that was withdrawn or missing, and so its release | A later time that has not come starts a new epoch of the entry. A readmission forgets the old time. | Dropping the release at each readmission takes a moved share offline. |
| `deposit stop` ran between the check for a custodian and the acceptance | It refuses for every waiting row, under a lock that `publish` takes after it has stored its row | Holding the lock of publications stalls the deposit's thread while a file is hashed. |
| A restore forgot the times | The backup has the waiting rows. They block their files, and publish nothing. | Publishing them undoes a later cancellation. An exclusion would hide the episode at the custodian months later. |
| `--auto` accepted the file first | The refusal says that it is public. A success in such a share warns about the next one. | Refusing when the command is in time lets `--auto` publish the file seconds later. |
| A clock jumped ahead | A time has come when the own clock and the median of the online friends' have reached it. | The monotonic clock ends at a restart. Trusting the own clock while no friend is online publishes at each boot with a wrong date. |

The cost of the last: a sole friend whose clock is behind delays the episode, and `publish --list` says so. Scheduled batches still follow the custodian's clock alone.
A backup from before the command cannot know the time.

## A clock that is behind

It makes "18:00" and "in 2h" too early. The first rule refused only a time that the friends' clocks had passed, so with a clock one day behind, "in 3 days" meant two.
It also checked nothing before the loop's first reading of a friend's clock. Now a later time needs a fresh reading, for which the command waits 10 s, and a lag of under 10 minutes.

| Rejected | Why |
| --- | --- |
| Storing the row, and checking it when a friend connects | NTP corrects the clock when the network returns, before that. The monotonic clock ends at a restart. |
| Adding the lag to the time | That is right for "in 2h", and arbitrary for "18:00". |
| The 2 hours of the status's warning | A wrong daylight saving rule would publish an hour early. |

The cost: nothing can be scheduled without an online friend, or while a sole friend's clock is ahead.
