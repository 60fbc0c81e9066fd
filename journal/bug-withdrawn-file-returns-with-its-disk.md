# A withdrawn file was deposited again when its disk returned (open)

**Found by** an independent test of the operator's tools.

**Symptom.** `deposit withdraw HASH` named a file on an unplugged disk. When the disk returned, the file was sent again and released.

**Cause.** Only the ledger had the withdrawal, and it takes any file that the library lists.

**Open.** The command must also withdraw the file in the library, as `share remove FILE` does.

**Test.** `known_issue_withdrawn_file_returns_with_its_share`.
