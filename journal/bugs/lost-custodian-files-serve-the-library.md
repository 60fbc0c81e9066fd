# A start without both custodian files served the library (a limit of the design)

**Found by** the review of deposits, which left it open.

**Symptom.** Unreleased files were served too.

**Cause.** The choice was stored only in those two files.

**Fix.** The ledger has a third copy. **A disk or a backup from before `deposit request` stays open:** nothing on it records the request, and
no fix is possible while the custodian is offline. Such a node then has the same disk and inputs as one whose user never made a request,
which must serve. Asking an online custodian was rejected: a friend that lies could stop any node from serving.

**Cost.** None.

**Test.** `deposit_withdrawals::publisher_that_loses_both_custodian_files_serves_nothing`. Before, the node had no custodian.
`known_issue_disk_from_before_the_request_serves_the_library` shows the rest.
