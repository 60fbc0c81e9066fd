//! A word: the keys under which it is found, and its comparison with another word.

use std::iter;

use serde::{Deserialize, Serialize};

use super::inflection::{
    is_vowel, list_belarusian_alternations, list_forms, list_irregular_forms,
    list_ukrainian_alternations,
};
use super::romanization::Romanization;
use super::spelling::{
    RUSSIAN_ONLY_LETTERS, fold_cyrillic, fold_hard_e, fold_spelling, is_cyrillic,
    is_ukrainian_text, iter_lowercase, replace_homoglyphs,
};
use super::stem::{reduce_to_stem, strip_dative, strip_genitive_plural};
use super::tokens::APOSTROPHES;

/// From this length on, words that sound alike are rarely different ones.
const MIN_LOOSE_LETTER_COUNT: usize = 7;

/// From these lengths on, another sound for a letter rarely gives another word, as `h` does in
/// `год` and `ход`. The second is for a capitalized word.
const MIN_DISTINCT_LETTER_COUNT: usize = 6;
const MIN_DISTINCT_NAME_LETTER_COUNT: usize = 4;

/// The endings of a plural other than the genitive, after `fold_word`.
const PLURAL_ENDINGS: [&str; 3] = ["i", "am", "ah"];

/// The endings that make a shorter noun as long as a name, as in `мэры`.
const HARD_ENDINGS: [char; 4] = ['а', 'е', 'у', 'ы'];

/// Shorter words in Latin letters are more often English, like `car` and `care`, than inflected.
const MIN_INFLECTED_LATIN_LETTER_COUNT: usize = 5;

#[derive(Clone)]
pub(super) struct Word {
    /// In lower case and in one script, without apostrophes.
    pub(super) text: String,
    pub(super) case: Case,
    /// Whether the word is from a text that has letters of Ukrainian.
    is_ukrainian: bool,
}

/// A word's letter case, as evidence of whether it is a name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Case {
    Capitalized,
    Upper,
    Lower,
    /// In a text that would have capitalized a name.
    LowerBesideCapitals,
}

impl Word {
    /// `token` is normalized.
    pub(super) fn new(token: &str, is_ukrainian: bool) -> Self {
        let letters = iter_lowercase(token).filter(|letter| !APOSTROPHES.contains(letter));
        let text = replace_homoglyphs(letters.collect());
        let case =
            match (token.starts_with(char::is_uppercase), token.ends_with(char::is_uppercase)) {
                (true, false) => Case::Capitalized,
                (true, true) => Case::Upper,
                (false, _) => Case::Lower,
            };
        Self { case, is_ukrainian: is_ukrainian || is_ukrainian_text(&text), text }
    }

    pub(super) fn is_cyrillic(&self) -> bool {
        self.text.chars().all(is_cyrillic)
    }

    /// Returns the key of the word in a query.
    pub(super) fn derive_key(&self) -> String {
        derive_key(&self.text, Romanization::STANDARD)
    }

    /// Returns the keys of the word in a file: those of all queries that may find it.
    pub(super) fn list_keys(&self) -> Vec<String> {
        if !self.is_cyrillic() {
            let keys = iter::once(self.derive_key()).chain(self.derive_ch_key());
            return keys.chain(self.iter_reading_keys(|_| true)).collect();
        }
        let mut keys = Vec::from_iter(self.derive_dative_key());
        let stems = self.strip_plural().into_iter().chain(strip_dative(&self.text));
        let other_forms = (list_irregular_forms(&self.text).chain(stems.map(str::to_owned)))
            .chain(self.derive_genitive_plural());
        for form in self.iter_stem_variants().chain(other_forms) {
            keys.extend(self.iter_romanizations(&form).map(|spelling| derive_key(&form, spelling)));
        }
        keys
    }

    /// Returns how well this word of a query matches `other`, a word of a file.
    pub(super) fn compare(&self, other: &Self) -> Option<Rank> {
        if self.text == other.text {
            return Some(Rank::Exact);
        }
        let key = self.derive_key();
        if !other.list_keys().contains(&key) || self.differs_by_surname_suffix(&key, other) {
            return None;
        }
        let is_similar = match (self.is_cyrillic(), other.is_cyrillic()) {
            (true, true) => other.has_form(self) || self.is_variant_of_name(other),
            (true, false) => self.has_romanized_form(other),
            (false, true) => other.has_romanized_form(self),
            (false, false) if key == other.derive_key() => {
                let [left, right] = [self, other].map(Self::romanize);
                if left == right {
                    return Some(Rank::Exact);
                }
                are_latin_words_similar(&left, &right)
            }
            // One of the words must show that it is romanized, unlike `heating` and `cheating`.
            (false, false) => {
                let is_romanized = ["kh", "zh"].iter().any(|digraph| self.text.contains(digraph));
                let mut keys =
                    other.iter_reading_keys(|spelling| is_romanized || spelling.has_marks());
                self.count_letters() >= MIN_LOOSE_LETTER_COUNT
                    && (other.derive_ch_key().is_some_and(|other| other == key)
                        || keys.any(|other| other == key))
            }
        };
        is_similar.then_some(Rank::Similar)
    }

    pub(super) fn romanize(&self) -> String {
        Romanization::STANDARD.romanize(&self.text)
    }

    /// Returns whether an `ов` that only one of the words has is likelier a surname's suffix than
    /// an ending. `key` is this word's, and `other` is a word of a file.
    fn differs_by_surname_suffix(&self, key: &str, other: &Self) -> bool {
        let sound = fold_word(&self.text, Romanization::STANDARD);
        if other.derive_dative_key().is_some_and(|dative_key| dative_key == key) {
            return !sound.ends_with("vi");
        }
        if other
            .derive_genitive_plural()
            .is_some_and(|plural| derive_key(&plural, Romanization::STANDARD) == key)
        {
            return self.case != Case::Lower;
        }
        let is_common_noun = other.case == Case::LowerBesideCapitals
            || (other.case, self.case) == (Case::Lower, Case::Lower)
            || PLURAL_ENDINGS.iter().any(|ending| sound.ends_with(ending));
        let is_stem = |stem| derive_key(stem, Romanization::STANDARD) == key;
        !is_common_noun && other.strip_plural().is_some_and(is_stem)
    }

    /// Returns whether `other`, a word of a file, is a name that differs only in `э` and `е`. This
    /// covers the words that are too short for `fold_cyrillic`, and none of their inflections.
    fn is_variant_of_name(&self, other: &Self) -> bool {
        matches!(other.case, Case::Capitalized | Case::Upper)
            && self.text.trim_end_matches(HARD_ENDINGS).chars().count()
                >= MIN_DISTINCT_NAME_LETTER_COUNT
            && fold_hard_e(&self.text).eq(fold_hard_e(&other.text))
    }

    /// Returns the stem of the word, if it may be a genitive plural.
    fn strip_plural(&self) -> Option<&str> {
        strip_genitive_plural(&self.text).filter(|_| self.case != Case::Capitalized)
    }

    /// Returns the word with the `ов` of a genitive plural, if it may be a common noun that takes one.
    fn derive_genitive_plural(&self) -> Option<String> {
        let is_common_noun = matches!(self.case, Case::Lower | Case::LowerBesideCapitals)
            && self.count_letters() >= MIN_DISTINCT_NAME_LETTER_COUNT
            && !self.text.ends_with(|letter| is_vowel(letter) || "вжйчшщь".contains(letter));
        is_common_noun.then(|| format!("{}ов", self.text))
    }

    /// Returns the key of the Ukrainian dative in `ові`, if the word may be a name that has one.
    fn derive_dative_key(&self) -> Option<String> {
        let is_name = self.text.ends_with("енко")
            || (self.case == Case::Capitalized
                && (self.text.ends_with("ко")
                    || (self.is_ukrainian && !self.text.ends_with(is_vowel))));
        let stem = self.text.trim_end_matches(['о', 'ь', 'й']);
        is_name.then(|| derive_key(&format!("{stem}ові"), Romanization::STANDARD))
    }

    /// Returns the key of this Latin word with the `ch` that German and Polish have for its `kh`.
    fn derive_ch_key(&self) -> Option<String> {
        (self.text.contains("kh") && self.count_letters() >= MIN_LOOSE_LETTER_COUNT)
            .then(|| derive_key(&self.text.replace("kh", "ch"), Romanization::STANDARD))
    }

    /// Returns the keys of this Latin word's readings in the romanizations that are `is_allowed`.
    fn iter_reading_keys(
        &self,
        is_allowed: impl Fn(Romanization) -> bool,
    ) -> impl Iterator<Item = String> {
        let ascii = Some(self.romanize()).filter(|text| text.is_ascii() && self.is_distinct());
        Romanization::list_for_latin(&self.text)
            .filter(move |&spelling| is_allowed(spelling))
            .filter_map(move |spelling| Some(spelling.list_readings(ascii.as_ref()?)))
            .flatten()
            .map(|reading| derive_key(&reading, Romanization::STANDARD))
    }

    fn has_form(&self, other: &Self) -> bool {
        // Russian and Ukrainian spell the same names differently.
        let is_loose = self.is_ukrainian != other.is_ukrainian
            && (self.case == Case::Capitalized || other.count_letters() >= MIN_LOOSE_LETTER_COUNT);
        let other_spelling = fold_cyrillic(&other.text);
        let other_sound = fold_word(&other.text, Romanization::STANDARD);
        self.iter_forms().any(|form| {
            fold_cyrillic(&form) == other_spelling
                || (is_loose && fold_word(&form, Romanization::STANDARD) == other_sound)
        })
    }

    fn has_romanized_form(&self, latin: &Self) -> bool {
        let sound = fold_word(&latin.text, Romanization::STANDARD);
        // English adds a vowel to `Александр` and `Пётр`.
        let english_form = self.text.strip_suffix('р').map(|start| format!("{start}ер"));
        self.iter_forms().chain(english_form).any(|form| {
            self.iter_romanizations(&form).any(|spelling| {
                spelling.accepts(&latin.text) && fold_word(&form, spelling) == sound
            })
        })
    }

    fn iter_forms(&self) -> impl Iterator<Item = String> {
        self.iter_stem_variants()
            .flat_map(|word| list_forms(&word))
            .chain(list_irregular_forms(&self.text))
    }

    /// Returns the word, and its forms that have other terms.
    fn iter_stem_variants(&self) -> impl Iterator<Item = String> {
        let alternations = self.is_ukrainian.then(|| list_ukrainian_alternations(&self.text));
        let is_name = matches!(self.case, Case::Capitalized | Case::Upper);
        let surnames = is_name.then(|| list_belarusian_alternations(&self.text, self.is_ukrainian));
        iter::once(self.text.clone())
            .chain([alternations, surnames].into_iter().flatten().flatten())
    }

    /// Returns the romanizations that may be used for `form`, a form of this word.
    fn iter_romanizations(&self, form: &str) -> impl Iterator<Item = Romanization> {
        let may_be_ukrainian =
            self.is_ukrainian || (!self.text.contains(RUSSIAN_ONLY_LETTERS) && self.is_distinct());
        iter::once(Romanization::STANDARD)
            .chain(Romanization::list_for_cyrillic(form, may_be_ukrainian))
    }

    fn is_distinct(&self) -> bool {
        self.count_letters()
            >= match self.case {
                Case::Capitalized => MIN_DISTINCT_NAME_LETTER_COUNT,
                _ => MIN_DISTINCT_LETTER_COUNT,
            }
    }

    fn count_letters(&self) -> usize {
        self.text.chars().count()
    }
}

/// Returns the text that all spellings of `word` have in common.
pub(super) fn fold_word(word: &str, romanization: Romanization) -> String {
    transform_romanized(word, romanization, |folded| folded.into_iter().map(char::from).collect())
}

/// Returns the text that all spellings and inflections of `word` have in common.
fn derive_key(word: &str, romanization: Romanization) -> String {
    transform_romanized(word, romanization, reduce_to_stem)
}

/// Applies `transform` to the folded spelling of `word`, unless only its exact letters count.
fn transform_romanized(
    word: &str,
    romanization: Romanization,
    transform: fn(Vec<u8>) -> String,
) -> String {
    let romanized = romanization.romanize(word);
    let is_roman_numeral = word.chars().all(|character| "ivx".contains(character));
    if is_roman_numeral || !romanized.bytes().all(|byte| byte.is_ascii_lowercase()) {
        return romanized;
    }
    transform(fold_spelling(&romanized))
}

/// Compares two different romanized words that have the same key. Their language is unknown.
fn are_latin_words_similar(left: &str, right: &str) -> bool {
    let (shorter, longer) = if left.len() < right.len() { (left, right) } else { (right, left) };
    let has_double_letter = |word: &str| {
        word.as_bytes().array_windows().any(|[first, second]| first == second && *first != b'i')
    };
    if longer.len() < MIN_LOOSE_LETTER_COUNT && has_double_letter(left) != has_double_letter(right)
    {
        return false;
    }
    let [left_sound, right_sound] =
        [left, right].map(|word| fold_word(word, Romanization::STANDARD));
    if left_sound == right_sound {
        return true;
    }
    let is_silent_e = longer.strip_suffix('e') == Some(shorter);
    longer.len() >= MIN_INFLECTED_LATIN_LETTER_COUNT + usize::from(is_silent_e)
}

/// How well a file matches a query. A better rank is a lesser one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rank {
    /// The file has every word as it was typed, but for letter case and diacritics.
    Exact,
    /// The file has some word in another form or spelling, or lacks an initial.
    Similar,
    /// The file's text was cut. The rest has only some of the words.
    Partial,
    /// The file's text was cut. The rest has none of the words, so anyone can forge this.
    Unconfirmed,
}
