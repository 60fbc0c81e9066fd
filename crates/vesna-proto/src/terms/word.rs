//! A word: the keys under which it is found, and its comparison with another word.

use std::iter;

use super::inflection::{list_forms, list_irregular_forms, list_ukrainian_alternations};
use super::query::Rank;
use super::spelling::{
    RUSSIAN_ONLY_LETTERS, Romanization, fold_spelling, is_cyrillic, is_ukrainian_text,
    replace_homoglyphs, romanize,
};
use super::stem::{reduce_to_stem, strip_genitive_plural};
use super::tokens::APOSTROPHES;

/// From this length on, words that sound alike are rarely different ones.
const MIN_LOOSE_LETTER_COUNT: usize = 7;

/// From this length on, `h` for `г` rarely spells another word, as it does in `год` and `ход`.
const MIN_UNMARKED_UKRAINIAN_LETTER_COUNT: usize = 6;

/// Shorter words in Latin letters are more often English, like `car` and `care`, than inflected.
const MIN_INFLECTED_LATIN_LETTER_COUNT: usize = 5;

#[derive(Clone)]
pub(super) struct Word {
    /// In lower case and in one script, without apostrophes.
    pub(super) text: String,
    /// Whether only the first letter was a capital, which marks a name.
    pub(super) is_capitalized: bool,
    /// Whether the word is from a text that has letters of Ukrainian.
    is_ukrainian: bool,
}

impl Word {
    /// `token` is normalized.
    pub(super) fn new(token: &str, is_ukrainian: bool) -> Self {
        let letters = token.chars().filter(|letter| !APOSTROPHES.contains(letter));
        let text = replace_homoglyphs(letters.flat_map(char::to_lowercase).collect());
        Self {
            is_capitalized: token.starts_with(char::is_uppercase)
                && !token.ends_with(char::is_uppercase),
            is_ukrainian: is_ukrainian || is_ukrainian_text(&text),
            text,
        }
    }

    pub(super) fn is_cyrillic(&self) -> bool {
        self.text.chars().all(is_cyrillic)
    }

    /// Returns the key of the word in a query.
    pub(super) fn derive_key(&self) -> String {
        derive_key(&self.text, Romanization::Standard)
    }

    /// Returns the keys of the word in a file: those of all queries that may find it.
    pub(super) fn list_keys(&self) -> Vec<String> {
        if !self.is_cyrillic() {
            return vec![self.derive_key()];
        }
        let singular = strip_genitive_plural(&self.text).filter(|_| !self.is_capitalized);
        let mut keys = Vec::new();
        let other_forms = list_irregular_forms(&self.text).chain(singular.map(str::to_owned));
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
        if !other.list_keys().contains(&self.derive_key()) {
            return None;
        }
        let is_similar = match (self.is_cyrillic(), other.is_cyrillic()) {
            (true, true) => other.has_form(self),
            (true, false) => self.has_romanized_form(other),
            (false, true) => other.has_romanized_form(self),
            (false, false) => {
                let [left, right] = [self, other].map(Self::romanize);
                if left == right {
                    return Some(Rank::Exact);
                }
                are_latin_words_similar(&left, &right)
            }
        };
        is_similar.then_some(Rank::Similar)
    }

    pub(super) fn romanize(&self) -> String {
        romanize(&self.text, Romanization::Standard)
    }

    fn has_form(&self, other: &Self) -> bool {
        // Russian and Ukrainian spell the same names differently.
        let is_loose = self.is_ukrainian != other.is_ukrainian
            && (self.is_capitalized || other.count_letters() >= MIN_LOOSE_LETTER_COUNT);
        let other_sound = fold_word(&other.text, Romanization::Standard);
        self.iter_forms().any(|form| {
            // `Солженицын` is often spelled with `ци`.
            form.replace("цы", "ци") == other.text.replace("цы", "ци")
                || (is_loose && fold_word(&form, Romanization::Standard) == other_sound)
        })
    }

    fn has_romanized_form(&self, latin: &Self) -> bool {
        let sound = fold_word(&latin.text, Romanization::Standard);
        // English adds a vowel to `Александр` and `Пётр`.
        let english_form = self.text.strip_suffix('р').map(|start| format!("{start}ер"));
        self.iter_forms().chain(english_form).any(|form| {
            self.iter_romanizations(&form).any(|spelling| fold_word(&form, spelling) == sound)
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
        iter::once(self.text.clone()).chain(alternations.into_iter().flatten())
    }

    /// Returns the romanizations that may be used for `form`, a form of this word.
    fn iter_romanizations(&self, form: &str) -> impl Iterator<Item = Romanization> {
        let may_be_ukrainian = self.is_ukrainian
            || (!self.text.contains(RUSSIAN_ONLY_LETTERS)
                && (self.count_letters() >= MIN_UNMARKED_UKRAINIAN_LETTER_COUNT
                    || (self.is_capitalized && self.count_letters() > "год".chars().count())));
        iter::once(Romanization::Standard)
            .chain(Romanization::list_alternatives(form, may_be_ukrainian))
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
    let romanized = romanize(word, romanization);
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
        [left, right].map(|word| fold_word(word, Romanization::Standard));
    if left_sound == right_sound {
        return true;
    }
    let is_silent_e = longer.strip_suffix('e') == Some(shorter);
    longer.len() >= MIN_INFLECTED_LATIN_LETTER_COUNT + usize::from(is_silent_e)
}
