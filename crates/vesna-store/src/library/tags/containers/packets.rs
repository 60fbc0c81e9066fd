//! Separates the packets of audio from the headers between them, which a muxer rewrites.
//!
//! A packet of speech has about 100 bytes. An Ogg page or an MP4 fragment may have only one.

use std::fs::File;
use std::io;
use std::ops::Range;

use positioned_io::ReadAt;

use super::audio_range::{MATROSKA_CLUSTER, find_id3_end, read_array};
use super::{
    ASF_SIGNATURE, MATROSKA_SIGNATURE, parse_big_endian, parse_matroska_header, take_integer,
};

const BUFFER_LEN: u64 = 64 << 10;
const MAX_HEADER_LEN: usize = 512;
const ASF_DATA_HEADER_LEN: u64 = 50;

const MATROSKA_BLOCK_GROUP: u64 = 0xa0;
const MATROSKA_BLOCK: u64 = 0xa1;
const MATROSKA_SIMPLE_BLOCK: u64 = 0xa3;

/// The other children of clusters and block groups, such as timestamps and checksums.
const MATROSKA_CLUSTER_FIELDS: [u64; 9] =
    [0x9b, 0xa7, 0xab, 0xbf, 0xe7, 0xec, 0xfb, 0x75a1, 0x75a2];

/// The seek head, the cues, the tags, the chapters and the attachments, which may follow a cluster.
const MATROSKA_SEGMENT_CHILDREN: [u64; 5] =
    [0x114d_9b74, 0x1c53_bb6b, 0x1254_c367, 0x1043_a770, 0x1941_a469];

/// The boxes that may follow the media data of an MP4 fragment.
const MP4_FRAGMENT_BOXES: [&[u8]; 7] =
    [b"moof", b"styp", b"sidx", b"prft", b"mfra", b"free", b"moov"];
const MP4_HEADER_LEN: u64 = 8;

/// The length of a header, and that of the audio after it.
type FrameLens = (u64, u64);

/// Passes `visit` the audio in `range` of `file`. All bytes after an invalid header count as audio.
/// The header of an Ogg page or of an MP4 fragment is passed too, with `true`. Fails once
/// `is_cancelled` returns true.
pub(in crate::library) fn visit_packets(
    file: &File,
    mut range: Range<u64>,
    is_cancelled: impl Fn() -> bool,
    mut visit: impl FnMut(&[u8], bool),
) -> io::Result<()> {
    let start = find_id3_end(file).unwrap_or(0);
    let signature = read_array(file, start);
    // The range of an MP4 file starts after the header of its first `mdat` box.
    let first_box_lens = (range.start.checked_sub(MP4_HEADER_LEN))
        .filter(|_| read_array(file, start + 4) == Some(*b"ftyp"))
        .and_then(|offset| parse_mp4_frame(&read_array::<8>(file, offset)?));
    let mut asf_parser = AsfParser::default();
    let mut parse_frame = |bytes: &[u8]| match signature.as_ref()? {
        _ if first_box_lens.is_some() => parse_mp4_frame(bytes),
        MATROSKA_SIGNATURE => parse_matroska_frame(bytes),
        ASF_SIGNATURE => asf_parser.parse_frame(bytes),
        b"OggS" => parse_ogg_frame(bytes),
        _ => parse_adts_frame(bytes),
    };
    let (mut buffer, mut header_len) = (Vec::new(), 0);
    let mut audio_len = first_box_lens.map_or(0, |(_, audio_len)| audio_len);
    while !range.is_empty() {
        if is_cancelled() {
            return Err(io::ErrorKind::Interrupted.into());
        }
        let is_last = range.end - range.start <= BUFFER_LEN;
        buffer.resize((range.end - range.start).min(BUFFER_LEN) as usize, 0);
        file.read_exact_at(range.start, &mut buffer)?;
        let mut rest = &buffer[..];
        loop {
            let header = take_bytes(&mut rest, &mut header_len);
            if !header.is_empty() && (signature == Some(*b"OggS") || first_box_lens.is_some()) {
                visit(header, true);
            }
            visit(take_bytes(&mut rest, &mut audio_len), false);
            if rest.is_empty() || (rest.len() < MAX_HEADER_LEN && !is_last) {
                break;
            }
            (header_len, audio_len) = parse_frame(rest).unwrap_or((0, u64::MAX));
        }
        range.start += (buffer.len() - rest.len()) as u64;
    }
    Ok(())
}

/// Takes up to `remaining_len` of `bytes`, and subtracts their number from it.
fn take_bytes<'a>(bytes: &mut &'a [u8], remaining_len: &mut u64) -> &'a [u8] {
    let len = (*remaining_len).min(bytes.len() as u64);
    *remaining_len -= len;
    bytes.split_off(..len as usize).unwrap_or_default()
}

fn parse_adts_frame(bytes: &[u8]) -> Option<FrameLens> {
    let header = parse_big_endian(bytes.get(..7)?);
    (header >> 40 & 0xfff6 == 0xfff0).then_some(())?;
    let has_checksum = header >> 40 & 1 == 0;
    let header_len = if has_checksum { 9 } else { 7 };
    Some((header_len, (header >> 13 & 0x1fff).checked_sub(header_len)?))
}

fn parse_ogg_frame(bytes: &[u8]) -> Option<FrameLens> {
    let segment_count = *bytes.get(26).filter(|_| bytes.starts_with(b"OggS"))?;
    let segment_lens = bytes.get(27..27 + usize::from(segment_count))?;
    Some((27 + u64::from(segment_count), segment_lens.iter().copied().map(u64::from).sum()))
}

fn parse_mp4_frame(bytes: &[u8]) -> Option<FrameLens> {
    let body_len = parse_big_endian(bytes.get(..4)?).checked_sub(MP4_HEADER_LEN)?;
    match bytes.get(4..8)? {
        b"mdat" => Some((MP4_HEADER_LEN, body_len)),
        name => MP4_FRAGMENT_BOXES.contains(&name).then_some((MP4_HEADER_LEN + body_len, 0)),
    }
}

fn parse_matroska_frame(bytes: &[u8]) -> Option<FrameLens> {
    let mut rest = bytes;
    let (id, len) = parse_matroska_header(&mut rest)?;
    let header_len = (bytes.len() - rest.len()) as u64;
    match id {
        MATROSKA_CLUSTER | MATROSKA_BLOCK_GROUP => Some((header_len, 0)),
        // A block starts with its track, its timestamp and its flags.
        MATROSKA_BLOCK | MATROSKA_SIMPLE_BLOCK => Some((header_len + 4, len.checked_sub(4)?)),
        _ => ((MATROSKA_CLUSTER_FIELDS.contains(&id) && len < BUFFER_LEN)
            || MATROSKA_SEGMENT_CHILDREN.contains(&id))
        .then_some((header_len + len, 0)),
    }
}

/// The data object of ASF has data packets of one length, each with payloads and then padding.
#[derive(Default)]
struct AsfParser {
    packet_len: u64,
    /// The unparsed bytes of the current data packet.
    remaining_len: u64,
    padding_len: u64,
    /// The unparsed payloads of the current data packet.
    payload_count: u64,
    property_flags: u64,
    /// The width of a payload's length, or `None` if one payload fills the data packet.
    length_type: Option<u64>,
}

impl AsfParser {
    fn parse_frame(&mut self, bytes: &[u8]) -> Option<FrameLens> {
        if self.packet_len == 0 {
            let read_field = |offset| take_integer(&mut bytes.get(offset..)?, 8);
            self.packet_len =
                read_field(16)?.checked_sub(ASF_DATA_HEADER_LEN)?.checked_div(read_field(40)?)?;
            return Some((ASF_DATA_HEADER_LEN, 0));
        }
        let mut rest = bytes;
        if self.payload_count == 0 {
            if self.remaining_len > 0 {
                return Some((std::mem::take(&mut self.remaining_len), 0));
            }
            self.take_packet_header(&mut rest)?;
        }
        self.payload_count = self.payload_count.checked_sub(1)?;
        // These are the stream, the media object, and the offset in that.
        for shift in [6, 4, 2] {
            take_asf_field(&mut rest, self.property_flags >> shift)?;
        }
        let replicated_len = take_asf_field(&mut rest, self.property_flags)?;
        rest.split_off(..replicated_len as usize)?;
        let audio_len = match self.length_type {
            Some(length_type) => take_asf_field(&mut rest, length_type)?,
            None => self
                .remaining_len
                .checked_sub((bytes.len() - rest.len()) as u64 + self.padding_len)?,
        };
        let header_len = (bytes.len() - rest.len()) as u64;
        self.remaining_len = self.remaining_len.checked_sub(header_len + audio_len)?;
        Some((header_len, audio_len))
    }

    fn take_packet_header(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let correction_flags = *bytes.first()?;
        if correction_flags & 0x80 != 0 {
            bytes.split_off(..1 + usize::from(correction_flags & 0x0f))?;
        }
        let flags = take_integer(bytes, 1)?;
        self.property_flags = take_integer(bytes, 1)?;
        let _len_and_sequence =
            (take_asf_field(bytes, flags >> 5)?, take_asf_field(bytes, flags >> 1)?);
        self.padding_len = take_asf_field(bytes, flags >> 3)?;
        let _time_and_duration = bytes.split_off(..6)?;
        let payload_flags = if flags & 1 == 0 { None } else { Some(take_integer(bytes, 1)?) };
        self.payload_count = payload_flags.map_or(1, |flags| flags & 0x3f);
        self.length_type = payload_flags.map(|flags| flags >> 6);
        self.remaining_len = self.packet_len;
        Some(())
    }
}

/// Takes an integer whose width the lowest two bits of `length_type` give.
fn take_asf_field(bytes: &mut &[u8], length_type: u64) -> Option<u64> {
    take_integer(bytes, [0, 1, 2, 4][length_type as usize & 3])
}
