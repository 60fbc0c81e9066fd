# A mirror never copied a file that only its own library has

**Found by:** an independent test of clients' histories. The file stayed missing, and each attempt flooded a locator.

**Cause.** A node's queries never reach itself, and the mirror imported only deposits and its own catalog.

**Fix.** It also imports a file that the library offers by name, unless the node has a custodian: a gap in its locators would name its
recordings. An import reserves its space when it starts, so that several cannot exceed the quota. Cost: other writes of the mirror wait for it.

**Test.** `mirror_copies_a_listed_file_that_only_its_own_library_has` in `end_to_end/mirror_faults.rs`.
