//! The Vorbis comments of FLAC and Ogg, which the libraries drop or damage unless they are UTF-8.

use std::fs::File;

use super::offsets::{find_id3_end, read_array};
use super::{
    Element, MAX_ELEMENT_LEN, collect_fields, convert_bytes, convert_text, iter_flac_blocks,
    iter_ogg_pages, take_integer,
};
use crate::library::tags::{Field, RawTags, TagSet};

const FLAC_COMMENT_BLOCK: u64 = 4;

/// The most comment blocks of FLAC, or parallel streams of Ogg, that are read.
const MAX_LIST_COUNT: usize = 16;

pub(in crate::library::tags) fn read_vorbis_comments(file: &File) -> Option<RawTags> {
    let start = find_id3_end(file).unwrap_or(0);
    let lists: Vec<Vec<u8>> = match &read_array(file, start)? {
        b"fLaC" => (iter_flac_blocks(file, start).filter(|block| block.id == FLAC_COMMENT_BLOCK))
            .take(MAX_LIST_COUNT)
            .filter_map(Element::read_body)
            .collect(),
        b"OggS" => (iter_ogg_pages(file, start).take_while(|page| page.is_first))
            .take(MAX_LIST_COUNT)
            .filter_map(|page| read_ogg_comments(page.body, page.serial))
            .collect(),
        _ => return None,
    };
    RawTags::from_set(lists.iter().filter_map(|list| parse_comments(list)).flatten().collect())
}

/// Returns the bytes from the comments of the stream `serial`, whose first page has `first_body`.
fn read_ogg_comments(first_body: Element<'_>, serial: u32) -> Option<Vec<u8>> {
    let prefix_len = match &read_array(first_body.file, first_body.start)? {
        b"Speex" => 0,
        b"\x7fFLAC" => 4,
        b"\x01vorb" => 7,
        b"OpusH" => 8,
        _ => return None,
    };
    let mut bytes = Vec::new();
    for page in iter_ogg_pages(first_body.file, first_body.end) {
        if page.granule_position > 0 || bytes.len() as u64 >= MAX_ELEMENT_LEN {
            break;
        }
        if page.serial == serial {
            bytes.extend(page.body.read_body()?);
        }
    }
    Some(bytes.get(prefix_len..)?.to_vec())
}

/// The list has the name of the vendor, a count, and that many texts `KEY=value`.
fn parse_comments(mut bytes: &[u8]) -> Option<TagSet> {
    fn take_text<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
        let len = take_integer(bytes, 4)? as usize;
        // A picture may exceed `MAX_ELEMENT_LEN`.
        bytes.split_off(..len.min(bytes.len()))
    }
    take_text(&mut bytes)?;
    let texts = (0..take_integer(&mut bytes, 4)?).map_while(|_| take_text(&mut bytes));
    Some(collect_fields("Vorbis", texts, |text| {
        let mut parts = text.splitn(2, |&byte| byte == b'=');
        Some((Field::from_key(&convert_bytes(parts.next()?))?, convert_text(parts.next()?)))
    }))
}
