# `share remove` refused a name in a legacy encoding

**Found by** an independent test of the operator's tools.

**Symptom.** The real path of a CP1251 file gave "invalid UTF-8". Beside a UTF-8 namesake, the displayed path gave status 0 and the file
stayed offered.

**Cause.** The requests carried paths as JSON strings, and a displayed path resolved to one file only.

**Fix.** The requests of shares and collections carry any path, and a collection and its deposit store the exact directory. A displayed path
withdraws every offered file that is displayed so. The root of a share is stored as text, and must still be Unicode.

**Cost.** Withdrawing the UTF-8 file also withdraws its namesake.

**Test.** `file_with_a_legacy_name_is_withdrawn_by_either_spelling` and
`collection_of_a_directory_with_an_8_bit_path_is_stored_and_deposited` in `input.rs`.
