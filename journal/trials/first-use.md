# Trial: from an invite to a verified, playing recording 7 hops away

A model-run test by a model that did not write the features, with a debug build of f79cac0d.
It followed install.md, friends.md and listening.md. Boris's computer and phone are namespaces behind one NAT router; the phone is headless Chromium in a window of 390 px. Six relays and the holder form a line, each with an uplink
of 8 Mbit/s and no added delay. The machine's load was 40 to 50 on 32 cores. A script pressed the buttons, so the times have no human's. The tester had read the page's source and took its labels from there: this is no naive user's trial.
Not done: installing, the camera (the address was read below the QR code), and a real phone or podcast app (curl read the feed).

| Step | Seconds |
| --- | --- |
| Holder: `share add`, 3 files, 58 MB; `collection create --sign` | 0.3 for the first |
| `vesna start`, until it returns and opens the page | 0.1 |
| Passphrase, **Start** | 1.3 |
| Anna: `friend invite Boris`. Boris: **Enter an invite**, **Connect**, until the safety number | 1.6 |
| **The numbers match**, **Yes, use as entry**; Anna: `friend verify Boris`, same number | at once |
| Search `Sakharov`, until `Сахаров интервью 01.mp3` | 1.5 |
| **Play**, until playback advances; seek to a missing 16:40 | 1.1; 1.3 |
| **Turn on for this network**, **Pair a phone** | 0.9 |
| Phone: address, certificate warning, first page with the computer's position | 5.7, with 2 of pauses |
| Phone: search `сахарова 02`; **Play**; seek to a missing 15:00 | 1.9; 1.3; 1.5 |
| Both files of 19 MB complete, in parallel; `b3sum` equals the holder's | under 60 each |
| Paste the stable link, until **Follow**; `follow add --keep 3` | 8.8; 8.1 |
| `device add app --feed LINK --plain-http`: the feed has both saved episodes | at once |

No step failed. The phone played on through a change of the passphrase, and stopped at **Lock this page**.

## Stumbles

| Observed | Now |
| --- | --- |
| `friend verify Boris` without a terminal failed for want of `<DIGITS>`, beside a help text that gave a default. | The help says that the default needs a terminal. |
| Typing the digits at its question counted as a no, with the advice to remove the friend. | [It asks again.](../bugs/verify-takes-digits-for-a-refusal.md) |
| The manual had Boris press **Compare the safety number**, which his dialog shows by itself. That keeps the title "Enter an invite". | The manual is corrected. The title is unchanged. |
| The manual did not say that **Download ahead** waits up to an hour, so a new feed may be empty. | It says so, and how to get an episode at once. |
| `collection create` prints the edition's link as its result, and the stable link in a remark. | The manual says which to give. The output is unchanged, since scripts read it. |
| The manual did not say where a phone shows a certificate's fingerprint. | It does. That text was not checked on a real phone. |
| A stable link took 8 s, where a search took 1.5. | Unchanged. |
| The first page offers to share and to run a mirror before "Search and listen". | Unchanged. |
| After **Lock this page** and unlocking, the phone started its sound by itself. | [It waits for Play.](../bugs/phone-resumes-its-sound-after-a-lock.md) |

## Afterwards

The phone stayed paired, and the feed kept its episodes, across a restart and `unlock`. `vesna listen HASH | mpv -` played 3 s of the third episode within 5.9 s. `device remove phone` showed "This device is not paired" within 5 s.
**Download ahead** had not fetched that third episode after 17 minutes.
