//! What a file says about its maker, beyond the tags that a search shows.
//!
//! A file is served byte for byte, so a downloader gets all of this. Removing it would change the
//! hash, and with it every link to the recording. The user is told instead, before sharing.

use std::fs::File;
use std::path::Path;

use positioned_io::ReadAt;
use serde::{Deserialize, Serialize};

use super::{Field, RawTags, containers, is_blank, libraries};
use crate::library::rules;
use crate::panic::confine_panic;

/// The longest text that is shown, in bytes.
const MAX_TEXT_LEN: usize = 300;

/// The offset, the signature and the name of each format in which cameras, recorders and editors
/// store a location or an author unasked.
const METADATA_FORMATS: &[(usize, &[u8], &str)] = &[
    (0, b"\xff\xd8\xff", "JPEG"),
    (0, b"\x89PNG", "PNG"),
    (0, b"II*\0", "TIFF"),
    (0, b"MM\0*", "TIFF"),
    (0, b"%PDF", "PDF"),
    (0, b"{\\rtf", "RTF"),
    (0, b"PK\x03\x04", "ZIP"),
    (0, b"\xd0\xcf\x11\xe0", "Microsoft Office"),
    (4, b"ftyp", "MPEG-4"),
    (0, b"RIFF", "RIFF"),
    (0, b"RF64", "RF64"),
    (0, b"riff\x2e\x91", "Wave64"),
    (0, b"caff\0", "CAF"),
    (0, b".RMF", "RealMedia"),
    (0, b"ID3", "ID3"),
    (0, b"OggS", "Ogg"),
    (0, b"fLaC", "FLAC"),
    (0, containers::ASF_SIGNATURE, "ASF"),
    (0, containers::MATROSKA_SIGNATURE, "Matroska"),
];

/// A piece of metadata that could identify the user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disclosure {
    /// What it is.
    pub kind: DisclosureKind,
    /// Its values, shortened. Empty for a picture. For a file that was not checked, the name of its
    /// format if that is known to hold metadata.
    pub text: String,
}

impl Disclosure {
    /// Returns whether a file that appears in a share with this is withheld until it is accepted.
    pub fn needs_review(&self) -> bool {
        self.kind <= DisclosureKind::Picture
            || (self.kind == DisclosureKind::Unchecked && !self.text.is_empty())
    }
}

/// The class of a [`Disclosure`]. The gravest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DisclosureKind {
    /// Coordinates, or the name of a place.
    Location,
    /// A comment, a description or lyrics.
    Comment,
    /// The name of whoever recorded, encoded or bought it.
    Owner,
    /// An embedded picture.
    Picture,
    /// The format of the file or of an embedded object is not read, so it may hold anything.
    Unchecked,
    /// The program or the device that made it.
    Encoder,
}

impl DisclosureKind {
    /// Recognizes the keys of all tag formats. `key` is in upper case, without `_` and spaces.
    pub(super) fn from_key(key: &str) -> Option<Self> {
        let contains_any = |parts: &[&str]| parts.iter().any(|part| key.contains(part));
        Some(match key {
            "©XYZ" | "IARL" => Self::Location,
            "COMM" | "COM" | "©CMT" | "©DES" | "DESC" | "ICMT" | "ISBJ" | "NOTE" | "NOTES" => {
                Self::Comment
            }
            "TENC" | "TEN" | "TOWN" | "©ENC" | "©AUT" | "OWNR" | "APID" | "IENG" | "ITCH" => {
                Self::Owner
            }
            "USLT" | "ULT" | "©LYR" => Self::Comment,
            "GEOB" | "GEO" | "SYLT" | "SLT" | "XMP" => Self::Unchecked,
            "COVR" => Self::Picture,
            "TSSE" | "TSS" | "©TOO" | "©SWR" | "©MAK" | "©MOD" | "ISFT" => Self::Encoder,
            _ if contains_any(&["LOCATION", "GPS", "LATITUDE", "LONGITUDE", "COORDINATE"]) => {
                Self::Location
            }
            _ if contains_any(&["COMMENT", "DESCRIPTION", "LYRICS"]) => Self::Comment,
            _ if contains_any(&["ENCODEDBY", "OWNER", "ENGINEER", "CONTACT", ".AUTHOR"]) => {
                Self::Owner
            }
            _ if contains_any(&["PICTURE", "COVERART"]) => Self::Picture,
            _ if contains_any(&[
                "ENCOD",
                "SOFTWARE",
                "TOOLNAME",
                ".MAKE",
                ".MODEL",
                "MANUFACTURER",
            ]) =>
            {
                Self::Encoder
            }
            _ => return None,
        })
    }
}

/// Returns at most one disclosure of each kind, the gravest first.
pub(super) fn read_disclosures(
    file: &File,
    path: &Path,
    raw_tags: Option<RawTags>,
) -> Vec<Disclosure> {
    use DisclosureKind::*;

    let Some(raw_tags) = add_skipped_fields(file, raw_tags).filter(|_| rules::is_recording(path))
    else {
        return vec![Disclosure {
            kind: Unchecked,
            text: find_format(file).unwrap_or_default().into(),
        }];
    };
    let describe_kind = |kind| {
        let field = Field::Disclosure(kind);
        let pairs = raw_tags.sets.iter().flatten().filter(|pair| pair.0 == field);
        let values: Vec<&str> = pairs.map(|pair| pair.1.as_str()).collect();
        if kind == Picture {
            return (!values.is_empty()).then(|| Disclosure { kind, text: String::new() });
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
        (!text.is_empty()).then_some(Disclosure { kind, text })
    };
    [Location, Comment, Owner, Picture, Unchecked, Encoder]
        .into_iter()
        .filter_map(describe_kind)
        .collect()
}

/// Returns the name of the entry of [`METADATA_FORMATS`] that matches `file`.
fn find_format(file: &File) -> Option<&'static str> {
    let header = read_header(file)?;
    METADATA_FORMATS.iter().find_map(|&(offset, signature, name)| {
        header[offset..].starts_with(signature).then_some(name)
    })
}

fn read_header(file: &File) -> Option<[u8; 8]> {
    let mut header = [0; 8];
    file.read_exact_at(0, &mut header).ok().map(|()| header)
}

/// Adds to `raw_tags` what indexing skips: pictures, and the fields that lofty has no name for.
fn add_skipped_fields(file: &File, raw_tags: Option<RawTags>) -> Option<RawTags> {
    let unnamed_fields = match &read_header(file)? {
        [.., b'f', b't', b'y', b'p'] => containers::read_mp4_user_data(file),
        [b'R', b'I', b'F', b'F', ..] => containers::read_broadcast_extension(file),
        [b'f', b'L', b'a', b'C', ..] => {
            confine_panic(|| libraries::read_with_symphonia(file)).flatten()
        }
        _ => None,
    };
    // Without `raw_tags`, lofty has already failed to parse the file.
    let skipped_fields =
        raw_tags.as_ref().and_then(|_| confine_panic(|| libraries::read_skipped_fields(file))?);
    [raw_tags, unnamed_fields, skipped_fields, containers::list_embedded_objects(file)]
        .into_iter()
        .flatten()
        .reduce(RawTags::merge)
}
