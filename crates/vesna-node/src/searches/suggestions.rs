//! Which word to drop or correct when a search finds nothing.
//!
//! No further query is sent for this: a third of all searches match nothing, and related queries
//! could be linked. The evidence is the rejected hits, the library and recent results.

use vesna_proto::terms::{Query, extract_terms};
use vesna_proto::{FileInfo, Storage};

use super::{Search, Suggestion};
use crate::context::Context;

const MAX_SUGGESTION_COUNT: usize = 3;

/// Limits on the work, which is done on the event loop.
const MAX_RECENT_FILE_COUNT: usize = 100;
const MAX_OWN_FILE_COUNT: usize = 8;
const MAX_WORD_COUNT: usize = 6;

/// A word may have one typing error for each this many letters.
const LETTERS_PER_ERROR: usize = 4;

/// The characters of each key in the Latin and the Russian keyboard layout.
const LATIN_KEYS: &str = "qwertyuiop[]asdfghjkl;'zxcvbnm,.`";
const RUSSIAN_KEYS: &str = "йцукенгшщзхъфывапролджэячсмитьбюё";

pub(super) fn list_suggestions<'a>(
    context: &mut Context,
    search: &Search,
    recent_files: impl Iterator<Item = &'a FileInfo>,
) -> Vec<Suggestion> {
    let query = &search.results.query;
    let mut files = search.results.near_misses.clone();
    files.extend(recent_files.take(MAX_RECENT_FILE_COUNT).cloned());
    for word in query.iter_words().take(MAX_WORD_COUNT) {
        let (mut terms, word_terms) = (query.list_terms(), extract_terms(word));
        terms.retain(|term| !word_terms.contains(term));
        if !terms.is_empty() {
            let store = context.protocol.storage_mut();
            files.extend(store.find_by_terms(&terms, MAX_OWN_FILE_COUNT, 0).files);
        }
    }
    let mut suggestions: Vec<_> =
        files.iter().filter_map(|file| suggest_change(query, file)).collect();
    suggestions.extend(suggest_layout(&search.text));
    // Corrections come first, and hide the advice to drop the same word.
    suggestions.sort_by_key(|suggestion| suggestion.replacement.is_none());
    let mut seen_words = std::collections::HashSet::new();
    suggestions.retain(|suggestion| seen_words.insert(suggestion.word.clone()));
    suggestions.truncate(MAX_SUGGESTION_COUNT);
    suggestions
}

/// Returns the change to one word after which `query` matches `file`.
fn suggest_change(query: &Query, file: &FileInfo) -> Option<Suggestion> {
    let [word] = query.rank_file(file).err()?.missing_words[..] else { return None };
    let FileInfo { name, directory, tags, .. } = file;
    let lowercase_word = word.to_lowercase();
    let max_distance = (word.chars().count() / LETTERS_PER_ERROR).min(2);
    let replacement = [name, directory, &tags.title, &tags.artist, &tags.album]
        .into_iter()
        .flat_map(|field| field.split(|character: char| !character.is_alphabetic()))
        .map(|other| (strsim::osa_distance(&lowercase_word, &other.to_lowercase()), other))
        .filter(|(distance, _)| (1..=max_distance).contains(distance))
        .min()
        .map(|(_, other)| other.to_owned());
    (replacement.is_some() || query.iter_words().count() > 1)
        .then(|| Suggestion { word: word.to_owned(), replacement })
}

/// Recognizes Russian that was typed in the English layout, by its lack of Latin vowels.
fn suggest_layout(text: &str) -> Option<Suggestion> {
    let keys = text.to_lowercase();
    let convert_key = |key| LATIN_KEYS.find(key).and_then(|index| RUSSIAN_KEYS.chars().nth(index));
    let russian: String = keys.chars().map(|key| convert_key(key).unwrap_or(key)).collect();
    let count =
        |text: &str, letters: &str| text.chars().filter(|&letter| letters.contains(letter)).count();
    let key_count = count(&keys, LATIN_KEYS);
    let is_likely = keys.is_ascii()
        && key_count >= 5
        && count(&keys, "aeiouy") * 5 < key_count
        && count(&russian, "аеёиоуыэюя") * 4 >= key_count;
    is_likely.then(|| Suggestion { word: text.to_owned(), replacement: Some(russian) })
}

#[cfg(test)]
mod tests {
    use vesna_proto::{ContentHash, Tags};

    use super::*;

    #[test]
    fn one_missing_word_is_corrected_or_dropped() {
        let (name, directory) = ("Интервью с Сахаровым.mp3".to_owned(), String::new());
        let file = FileInfo {
            hash: ContentHash([0; 32]),
            name,
            directory,
            size: 1,
            tags: Tags::default(),
        };
        for (text, expected) in [
            ("интрвью Сахаров", Some(("интрвью", Some("Интервью")))),
            ("интрвью", Some(("интрвью", Some("Интервью")))),
            ("интервью Сахаров 1975", Some(("1975", None))),
            ("концерт", None),
            ("концерт Сахаров 1975", None),
            ("Сахаров", None),
        ] {
            let suggestion = suggest_change(&Query::parse(text), &file);
            let actual = suggestion
                .as_ref()
                .map(|suggestion| (suggestion.word.as_str(), suggestion.replacement.as_deref()));
            assert_eq!(actual, expected, "{text}");
        }
    }

    #[test]
    fn wrong_keyboard_layout_is_recognized() {
        let convert = |text| suggest_layout(text).and_then(|suggestion| suggestion.replacement);
        assert_eq!(convert("Bynthdm. cf[fhjd 1975").as_deref(), Some("интервью сахаров 1975"));
        for text in ["interview Sakharov", "BBC 1975", "Сахаров", "25.06.1974"] {
            assert_eq!(convert(text), None, "{text}");
        }
    }
}
