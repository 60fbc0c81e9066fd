# `Sacharow` did not find `Sakharov`

**Found by** a review of the documented limits of matching.

**Symptom.** A German or Polish spelling found the Cyrillic name, and not its English romanization.

**Cause.** Only a Cyrillic word had a term for each romanization.

**Fix.** A Latin word of seven letters or more with `kh` also has the term of `ch`. `студентов` still misses `студент`: each noun would need one more term, and the same suffix makes `Иванов` of `Иван`.

**Cost.** One more term for such a word.

**Test.** `national_romanizations_match_in_both_directions`, and `tests/known-issues/some_spellings_and_word_forms_are_not_found.py` for the rest.
