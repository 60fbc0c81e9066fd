//! Audio tags, and text in legacy encodings.

use std::borrow::Cow;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use encoding_rs::{WINDOWS_1251, WINDOWS_1252};
use lofty::config::ParseOptions;
use lofty::file::{AudioFile, TaggedFile, TaggedFileExt};
use lofty::probe::Probe;
use lofty::tag::ItemKey;
use vesna_proto::Tags;

use crate::panic::confine_panic;

/// The longest tag that is kept, in bytes. A hit carries no more, and memory is per file.
const MAX_TAG_LEN: usize = 255;

/// The most seeks that parsing one file may make, which take about a millisecond from the page
/// cache. The parser would otherwise search all of a damaged file for audio frames, at 100 MB/s.
const MAX_SEEK_COUNT: u64 = 1024;

/// Returns the tags of `file`, or `None` if it has none or is not in a known audio format.
pub(crate) fn read_tags(file: &File, path: &Path) -> Option<Box<Tags>> {
    // Raw AAC has no header with its duration, so the parser must visit every frame.
    let is_aac = path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("aac"));
    let max_seek_count = if is_aac { u64::MAX } else { MAX_SEEK_COUNT };
    let parse = |with_duration| parse_audio(file, with_duration, max_seek_count);
    // A malformed file must cost its tags only.
    let audio = confine_panic(|| parse(true).or_else(|| parse(false)))??;
    let find_text = |keys: &[ItemKey]| {
        (audio.primary_tag().into_iter().chain(audio.tags()))
            .flat_map(|tag| keys.iter().filter_map(|&key| tag.get_string(key)))
            .map(clean_tag)
            .find(|text| !text.is_empty())
            .unwrap_or_default()
    };
    let tags = Tags {
        title: find_text(&[ItemKey::TrackTitle]),
        artist: find_text(&[ItemKey::TrackArtist, ItemKey::AlbumArtist]),
        album: find_text(&[ItemKey::AlbumTitle]),
        date: find_text(&[ItemKey::RecordingDate, ItemKey::Year]),
        duration_s: audio.properties().duration().as_secs_f64().round() as u32,
    };
    (tags != Tags::default()).then(|| Box::new(tags))
}

fn parse_audio(file: &File, with_duration: bool, max_seek_count: u64) -> Option<TaggedFile> {
    let mut file = SeekLimitedFile { file, remaining_seek_count: max_seek_count };
    file.rewind().ok()?;
    let options = ParseOptions::new().read_cover_art(false).read_properties(with_duration);
    let probe = Probe::new(BufReader::new(&mut file)).options(options);
    let audio = probe.guess_file_type().ok()?.read().ok()?;
    // The parser ignores some errors, and then returns a wrong duration.
    (file.remaining_seek_count > 0).then_some(audio)
}

struct SeekLimitedFile<'a> {
    file: &'a File,
    remaining_seek_count: u64,
}

impl Read for SeekLimitedFile<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer)
    }
}

impl Seek for SeekLimitedFile<'_> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.remaining_seek_count =
            self.remaining_seek_count.checked_sub(1).ok_or(io::ErrorKind::QuotaExceeded)?;
        self.file.seek(position)
    }
}

fn clean_tag(text: &str) -> String {
    // ID3 calls 8-bit text Latin-1, but taggers wrote it in the system's encoding.
    let bytes: Option<Vec<u8>> = text.chars().map(|character| character.try_into().ok()).collect();
    let text = bytes.as_deref().map_or(Cow::Borrowed(text), decode_text);
    let text = text.replace(char::is_control, " ");
    let text = text.trim();
    text[..text.floor_char_boundary(MAX_TAG_LEN)].to_owned()
}

/// Returns `name` as text, even if it is not valid Unicode.
pub(crate) fn decode_file_name(name: &OsStr) -> String {
    if cfg!(unix) { decode_text(name.as_encoded_bytes()) } else { name.to_string_lossy() }.into()
}

/// Decodes UTF-8, or else Windows-1251 or Windows-1252.
///
/// Three consecutive non-ASCII letters are in almost every Russian word and almost no Western one.
fn decode_text(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes).map(Cow::Borrowed).unwrap_or_else(|_| {
        let is_cyrillic = bytes.windows(3).any(|run| run.iter().all(|&byte| byte >= 0xc0));
        if is_cyrillic { WINDOWS_1251 } else { WINDOWS_1252 }.decode_without_bom_handling(bytes).0
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mislabelled_tags_are_decoded() {
        assert_eq!(clean_tag("Ãàëè÷ 1974\0"), "Галич 1974");
        assert_eq!(clean_tag("Ð\u{93}Ð°Ð»Ð¸Ñ\u{87}"), "Галич");
        assert_eq!(clean_tag("Café Grüße"), "Café Grüße");
        assert_eq!(clean_tag(&"я".repeat(200)), "я".repeat(127));
    }
}
