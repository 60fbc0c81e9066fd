//! The binary form of the description of a signed edition or statement.
//!
//! Such a description has a title and a suffix as its name, its search words as its title tag, and
//! its signed fields in Base64 as its album tag. This form leaves out what the rest determines, so
//! that a revocation or a redirect always fits into a hit and needs no second round trip.
//!
//! ```text
//! announcement:  suffix index (1) | length (1) | signed fields | title
//! signed fields: totals (12) | key (32) | signature (64) | further fields
//! ```

use data_encoding::BASE64_NOPAD;

use super::text::{read_text, write_text};
use super::{DecodeError, Reader};
use crate::{ContentHash, FileInfo, FileKind, Tags};

const SUFFIXES: [&str; 4] =
    [".vesna-collection", ".vesna-catalog", ".vesna-redirect", ".vesna-revocation"];

const KEY_OFFSET: usize = 12;

/// Returns the search text that finds the editions which `key` has signed under `title`.
pub fn derive_edition_words(key: &[u8; 32], title: &str) -> String {
    derive_words("vesna 2 stable link", &[key, title.as_bytes()].concat())
}

/// Returns the search text that finds the redirects and the revocation of `key`.
pub fn derive_statement_words(key: &[u8; 32]) -> String {
    derive_words("vesna 2 key statements", key)
}

/// Returns two numbers of 19 digits. A long number is a term of its own in every language, and two
/// terms have 64 bits.
fn derive_words(context: &str, subject: &[u8]) -> String {
    const MIN_NUMBER: u64 = 10_u64.pow(18);
    let digest = blake3::derive_key(context, subject);
    let [first, second] = [0, 1]
        .map(|index| MIN_NUMBER + u64::from_be_bytes(digest.as_chunks().0[index]) % MIN_NUMBER);
    format!("{first} {second}")
}

/// Returns the binary form of the texts of `file`, if that reproduces all of them.
pub(super) fn encode_announcement(file: &FileInfo) -> Option<Vec<u8>> {
    let (suffix_index, title) = (0..)
        .zip(SUFFIXES)
        .find_map(|(index, suffix)| Some((index, file.name.strip_suffix(suffix)?)))?;
    let fields = BASE64_NOPAD.decode(file.tags.album.as_bytes()).ok()?;
    let mut output = [&[suffix_index, fields.len().try_into().ok()?][..], &fields].concat();
    write_text(title, &mut output);
    let decoded = read_announcement(&mut Reader::new(&output), file.hash, file.size).ok()?;
    (decoded == *file).then_some(output)
}

pub(super) fn read_announcement(
    reader: &mut Reader<'_>,
    hash: ContentHash,
    size: u64,
) -> Result<FileInfo, DecodeError> {
    let suffix = SUFFIXES.get(usize::from(reader.read_u8()?));
    let suffix = suffix.ok_or(DecodeError::InvalidField("suffix_index"))?;
    let len = reader.read_u8()?;
    let fields = reader.read_slice(len.into())?;
    let key = fields.get(KEY_OFFSET..).and_then(<[u8]>::first_chunk);
    let key = key.ok_or(DecodeError::Truncated)?;
    let title = read_text(reader)?;
    let words = match FileKind::from_name(suffix) {
        FileKind::Statement => derive_statement_words(key),
        _ => derive_edition_words(key, &title),
    };
    let tags = Tags { title: words, album: BASE64_NOPAD.encode(fields), ..Tags::default() };
    Ok(FileInfo { hash, name: title + suffix, directory: String::new(), size, tags })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::list::{List, MAX_DECOMPRESSED_LEN};

    #[test]
    fn description_round_trips_whether_or_not_it_has_the_binary_form() {
        let bytes = [&[0, 117][..], &[7; 117], b"News\xff"].concat();
        let file = read_announcement(&mut Reader::new(&bytes), ContentHash([1; 32]), 5).unwrap();
        assert_eq!((file.name.as_str(), file.tags.title.len()), ("News.vesna-collection", 39));
        assert_eq!(encode_announcement(&file), Some(bytes));
        let mut altered = file.clone();
        altered.tags.title.push('0');
        assert_eq!(encode_announcement(&altered), None);
        let files = vec![file, altered];
        assert_eq!(List::decode(&List::encode(&files).0.0, MAX_DECOMPRESSED_LEN), Ok(files));
    }
}
