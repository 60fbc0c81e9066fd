//! The ways of writing Cyrillic in Latin letters that cannot be folded into each other, because a
//! spelling stands for different sounds in them: `ch` is `ч` in English and `х` in German.
//!
//! A query has one key, so the file's word has one for each. For Cyrillic, those are its
//! romanizations. For a Latin word, they are its *readings*: its spellings in the standard one.

use super::spelling::{fold_letter_variant, fold_spelling, iter_lowercase};
use super::tokens::APOSTROPHES;

/// The standard romanization of `а` to `я`.
const RUSSIAN_LETTERS: [&str; 32] = [
    "a", "b", "v", "g", "d", "e", "zh", "z", "i", "i", "k", "l", "m", "n", "o", "p", "r", "s", "t",
    "u", "f", "kh", "ts", "ch", "sh", "shch", "", "i", "", "e", "iu", "ia",
];

/// A reading replaces no part of these.
const DIGRAPHS: [&str; 10] = ["shch", "sch", "tch", "ch", "gh", "kh", "ph", "sh", "th", "zh"];

/// The most readings of a word in one romanization. Its later spellings then stay as they are.
const MAX_READING_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct Romanization {
    /// The letters whose spelling is not the standard one.
    letters: &'static [(char, &'static str)],
    /// A Latin word must have one of these to be in this romanization, unless the list is empty.
    marks: &'static [&'static str],
    /// A shorter Cyrillic word would too often become another one.
    min_letter_count: usize,
}

impl Romanization {
    pub(super) const STANDARD: Self = Self::from_letters(&[]);
    const UKRAINIAN: Self = Self::from_letters(&[('г', "h")]);

    /// `Čajkovskij`, once its diacritics are removed. In a file they are expanded instead.
    const SCIENTIFIC: Self = Self {
        letters: &[('ж', "z"), ('ч', "c"), ('ш', "s"), ('щ', "sc")],
        marks: &[],
        min_letter_count: 7,
    };

    #[rustfmt::skip]
    const COMMON: [Self; 6] = [
        Self::from_letters(&[('ж', "j")]),
        Self::from_letters(&[('х', "x")]),
        Self::from_letters(&[('х', "ch")]),
        // German
        Self {
            letters: &[
                ('в', "w"), ('ж', "sch"), ('з', "s"), ('й', "j"), ('х', "ch"), ('ц', "z"),
                ('ч', "tsch"), ('ш', "sch"), ('щ', "schtsch"), ('ю', "ju"), ('я', "ja"),
            ],
            marks: &["w", "sch", "ja", "je", "ju"],
            min_letter_count: 5,
        },
        // French
        Self {
            letters: &[
                ('ж', "j"), ('у', "ou"), ('ч', "tch"), ('ш', "ch"), ('щ', "chtch"), ('ю', "iou"),
            ],
            marks: &["ou", "tch"],
            min_letter_count: 5,
        },
        // Polish
        Self {
            letters: &[
                ('в', "w"), ('ж', "z"), ('х', "ch"), ('ч', "cz"), ('ш', "sz"), ('щ', "szcz"),
            ],
            marks: &["w", "cz", "sz", "ł"],
            min_letter_count: 5,
        },
    ];

    const fn from_letters(letters: &'static [(char, &'static str)]) -> Self {
        Self { letters, marks: &[], min_letter_count: 0 }
    }

    /// Returns the romanizations other than the standard one in which `cyrillic` may be typed.
    pub(super) fn list_for_cyrillic(
        cyrillic: &str,
        is_ukrainian: bool,
    ) -> impl Iterator<Item = Self> {
        let letter_count = cyrillic.chars().count();
        (Self::COMMON.into_iter().chain([Self::SCIENTIFIC]))
            .chain(is_ukrainian.then_some(Self::UKRAINIAN))
            .filter(move |romanization| {
                letter_count >= romanization.min_letter_count
                    && romanization.letters.iter().any(|&(letter, _)| cyrillic.contains(letter))
                    && (!romanization.has_marks()
                        || romanization.accepts(&romanization.romanize(cyrillic)))
            })
    }

    /// Returns the romanizations other than the standard one in which `latin` may be written.
    pub(super) fn list_for_latin(latin: &str) -> impl Iterator<Item = Self> {
        Self::COMMON.into_iter().chain([Self::UKRAINIAN]).filter(move |romanization| {
            romanization.accepts(latin)
                && romanization.letters.iter().any(|(_, spelling)| latin.contains(spelling))
        })
    }

    /// Returns whether a word's own letters show that it is in this romanization.
    pub(super) fn has_marks(self) -> bool {
        !self.marks.is_empty()
    }

    pub(super) fn accepts(self, latin: &str) -> bool {
        !self.has_marks() || self.marks.iter().any(|mark| latin.contains(mark))
    }

    /// Returns normalized `word` in lower case, and in ASCII if its script has letter case.
    pub(super) fn romanize(self, word: &str) -> String {
        let mut output = String::with_capacity(word.len());
        if word.starts_with('е') {
            output += self.find_spelling('й').unwrap_or_default();
        }
        for character in iter_lowercase(word) {
            match (character, self.find_spelling(character)) {
                (_, Some(spelling)) => output += spelling,
                _ if APOSTROPHES.contains(&character) => {}
                ('а'..='я', _) => output += get_standard_spelling(character),
                _ if let Some(letters) = fold_letter_variant(character) => output += letters,
                _ if character.is_lowercase() || character.is_numeric() => {
                    let ascii = any_ascii::any_ascii_char(character).chars();
                    output.extend(ascii.filter(char::is_ascii_alphanumeric));
                }
                _ => output.push(character),
            }
        }
        output.make_ascii_lowercase();
        output
    }

    /// Returns the standard spellings of the words that may be written as `ascii` in this one.
    pub(super) fn list_readings(self, ascii: &str) -> Vec<String> {
        let mut readings = vec![String::new()];
        let mut rest = ascii;
        while !rest.is_empty() {
            let spellings = self.letters.iter().map(|&(_, spelling)| spelling).chain(DIGRAPHS);
            let len = spellings.filter(|spelling| rest.starts_with(spelling)).map(str::len).max();
            let spelling;
            (spelling, rest) = rest.split_at(len.unwrap_or(1));
            let alternative = (self.letters.iter())
                .filter(|pair| pair.1 == spelling && readings.len() < MAX_READING_COUNT)
                .map(|&(letter, _)| get_standard_spelling(letter))
                .find(|standard| fold_spelling(standard) != fold_spelling(spelling));
            let others: Vec<String> = (readings.iter())
                .filter_map(|reading| Some(format!("{reading}{}", alternative?)))
                .collect();
            readings.iter_mut().for_each(|reading| *reading += spelling);
            readings.extend(others);
        }
        readings
    }

    fn find_spelling(self, letter: char) -> Option<&'static str> {
        self.letters.iter().find(|pair| pair.0 == letter).map(|pair| pair.1)
    }
}

/// `letter` is from `а` to `я`.
fn get_standard_spelling(letter: char) -> &'static str {
    RUSSIAN_LETTERS[letter as usize - 'а' as usize]
}
