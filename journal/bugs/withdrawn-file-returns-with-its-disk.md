# A withdrawn file was deposited again when its disk returned

**Found by** an independent test of the operator's tools.

**Symptom.** `deposit withdraw HASH` named a file on an unplugged disk. When the disk returned, the file was sent again and released.

**Cause.** Only the ledger had the withdrawal, and it takes any file that the library lists.

**Fix.** The command also withdraws each indexed file with that hash whose disk or share is absent, as `share remove FILE` does.
`--missing` is unchanged: it gives up the custodian's copies, as before `deposit stop`, and would otherwise withdraw a whole unplugged library.

**Cost.** Such a file is offered again only after `share add FILE`.

**Test.** `withdrawn_file_does_not_return_with_its_share`.
