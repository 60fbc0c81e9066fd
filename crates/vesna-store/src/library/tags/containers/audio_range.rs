//! Locates the audio in a file, without the tags and their pictures.

use std::fs::File;
use std::ops::Range;

use positioned_io::ReadAt;

use super::{
    ASF_SIGNATURE, Element, MATROSKA_SEGMENT, MATROSKA_SIGNATURE, ParseHeader, RIFF_HEADER_LEN,
    iter_ogg_pages, parse_aiff_header, parse_big_endian, parse_flac_header, parse_riff_header,
    take_integer,
};

pub(super) const MATROSKA_CLUSTER: u64 = 0x1f43_b675;

/// The distances from an APE tag's footer to the end of the file, without and with an ID3v1 tag.
const APE_FOOTER_DISTANCES: [u64; 2] = [32, 32 + 128];

/// Returns the offsets of the audio in `file`, which has `size`. That is the whole file if its
/// format is unknown or its lengths are invalid.
pub(in crate::library) fn find_audio_range(file: &File, size: u64) -> Range<u64> {
    let start = find_id3_end(file).unwrap_or(0);
    let range = find_payload(file, start)
        .unwrap_or_else(|| start..find_ape_header(file, size).unwrap_or(size));
    Some(range.start..range.end.min(size)).filter(|range| !range.is_empty()).unwrap_or(0..size)
}

pub(super) fn read_array<const LEN: usize>(file: &File, offset: u64) -> Option<[u8; LEN]> {
    let mut bytes = [0; LEN];
    file.read_exact_at(offset, &mut bytes).ok().map(|()| bytes)
}

pub(super) fn find_id3_end(file: &File) -> Option<u64> {
    let header = read_array::<10>(file, 0).filter(|header| header.starts_with(b"ID3"))?;
    Some(10 + header[6..].iter().fold(0, |len, &byte| len << 7 | u64::from(byte & 0x7f)))
}

pub(super) fn find_ape_start(file: &File, size: u64) -> Option<u64> {
    APE_FOOTER_DISTANCES.into_iter().find_map(|distance| {
        let offset = size.checked_sub(distance)?;
        let footer =
            read_array::<32>(file, offset).filter(|bytes| bytes.starts_with(b"APETAGEX"))?;
        (offset + 32).checked_sub(take_integer(&mut &footer[12..], 4)?)
    })
}

/// Like [`find_ape_start`], but includes the optional header, which the footer's size omits.
fn find_ape_header(file: &File, size: u64) -> Option<u64> {
    let items_start = find_ape_start(file, size)?;
    let is_header = |&offset: &u64| read_array(file, offset) == Some(*b"APETAGEX");
    Some(items_start.checked_sub(32).filter(is_header).unwrap_or(items_start))
}

/// Returns the offsets of the audio in the container at `start`. Its end may exceed the file's.
fn find_payload(file: &File, start: u64) -> Option<Range<u64>> {
    let (header, root) = (read_array::<24>(file, start)?, Element::from_file(file, start));
    let find_chunk = |parse_header: ParseHeader, id: u64| {
        root.skip_bytes(RIFF_HEADER_LEN).iter_children(parse_header).find(|chunk| chunk.id == id)
    };
    let payload = match header.first_chunk()? {
        b"RIFF" => find_chunk(parse_riff_header, u32::from_le_bytes(*b"data").into())?,
        b"FORM" => find_chunk(parse_aiff_header, parse_big_endian(b"SSND"))?,
        b"OggS" => {
            let headers = iter_ogg_pages(file, start).take_while(|page| page.granule_position <= 0);
            return Some(headers.last()?.body.end..u64::MAX);
        }
        b"fLaC" => {
            let mut blocks = root.skip_bytes(4).iter_children(parse_flac_header);
            return Some(blocks.find(|block| block.id >= 0x80)?.end..u64::MAX);
        }
        ASF_SIGNATURE => {
            return Some(start.checked_add(take_integer(&mut &header[16..], 8)?)?..u64::MAX);
        }
        MATROSKA_SIGNATURE => {
            let segment = root.iter_matroska_children(MATROSKA_SEGMENT).next()?;
            return Some(segment.iter_matroska_children(MATROSKA_CLUSTER).next()?.start..u64::MAX);
        }
        _ if header[4..].starts_with(b"ftyp") => {
            let mut boxes = root.iter_boxes(b"mdat");
            let (first, is_fragmented) = (boxes.next()?, boxes.next().is_some());
            Element { end: if is_fragmented { u64::MAX } else { first.end }, ..first }
        }
        _ => return None,
    };
    Some(payload.start..payload.end)
}
