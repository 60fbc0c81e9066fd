//! What a file holds besides its first audio stream: video, or a joined recording with its own tags.

use std::fs::File;

use memchr::memmem;

use super::id3::{HEADER_LEN, ID3V1_LEN, parse_tag_header};
use super::offsets::{find_id3_end, read_array};
use super::{
    ASF_SIGNATURE, Element, MATROSKA_SEGMENT, MATROSKA_SIGNATURE, MATROSKA_TRACK, MATROSKA_TRACKS,
    iter_asf_objects, iter_ogg_pages, parse_big_endian,
};
use crate::library::tags::{AudioSearch, DisclosureKind, Field, RawTags, TagSet, UNCHECKED};

const ASF_STREAM_PROPERTIES: u64 = 0xb7dc_0791;

const ASF_AUDIO_TYPE: u32 = 0xf869_9e40;

/// The starts of the GUIDs of video, JFIF and degradable JPEG streams.
const ASF_VISUAL_TYPES: [u32; 3] = [0xbc19_efc0, 0xb61b_e100, 0x3590_7de0];

const MATROSKA_TRACK_TYPE: u64 = 0x83;

const OGG_VIDEO_SIGNATURES: [&[u8; 5]; 3] = [b"\x80theo", b"OVP80", b"BBCD\0"];
const OGG_AUDIO_SIGNATURES: [&[u8; 5]; 5] =
    [b"\x01vorb", b"OpusH", b"Speex", b"\x7fFLAC", b"fishe"];

/// The start of a page that starts a stream.
const OGG_FIRST_PAGE_SIGNATURE: &[u8] = b"OggS\0\x02";
const MAX_OGG_PAGE_LEN: u64 = 27 + 255 + 255 * 255;

/// How many pages are searched for the start of a second recording. A page holds about a second.
const MAX_SEARCHED_PAGE_COUNT: usize = 64;

/// The step in bytes by which audio is searched for a tag.
const SEARCHED_BLOCK_LEN: u64 = 64 << 10;

#[derive(Clone, Copy)]
enum TrackKind {
    Audio,
    Video,
    /// Subtitles, chapters, or a recorder's positions.
    Other,
}

/// Returns a picture for a video track, as which a conversion keeps a cover, and an unchecked
/// object for any other track that is not audio, and for a joined recording.
pub(in crate::library::tags) fn list_extra_streams(
    file: &File,
    audio_search: AudioSearch,
) -> Option<RawTags> {
    let describe_track = |kind| match kind {
        TrackKind::Audio => None,
        TrackKind::Video => Some((Field::Disclosure(DisclosureKind::Picture), String::new())),
        TrackKind::Other => Some((UNCHECKED, "text track".into())),
    };
    let mut set: TagSet =
        list_tracks(file).into_iter().flatten().filter_map(describe_track).collect();
    if has_chained_ogg_stream(file, audio_search) == Some(true) {
        set.push((UNCHECKED, "Ogg".into()));
    }
    if has_joined_id3_tag(file, audio_search) == Some(true) {
        set.push((UNCHECKED, "ID3".into()));
    }
    RawTags::from_set(set)
}

fn list_tracks(file: &File) -> Option<Vec<TrackKind>> {
    use TrackKind::*;

    let (header, root) = (read_array::<8>(file, 0)?, Element::from_file(file, 0));
    Some(match header.first_chunk()? {
        b"OggS" => (iter_ogg_pages(file, 0).take_while(|page| page.is_first))
            .map(|page| match read_array(file, page.body.start) {
                Some(id) if OGG_VIDEO_SIGNATURES.contains(&&id) => Video,
                Some(id) if !OGG_AUDIO_SIGNATURES.contains(&&id) => Other,
                _ => Audio,
            })
            .collect(),
        ASF_SIGNATURE => (iter_asf_objects(file))
            .filter(|object| object.id == ASF_STREAM_PROPERTIES)
            .filter_map(|object| read_array(file, object.start).map(u32::from_le_bytes))
            .map(|kind| match kind {
                ASF_AUDIO_TYPE => Audio,
                _ if ASF_VISUAL_TYPES.contains(&kind) => Video,
                _ => Other,
            })
            .collect(),
        MATROSKA_SIGNATURE => {
            let segment = root.iter_matroska_children(MATROSKA_SEGMENT).next()?;
            let tracks = segment.iter_matroska_children(MATROSKA_TRACKS).next()?;
            (tracks.iter_matroska_children(MATROSKA_TRACK).take(u8::MAX.into()))
                .map(|track| match track.read_matroska_child(MATROSKA_TRACK_TYPE).as_deref() {
                    Some([2]) => Audio,
                    Some([1]) => Video,
                    _ => Other,
                })
                .collect()
        }
        _ if header.ends_with(b"ftyp") => {
            let read_kind = |track: Element<'_>| {
                let handler = track.iter_boxes(b"mdia").next()?.iter_boxes(b"hdlr").next()?;
                Some(match &read_array(file, handler.start + 8)? {
                    b"soun" => Audio,
                    b"vide" => Video,
                    _ => Other,
                })
            };
            let tracks = root.iter_boxes(b"moov").next()?.iter_boxes(b"trak");
            tracks.take(u8::MAX.into()).filter_map(read_kind).collect()
        }
        _ => Vec::new(),
    })
}

/// Returns whether `is_match` accepts a block of `file` from `start` on, or one is unreadable.
/// The blocks overlap by an ID3v1 tag and the start of a frame.
fn search_blocks(file: &File, start: u64, is_match: impl Fn(&[u8]) -> bool) -> Option<bool> {
    let size = file.metadata().ok()?.len();
    Some((start..size).step_by(SEARCHED_BLOCK_LEN as usize).any(|start| {
        let end = size.min(start + SEARCHED_BLOCK_LEN + ID3V1_LEN + 2);
        let block = Element { end, ..Element::from_file(file, start) }.read_body();
        block.is_none_or(|block| is_match(&block))
    }))
}

/// Returns whether a stream starts behind the first pages, or the page in the middle or at the end
/// belongs to none of the streams with which the file starts.
fn has_chained_ogg_stream(file: &File, audio_search: AudioSearch) -> Option<bool> {
    let first_pages = iter_ogg_pages(file, 0).take_while(|page| page.is_first);
    let serials = Vec::from_iter(first_pages.map(|page| page.serial));
    if audio_search == AudioSearch::Whole {
        let start = iter_ogg_pages(file, 0).take(serials.len()).last()?.body.end;
        if search_blocks(file, start, |block| {
            memmem::find(block, OGG_FIRST_PAGE_SIGNATURE).is_some()
        })? {
            return Some(true);
        }
    }
    serials.first()?;
    let find_last_serial = |end: u64| {
        let start = end.saturating_sub(MAX_OGG_PAGE_LEN);
        let block = Element { end, ..Element::from_file(file, start) }.read_body()?;
        let index = block.windows(5).rposition(|window| window == b"OggS\0")?;
        Some(iter_ogg_pages(file, start + index as u64).next()?.serial)
    };
    let size = file.metadata().ok()?.len();
    let mut later_serials = [size / 2, size].into_iter().filter_map(find_last_serial);
    let mut next_pages = iter_ogg_pages(file, 0).skip(serials.len()).take(MAX_SEARCHED_PAGE_COUNT);
    Some(
        later_serials.any(|serial| !serials.contains(&serial))
            || next_pages.any(|page| page.is_first),
    )
}

/// Returns whether a tag is in the part of an MP3 file that `audio_search` selects.
fn has_joined_id3_tag(file: &File, audio_search: AudioSearch) -> Option<bool> {
    let start = find_id3_end(file).unwrap_or(0);
    // Padding may follow an ID3v2 tag.
    let frame = read_array::<64>(file, start)
        .filter(|frame| frame[0] == 0xff || (start > 0 && frame[0] == 0))?;
    // The name, the flags for the two counts, the count of frames and that of bytes.
    let header = (frame.windows(16))
        .find(|header| matches!(&header[..4], b"Xing" | b"Info") && header[7] & 3 == 3);
    let announced_len = header.map(|header| parse_big_endian(&header[12..]));
    let end = start + announced_len.or((audio_search != AudioSearch::Trailer).then_some(0))?;
    let size = file.metadata().ok()?.len();
    // An ID3v1 tag is read only at the end of the file.
    let has_inner_id3v1 = end + ID3V1_LEN < size && read_array(file, end) == Some(*b"TAG");
    let has_tag = |block: &[u8]| {
        let mut indexes = [b"ID3", b"TAG"].into_iter().flat_map(|id| memmem::find_iter(block, id));
        indexes.any(|index| starts_with_inner_tag(&block[index..]))
    };
    let search_start = if audio_search == AudioSearch::Whole { start } else { end };
    Some(has_inner_id3v1 || search_blocks(file, search_start, has_tag)?)
}

/// Returns whether `bytes` start with an ID3v2 tag, or with an ID3v1 tag before an MPEG frame.
/// Random bytes do with a probability of 2e-13.
fn starts_with_inner_tag(bytes: &[u8]) -> bool {
    let is_year = |year: &[u8]| year.iter().all(|byte| matches!(byte, 0 | b' ' | b'0'..=b'9'));
    bytes.get(..HEADER_LEN).and_then(parse_tag_header).is_some()
        || (bytes.starts_with(b"TAG")
            && matches!(bytes.get(ID3V1_LEN as usize..), Some([0xff, 0xe0..=0xff, ..]))
            && is_year(&bytes[93..97]))
}
