# Searches that missed a name with all their words

**Found by** an independent test of search and the clients.

| Query, and the name that it missed | Cause | Fix |
| --- | --- | --- |
| `Theresa May 2017`, `Theresa May interview 2017` | The query's month and number became one date. | A file gets the terms of its month names with its other years and days. They rank as `similar`. |
| `Синяя книга 3`, `Синяя книга, глава 3` | Another label had claimed the number. | Only another number of the same label excludes a file. Ordinal words count as numbers there. |
| `Чехов палата номер`, `Палата номер 6` | The file lost the word before a number. | It is kept. |
| `Быкаў`, `Быкавым` | `ў` becomes `у`, which is an ending. | A capitalized word gets the other stem. |
| `розмова зі Стусом`, `Стус розмова` | `зі` was required. | More Ukrainian and Belarusian prepositions are dropped from a query. |
| `Бибиси`, `Би-би-си`, and the reverse | Hyphens divided words. | A file gets the joined word, and the letter names of a word that has only those. |
| `Я и ты`, a title in Windows-1251 | The detector took it for Latin-1. | Up to 8 non-ASCII bytes get the Cyrillic encoding in which their letter case is that of a title. This also decodes `Пётр` in CP866. |

A second reading in the query was rejected: both readings share only the year, so `январь 1987` would page through all of 1987. Only
files gain terms, and a query at most loses one, so nodes of earlier releases find and are found as before. The new matches need a
current holder and a current searcher.

**Cost.** `DESCRIPTION_VERSION` is 4, so the first scan after the upgrade reads all tags again. It hashes nothing.

**What stays open.** `Sacharow` for `Sakharov`, `Tokyo` for `Токио` and `студентов` for `студент` need other terms in the query, or terms
in the file that would make `Иванов` find `Иван`. Short words such as `Сэм` keep their `э`, and words with one stem find each other.
Neither can be told apart without a dictionary. The `known_issue_` tests in `terms/tests.rs` show them.

**Tests.** In `terms/tests.rs`, `words_beside_a_number_match_in_any_order`, `belarusian_surname_matches_its_forms`,
`ukrainian_and_belarusian_prepositions_are_optional` and `hyphens_inside_a_word_are_optional` each listed missed pairs before.
`short_cyrillic_title_is_decoded_by_its_letter_case` got `ß è òû`.
