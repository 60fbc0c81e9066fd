# An upgrade needed five times the documented space

**Found by** an independent test of the operator's tools.

**Symptom.** A publisher with 5,000 deposited files had 4.9 MB of state, and its import wrote 24.8 MB. With twice the old size free, neither release started.

**Cause.** A manifest's row was 1.8 kB of JSON and hexadecimal. SQLite gives each record of over 1,002 bytes in a table without row IDs an overflow page of 4 KiB.

**Fix.** The row is stored as the Base64 of its wire encoding, and a value of up to 16 KiB is split into parts that need no overflow page. Rows of release 0.3.0 are read as they are. The same 5,000 files now take 7.1 MB, which is 1.4 times the old state, as without a custodian.

**Cost.** The database has version 2 from its first write, which release 0.3.0 refuses.

**Test.** `database::tests::rows_of_a_kilobyte_take_no_overflow_pages`, `encoding::tests::record_is_compact_and_reads_its_earlier_form`, and the fixture of 0.3.0.
