# Which limits of deposits are defects

Three limits in the manual were judged against the design's rules.

| Limit | Verdict | Why |
| --- | --- | --- |
| A deleted share, or its deleted last file, stays served and released. | The rule; the page's silence was a defect. | An absent or empty share changes nothing, since it looks like an unmounted disk. `status` warned and named `share remove`. The page only asked whether the disk is connected, and now says what the custodian does and which button ends it. |
| A former custodian learns which of the files that it was sent the library still has. | Inherent | Only a verified copy may be deleted, and a deletion tells the custodian which. Deleting all loses only copies; deleting none keeps the library there for ever. It learns nothing of a file that it was never sent, and as an entry friend it could already learn what the node shares. |
| After a backup from before 0.3.0, the current custodian's first list is believed. | Inherent | That backup has no record of what was sent. Serving the listed files needs the list, and withholding the withdrawn ones among them shows which those are. The custodian needs a file's exact hash, and gets one list. A listed collection stays hidden and is never signed again. |

For the last one, hiding the whole list would close the test. It takes every only copy offline after a disaster, which an upgrade's test refuses:
see [the trial](../trials/deposits.md#claimed-copies). The threat model names the last two.
