//! Field encodings that suit both postcard, on the wire, and JSON, in the state database.

/// Returns the postcard encoding of `value`.
pub(crate) fn encode_value(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("each type of this crate has a postcard encoding")
}

/// A byte string, which is hexadecimal in JSON.
pub(crate) mod bytes {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub(crate) fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(&hex::encode(bytes))
        } else {
            serializer.serialize_bytes(bytes)
        }
    }

    pub(crate) fn deserialize<'de, D, T>(deserializer: D) -> Result<T, D::Error>
    where
        D: Deserializer<'de>,
        T: TryFrom<Vec<u8>>,
    {
        let bytes = if deserializer.is_human_readable() {
            hex::decode(String::deserialize(deserializer)?).map_err(Error::custom)?
        } else {
            <&[u8]>::deserialize(deserializer)?.to_vec()
        };
        let len = bytes.len();
        T::try_from(bytes).map_err(|_| Error::custom(format!("unexpected length {len}")))
    }
}

/// A [`vesna_proto::FileInfo`], whose own encoding flattens a field, which postcard cannot do.
pub(crate) mod description {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use vesna_proto::{ContentHash, FileInfo, Tags};

    #[derive(Serialize, Deserialize)]
    struct Description<Text> {
        #[serde(with = "super::bytes")]
        hash: [u8; 32],
        size: u64,
        duration_s: u32,
        texts: [Text; 6],
    }

    pub(crate) fn serialize<S: Serializer>(
        file: &FileInfo,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let FileInfo { hash, name, directory, size, tags } = file;
        let texts = [name, directory, &tags.title, &tags.artist, &tags.album, &tags.date];
        Description { hash: hash.0, size: *size, duration_s: tags.duration_s, texts }
            .serialize(serializer)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<FileInfo, D::Error> {
        let Description { hash, size, duration_s, texts } = Description::deserialize(deserializer)?;
        let [name, directory, title, artist, album, date] = texts;
        let tags = Tags { title, artist, album, date, duration_s };
        Ok(FileInfo { hash: ContentHash(hash), name, directory, size, tags })
    }
}

/// A value of the wire format. In JSON it is the Base64 of that encoding, which has half the length
/// of the object that release 0.3.0 stored.
pub(crate) mod compact {
    use data_encoding::BASE64_NOPAD;
    use serde::de::{DeserializeOwned, Error};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Stored<T> {
        Text(String),
        Object(T),
    }

    pub(crate) fn serialize<S: Serializer>(
        value: &impl Serialize,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_NOPAD.encode(&super::encode_value(value)))
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        match Stored::deserialize(deserializer)? {
            Stored::Text(text) => {
                let bytes = BASE64_NOPAD.decode(text.as_bytes()).map_err(Error::custom)?;
                postcard::from_bytes(&bytes).map_err(Error::custom)
            }
            Stored::Object(value) => Ok(value),
        }
    }
}

/// Returns the first `LEN` bytes of `digest`.
pub(crate) fn truncate_digest<const LEN: usize>(digest: [u8; 32]) -> [u8; LEN] {
    std::array::from_fn(|index| digest[index])
}

#[cfg(test)]
mod tests {
    use vesna_proto::{ContentHash, FileInfo, FileKind, Tags};

    use crate::manifest::{Body, ManifestEntry};
    use crate::{Record, RowKey};

    #[test]
    fn record_is_compact_and_reads_its_earlier_form() {
        let (name, directory) = ("Эфир.mp3".into(), "Радио".into());
        let file = FileInfo {
            hash: ContentHash([1; 32]),
            name,
            directory,
            size: 9,
            tags: Tags::default(),
        };
        let mut entry = ManifestEntry::new(file, FileKind::Recording, 1);
        entry.sealed_location = vec![7; 284].into();
        let record = Record::new(RowKey([2; 16]), Body::Entry(entry.into()));
        let compact = serde_json::to_value(&record).unwrap();
        let mut earlier = compact.clone();
        earlier["row"] = serde_json::to_value(&record.row).unwrap();
        assert!(2 * compact.to_string().len() < earlier.to_string().len() + 100, "{compact}");
        for value in [compact, earlier] {
            assert_eq!(serde_json::from_str::<Record>(&value.to_string()).unwrap(), record);
        }
    }
}
