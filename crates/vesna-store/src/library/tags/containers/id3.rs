//! The parts of ID3 tags that the libraries skip without an error.

use std::fs::File;

use positioned_io::ReadAt;

use super::offsets::read_array;
use super::{
    Element, RIFF_HEADER_LEN, convert_bytes, parse_aiff_header, parse_big_endian, parse_riff_header,
};
use crate::library::tags::{DisclosureKind, Field, RawTags, UNCHECKED};

pub(super) const ID3V1_LEN: u64 = 128;
pub(super) const HEADER_LEN: usize = 10;

/// A longer tag, or a longer sequence of tags, is flagged without being read.
const MAX_BODY_LEN: u64 = 16 << 20;
const MAX_TAG_COUNT: usize = 4;

/// lofty compares each frame with all earlier ones.
const MAX_FRAME_COUNT: usize = 2048;

/// Reads the ID3v1 tag, which a tagger may append to a file of any format.
pub(in crate::library::tags) fn read_id3v1_tag(file: &File) -> Option<RawTags> {
    let start = file.metadata().ok()?.len().checked_sub(ID3V1_LEN)?;
    let tag = read_array::<128>(file, start)
        .filter(|tag| tag.starts_with(b"TAG") && !has_ape_header_at_id3v1(file))?;
    // ID3v1.1 ends the comment with a zero and the track number.
    let comment_end = if tag[125] == 0 { 125 } else { 127 };
    let fields = [
        (Field::Title, 3..33),
        (Field::Artist, 33..63),
        (Field::Album, 63..93),
        (Field::Disclosure(DisclosureKind::Comment), 97..comment_end),
    ];
    RawTags::from_set(fields.map(|(field, range)| (field, convert_field(&tag[range]))).into())
}

/// Returns whether `file` ends with an APE tag whose `APETAGEX` has its `TAG` where ID3v1 starts.
pub(in crate::library::tags) fn has_ape_header_at_id3v1(file: &File) -> bool {
    let size = file.metadata().map_or(0, |metadata| metadata.len());
    [ID3V1_LEN + 3, 32].into_iter().all(|distance| {
        size.checked_sub(distance).and_then(|offset| read_array(file, offset)) == Some(*b"APETAGEX")
    })
}

fn convert_field(bytes: &[u8]) -> String {
    convert_bytes(bytes).trim_end_matches(['\0', ' ']).to_owned()
}

/// Returns the offsets of the ID3v2 tags in the chunks of a WAV or AIFF file.
pub(in crate::library::tags) fn list_id3_chunks(file: &File) -> Vec<u64> {
    let parse_header = match read_array(file, 0).as_ref() {
        Some(b"RIFF") => parse_riff_header,
        Some(b"FORM") => parse_aiff_header,
        _ => return Vec::new(),
    };
    let is_id3 = |start: &u64| {
        read_array::<4>(file, start - 8).is_some_and(|id| id.eq_ignore_ascii_case(b"ID3 "))
    };
    let chunks = Element::from_file(file, RIFF_HEADER_LEN).iter_children(parse_header);
    chunks.map(|chunk| chunk.start).filter(is_id3).collect()
}

/// Returns an unchecked object unless the libraries can read every ID3v2 tag of `file` whole.
pub(in crate::library::tags) fn find_unread_id3_part(file: &File) -> Option<RawTags> {
    let is_unread = check_all_tags(file, &mut 0).is_none();
    RawTags::from_set(Vec::from_iter(is_unread.then(|| (UNCHECKED, "ID3".into()))))
}

pub(in crate::library::tags) fn has_too_many_id3_frames(file: &File) -> bool {
    let mut frame_count = 0;
    check_all_tags(file, &mut frame_count).is_none() && frame_count > MAX_FRAME_COUNT
}

/// Returns `None` if a part of a tag is not read. Adds the visited frames to `frame_count`.
fn check_all_tags(file: &File, frame_count: &mut usize) -> Option<()> {
    match list_id3_chunks(file)[..] {
        [] => {}
        [start] => _ = check_tag(file, start, frame_count)?,
        _ => return None,
    }
    let mut start = 0;
    for _ in 0..=MAX_TAG_COUNT {
        if read_array(file, start) != Some(*b"ID3") {
            return Some(());
        }
        start = check_tag(file, start, frame_count)?;
    }
    None
}

/// Returns the version, the flags and the length of the body, if `header` is valid.
pub(super) fn parse_tag_header(header: &[u8]) -> Option<(u8, u8, u64)> {
    let [b'I', b'D', b'3', version @ 2..=4, 0, flags, ref len @ ..] = *header else { return None };
    Some((version, flags, parse_syncsafe(len)?))
}

/// Returns the end of the tag at `start`, or `None` if a part of it is not read.
fn check_tag(file: &File, start: u64, frame_count: &mut usize) -> Option<u64> {
    let (version, flags, len) = parse_tag_header(&read_array::<HEADER_LEN>(file, start)?)
        .filter(|&(.., len)| len <= MAX_BODY_LEN)?;
    let (mut body, body_start) = (vec![0; len as usize], start + HEADER_LEN as u64);
    file.read_exact_at(body_start, &mut body).ok()?;
    // Before ID3v2.4, the lengths of frames exclude the zeros that unsynchronization inserts.
    if flags & 0x80 != 0 && version < 4 {
        let mut previous = 0;
        body.retain(|&byte| (std::mem::replace(&mut previous, byte), byte) != (0xff, 0));
    }
    let extended_header_len = match version {
        _ if flags & 0x40 == 0 => 0,
        3 => 4 + parse_big_endian(body.get(..4)?),
        4 => parse_syncsafe(body.get(..4)?)?,
        _ => return None,
    };
    check_frames(body.get(extended_header_len as usize..)?, version, false, frame_count)?;
    Some(body_start + len)
}

/// Returns `None` unless `bytes` are readable frames followed by zeros. No library reports the
/// frames in a chapter, so none of those may be a disclosure.
fn check_frames(
    mut bytes: &[u8],
    version: u8,
    is_in_chapter: bool,
    frame_count: &mut usize,
) -> Option<()> {
    let (field_len, flags_len) = if version == 2 { (3, 0) } else { (4, 2) };
    let compressed_or_encrypted_mask = if version == 4 { 0x0c } else { 0xc0 };
    while bytes.first().is_some_and(|&byte| byte != 0) {
        let (id, len) = (bytes.split_off(..field_len)?, bytes.split_off(..field_len)?);
        let len = if version == 4 { parse_syncsafe(len)? } else { parse_big_endian(len) };
        let flags = parse_big_endian(bytes.split_off(..flags_len)?);
        let body = bytes.split_off(..len as usize)?;
        let is_disclosure = || {
            matches!(id, b"APIC" | b"PRIV" | b"TXXX" | b"CHAP" | b"CTOC")
                || matches!(
                    Field::from_key(&convert_bytes(id)),
                    Some(Field::Disclosure(kind)) if kind != DisclosureKind::Encoder
                )
        };
        *frame_count += 1;
        if *frame_count > MAX_FRAME_COUNT
            || !id.iter().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
            || flags & compressed_or_encrypted_mask != 0
            || (is_in_chapter && is_disclosure())
        {
            return None;
        }
        let subframes = match id {
            // An ID, two times and two offsets.
            b"CHAP" => skip_string(body)?.get(16..)?,
            // An ID, flags, a count and that many IDs.
            b"CTOC" => {
                let (&[_, count], ids) = skip_string(body)?.split_first_chunk()?;
                (0..count).try_fold(ids, |rest, _| skip_string(rest))?
            }
            _ => continue,
        };
        check_frames(subframes, version, true, frame_count)?;
    }
    bytes.iter().all(|&byte| byte == 0).then_some(())
}

fn skip_string(bytes: &[u8]) -> Option<&[u8]> {
    bytes.splitn(2, |&byte| byte == 0).nth(1)
}

/// Parses a big-endian integer with 7 bits in each byte.
fn parse_syncsafe(bytes: &[u8]) -> Option<u64> {
    bytes.is_ascii().then(|| bytes.iter().fold(0, |value, &byte| value << 7 | u64::from(byte)))
}
