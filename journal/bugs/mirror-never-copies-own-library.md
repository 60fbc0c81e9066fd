# A mirror never copies a file that only its own library has

**Found by:** an independent test of clients' histories. The file stays missing, and each attempt floods a locator. The library still serves it.

**Cause.** A node's queries never reach itself, and the mirror imports only deposits and its own catalog.

**Failed attempt.** An import from the library [defeated withdrawals](own-mirror-serves-withdrawn-library-file.md), and was reverted.
A fix must store each copy's origin, stop serving it with the library's file, and read outside the mirror's only writer thread.

**Fix.** `mirror import --library` makes the copy, on a thread of its own. Since a command names the files, the copy may outlast `share remove`,
which says so. Nothing is imported automatically: see [mirrors at full size](../mirrors-at-full-size.md).

**Test.** `mirror_imports_a_listed_file_that_only_its_own_library_has` in `end_to_end/mirror_faults.rs`.
