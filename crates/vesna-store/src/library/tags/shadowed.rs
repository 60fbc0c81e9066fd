//! Finds the titles and names that a file has besides those that are shown. A tagger may change
//! only one of a file's tags, and leave the old values in the others.

use encoding_rs::{IBM866, KOI8_R, UTF_8, WINDOWS_1250, WINDOWS_1251, WINDOWS_1252};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;
use vesna_proto::Tags;

use super::harmless::is_generic_text;
use super::{DisclosureKind, Field, RawTags, decode_value, to_bytes};

/// These two bound the time for a stranger's file.
const MAX_VALUE_COUNT: usize = 64;
const MAX_COMPARED_LEN: usize = 512;

const ID3V1_FIELD_LEN: usize = 30;

/// The shown values in lower case, as they are stored, decoded, and copied to ID3v1 by taggers.
pub(super) struct ShownText(String);

impl ShownText {
    pub(super) fn new(raw_tags: Option<&RawTags>, tags: Option<&Tags>) -> Self {
        let fields = [Field::Title, Field::Artist, Field::Album].into_iter();
        let stored = fields.filter_map(|field| Some(raw_tags?.list_values(field))).flatten();
        let decoded = tags.into_iter().flat_map(|tags| [&*tags.title, &tags.artist, &tags.album]);
        let copies = (decoded.clone().map(truncate_value))
            .flat_map(|value| [remove_diacritics(value), keep_low_bytes(value)]);
        let values = decoded.chain(stored).take(MAX_VALUE_COUNT).map(truncate_value);
        Self(Vec::from_iter(values.map(String::from).chain(copies)).join(" ").to_lowercase())
    }

    /// Turns the titles and names of `raw_tags` that are not shown into disclosures.
    pub(super) fn flag_other_values(&self, raw_tags: &mut RawTags) {
        for (field, value) in raw_tags.sets.iter_mut().flatten() {
            let kind = match field {
                Field::Artist => DisclosureKind::Owner,
                Field::Title | Field::Album => DisclosureKind::Comment,
                Field::Other(kind) if !is_generic_text(value) => *kind,
                _ => continue,
            };
            if !self.contains_value(truncate_value(value)) {
                *field = Field::Disclosure(kind);
            }
        }
    }

    /// Another tag may have the same value in another encoding, shortened, or with `?` for letters.
    fn contains_value(&self, value: &str) -> bool {
        let contains_decoded = |bytes: Vec<u8>| {
            [UTF_8, WINDOWS_1251, KOI8_R, IBM866, WINDOWS_1252, WINDOWS_1250]
                .into_iter()
                .filter_map(|encoding| {
                    encoding.decode_without_bom_handling_and_without_replacement(&bytes)
                })
                // A wrong encoding may turn every letter into a box-drawing character.
                .any(|text| {
                    !text.contains(|letter| matches!(letter, '─'..='▓'))
                        && self.contains_words(&text)
                })
        };
        // Symphonia damages 8-bit text, which another parser has undamaged. Its other letters count.
        let is_damaged =
            |letter| matches!(letter, '\u{80}'..='\u{ff}' | char::REPLACEMENT_CHARACTER);
        (value.contains(char::REPLACEMENT_CHARACTER)
            && self.contains_words(&value.replace(is_damaged, " ")))
            || self.contains_words(value)
            || to_bytes(value).is_some_and(contains_decoded)
            || self.contains_words(&decode_value(value))
            || strip_cut_character(value).is_some_and(|text| self.contains_words(&text))
    }

    fn contains_words(&self, text: &str) -> bool {
        let is_separator = |character: char| !character.is_alphanumeric();
        let text = text.to_lowercase();
        // Several non-ASCII symbols in a row may be a word in another encoding.
        let mut symbol_runs = (text
            .split(|character: char| character.is_ascii() || character.is_alphanumeric()))
        .filter(|run| run.chars().count() > 1);
        let contains_word = |word: &str| {
            let is_latin = word.contains(|letter: char| letter.is_ascii_alphabetic());
            self.0.contains(word) || (is_latin && self.0.contains(&remove_diacritics(word)))
        };
        text.split(is_separator).all(contains_word) && symbol_runs.all(|run| self.0.contains(run))
    }
}

/// Returns the text before the incomplete UTF-8 sequence at the end of a full ID3v1 field.
fn strip_cut_character(value: &str) -> Option<String> {
    let bytes = to_bytes(value).filter(|bytes| bytes.len() == ID3V1_FIELD_LEN)?;
    let error = str::from_utf8(&bytes).err().filter(|error| error.error_len().is_none())?;
    String::from_utf8(bytes[..error.valid_up_to()].to_vec()).ok()
}

fn remove_diacritics(text: &str) -> String {
    text.nfd().filter(|&character| !is_combining_mark(character)).collect()
}

/// id3lib converts UTF-16 to 8 bits by dropping the high bytes.
fn keep_low_bytes(text: &str) -> String {
    text.encode_utf16().map(|unit| char::from(unit as u8)).collect()
}

fn truncate_value(value: &str) -> &str {
    &value[..value.floor_char_boundary(MAX_COMPARED_LEN)]
}
