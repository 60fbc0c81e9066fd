# A typed time was given the first of its readings

**Found by** independent tests of publishing, and a review of the causes.

**Symptom.** `publish --at 15.01` released an episode at 15:01 today instead of on 15 January, `tonight 9:30` released it at 09:30, and `через 1,5 часа` meant 15 hours.

**Cause.** The parser tried several orders of day and time, replaced commas by spaces, joined the words, matched names by their first three letters, and took the first reading that worked.

**Fix.** One short grammar, `[DAY] CLOCK [ZONE]` or `in DURATION`, whose words match only whole. The forms that the manual never listed are gone: a dot between hours and minutes, `18h`, `tonight`,
names of months, short years, a day after the time, and `+2h`. Looking for other texts with two readings gave five more, which are refused too: `2h` (02:00), `3 дня` (15:00 or three days), `in 2m`
(minutes or months), `tomorrow 12am`, and `tomorrow 9:00 +09:00` while that zone has another date. An hour that the clocks skip or repeat was read as the later time, and is now refused.

An independent test of the fix found one more: the library that reads timestamps took `2027-01-31 18-00` for 18:00 with an offset of zero. It now gets only a text with hours, a colon and minutes.

**Cost.** Those forms get an error with examples.

**Test.** `time_in_any_notation_is_read_as_it_was_meant_or_refused` writes 3,000 moments in dozens of notations each, whether or not the grammar has them, and accepts only the right time or an error.
`duration_in_any_notation_is_read_as_it_was_meant_or_refused` does the same for durations.
