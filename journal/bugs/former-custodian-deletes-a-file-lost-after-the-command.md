# A former custodian deleted a file that the publisher had lost after the command

**Found by** an independent test for lost data.

**Symptom.** The custodian was offline at `deposit stop`, or at `deposit request` for another entry. A file was then lost. When the custodian
returned, it deleted the only copy, although `deposit status` showed the file as missing.

**Cause.** Only the command looked for missing files. `FormerCustodian::may_delete` accepted each serial that was known at that time.

**Fix.** When the former custodian has listed its deposit, a recording is deleted only if the disk has it or a command has withdrawn it. Any
other is withheld, and the status says so. The deposit is listed again when such a file returns or is withdrawn. Missing recordings do not
prevent a return to that custodian, after which `deposit recover` and `deposit withdraw` work. No format changes.

**Cost.** A file that the user deletes, edits or excludes in that interval stays withheld at the former custodian. So does one that is withdrawn
after it was withheld there, while that custodian is offline: the user then has to ask that friend again, and withdraw it. Storing each
withdrawal for the former custodian was rejected, since the hashes would stay on the disk for as long as that friend is gone.

**Tests.** In `deposit::tests::former`: `file_that_is_lost_after_the_command_can_be_recovered_from_the_former_custodian`,
`former_deposit_ends_when_its_missing_file_returns` and `former_deposit_ends_when_its_missing_file_is_withdrawn` failed without the fix.
`former_custodian_deletes_a_file_that_was_withdrawn_after_the_command` passes with and without it.
