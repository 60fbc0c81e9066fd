//! Stores the texts of descriptions in little memory, and returns each unchanged.

use std::borrow::Cow;
use std::hash::{BuildHasher, RandomState};

use encoding_rs::WINDOWS_1251;
use serde::{Deserialize, Serialize};

use super::key_table::KeyTable;

/// A text, in one byte for each character if Windows-1251 has all of them.
#[derive(Serialize, Deserialize)]
pub(super) enum PackedText<'a> {
    Windows1251(#[serde(borrow)] Cow<'a, [u8]>),
    Utf8(&'a str),
}

impl<'a> PackedText<'a> {
    pub(super) fn new(text: &'a str) -> Self {
        match WINDOWS_1251.encode(text) {
            (bytes, _, false) => Self::Windows1251(bytes),
            (_, _, true) => Self::Utf8(text),
        }
    }

    pub(super) fn unpack(&self) -> Cow<'_, str> {
        match self {
            Self::Windows1251(bytes) => WINDOWS_1251.decode_without_bom_handling(bytes).0,
            Self::Utf8(text) => Cow::Borrowed(text),
        }
    }
}

pub(super) type TextId = u32;

/// Stores once each text that many copies have, such as a directory.
#[derive(Default)]
pub(super) struct TextInterner {
    /// By [`TextId`]: the text, and the number of its references.
    texts: Vec<(Box<str>, u64)>,
    free_ids: Vec<TextId>,
    by_text: KeyTable,
    hasher: RandomState,
}

impl TextInterner {
    /// Adds a reference to `text`, and returns its identifier.
    pub(super) fn acquire_text(&mut self, text: &str) -> TextId {
        let key = self.hasher.hash_one(text).to_le_bytes();
        let found_id = self.by_text.find_ids(&key).find(|&id| self.get_text(id) == text);
        let id = found_id.unwrap_or_else(|| {
            let id = self.free_ids.pop().unwrap_or_else(|| {
                self.texts.push(Default::default());
                self.texts.len() as TextId - 1
            });
            self.texts[id as usize].0 = text.into();
            self.by_text.insert(&key, id);
            id
        });
        self.texts[id as usize].1 += 1;
        id
    }

    /// Removes a reference to the text `id`, and frees the text with the last one.
    pub(super) fn release_text(&mut self, id: TextId) {
        let (text, reference_count) = &mut self.texts[id as usize];
        *reference_count -= 1;
        if *reference_count == 0 {
            self.by_text.remove(&self.hasher.hash_one(&*std::mem::take(text)).to_le_bytes(), id);
            self.free_ids.push(id);
        }
    }

    pub(super) fn get_text(&self, id: TextId) -> &str {
        &self.texts[id as usize].0
    }
}
