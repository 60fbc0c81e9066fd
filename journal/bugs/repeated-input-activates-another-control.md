# A repeated click or key activated another control

**Found by** an independent test of the page.

**Symptom.** A double click on **Send them myself** also confirmed its dialog, which ended the deposit. One on **Stop following** or
**Cancel download** removed the next row too. A held Enter on **Change the custodian** chose the first candidate.

**Cause.** The first click or key put another control under the pointer or in the focus. Only two buttons checked for that.

**Fix.** `lib/repeated-input.js` discards, for the whole page, a repeated click, Enter or Space that reaches another control than the first
did. A click is repeated if the browser counts it so, and a key if it is held or pressed again within 500 ms with no other input between.
The dialog for the custodian focuses its list.

**Cost.** A deliberate Enter on a newly focused control needs a pause of 500 ms. `first-run.test.js` pressed it within milliseconds, and now
pauses.

**Test.** `tests/browser/repeated-input.test.js`.
