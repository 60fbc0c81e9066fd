# Judging a hit's text

## Problem

A match was equality of terms, and a term must survive every romanization and case ending. So `есть` found `жесть` and `Россия`
found `роса`: 15.4% of Russian lemmas found another one. A date was three numbers, so `01.04.2020` found `2020-01-04` and missed
`1.4.2020`. Making terms stricter loses romanized queries (`search-terms.md`).

The searcher has each hit's full text. So terms need only find candidates, and a second step can be as strict as text allows.

## Options for comparing two words

Figures are from `evaluate_terms.py --skip 20000 --count 40000`. Errors were read, and rules written, on the first 20,000 words
only. "Found" is the lemma as the query.

| Option | Russian names found | Nouns | Adjectives | Lemmas that find another |
| --- | --- | --- | --- | --- |
| Terms alone, as in 0.1.0 | 97.4% | 98.4% | 98.3% | 15.4% |
| Equal Snowball stems | 79.4% | 88.6% | 98.9% | 13.4% |
| Same stem, and both endings in one declension | 97.3% | 98.1% | 98.0% | 7.5% |
| **The same, without sound-alike matches within one language** | 97.1% | 97.8% | 97.9% | **5.8%** |

The expectation was that the maintained stemmer would win. It loses a fifth of the names, in an archive that is searched by
surname, and it merges almost as many words as the terms do. A dictionary was not built: names are where it would be missing,
and the reference lemmas come from one, so the measurement would have been circular.

Of the remaining 5.8%, only 2.4% are not a true form of the other word, as `газа` is of `газ`. The third row also accepted long
words that sound alike, to forgive `програма`. That let `законный` find `закон`, and `прощение` find `прошение`. A misspelling
now gets a suggestion instead.

For a romanized word, the Cyrillic side's forms are romanized and compared without stemming. No scheme lost more than 0.1 points.

## What it cost

| Measure | 0.1.0 | Now |
| --- | --- | --- |
| Russian lemmas with a false candidate | 15.4% | 15.8% |
| Ukrainian lemmas with a false candidate; with a false result | 20.7%; 20.7% | 22.2%; 9.9% |
| Ukrainian nouns found: lemma as the query; as the name | 93.2%; 84.8% | 93.2%; 86.9% |
| Ukrainian adjectives found | 99.4% | 97.0% |
| English words that find another | 17.8% | 13.1% |
| Terms of a name of six words, a date and a part | 15.2 | 15.7 |
| Time to parse that name as a file and as a query (debug build, loaded machine, two runs) | 79, 93 µs | 161, 137 µs |

The first declension table knew Ukrainian adjectives only in `-ський`, and found 80.3% of them from an inflected query. The terms
now reach 96.4% of Ukrainian nouns, and the judgement rejects 3.2 points of that again. English stays poor, because Latin text may
be romanized Russian, Polish or Czech, and nothing says which.

`h` for `г` is stored only for names, for words of six letters and for Ukrainian text. Otherwise `ход` would draw a hit from
every file with `год`.

## Values

- **A date is one term.** That is more selective than three numbers, and leaves two more of the six terms free. A file adds its
  year, month and day of the year. `1975 03` may also be a year and a track, so its query carries only the year.
- **A part is two terms**, its label and its number. One combined term would be more selective, but would miss
  `Лекция о музыке 02`. The judgement rejects a file that gives the label another number.
- **A general rule for any word before a number was rejected on paper:** `эфир 1987` must find `эфир 5 1987`.
- **A wrong initial only lowers the rank.** `Сахаров о Л. Толстом` has an initial that is not Sakharov's.

## Cut text

A cut hit may lack the word that its holder matched. Accepting all such hits lets a forger answer any query without knowing its
words; 0.1.0 did that for every name of 252 bytes. Rejecting them loses long Cyrillic titles. They are ranked last and labelled,
and those without any visible word are capped at 20. A holder could instead keep the matching words when it cuts. That needs
the position of every term in the text, and was not built.

## Variants, datives and national romanizations

Users' queries missed `Боннэр`, `Наталья`, `Шевченкові`, `Sacharow` and dates that are divided among directories, and `Иван` found
`ИВАНОВ`. Folding more spellings into one key would have been the smallest change, but it changes the terms of queries, and a node
of the previous release would then silently miss files. So only files gained keys, and the searcher's judgement changed.

| Fault | Rule |
| --- | --- |
| `э` and `е`, `ья` and `ия`, doubled consonants | The terms were equal already. The judgement now folds them from 5 or 6 letters on. Folding a doubled first letter matched `ведение` with `введение`, and was taken back. |
| `Sacharow` | A Cyrillic word had keys for its romanizations, but a Latin word had none for its readings. One table now gives both. German `s` for `з` would confuse `Sorin` and `Зорин`, so a national table applies only to a word that has one of its marks, such as `w`. |
| `Шевченкові` | A file's word also has the key of its stem. A name has the key of its dative, which a query passes only if it ends in `ві`, or `Іванов` would find `Іван`. |
| `ИВАНОВ` | A word that was not capitalized counted as a genitive plural. Now lower case is evidence only beside capitals, or if the query has none either. |

The rules were checked on the 10,000 most frequent words, and measured once on ranks 20,001 to 60,000 and on the place names.

| | Before | After |
| --- | --- | --- |
| Ukrainian nouns found by their lemma | 94.6% | 95.9% |
| Russian nouns found by their lemma | 97.8% | 98.1% |
| German, French and Polish place names found by the Russian one, of 89 | 68 | 76 |
| Russian lemmas that find an unrelated lemma | 2.4% | 3.1% |
| Russian words that find one of 20,000 German words, loanwords included | 9.4% | 9.8% |
| English words that find another | 13.1% | 13.2% |
| Terms for each Russian word in the index | 1.46 | 1.81 |

The dictionary counts two spellings of one name as unrelated lemmas, so the 3.1% includes the intended matches.

`Мери` still missed `Мэри`. Among the 60,000 most frequent words, 16 pairs of four letters differ only in `э` and `е`, and 9 of them
are different words, so a lower limit alone was rejected. A capitalized word of a file now matches if the letter follows a consonant
and the word has four letters without a case ending. That keeps the 7 true pairs, and 2 false ones: `мэтр` and `Метр`, `бред` and
`Брэд`. Words of three letters stay apart, since `Сэм` cannot be told from `Мэр`.
