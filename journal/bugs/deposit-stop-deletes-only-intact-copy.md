# After silent damage, `deposit stop` deletes the only intact copy (ended in 0.3.0)

**Found by** an independent test for lost data, which damaged one sector on the block device.

**Symptom.** `deposit stop` and a change of custodian succeed, and the custodian deletes its copy. The next read finds the damage.

**Cause.** `has_file` compares only the size and the times with the index. A node with a custodian serves nothing, so nothing reads its files.

**Attempt.** A prototype withheld each recording at the former custodian, verified 64 chunks of the library per timeout, listed the deposit
again, and deleted what was intact. It kept the intact copy in the test below. It was not adopted:

- The serving no longer stops at once. *End* is one request, but the protocol withholds one file per round trip. For 200 files, the custodian
  served until step 408 of the test network instead of step 10. By extrapolation, 200,000 files at 100 ms take over 5 hours. A request that
  withholds a whole deposit would need a new protocol, which a custodian of 0.2.0 lacks.
- Its results were in memory, so each restart reads the library from the start. With terabytes, the deposit might never be deleted.
- The deposit did not end when a missing file returned, which failed `former_deposit_ends_when_its_missing_file_returns`.

Only the last is simple to repair. Refusing the command until the library is read was not tried: it would prolong the serving by as long.

**Workaround.** `touch -a` changes the ctime, so the next scan hashes the file. With that step, the tester's script kept the copy on ext4.

**Test.** `deposit::tests::former::known_issue_stop_deletes_the_intact_copy_of_a_silently_damaged_file`.
