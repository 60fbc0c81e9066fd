//! A necessary condition for a name to match a query, derived from `docs/search.md`.
//!
//! Matching ignores case, diacritics, romanization and case endings. Those change vowels, a few
//! digraphs and the end of a word, so the consonants that remain of each word of the query must
//! occur in the name. The rare romanizations `j` for `ж` and `x` for `х` are not covered.

use any_ascii::any_ascii;

/// Shorter words may be prepositions, which a query ignores.
const MIN_WORD_LEN: usize = 4;

/// The consonants of Slavic case endings, after [`extract_consonants`].
const ENDING_CONSONANTS: [char; 3] = ['g', 'm', 'v'];

/// A query, reduced to what every matching name contains.
pub(crate) struct Pattern {
    stems: Vec<String>,
}

impl Pattern {
    pub(crate) fn new(query: &str) -> Self {
        let query = any_ascii(query).replace('\'', "");
        let numbers = query.split(|character: char| !character.is_ascii_digit());
        let words = (query.split(|character: char| !character.is_ascii_alphabetic()))
            .filter(|word| word.len() >= MIN_WORD_LEN)
            .map(|word| extract_consonants(word).trim_end_matches(ENDING_CONSONANTS).to_owned());
        Self {
            stems: numbers
                .map(str::to_owned)
                .chain(words)
                .filter(|stem| !stem.is_empty())
                .collect(),
        }
    }

    /// Returns `false` only if the query does not match a file with `name` and no tags.
    pub(crate) fn may_match(&self, name: &str) -> bool {
        let consonants = extract_consonants(&any_ascii(name));
        self.stems.iter().all(|stem| consonants.contains(stem))
    }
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
}
