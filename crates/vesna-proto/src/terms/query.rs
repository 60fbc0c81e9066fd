//! A query as a list of conditions, and its judgement of a file's full text.

use std::cmp::Reverse;

use super::date::{Date, DateMatch, is_space, parse_month_name};
use super::fields::{is_cut, list_fields, remove_cut_word};
use super::file_text::{FileText, derive_number_key};
use super::hash_key;
use super::inflection::is_vowel;
use super::items::{Item, ItemKind, MAX_INITIAL_COUNT, Part, group_tokens, remove_number_markers};
use super::spelling::fold_kana;
use super::tokens::{
    Token, TokenKind, cover_with_pairs, join_tokens, normalize_text, split_tokens,
};
use super::vocabulary::{find_label, is_stop_word, is_year_word};
use super::word::{Rank, Word};
use crate::{FileInfo, Term};

/// Why a file does not match a query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mismatch<'a> {
    /// The words and values of the query that the file lacks. Never empty for a query with terms.
    pub missing_words: Vec<&'a str>,
}

/// The parsed text of a search.
#[derive(Clone)]
pub struct Query {
    conditions: Vec<Condition>,
}

#[derive(Clone)]
struct Condition {
    /// The normalized text that the condition was parsed from.
    text: String,
    test: Test,
    /// Whether a file that fails the test is no match. Otherwise it only ranks lower.
    is_required: bool,
}

#[derive(Clone)]
enum Test {
    /// An abbreviation, such as `Б.Г.` or `БГ`, also matches a pair of initials.
    Word {
        word: Word,
        is_abbreviation: bool,
    },
    Number(String),
    Unspaced(String),
    /// `numbers` are the other reading of a date such as `1975 03`, or empty. `month_name` may be an
    /// ordinary word, as in `Theresa May 2017`.
    Date {
        date: Date,
        numbers: Vec<String>,
        month_name: Option<Word>,
    },
    Part(Part),
    /// Each of these begins a word.
    Initials(Vec<Word>),
}

impl Query {
    /// Parses `text`. The result has no terms if `text` has no letter or digit.
    pub fn parse(text: &str) -> Self {
        let text = normalize_text(text);
        let mut tokens = split_tokens(&text, true);
        tokens.iter_mut().for_each(|token| token.is_in_query = true);
        remove_number_markers(&mut tokens);
        let items = group_tokens(&tokens);
        let mut conditions: Vec<Condition> = (items.iter().enumerate())
            .filter(|&(index, _)| !is_filler(&items, index))
            .map(|(index, item)| Condition::new(item, is_optional(&items, index)))
            .collect();
        if !conditions.iter().any(|condition| condition.is_required) {
            conditions = items.iter().map(|item| Condition::new(item, false)).collect();
        }
        Self { conditions }
    }

    /// Returns the distinct terms that a matching file has, the most selective first.
    pub fn list_terms(&self) -> Vec<Term> {
        let mut keys: Vec<_> =
            self.iter_required().flat_map(|condition| condition.test.list_keys()).collect();
        keys.sort_by_key(|&(selectivity, _)| Reverse(selectivity));
        let mut seen = std::collections::BTreeSet::new();
        keys.iter().map(|(_, key)| hash_key(key)).filter(|&term| seen.insert(term)).collect()
    }

    /// Returns the words and values that a matching file has, as [`Mismatch`] names them.
    pub fn iter_words(&self) -> impl Iterator<Item = &str> {
        self.iter_required().map(|condition| condition.text.as_str())
    }

    /// Returns how well `file` matches.
    ///
    /// A long field with `…` may have been cut by its holder's library or by a catalog. If so, a
    /// missing word gives one of the last two ranks.
    pub fn rank_file(&self, file: &FileInfo) -> Result<Rank, Mismatch<'_>> {
        let is_cut = is_cut(file);
        let text = if is_cut {
            FileText::parse_fields(
                &list_fields(file).map(remove_cut_word).each_ref().map(AsRef::as_ref),
            )
        } else {
            FileText::parse(file)
        };
        let mut rank = Rank::Exact;
        let mut missing_words = Vec::new();
        for condition in &self.conditions {
            match condition.test.apply(&text) {
                Some(condition_rank) => rank = rank.max(condition_rank),
                None if condition.is_required => missing_words.push(condition.text.as_str()),
                None => rank = rank.max(Rank::Similar),
            }
        }
        let required_count = self.iter_required().count();
        match missing_words.len() {
            _ if required_count == 0 => Err(Mismatch { missing_words }),
            0 => Ok(rank),
            _ if !is_cut => Err(Mismatch { missing_words }),
            missing_count if missing_count < required_count => Ok(Rank::Partial),
            _ => Ok(Rank::Unconfirmed),
        }
    }

    fn iter_required(&self) -> impl Iterator<Item = &Condition> {
        self.conditions.iter().filter(|condition| condition.is_required)
    }
}

/// Returns whether the item at `index` is a preposition, or the word `год` after a number.
fn is_filler(items: &[Item<'_>], index: usize) -> bool {
    let [token] = items[index].tokens else { return false };
    let previous = index.checked_sub(1).and_then(|index| items[index].tokens.last());
    let word = Word::new(token.text, false);
    (is_stop_word(&word) && !token.has_full_stop)
        || (is_year_word(&word) && previous.is_some_and(|token| token.kind == TokenKind::Number))
}

/// Returns whether the item at `index` is one or two initials. `Пётр I`, `5a` and `Д.Д.Т.` are not.
fn is_optional(items: &[Item<'_>], index: usize) -> bool {
    let item = &items[index];
    let first = item.tokens[0];
    if let (ItemKind::Token, Some(next)) = (item.kind, items.get(index + 1)) {
        // `Дж. Оруэлл`
        return first.kind == TokenKind::Word
            && first.has_full_stop
            && first.text.chars().count() == 2
            && next.tokens[0].text.chars().all(char::is_alphabetic);
    }
    let is_numeral =
        matches!(first.text, "I" | "V" | "X" | "i" | "v" | "x") && !first.has_full_stop;
    let is_attached = index > 0 && first.separator.is_empty();
    matches!(item.kind, ItemKind::Letters)
        && item.tokens.len() <= MAX_INITIAL_COUNT
        && !is_numeral
        && !is_attached
}

impl Condition {
    fn new(item: &Item<'_>, is_optional: bool) -> Self {
        let Item { kind, tokens } = *item;
        let first = tokens[0];
        let test = match (kind, first.kind) {
            (ItemKind::Date(found), _) => Test::from_date(found, tokens),
            (ItemKind::Part(part), _) => Test::Part(part),
            _ if is_optional => {
                Test::Initials(tokens.iter().map(|token| Word::new(token.text, false)).collect())
            }
            (_, TokenKind::Number) => Test::Number(derive_number_key(first.text).to_owned()),
            (_, TokenKind::Unspaced) => Test::Unspaced(fold_kana(first.text)),
            (_, TokenKind::Word | TokenKind::Identifier) => {
                let word = Word::new(&join_tokens(tokens), false);
                let is_abbreviation =
                    tokens.len() > 1 || (word.is_cyrillic() && !word.text.contains(is_vowel));
                Test::Word { word, is_abbreviation }
            }
        };
        let rest = tokens[1..].iter().flat_map(|token| [token.separator, token.text]);
        let text = [first.text].into_iter().chain(rest).collect();
        Self { text, test, is_required: !is_optional }
    }
}

impl Test {
    fn from_date(found: DateMatch, tokens: &[Token<'_>]) -> Self {
        let are_separate_numbers = tokens.iter().all(|token| token.kind == TokenKind::Number)
            && tokens.get(1).is_some_and(|token| is_space(token.separator));
        let numbers = tokens.iter().filter(|_| are_separate_numbers);
        let numbers = numbers.map(|token| derive_number_key(token.text).to_owned()).collect();
        let month_name = tokens.iter().find(|token| parse_month_name(token).is_some());
        let month_name = month_name.map(|token| Word::new(token.text, false));
        Self::Date { date: found.date, numbers, month_name }
    }

    /// Returns the keys that a file has if it passes, each with an estimate of its selectivity.
    fn list_keys(&self) -> Vec<(usize, String)> {
        let by_length = |key: &str| (key.chars().count(), key.to_owned());
        match self {
            Self::Word { word, .. } => vec![(word.text.chars().count(), word.derive_key())],
            Self::Number(digits) => vec![by_length(digits)],
            Self::Unspaced(run) => cover_with_pairs(run).into_iter().map(by_length).collect(),
            // Both readings have only the year in common.
            Self::Date { date: Date { year: Some(year), .. }, numbers, .. }
                if !numbers.is_empty() =>
            {
                vec![by_length(&year.to_string())]
            }
            Self::Date { date, .. } => vec![(usize::MAX, date.derive_key())],
            Self::Part(part) => {
                vec![(usize::MAX, part.number.to_string()), (0, part.label.derive_key())]
            }
            Self::Initials(_) => Vec::new(),
        }
    }

    fn apply(&self, text: &FileText) -> Option<Rank> {
        let convert = |is_passed: bool, rank| is_passed.then_some(rank);
        match self {
            Self::Word { word, is_abbreviation } => {
                let initials = text.initials.iter().filter(|_| *is_abbreviation);
                let others = text.words.iter().chain(initials);
                // The usual match needs none of the keys that a comparison derives.
                convert(others.clone().any(|other| other.text == word.text), Rank::Exact)
                    .or_else(|| others.filter_map(|other| word.compare(other)).min())
            }
            Self::Number(digits) => convert(text.numbers.contains(digits), Rank::Exact),
            Self::Unspaced(run) => {
                convert(text.unspaced_runs.iter().any(|other| other.contains(run)), Rank::Exact)
            }
            Self::Date { date, .. } if text.dates.contains(date) => Some(Rank::Exact),
            Self::Date { date, month_name: Some(name), .. } => {
                let has_name = text.words.iter().any(|word| name.compare(word).is_some());
                convert(text.scattered_dates.contains(date) && has_name, Rank::Similar)
            }
            Self::Date { numbers, .. } => {
                let has_numbers = numbers.iter().all(|digits| text.numbers.contains(digits));
                convert(!numbers.is_empty() && has_numbers, Rank::Similar)
            }
            Self::Part(part) if text.parts.contains(part) => Some(Rank::Exact),
            // `Лекция о музыке 02` numbers its parts, but does not say which label the number has.
            Self::Part(Part { label, number }) => {
                let is_numbered = text.parts.iter().any(|part| part.label == *label);
                let has_label = text.words.iter().any(|word| find_label(word) == Some(*label));
                let has_number = text.numbers.contains(&number.to_string())
                    || text.spelled_numbers.contains(number);
                convert(has_label && has_number && !is_numbered, Rank::Similar)
            }
            Self::Initials(letters) => {
                let begins_word = |letter: &Word| {
                    text.words.iter().any(|word| word.romanize().starts_with(&letter.romanize()))
                };
                convert(letters.iter().all(begins_word), Rank::Exact)
            }
        }
    }
}
