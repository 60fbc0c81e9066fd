# A mirror did not repair the damage that its own user had read

**Found by:** an independent test of clients' histories. After `get` had read a damaged chunk of the mirror's copy, the mirror stayed idle, and
the file was unavailable once its holder had left.

**Cause.** The import into a download discarded the error. So did the import of a deposited file into the mirror.

**Fix.** Both read through the function that salvages a damaged copy. Cost: none.

**Test.** `mirror_repairs_a_damaged_chunk_that_its_own_user_has_read` in `end_to_end/mirror_faults.rs`.
