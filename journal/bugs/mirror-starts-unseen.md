# The page showed a starting mirror as off, and did not mention a cleared setting

**Found by:** an independent test of the page.

**Symptom.** After the dialog was closed during the lookup of the catalog, the card said "off", and the mirror then started. Turning it off cleared **Share what I download** without a word.

**Cause.** Nothing showed the request in flight, and its error went to the closed dialog.

**Fix.** The dialog and the card show the lookup, and a failure appears as a toast. The confirmation and the command name the setting. It is still cleared, since its consent
was given for the mirror.

**Tests.** The first and the last test of `tests/browser/mirror.test.js`.
