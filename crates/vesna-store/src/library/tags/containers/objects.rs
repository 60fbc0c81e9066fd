//! The parts of a container that are neither audio nor a tag that is read. Editors and recorders
//! store XMP, markers, subtitles and GPS tracks in them, so each is flagged unless it is listed here.

use std::fs::File;

use super::offsets::{find_id3_end, read_array};
use super::{
    ASF_SIGNATURE, Element, ParseHeader, RIFF_HEADER_LEN, convert_bytes, iter_asf_objects,
    iter_flac_blocks, parse_aiff_header, parse_box_header, parse_riff_header,
};
use crate::library::tags::{RawTags, UNCHECKED};

const RIFF_CHUNKS: &[&str] = &[
    "fmt ",
    "data",
    "fact",
    "JUNK",
    "junk",
    "PAD ",
    "FLLR",
    "cue ",
    "smpl",
    "PEAK",
    "levl",
    "chna",
    "acid",
    "bext",
    "id3 ",
    "ID3 ",
    "LIST INFO",
];
const AIFF_CHUNKS: &[&str] = &[
    "COMM", "SSND", "FVER", "CHAN", "INST", "PEAK", "FLLR", "NAME", "AUTH", "(c) ", "ANNO", "COMT",
    "id3 ", "ID3 ",
];
const MP4_BOXES: &[&str] = &[
    "ftyp", "moov", "mdat", "free", "skip", "wide", "moof", "mfra", "sidx", "styp", "ssix", "pdin",
    "mvhd", "trak", "udta", "mvex", "iods", "tkhd", "mdia", "edts", "tref", "tapt",
];
const MP4_TAG_BOXES: &[&str] = &["hdlr", "ilst", "keys", "free"];

/// The stream's parameters, padding, seek table, comments, cue sheet and picture.
const FLAC_BLOCKS: &[u64] = &[0, 1, 3, 4, 5, 6];

/// The starts of the GUIDs of markers, scripts and branding, which are all of ASF's other text.
const ASF_TEXT_OBJECTS: &[u64] = &[0xf487_cd01, 0x1efb_1a30, 0x2211_b3fa];

/// The distance from the end marker of a Lyrics3 block to the end of the ID3v1 tag after it.
const LYRICS3_MARKER_DISTANCE: u64 = 9 + 128;

/// The most names that are reported for one file.
const MAX_NAME_COUNT: usize = 16;

/// Returns an unchecked object for each part of `file` that may hold text and is not read.
pub(in crate::library::tags) fn list_embedded_objects(file: &File) -> Option<RawTags> {
    let header = read_array::<8>(file, 0)?;
    let chunks = Element::from_file(file, RIFF_HEADER_LEN);
    let mut names = match header.first_chunk()? {
        b"RIFF" => list_unknown_children(chunks, parse_riff_header, RIFF_CHUNKS),
        b"FORM" => list_unknown_children(chunks, parse_aiff_header, AIFF_CHUNKS),
        ASF_SIGNATURE => (iter_asf_objects(file))
            .filter(|object| ASF_TEXT_OBJECTS.contains(&object.id))
            .map(|_| "ASF".into())
            .collect(),
        _ if header.ends_with(b"ftyp") => list_unknown_boxes(Element::from_file(file, 0)),
        _ => (iter_flac_blocks(file, find_id3_end(file).unwrap_or(0)))
            .filter(|block| !FLAC_BLOCKS.contains(&block.id))
            .map(|_| "FLAC".into())
            .collect(),
    };
    let lyrics_offset = file.metadata().ok()?.len().checked_sub(LYRICS3_MARKER_DISTANCE);
    if lyrics_offset.and_then(|offset| read_array(file, offset)) == Some(*b"LYRICS") {
        names.push("Lyrics3".into());
    }
    let names = names.into_iter().take(MAX_NAME_COUNT);
    RawTags::from_set(names.map(|name| (UNCHECKED, name)).collect())
}

fn list_unknown_boxes(root: Element<'_>) -> Vec<String> {
    let mut names = list_unknown_children(root, parse_box_header, MP4_BOXES);
    let Some(movie) = root.iter_boxes(b"moov").next() else { return names };
    for owner in [movie].into_iter().chain(movie.iter_boxes(b"trak").take(u8::MAX.into())) {
        let own_names = list_unknown_children(owner, parse_box_header, MP4_BOXES);
        names.extend(own_names.into_iter().filter(|name| name != "meta"));
        let parents = [owner].into_iter().chain(owner.iter_boxes(b"udta").take(1));
        for meta in parents.flat_map(|parent| parent.iter_boxes(b"meta").take(1)) {
            names.extend(list_unknown_children(
                meta.skip_version(),
                parse_box_header,
                MP4_TAG_BOXES,
            ));
        }
    }
    names
}

/// Returns the names of the children of `parent` that are not among `known_names`.
///
/// Bytes that have no printable name or do not fit into the file are no child: they are a tag at
/// the file's end, or the audio behind a header that its recorder has not completed.
fn list_unknown_children(
    parent: Element<'_>,
    parse_header: ParseHeader,
    known_names: &[&str],
) -> Vec<String> {
    let size = parent.file.metadata().map_or(0, |metadata| metadata.len());
    let mut header_start = parent.start;
    let read_name = |child: Element<'_>| {
        let header = read_array::<8>(child.file, std::mem::replace(&mut header_start, child.end))?;
        let is_box = header[4..] == child.id.to_be_bytes()[4..];
        let id = if is_box { &header[4..] } else { &header[..4] };
        let is_printable = id.iter().all(|byte| matches!(byte, b' '..=b'~' | 0xa9));
        match id {
            _ if !is_printable || child.end > size + 1 => None,
            b"_PMX" => Some("XMP".into()),
            b"LIST" => {
                Some(format!("LIST {}", convert_bytes(&read_array::<4>(child.file, child.start)?)))
            }
            id => Some(convert_bytes(id)),
        }
    };
    let names = parent.iter_children(parse_header).filter_map(read_name);
    names.filter(|name| !known_names.contains(&name.as_str())).collect()
}
