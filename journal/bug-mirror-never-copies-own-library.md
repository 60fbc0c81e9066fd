# A mirror never copies a file that only its own library has (open)

**Found by:** an independent test of clients' histories. The file stays missing, and each attempt floods a locator. The library still serves it.

**Cause.** A node's queries never reach itself, and the mirror imports only deposits and its own catalog.

**Failed attempt.** An import from the library [defeated withdrawals](bug-own-mirror-serves-withdrawn-library-file.md), and was reverted.
A fix must store each copy's origin, stop serving it with the library's file, and read outside the mirror's only writer thread.

**Test.** `known_issue_mirror_lacks_a_listed_file_that_only_its_own_library_has` in `end_to_end/mirror_faults.rs`.
