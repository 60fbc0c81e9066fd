//! Everything by which a file can be found, from its name, its directory and its tags.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::date::{Date, YEARS};
use super::enumeration::list_enumerated_numbers;
use super::fields::list_fields;
use super::items::{Item, ItemKind, MAX_INITIAL_COUNT, Part, group_tokens, remove_number_markers};
use super::path_date::find_path_date;
use super::spelling::{expand_carons, fold_kana, is_ukrainian_text};
use super::tokens::{Token, TokenKind, join_tokens, normalize_text, split_compound, split_tokens};
use super::vocabulary::{find_label, find_month, find_number, is_number_word, split_letter_names};
use super::word::{Case, Word};
use crate::FileInfo;

/// Leading zeros are part of a longer number, such as a catalogue's. Shorter ones are padding.
const MAX_PADDED_NUMBER_LEN: usize = 3;

/// A longer run of words with hyphens between them has the hyphens for spaces.
const MAX_HYPHENATED_WORD_COUNT: usize = 4;

/// The most years and days that a month's name is combined with.
const MAX_SCATTERED_NUMBER_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct FileText {
    pub(super) words: Vec<Word>,
    /// Pairs of letters such as `А. Д.`, joined. Unlike `Д.Д.Т.`, they are rarely a word.
    pub(super) initials: Vec<Word>,
    pub(super) numbers: Vec<String>,
    pub(super) dates: Vec<Date>,
    /// The dates that a query makes of a month's name and of numbers elsewhere in the text, as in
    /// `Theresa May interview 2017`.
    pub(super) scattered_dates: Vec<Date>,
    pub(super) parts: Vec<Part>,
    /// The values of ordinal numbers and Roman numerals, if the text has a label without a number.
    pub(super) spelled_numbers: Vec<u32>,
    /// The runs of unspaced scripts. A run spans separators, since a query may omit them.
    pub(super) unspaced_runs: Vec<String>,
    is_ukrainian: bool,
}

/// Returns the key of a number in a query.
pub(super) fn derive_number_key(digits: &str) -> &str {
    if digits.len() <= MAX_PADDED_NUMBER_LEN { strip_leading_zeros(digits) } else { digits }
}

impl FileText {
    pub(super) fn parse(file: &FileInfo) -> Self {
        Self::parse_fields(&list_fields(file))
    }

    /// `fields` are in the order of [`list_fields`].
    pub(super) fn parse_fields(fields: &[&str; 6]) -> Self {
        // Normalization removes the carons that one romanization needs.
        let expanded_fields = fields.iter().filter_map(|field| expand_carons(field));
        let texts: Vec<String> = (fields.iter().map(|field| normalize_text(field)))
            .chain(expanded_fields.map(|field| normalize_text(&field)))
            .collect();
        let is_ukrainian = texts.iter().any(|text| is_ukrainian_text(text));
        let mut file_text = Self { is_ukrainian, ..Self::default() };
        for text in &texts {
            let (tokens, word_count) = (split_tokens(text, true), file_text.words.len());
            if tokens.iter().any(|token| token.kind == TokenKind::Identifier) {
                file_text.add_tokens(split_tokens(text, false));
            }
            file_text.add_tokens(tokens);
            let words = &mut file_text.words[word_count..];
            if words.iter().any(|word| word.case == Case::Capitalized) {
                let lower_words = words.iter_mut().filter(|word| word.case == Case::Lower);
                lower_words.for_each(|word| word.case = Case::LowerBesideCapitals);
            }
        }
        let path_date = find_path_date(&texts[1], &texts[0]);
        file_text.dates.extend(path_date.into_iter().flat_map(Date::list_generalizations));
        file_text.scattered_dates = file_text.list_scattered_dates(path_date);
        let mut labels = file_text.words.iter().filter_map(find_label);
        if labels.any(|label| file_text.parts.iter().all(|part| part.label != label)) {
            file_text.spelled_numbers = file_text.words.iter().filter_map(find_number).collect();
        }
        file_text
    }

    /// Returns the keys of all queries that may match, with repeats.
    pub(super) fn iter_keys(&self) -> impl Iterator<Item = String> {
        let label_keys = self.words.iter().filter_map(find_label).map(|label| label.derive_key());
        let unspaced_keys = self.unspaced_runs.iter().flat_map(|run| {
            let pairs = run.chars().zip(run.chars().skip(1));
            (pairs.map(|(left, right)| String::from_iter([left, right])))
                .chain(run.chars().map(String::from))
        });
        (self.words.iter().chain(&self.initials).flat_map(Word::list_keys))
            .chain(self.numbers.iter().cloned())
            .chain(self.spelled_numbers.iter().map(u32::to_string))
            .chain(self.dates.iter().chain(&self.scattered_dates).map(|date| date.derive_key()))
            .chain(label_keys)
            .chain(unspaced_keys)
    }

    /// A month that has a day, in the text or in `path_date`, is combined with no other.
    fn list_scattered_dates(&self, path_date: Option<Date>) -> Vec<Date> {
        let list_numbers = |range: RangeInclusive<u32>| {
            let numbers = self.numbers.iter().filter_map(|digits| digits.parse().ok());
            let numbers = BTreeSet::from_iter(numbers.filter(|number| range.contains(number)));
            Vec::from_iter(numbers.into_iter().take(MAX_SCATTERED_NUMBER_COUNT))
        };
        let mut dates = Vec::new();
        for month in BTreeSet::from_iter(self.words.iter().filter_map(find_month)) {
            let own_dates = self.dates.iter().filter(|date| date.month == month);
            let own_days = BTreeSet::from_iter(own_dates.filter_map(|date| date.day));
            let days = match path_date {
                Some(date) if date.month == month => Vec::new(),
                _ if own_days.is_empty() => list_numbers(1..=31),
                _ => own_days.into_iter().take(MAX_SCATTERED_NUMBER_COUNT).collect(),
            };
            for year in list_numbers(YEARS).into_iter().map(Some).chain([None]) {
                let days = days.iter().copied().map(Some).chain(year.map(|_| None));
                dates.extend(days.filter_map(|day| Date::new(year, month, day)));
            }
        }
        dates
    }

    fn add_tokens(&mut self, mut tokens: Vec<Token<'_>>) {
        let is_hyphenated = |left: &Token<'_>, right: &Token<'_>| {
            // Persian has a non-joiner between the parts of a word, which writers often omit.
            matches!(right.separator, "-" | "\u{200c}")
                && [left.kind, right.kind] == [TokenKind::Word; 2]
        };
        for run in tokens.chunk_by(is_hyphenated) {
            if (2..=MAX_HYPHENATED_WORD_COUNT).contains(&run.len()) {
                self.words.push(Word::new(&join_tokens(run), self.is_ukrainian));
            }
        }
        // The `номер` of `Палата номер 6` is also a word.
        let markers = tokens.array_windows().filter(|[_, next]| next.kind == TokenKind::Number);
        let markers = markers.map(|[token, _]| Word::new(token.text, self.is_ukrainian));
        self.words.extend(markers.filter(is_number_word));
        remove_number_markers(&mut tokens);
        for run in tokens.chunk_by(|left, right| left.kind == right.kind) {
            if run[0].kind == TokenKind::Unspaced {
                self.unspaced_runs.push(fold_kana(&join_tokens(run)));
            }
        }
        let items = group_tokens(&tokens);
        for (index, &Item { kind, tokens }) in items.iter().enumerate() {
            match kind {
                ItemKind::Date(found) => {
                    let Date { year, month, day } = found.date;
                    let days = day.map(|day| list_enumerated_numbers(&items, index, day));
                    let dates = days
                        .into_iter()
                        .flatten()
                        .filter_map(|day| Date::new(year, month, Some(day)));
                    self.dates.extend(dates.flat_map(Date::list_generalizations));
                    self.dates.extend(found.date.list_generalizations());
                    self.numbers.extend(found.date.year.map(|year| year.to_string()));
                    if found.is_certain {
                        continue;
                    }
                }
                ItemKind::Part(part) => {
                    let numbers = list_enumerated_numbers(&items, index, part.number);
                    self.parts.extend(numbers.into_iter().map(|number| Part { number, ..part }));
                    self.parts.push(part);
                    self.numbers.push(part.number.to_string());
                }
                ItemKind::Letters if tokens.len() > 1 => {
                    let word = Word::new(&join_tokens(tokens), self.is_ukrainian);
                    if tokens.len() > MAX_INITIAL_COUNT {
                        self.words.push(word)
                    } else {
                        self.initials.push(word)
                    }
                }
                ItemKind::Letters | ItemKind::Token => {}
            }
            tokens.iter().for_each(|token| self.add_token(token));
        }
    }

    fn add_token(&mut self, token: &Token<'_>) {
        match token.kind {
            TokenKind::Number => {
                self.numbers.push(derive_number_key(token.text).to_owned());
                self.numbers.push(strip_leading_zeros(token.text).to_owned());
            }
            TokenKind::Word | TokenKind::Identifier => {
                self.add_word(token.text);
                for piece in split_compound(token.text).filter(|&piece| piece != token.text) {
                    self.add_word(piece);
                }
            }
            TokenKind::Unspaced => {}
        }
    }

    fn add_word(&mut self, text: &str) {
        let word = Word::new(text, self.is_ukrainian);
        self.words.extend(split_letter_names(&word).iter().map(|name| Word::new(name, false)));
        self.words.push(word);
    }
}

fn strip_leading_zeros(digits: &str) -> &str {
    let zero_count = digits.len() - digits.trim_start_matches('0').len();
    &digits[zero_count.min(digits.len() - 1)..]
}
