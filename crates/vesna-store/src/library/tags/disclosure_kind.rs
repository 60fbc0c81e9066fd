//! The kinds of metadata that may identify the maker of a file.

use serde::{Deserialize, Serialize};

use super::Field;

/// Starts the value of a picture whose bytes were read.
pub(super) const PICTURE_PREFIX: &str = "\0blake3 ";

/// The class of a [`crate::Disclosure`]. The gravest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DisclosureKind {
    /// Coordinates, or the name of a place.
    Location,
    /// A comment, a description, lyrics, or any text of unknown purpose.
    Comment,
    /// The name of whoever recorded, composed, encoded, owns or bought it.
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
            "USLT" | "ULT" | "©LYR" | "DSCP" | "LDES" | "SYNOPSIS" => Self::Comment,
            "TCOP" | "TCR" | "CPRT" | "©CPY" | "ICOP" | "AUTH" => Self::Owner,
            "TCOM" | "TCM" | "©WRT" | "©COM" | "IMUS" => Self::Owner,
            "GEOB" | "GEO" | "SYLT" | "SLT" | "XMP" => Self::Unchecked,
            "COVR" | "APIC" | "PIC" => Self::Picture,
            "TSSE" | "TSS" | "CODINGHISTORY" | "©TOO" | "©SWR" | "©MAK" | "©MOD" | "ISFT" => {
                Self::Encoder
            }
            _ if contains_any(&["LOCATION", "GPS", "LATITUDE", "LONGITUDE", "COORDINATE"]) => {
                Self::Location
            }
            _ if contains_any(&["COMMENT", "DESCRIPTION", "LYRICS"]) => Self::Comment,
            _ if contains_any(&[
                "ENCODEDBY",
                "OWNER",
                "ENGINEER",
                "CONTACT",
                ".AUTHOR",
                "COPYRIGHT",
                "COMPOSER",
            ]) =>
            {
                Self::Owner
            }
            _ if contains_any(&["PICTURE", "COVERART"]) => Self::Picture,
            _ if contains_any(&[
                "ENCOD",
                "SOFTWARE",
                "TOOLNAME",
                "TOOLVERSION",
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

/// Returns the value of a picture with `data` and `description`.
pub(super) fn describe_picture(data: &[u8], description: &str) -> (Field, String) {
    let value = format!("{PICTURE_PREFIX}{} {description}", blake3::hash(data));
    (Field::Disclosure(DisclosureKind::Picture), value)
}
