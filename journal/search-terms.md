# Search terms

## Problem

A query carries a few fixed-size hashes, so matching must be equality of hashes: no edit distance and no prefixes. Yet
`Tchaikovsky` must find `Чайковского`. Every rule that merges spellings also merges some different words, and each false match
costs a hit that crosses the network. `docs/internals/search.md` has the current figures and their command, and
`search-exactness.md` the later step that rejects false matches.

## Options

The first two were rejected on paper and not built.

| Option | Verdict |
| --- | --- |
| A stemmer for each language, then transliteration | The language of `Ivanovym` is unknown, and a Cyrillic stemmer never sees it. |
| Files store every inflection in every romanization | Exact, but about a dozen forms times several romanizations for each word. |
| Romanize, fold, then stem everything alike; files add a few alternatives | Chosen. 15 terms for a name of 10 words and numbers. |

Cyrillic goes through the same Latin rules as typed text, so a rule cannot separate a word from its standard romanization. It
can only merge too much.

The asymmetry does the rest. A query has room for one term per word, while a file can afford several. `j` means both `й` and
`ж`, so no folding serves both; the file stores `ж` once as `zh` and once as `j`.

## Decisions

- **Endings are removed until none is left.** With one pass, `Вадим` loses `им` and `Вадима` loses `а`, and they differ. The price
  is that `Артём` finds `арт`.
- **`ов` is not an ending.** It would merge `Иванов` with `Иван`, in an archive that is searched by surname. A file adds the
  shorter stem only if the word is not capitalized. Recall of nouns is 97.9% in that direction and 91.1% in the other.
- **A final `io` is kept.** Otherwise `радио`, the archive's most frequent word, would have the term of `рада`.
- **`mp3` stays whole.** Numbers are split from words, so every MP3 file would have matched the query `3`.

## What the measurement changed

The rules were written from examples, and then run on 20,000 frequent words.

| Change | Before | After |
| --- | --- | --- |
| Files also store `ж ч ш щ` as `z c s sc`, in words of 7 letters or more: scientific romanization | 77.4% | 92.0% |
| The same change: Telegram's romanization | 97.4% | 99.4% |

The first guess was that the scientific alternative could not be afforded, because it turns `шок` into `сок`. That holds for
short words only: with the threshold, the share of Russian lemmas that find another stayed at 13.9%.

A final `yo` now counts as `ё`. Six of the seven misses in Wikipedia's romanization were words such as `vsyo` and `moyo`. It
loses `Tokyo` for `Токио`.

## Left as it is

One English word in six also finds another (`car`, `care`), because Latin text is stemmed as if it were romanized Russian.
Stemming only Cyrillic would end that, and would lose `Ivanovym` for `Иванов` and all Polish and Czech inflection. A query of two
words must collide in both, so the cost in hits is small.

## Letters that a script treats as one

U+0629 typed as U+0647 found nothing. Of 23 pairs from seven scripts, 15 did not match. Twelve are now folded, in queries and files alike: Arabic heh and alef,
Hebrew final forms and ligatures, the Devanagari candrabindu, Malayalam chillus, and kana. A file's word with a Persian non-joiner is also found without it;
dropping the non-joiner from queries would lose the files that have a space there. Two pairs were wrong guesses and stay apart: Urdu's U+06BE is another
letter than heh, and the two seats of a hamza are different spellings. The terms of these words have changed, so the library derives its stored ones again.
