//! A necessary condition for a name to match a query, derived from `docs/internals/search.md`.
//!
//! Matching ignores case, diacritics, romanization and case endings. Those change vowels, a few
//! digraphs and the end of a word, so the consonants that remain of each word of the query must
//! occur in the name. The rare romanizations `j` for `ж` and `x` for `х` are not covered.
//! A month that a year follows may instead match a numeric date in that month of that year.

use any_ascii::any_ascii;

use crate::dates::YearMonth;

/// Shorter words may be prepositions, which a query ignores.
const MIN_WORD_LEN: usize = 4;

/// The consonants of Slavic case endings, after [`extract_consonants`].
const ENDING_CONSONANTS: [char; 3] = ['g', 'm', 'v'];

/// A query, reduced to what every matching name contains.
pub(crate) struct Pattern {
    /// Each stem, and the month whose dates may replace it.
    stems: Vec<(String, Option<YearMonth>)>,
}

impl Pattern {
    pub(crate) fn new(query: &str) -> Self {
        let words: Vec<&str> = query.split_whitespace().collect();
        let stems = words.iter().enumerate().flat_map(|(index, word)| {
            let month = words.get(index + 1).and_then(|next| YearMonth::parse(word, next));
            extract_stems(word).into_iter().map(move |stem| (stem, month))
        });
        Self { stems: stems.collect() }
    }

    /// Returns `false` only if the query does not match a file with `name` and no tags.
    pub(crate) fn may_match(&self, name: &str) -> bool {
        let consonants = extract_consonants(&any_ascii(name));
        self.stems.iter().all(|(stem, month)| {
            consonants.contains(stem) || month.is_some_and(|month| month.has_date_in(name))
        })
    }
}

/// Returns the numbers of `text`, and the consonants of its words without their endings.
fn extract_stems(text: &str) -> Vec<String> {
    let text = any_ascii(text).replace('\'', "");
    let numbers = text.split(|character: char| !character.is_ascii_digit());
    let words = (text.split(|character: char| !character.is_ascii_alphabetic()))
        .filter(|word| word.len() >= MIN_WORD_LEN)
        .map(|word| extract_consonants(word).trim_end_matches(ENDING_CONSONANTS).to_owned());
    numbers.map(str::to_owned).chain(words).filter(|stem| !stem.is_empty()).collect()
}

/// Keeps the digits, the separators and one spelling of each consonant of `ascii_text`.
fn extract_consonants(ascii_text: &str) -> String {
    let digraphs =
        [("kh", "h"), ("shch", "sc"), ("tch", "c"), ("ts", "c"), ("cz", "c"), ("w", "v")];
    let text = (digraphs.iter())
        .fold(ascii_text.to_ascii_lowercase(), |text, (from, to)| text.replace(from, to));
    let mut letters: Vec<char> =
        text.chars().filter(|&letter| !"aeiouyjh'".contains(letter)).collect();
    letters.dedup_by(|left, right| left == right && left.is_ascii_alphabetic());
    letters.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn documented_matches_are_accepted() {
        for (name, queries) in [
            ("Ёлка", &["елка", "ЁЛКА"][..]),
            ("Dvořák, Łódź", &["dvorak", "lodz"]),
            ("эфир_1968-08.mp3", &["эфир 1968 08", "mp3"]),
            ("RadioSvoboda1968г", &["svoboda 1968"]),
            ("Чайковский", &["Chaikovsky", "Tchaikovsky", "Chajkovskij", "Čajkovskij"]),
            ("Ельцин Хрущёв", &["Yeltsin", "Eltsin", "Khrushchev", "Hruschev"]),
            ("Pasternak", &["Пастернак"]),
            ("интервью с Ивановым", &["Иванов", "Ivanov"]),
            ("Иванов Павел Kowalski", &["Ивановым", "Павла", "Kowalskiego"]),
            ("Иванов - интервью", &["интервью с Ивановым"]),
            ("北京大学访谈录", &["大学", "访谈"]),
            ("track 007", &["7", "007"]),
        ] {
            for query in queries {
                assert!(Pattern::new(query).may_match(name), "{query:?} must match {name:?}");
            }
        }
    }

    #[test]
    fn name_without_one_query_word_is_rejected() {
        for (name, query) in [
            ("Выпуск 10001.mp3", "выпуск 10000"),
            ("Репортаж - Бабанов - суд.mp3", "бабанов выборы"),
            ("Open Line - Kodanski - trial.mp3", "trial zakorski"),
        ] {
            assert!(!Pattern::new(query).may_match(name), "{query:?} must not match {name:?}");
        }
    }

    #[test]
    fn month_and_year_match_a_date_in_that_month() {
        for name in [
            "Open Line 2001-03-18 - Kodanski - trial.mp3",
            "20010318_Open Line_Kodanski_trial.mp3",
            "Kodanski, trial (Open Line, 22.03.2001).ogg",
            "Open Line 4.3.2001.mp3",
            "Open Line 03.22.2001.mp3",
        ] {
            for query in ["march 2001", "open line March 2001", "март 2001"] {
                assert!(Pattern::new(query).may_match(name), "{query:?} must match {name:?}");
            }
        }
    }

    #[test]
    fn month_also_matches_as_a_word() {
        assert!(Pattern::new("march 2001").may_match("Open Line 2001-07-18 - march.mp3"));
    }

    #[test]
    fn date_in_another_month_or_year_is_rejected() {
        for (name, query) in [
            ("Open Line 2001-04-18.mp3", "march 2001"),
            ("Open Line 2001-04-03.mp3", "march 2001"),
            ("20010403_Open Line.mp3", "march 2001"),
            ("Open Line (03.04.2001).ogg", "march 2001"),
            ("Open Line 2002-03-18.mp3", "march 2001"),
            ("Open Line 2001, 1999-03-18.mp3", "march 2001"),
            ("Open Line 2001-04-18, 1999-03-18.mp3", "march 2001"),
            ("Open Line 2001, track 03.mp3", "march 2001"),
            ("Open Line 20010399.mp3", "march 2001"),
            ("Open Line 2001-03-18.mp3", "april 2001"),
            ("Open Line 2001-03-18.mp3", "kodanski march 2001"),
            ("Open Line 2001-03-18.mp3", "march"),
            ("Open Line 2001-03-18.mp3", "open line march"),
        ] {
            assert!(!Pattern::new(query).may_match(name), "{query:?} must not match {name:?}");
        }
    }
}
