//! The description of a file in a manifest, which both sides keep in memory for every file.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vesna_proto::{ContentHash, FileInfo, Tags};

/// The name, the directory, the title, the artist, the album and the date.
const TEXT_COUNT: usize = 6;

/// A [`FileInfo`] with all texts in one allocation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Description {
    pub(crate) hash: ContentHash,
    pub(crate) size: u64,
    duration_s: u32,
    /// Where each text but the first starts in `texts`.
    offsets: [u32; TEXT_COUNT - 1],
    texts: Arc<str>,
}

impl Description {
    pub(crate) fn name(&self) -> &str {
        self.get_text(0)
    }

    pub(crate) fn title(&self) -> &str {
        self.get_text(2)
    }

    /// Returns a text that starts with the name, without copying it.
    pub(crate) fn share_texts(&self) -> Arc<str> {
        self.texts.clone()
    }

    pub(crate) fn to_file_info(&self) -> FileInfo {
        let [name, directory, title, artist, album, date] =
            std::array::from_fn(|index| self.get_text(index).to_owned());
        let tags = Tags { title, artist, album, date, duration_s: self.duration_s };
        FileInfo { hash: self.hash, name, directory, size: self.size, tags }
    }

    fn get_text(&self, index: usize) -> &str {
        let start = index.checked_sub(1).map_or(0, |previous| self.offsets[previous] as usize);
        let end = self.offsets.get(index).map_or(self.texts.len(), |&end| end as usize);
        &self.texts[start..end]
    }
}

impl From<&FileInfo> for Description {
    fn from(FileInfo { hash, name, directory, size, tags }: &FileInfo) -> Self {
        let texts = [name, directory, &tags.title, &tags.artist, &tags.album, &tags.date];
        let mut offset = 0;
        let offsets = std::array::from_fn(|index| {
            offset += texts[index].len() as u32;
            offset
        });
        let texts = texts.map(String::as_str).concat().into();
        Self { hash: *hash, size: *size, duration_s: tags.duration_s, offsets, texts }
    }
}

impl Serialize for Description {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        crate::encoding::description::serialize(&self.to_file_info(), serializer)
    }
}

impl<'de> Deserialize<'de> for Description {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        crate::encoding::description::deserialize(deserializer).map(|file| Self::from(&file))
    }
}
