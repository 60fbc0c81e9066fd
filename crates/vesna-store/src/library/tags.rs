//! Reads audio tags.

mod containers;
mod disclosure_kind;
mod disclosures;
mod harmless;
mod libraries;
mod reader;
mod shadowed;

use std::fs::File;
use std::path::Path;

use positioned_io::ReadAt;
use serde::{Deserialize, Serialize};
use vesna_downloads::Timeline;
use vesna_proto::Tags;

pub use self::containers::{StreamHeader, build_stream_header};
pub use self::disclosure_kind::DisclosureKind;
pub use self::disclosures::Disclosure;
pub(super) use self::reader::TagReader;
pub use self::reader::{isolate_tag_parsers, serve_tag_requests};
use crate::legacy_text::{RUSSIAN_ENCODINGS, detect_encoding, has_russian_syllable};
use crate::panic::catch_panic;
use crate::regular_file::open_untracked;

/// The longest tag that is kept, in bytes. A hit carries less, and memory is per file.
const MAX_TAG_LEN: usize = 1024;

/// How many values are searched for in a file, and in how many bytes at each of its ends.
const MAX_SEARCHED_COUNT: usize = 8;
const MAX_SEARCHED_LEN: u64 = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Field {
    Title,
    Artist,
    Album,
    Date,
    /// The `DDMM` that ID3v2.3 keeps apart from the year.
    DayAndMonth,
    Disclosure(DisclosureKind),
    /// Any other text. It is a disclosure of this kind unless searchers are shown its words.
    Other(DisclosureKind),
}

/// The field of a chapter's or a track's title, and of a text under an unknown key.
const OTHER_TEXT: Field = Field::Other(DisclosureKind::Comment);

/// How much of the audio is searched for the tags of a joined recording.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum AudioSearch {
    /// Only what follows the audio that a header announces.
    Trailer,
    /// Also all of an MP3 file that has no Xing header.
    Unannounced,
    /// All of it, since a program that joins recordings may write a header for their sum.
    Whole,
}

/// The field of an embedded object that is not parsed.
const UNCHECKED: Field = Field::Disclosure(DisclosureKind::Unchecked);

/// The values of one tag format. 8-bit text has a character for each byte.
type TagSet = Vec<(Field, String)>;

struct RawTags {
    /// The most complete format first.
    sets: Vec<TagSet>,
    duration_s: f64,
}

impl Field {
    /// Recognizes the keys of ID3, Vorbis comments, APE, Matroska, ASF, RIFF and MP4. Only a key
    /// that is known to be harmless has no field.
    fn from_key(key: &str) -> Option<Self> {
        match key.to_ascii_uppercase().replace(['_', ' '], "").trim_start_matches("WM/") {
            "TITLE" | "TIT2" | "TT2" | "INAM" | "©NAM" | "TITL" => Some(Self::Title),
            "ARTIST" | "TPE1" | "TP1" | "IART" | "AUTHOR" => Some(Self::Artist),
            "ALBUMARTIST" | "TPE2" | "TP2" | "©ART" | "AART" | "PERF" => Some(Self::Artist),
            "ALBUM" | "ALBUMTITLE" | "TALB" | "TAL" | "IPRD" | "©ALB" | "ALBM" => {
                Some(Self::Album)
            }
            "DATE" | "DATERECORDED" | "YEAR" | "TDRC" | "TYER" | "TYE" | "ICRD" => Some(Self::Date),
            "©DAY" => Some(Self::Date),
            "PERFORMER" | "TOPE" | "TPE3" | "TPE4" | "TEXT" | "TSOP" | "TSO2" | "ARTISTSORT"
            | "ALBUMARTISTSORT" | "SOAR" | "SOAA" => Some(Self::Other(DisclosureKind::Owner)),
            "COM.APPLE.QUICKTIME.TITLE" => Some(Self::Title),
            "COM.APPLE.QUICKTIME.ARTIST" => Some(Self::Artist),
            "TDAT" | "TDA" => Some(Self::DayAndMonth),
            key if harmless::is_harmless_key(key) => None,
            key => Some(DisclosureKind::from_key(key).map_or(OTHER_TEXT, Self::Disclosure)),
        }
    }
}

/// Returns the timeline of the recording at `path`, or `None` if that cannot be opened.
pub(super) fn read_timeline(path: &Path) -> Option<Timeline> {
    let file = open_untracked(path).ok()?;
    Some(catch_panic(|| containers::read_timeline(&file)).flatten().unwrap_or_default())
}

/// Returns the tags of `file`, if it is in a known audio format and has any, and its disclosures.
fn read_metadata(
    file: &File,
    path: &Path,
    audio_search: AudioSearch,
) -> (Option<Box<Tags>>, Vec<Disclosure>) {
    let mut raw_tags = read_raw_tags(file, path);
    if let Some(raw_tags) = &mut raw_tags
        && let Some(duration_s) = containers::read_duration(file)
    {
        raw_tags.duration_s = duration_s;
    }
    let tags = raw_tags.as_ref().and_then(|raw_tags| decode_tags(file, raw_tags));
    let disclosures =
        disclosures::read_disclosures(file, path, raw_tags, tags.as_deref(), audio_search);
    (tags, disclosures)
}

fn decode_tags(file: &File, raw_tags: &RawTags) -> Option<Box<Tags>> {
    let fields = [Field::Title, Field::Artist, Field::Album, Field::Date, Field::DayAndMonth];
    let values = fields.map(|field| raw_tags.list_values(field));
    // One value in a legacy encoding is evidence for the others.
    let is_unicode =
        (values.iter().flatten().filter(|text| !text.is_ascii()).take(MAX_SEARCHED_COUNT))
            .all(|text| is_stored_as_unicode(file, text));
    let legacy_texts: Vec<_> = values.iter().flatten().filter_map(|text| to_bytes(text)).collect();
    let encoding = detect_encoding(&legacy_texts.join(&b' '));
    let decode = |text: &str| match to_bytes(text).filter(|_| !is_unicode) {
        Some(bytes) => encoding.decode_without_bom_handling(&bytes).0.into_owned(),
        None => text.to_owned(),
    };
    let [title, artist, album, date, day_and_month] =
        values.map(|texts| join_values(texts.into_iter().map(decode)));
    let date = join_date(&date, &day_and_month).unwrap_or(date);
    let tags = Tags { title, artist, album, date, duration_s: raw_tags.duration_s.round() as u32 };
    (tags != Tags::default()).then(|| Box::new(tags))
}

/// Returns whether `text` needs no decoding. The parsers do not say which encoding a tag has
/// declared, so `file` is searched for the text in UTF-8 and UTF-16.
fn is_stored_as_unicode(file: &File, text: &str) -> bool {
    let Some(bytes) = to_bytes(text) else { return true };
    // A converter may have read UTF-8 or Cyrillic words as Latin-1, and stored those as Unicode.
    let words = replace_punctuation(&bytes);
    let is_misread = str::from_utf8(&bytes).is_ok()
        || words.split(u8::is_ascii).any(|run| run.len() >= 3)
        || RUSSIAN_ENCODINGS
            .iter()
            .any(|encoding| has_russian_syllable(&encoding.decode_without_bom_handling(&words).0));
    let start = &text[..text.floor_char_boundary(MAX_TAG_LEN)];
    let [little_endian, big_endian] = [u16::to_le_bytes, u16::to_be_bytes]
        .map(|encode| Vec::from_iter(start.encode_utf16().flat_map(encode)));
    let size = file.metadata().map_or(0, |metadata| metadata.len());
    let has_text = |offset| {
        let mut block = vec![0; size.min(MAX_SEARCHED_LEN) as usize];
        file.read_exact_at(offset, &mut block).is_ok()
            && [start.as_bytes(), &little_endian, &big_endian]
                .into_iter()
                .any(|encoded| block.windows(encoded.len()).any(|window| window == encoded))
    };
    !is_misread && [0, size.saturating_sub(MAX_SEARCHED_LEN)].into_iter().any(has_text)
}

/// Returns the Latin-1 `bytes` with spaces for a no-break space beside a digit, and for the
/// guillemets around a word whose second letter is in lower case. CP866 has letters for them.
fn replace_punctuation(bytes: &[u8]) -> Vec<u8> {
    const NO_BREAK_SPACE: u8 = 0xa0;
    let is_digit = |index: usize| bytes.get(index).is_some_and(u8::is_ascii_digit);
    let mut result = bytes.to_vec();
    for (index, byte) in result.iter_mut().enumerate() {
        if *byte == NO_BREAK_SPACE && (is_digit(index.wrapping_sub(1)) || is_digit(index + 1)) {
            *byte = b' ';
        }
    }
    let find_character = |character| bytes.iter().position(|&byte| char::from(byte) == character);
    if let (Some(start), Some(end)) = (find_character('«'), find_character('»'))
        && let Some(quoted) = bytes.get(start + 1..end)
        && let [_, second, ..] = *quoted.strip_prefix(&[NO_BREAK_SPACE]).unwrap_or(quoted)
        && char::from(second).is_lowercase()
    {
        for index in [start, start + 1, end - 1, end] {
            if index == start || index == end || bytes[index] == NO_BREAK_SPACE {
                result[index] = b' ';
            }
        }
    }
    result
}

/// Returns the ISO date of a `year` of four digits and a valid `DDMM`.
fn join_date(year: &str, day_and_month: &str) -> Option<String> {
    let parse = |digits: &str| digits.parse::<u16>().ok().filter(|_| digits.len() == 4);
    let year = parse(year)?;
    let day = parse(day_and_month)? / 100;
    let month = parse(day_and_month)? % 100;
    ((1..=31).contains(&day) && (1..=12).contains(&month))
        .then(|| format!("{year}-{month:02}-{day:02}"))
}

/// ID3 calls 8-bit text Latin-1, but taggers wrote it in the system's encoding.
///
/// A field of fixed length may end inside a UTF-8 sequence, which is removed.
fn to_bytes(text: &str) -> Option<Vec<u8>> {
    let mut bytes: Vec<u8> = text.chars().map(u8::try_from).collect::<Result<_, _>>().ok()?;
    if let Err(error) = str::from_utf8(&bytes)
        && error.error_len().is_none()
        && !bytes[..error.valid_up_to()].is_ascii()
    {
        bytes.truncate(error.valid_up_to());
    }
    Some(bytes)
}

/// Decodes one value without the evidence of any other.
fn decode_value(text: &str) -> String {
    let decode =
        |bytes: Vec<u8>| detect_encoding(&bytes).decode_without_bom_handling(&bytes).0.into_owned();
    to_bytes(text).map_or_else(|| text.to_owned(), decode)
}

fn read_raw_tags(file: &File, path: &Path) -> Option<RawTags> {
    let is_aac = path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("aac"));
    // A malformed file must cost its tags only.
    let read_with_lofty = || catch_panic(|| libraries::read_with_lofty(file, is_aac))?;
    let read_with_symphonia = || catch_panic(|| libraries::read_with_symphonia(file))?;
    let mut signature = [0; 4];
    file.read_exact_at(0, &mut signature).ok()?;
    match &signature {
        containers::ASF_SIGNATURE => containers::read_asf(file),
        containers::MATROSKA_SIGNATURE => containers::read_matroska(file),
        b"RIFF" => [read_with_lofty(), containers::read_riff_info(file)]
            .into_iter()
            .flatten()
            .reduce(RawTags::merge),
        [b'I', b'D', b'3', _] | b"OggS" if !is_aac => {
            let results = [read_with_symphonia(), read_with_lofty()];
            results.into_iter().flatten().reduce(RawTags::merge)
        }
        // lofty skips the items of MP4 that are named by keys.
        _ => {
            let raw_tags = read_with_lofty()?;
            let items = containers::read_mp4_user_data(file).map(|(items, _)| items);
            Some(items.into_iter().fold(raw_tags, RawTags::merge))
        }
    }
}

impl RawTags {
    fn from_set(set: TagSet) -> Option<Self> {
        (!set.is_empty()).then(|| Self { sets: vec![set], duration_s: 0.0 })
    }

    fn merge(mut self, other: Self) -> Self {
        self.sets.extend(other.sets);
        let duration_s = if self.duration_s > 0.0 { self.duration_s } else { other.duration_s };
        Self { duration_s, ..self }
    }

    /// Returns the values of `field` in the first set that has any, preferably undamaged ones.
    fn list_values(&self, field: Field) -> Vec<&str> {
        let lists = self.sets.iter().map(|set| {
            let texts = set.iter().filter(|pair| pair.0 == field).map(|pair| pair.1.as_str());
            Vec::from_iter(texts.filter(|text| !is_blank(text)))
        });
        let lists = lists.filter(|texts| !texts.is_empty());
        let is_damaged = |text: &&str| text.contains(char::REPLACEMENT_CHARACTER);
        lists.min_by_key(|texts| texts.iter().any(is_damaged)).unwrap_or_default()
    }
}

/// Taggers write `????` for text that their encoding lacks.
fn is_blank(text: &str) -> bool {
    text.is_ascii() && !text.contains(char::is_alphanumeric)
}

/// Joins the distinct `values` of one field into a line of at most [`MAX_TAG_LEN`] bytes.
fn join_values(values: impl Iterator<Item = String>) -> String {
    let mut line = String::new();
    for value in values {
        let value = value.replace(char::is_control, " ");
        if !line.split("; ").any(|known| known == value.trim()) {
            line += if line.is_empty() { "" } else { "; " };
            line += value.trim();
        }
        if line.len() > MAX_TAG_LEN {
            line.truncate(line.floor_char_boundary(MAX_TAG_LEN - '…'.len_utf8()));
            return line + "…";
        }
    }
    line
}

#[cfg(test)]
mod tests;
