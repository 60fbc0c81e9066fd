# Tests that device access changed

No assertion changed.

| Test | Change | Reason |
| --- | --- | --- |
| `tests/browser/first-run.test.js` | `scanQrCode` moved to `support/browser.js`. | The pairing test scans a code too. |
| `tests/browser/support/browser.js` | `useBrowser` takes launch options, and `openPage` an address. | The phone's browser runs in another namespace. |
