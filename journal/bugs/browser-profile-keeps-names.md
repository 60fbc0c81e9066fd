# The browser's profile kept paths and names after a wipe

**Found by** an independent test of the page.

**Symptom.** Opening a dialog wrote the path of an unreleased episode, that of a withdrawn recording, or the custodian's name into Chromium's session file. **Save a copy** wrote a deposited recording's name into its history.

**Cause.** Chromium stores the value of each form control that lacks `autocomplete="off"`. The helper for text fields set that, but 13 of the 14 drop-down lists did not. A saved file had its real name.

**Fix.** `createElement`, which makes every element of the page, sets it on every control. A recovered file is saved as `recording`, with its extension.

**Cost.** The user renames the recovered file. `deposit recover` still takes any name.

**Test.** "the browser's profile holds no query, name, hash, invite or token" in `tests/browser/privacy.test.js`, and "the old version of an edited recording is shown, saved and withdrawn" in `deposits.test.js`.
