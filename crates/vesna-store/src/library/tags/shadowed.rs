//! Finds the titles and names that a file has besides those that are shown. A tagger may change
//! only one of a file's tags, and leave the old values in the others.

use encoding_rs::{IBM866, KOI8_R, UTF_8, WINDOWS_1250, WINDOWS_1251, WINDOWS_1252};
use vesna_proto::Tags;

use super::{DisclosureKind, Field, RawTags, decode_value, to_bytes};

/// These two bound the time for a stranger's file.
const MAX_VALUE_COUNT: usize = 64;
const MAX_COMPARED_LEN: usize = 512;

/// The shown values in lower case, both as they are stored and as they are decoded.
pub(super) struct ShownText(String);

impl ShownText {
    pub(super) fn new(raw_tags: Option<&RawTags>, tags: Option<&Tags>) -> Self {
        let fields = [Field::Title, Field::Artist, Field::Album].into_iter();
        let stored = fields.filter_map(|field| Some(raw_tags?.list_values(field))).flatten();
        let decoded = tags.into_iter().flat_map(|tags| [&*tags.title, &tags.artist, &tags.album]);
        let values = decoded.chain(stored).take(MAX_VALUE_COUNT).map(truncate_value);
        Self(Vec::from_iter(values).join(" ").to_lowercase())
    }

    /// Turns the titles and names of `raw_tags` that are not shown into disclosures.
    pub(super) fn flag_other_values(&self, raw_tags: &mut RawTags) {
        for (field, value) in raw_tags.sets.iter_mut().flatten() {
            let kind = match field {
                Field::Artist => DisclosureKind::Owner,
                Field::Title | Field::Album => DisclosureKind::Comment,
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
        // Symphonia damages 8-bit text, which lofty then has undamaged.
        value.contains(char::REPLACEMENT_CHARACTER)
            || self.contains_words(value)
            || to_bytes(value).is_some_and(contains_decoded)
            || self.contains_words(&decode_value(value))
    }

    fn contains_words(&self, text: &str) -> bool {
        let is_separator = |character: char| !character.is_alphanumeric();
        text.to_lowercase().split(is_separator).all(|word| self.0.contains(word))
    }
}

fn truncate_value(value: &str) -> &str {
    &value[..value.floor_char_boundary(MAX_COMPARED_LEN)]
}
