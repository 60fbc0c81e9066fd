//! What a file says about its maker, beyond the tags that a search shows.
//!
//! A file is served byte for byte, so a downloader gets all of this. Removing it would change the
//! hash, and with it every link to the recording. The user is told instead, before sharing.

use std::fs::File;
use std::path::Path;

use positioned_io::ReadAt;
use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, Tags};

use super::disclosure_kind::{DisclosureKind, PICTURE_PREFIX};
use super::shadowed::ShownText;
use super::{AudioSearch, Field, RawTags, UNCHECKED, containers, is_blank, libraries};
use crate::library::names;
use crate::panic::catch_panic;

/// The longest text that is shown, in bytes.
const MAX_TEXT_LEN: usize = 300;

/// The offset of a signature, the signature and the name.
type Format = (usize, &'static [u8], &'static str);

/// The formats with metadata that have a parser.
const PARSED_FORMATS: &[Format] = &[
    (4, b"ftyp", "MPEG-4"),
    (0, b"RIFF", "RIFF"),
    (0, b"FORM", "AIFF"),
    (0, b"ID3", "ID3"),
    (0, b"OggS", "Ogg"),
    (0, b"fLaC", "FLAC"),
    (0, containers::ASF_SIGNATURE, "ASF"),
    (0, containers::MATROSKA_SIGNATURE, "Matroska"),
];

/// The formats without a parser in which cameras, recorders and editors store a location or an
/// author unasked.
const UNPARSED_FORMATS: &[Format] = &[
    // A backup or a key file. Whoever gets it can guess its passphrase offline.
    (0, b"vesna-A", "Vesna backup"),
    (0, b"\xff\xd8\xff", "JPEG"),
    (0, b"\x89PNG", "PNG"),
    (0, b"II*\0", "TIFF"),
    (0, b"MM\0*", "TIFF"),
    (0, b"%PDF", "PDF"),
    (0, b"{\\rtf", "RTF"),
    (0, b"PK\x03\x04", "ZIP"),
    (0, b"\xd0\xcf\x11\xe0", "Microsoft Office"),
    (0, b"RF64", "RF64"),
    (0, b"riff\x2e\x91", "Wave64"),
    (0, b"caff\0", "CAF"),
    (0, b".RMF", "RealMedia"),
    (0, b".ra\xfd", "RealAudio"),
    (0, b".snd", "AU"),
    (0, b"GIF8", "GIF"),
    (0, b"Rar!", "RAR"),
    (0, b"7z\xbc\xaf", "7z"),
    (4, b"moov", "QuickTime"),
    (4, b"mdat", "QuickTime"),
    (4, b"wide", "QuickTime"),
];

/// MPEG audio, and the other streams that have only a tag at their end.
const STREAM_SIGNATURES: &[&[u8]] = &[b"\xff", b"MAC ", b"MPCK", b"MP+", b"wvpk"];

/// A piece of metadata that could identify the user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disclosure {
    /// What it is.
    pub kind: DisclosureKind,
    /// Its values, shortened. Empty for a picture. For a file that was not checked, the name of its
    /// format if that is known to hold metadata.
    pub text: String,
    /// The hash of its kind and its whole values, if those are known.
    #[serde(skip)]
    pub digest: Option<ContentHash>,
}

impl Disclosure {
    /// Returns whether a file that appears in a share with this is withheld until it is accepted.
    pub fn needs_review(&self) -> bool {
        self.kind <= DisclosureKind::Picture
            || (self.kind == DisclosureKind::Unchecked && !self.text.is_empty())
    }
}

/// Returns at most one disclosure of each kind, the gravest first.
pub(super) fn read_disclosures(
    file: &File,
    path: &Path,
    raw_tags: Option<RawTags>,
    tags: Option<&Tags>,
    audio_search: AudioSearch,
) -> Vec<Disclosure> {
    use DisclosureKind::*;

    let shown_text = ShownText::new(raw_tags.as_ref(), tags);
    let Some(mut raw_tags) = add_skipped_fields(file, raw_tags, audio_search)
        .filter(|raw_tags| names::is_recording(path) && is_format_known(file, raw_tags))
    else {
        // A tagger may append these two tags to a file of any format.
        let has_text = |tag: &RawTags| tag.sets.iter().flatten().any(|pair| !is_blank(&pair.1));
        let name = (find_format(file))
            .or_else(|| containers::read_ape_tag(file).filter(has_text).map(|_| "APE"))
            .or_else(|| containers::read_id3v1_tag(file).filter(has_text).map(|_| "ID3"));
        let text = name.unwrap_or_default().into();
        return vec![Disclosure { kind: Unchecked, text, digest: None }];
    };
    shown_text.flag_other_values(&mut raw_tags);
    let describe_kind = |kind| {
        let field = Field::Disclosure(kind);
        let pairs = raw_tags.sets.iter().flatten().filter(|pair| pair.0 == field);
        let values: Vec<&str> = pairs.map(|pair| pair.1.as_str()).collect();
        let digest = compute_digest(kind, &values);
        if kind == Picture {
            return (!values.is_empty()).then(|| Disclosure { kind, text: String::new(), digest });
        }
        // Two parsers may read one 8-bit text, and only one of them undamaged.
        let is_intact = |text: &&str| !text.contains(char::REPLACEMENT_CHARACTER);
        let has_intact = values.iter().any(is_intact);
        let values =
            values.into_iter().filter(|text| !is_blank(text) && (is_intact(text) || !has_intact));
        let mut text = super::join_values(values.map(super::decode_value));
        if text.len() > MAX_TEXT_LEN {
            text.replace_range(text.floor_char_boundary(MAX_TEXT_LEN).., "…");
        }
        (!text.is_empty()).then_some(Disclosure { kind, text, digest })
    };
    [Location, Comment, Owner, Picture, Unchecked, Encoder]
        .into_iter()
        .filter_map(describe_kind)
        .collect()
}

/// Returns `None` if other metadata could give the same `values`: an object that is not parsed, a
/// picture that is not read, or a value that may be cut.
fn compute_digest(kind: DisclosureKind, values: &[&str]) -> Option<ContentHash> {
    let is_known = match kind {
        DisclosureKind::Unchecked => false,
        DisclosureKind::Picture => {
            !values.contains(&"") && values.iter().any(|value| value.starts_with(PICTURE_PREFIX))
        }
        _ => true,
    };
    let is_whole =
        values.iter().all(|value| (value.len() as u64) < containers::MAX_ELEMENT_LEN / 2);
    let values = std::collections::BTreeSet::from_iter(values);
    let bytes = postcard::to_vec(&(kind, values)).ok().filter(|_| is_known && is_whole)?;
    Some(ContentHash::from_content(&bytes))
}

/// Returns the name of the [`Format`] that matches `file`.
fn find_format(file: &File) -> Option<&'static str> {
    match_format(file, PARSED_FORMATS).or_else(|| match_format(file, UNPARSED_FORMATS))
}

/// Returns whether `raw_tags` come from the right parser. lofty takes any file for MPEG audio
/// that has something like a frame header near its start.
fn is_format_known(file: &File, raw_tags: &RawTags) -> bool {
    let is_stream =
        |header: [u8; 8]| STREAM_SIGNATURES.iter().any(|start| header.starts_with(start));
    match_format(file, UNPARSED_FORMATS).is_none()
        && (raw_tags.sets.iter().any(|set| !set.is_empty())
            || match_format(file, PARSED_FORMATS).is_some()
            || read_header(file).is_some_and(is_stream))
}

fn match_format(file: &File, formats: &[Format]) -> Option<&'static str> {
    let header = read_header(file)?;
    formats.iter().find_map(|&(offset, signature, name)| {
        header[offset..].starts_with(signature).then_some(name)
    })
}

fn read_header(file: &File) -> Option<[u8; 8]> {
    let mut header = [0; 8];
    file.read_exact_at(0, &mut header).ok().map(|()| header)
}

/// Adds to `raw_tags` what indexing skips: pictures, and the fields that lofty has no name for.
fn add_skipped_fields(
    file: &File,
    raw_tags: Option<RawTags>,
    audio_search: AudioSearch,
) -> Option<RawTags> {
    let unnamed_fields = match &read_header(file)? {
        [.., b'f', b't', b'y', b'p'] => {
            containers::read_mp4_user_data(file).map(|(items, boxes)| items.merge(boxes))
        }
        [b'R', b'I', b'F', b'F', ..] => containers::read_broadcast_extension(file),
        [b'f', b'L', b'a', b'C', ..] => {
            catch_panic(|| libraries::read_with_symphonia(file)).flatten()
        }
        _ => None,
    };
    // Without `raw_tags`, lofty has already failed to parse the file.
    let skipped_fields = raw_tags.as_ref().and_then(|_| {
        catch_panic(|| libraries::read_skipped_fields(file))
            .flatten()
            .or_else(|| RawTags::from_set(vec![(UNCHECKED, find_unparsed_tag(file)?.into())]))
    });
    let results =
        [raw_tags, unnamed_fields, skipped_fields, containers::list_embedded_objects(file)];
    let raw_tags = results.into_iter().flatten().reduce(RawTags::merge)?;
    let others = [
        containers::read_ape_tag(file),
        containers::read_id3v1_tag(file),
        containers::read_vorbis_comments(file),
        containers::find_unread_id3_part(file),
        containers::list_extra_streams(file, audio_search),
    ];
    Some(others.into_iter().flatten().fold(raw_tags, RawTags::merge))
}

/// Returns the name of the tag of `file` that no other parser reads whole if lofty fails.
fn find_unparsed_tag(file: &File) -> Option<&'static str> {
    let mut codec = [0; 5];
    match find_format(file)? {
        "ID3" => Some("ID3"),
        "RIFF" => containers::list_id3_chunks(file).first().map(|_| "ID3"),
        // lofty never reads Ogg FLAC, and Symphonia does.
        "Ogg" if file.read_exact_at(28, &mut codec).is_ok() && codec == *b"\x7fFLAC" => None,
        "ASF" | "Matroska" => None,
        name => Some(name),
    }
}
