# `share remove` refused a name in a legacy encoding (partly fixed)

**Found by** an independent test of the operator's tools.

**Symptom.** The real path of a CP1251 file gave "invalid UTF-8". Beside a UTF-8 namesake, the displayed path gave status 0 and the file
stayed offered.

**Cause.** The requests carried paths as JSON strings, and a displayed path resolved to one file only.

**Fix.** The requests of shares carry any path. A displayed path withdraws every offered file that is displayed so. The root of a share or
of a collection is stored as text, and must still be Unicode.

**Cost.** Withdrawing the UTF-8 file also withdraws its namesake.

**Test.** `input::file_with_a_legacy_name_is_withdrawn_by_either_spelling`.
`known_issue_collection_create_refuses_a_directory_with_an_8_bit_path` shows the open case.
