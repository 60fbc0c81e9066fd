//! Matches the text of a download against the filter of the list.

use vesna_proto::terms::{Query, Rank};
use vesna_proto::{FileInfo, Tags};

/// A number of this many digits is a year, and numbers no volume.
const YEAR_DIGIT_COUNT: usize = 4;

/// A search, in which a number also belongs to the word before it. What a filter shows may be
/// deleted, so `volume 1` must not find `Volume 2/01.mp3`.
pub(super) struct Filter {
    query: Query,
    /// Each word that a number follows, without and with that number.
    numbered_words: Vec<(Query, Query)>,
}

impl Filter {
    pub(super) fn parse(text: &str) -> Self {
        let words = Vec::from_iter(text.split_whitespace());
        let is_number = |word: &str| word.bytes().all(|byte| byte.is_ascii_digit());
        let numbered_words = (words.windows(2))
            .filter(|pair| !is_number(pair[0]) && is_number(pair[1]) && has_ordinal(pair[1]))
            .map(|pair| (Query::parse(pair[0]), Query::parse(&pair.join(" "))));
        Self { query: Query::parse(text), numbered_words: numbered_words.collect() }
    }

    pub(super) fn matches_file(&self, file: &FileInfo) -> bool {
        if !is_match(&self.query, file) {
            return false;
        }
        let stem = file.name.rsplit_once('.').map_or(&*file.name, |(stem, _)| stem);
        let components: Vec<FileInfo> = (file.directory.split('/').chain([stem]))
            .filter(|component| has_ordinal(component))
            .map(|component| FileInfo {
                hash: file.hash,
                name: component.into(),
                directory: String::new(),
                size: 0,
                tags: Tags::default(),
            })
            .collect();
        let has_component = |query| components.iter().any(|component| is_match(query, component));
        self.numbered_words
            .iter()
            .all(|(word, numbered)| has_component(numbered) || !has_component(word))
    }
}

fn is_match(query: &Query, file: &FileInfo) -> bool {
    query.rank_file(file).is_ok_and(|rank| rank < Rank::Partial)
}

fn has_ordinal(text: &str) -> bool {
    let mut numbers = text.split(|character: char| !character.is_ascii_digit());
    numbers.any(|number| (1..YEAR_DIGIT_COUNT).contains(&number.len()))
}

#[cfg(test)]
mod tests {
    use vesna_proto::ContentHash;

    use super::*;

    #[test]
    fn number_belongs_to_the_word_before_it_if_that_is_numbered() {
        for (text, directory, name, expected) in [
            ("том 1", "Книга/Том 1", "02.mp3", true),
            ("том 1", "Книга/Том 2", "01.mp3", false),
            ("tom 1", "Книга/Том 2", "01.mp3", false),
            ("книга 1", "Книга/Том 2", "01.mp3", true),
            ("lectures 5", "Lectures 2020", "05.mp3", true),
            ("lectures 5", "Lectures 2020", "06.mp3", false),
        ] {
            let (hash, tags) = (ContentHash([0; 32]), Tags::default());
            let file =
                FileInfo { hash, name: name.into(), directory: directory.into(), size: 1, tags };
            assert_eq!(
                Filter::parse(text).matches_file(&file),
                expected,
                "{text}, {directory}/{name}"
            );
        }
    }
}
