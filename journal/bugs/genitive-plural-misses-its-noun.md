# A query in the genitive plural missed its noun

**Found by** the evaluation of terms: 9% of Russian and 12% of Ukrainian inflected nouns did not find their lemma.

**Cause.** A query's term keeps `ов`, so that `Иванов` does not find `Иван`.

**Fix.** A file's word in lower case that ends in a hard consonant has the term of that form too. A capitalized query does not match it. The misses are now 3.4% and 5.8%.
The wire is unchanged, and the library derives its terms again without hashing.

**Cost.** One more term for such a word. 7.1% of Russian lemmas find another word, instead of 6.5%. Only a holder and a searcher that both have this change gain.

**What stays open.** A capitalized noun has the letters of a first name, so `студентов` still misses `Студент`.

**Test.** The cases of `Вечный студент` in `terms/tests.rs`.
