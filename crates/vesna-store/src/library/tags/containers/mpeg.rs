//! The duration of MPEG audio and of raw AAC.
//!
//! The libraries trust a header that covers only a part of the file, as that of a joined or a cut
//! one does, and otherwise extrapolate from the first frames.

use std::fs::File;
use std::ops::Range;

use positioned_io::ReadAt;

use super::id3::{HEADER_LEN, ID3V1_LEN, parse_tag_header};
use super::offsets::{find_ape_start, read_array};
use super::parse_big_endian;

/// The bytes in which the first frame, or the next one after a gap, is searched for.
pub(super) const SEARCH_LEN: usize = 8 << 10;

/// The number of positions at which a bit rate must be the same to count as constant.
const SAMPLE_COUNT: u64 = 32;

/// The number of consecutive frames that tell audio from other bytes.
const MIN_RUN_LEN: usize = 3;

/// The bytes that are read at once while frames are counted.
const BLOCK_LEN: usize = 256 << 10;

/// In kbit/s, for the layers 1 to 3 of MPEG-1, and for layer 1 and the other layers of MPEG-2.
const BIT_RATES: [[u16; 14]; 5] = [
    [32, 64, 96, 128, 160, 192, 224, 256, 288, 320, 352, 384, 416, 448],
    [32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384],
    [32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320],
    [32, 48, 56, 64, 80, 96, 112, 128, 144, 160, 176, 192, 224, 256],
    [8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160],
];

/// Returns the start of a range, up to a maximum length, or `None` if its first byte is absent.
pub(super) type BlockReader<'a> = &'a dyn Fn(Range<u64>, usize) -> Option<Vec<u8>>;

#[derive(Clone, Copy)]
pub(super) struct Frame {
    pub(super) len: usize,
    /// `None` for AAC, whose frames state their lengths instead.
    bit_rate: Option<u32>,
    pub(super) duration_s: f64,
    /// Where a Xing header would start.
    pub(super) side_info_end: usize,
}

pub(super) fn parse_frame(bytes: &[u8]) -> Option<Frame> {
    let &[0xff, second @ 0xe0..=0xff, third, fourth] = bytes.first_chunk()? else { return None };
    if second & 0xf6 == 0xf0 {
        return parse_aac_frame(bytes.first_chunk()?);
    }
    let rate_divisor = [Some(4), None, Some(2), Some(1)][usize::from(second >> 3 & 3)]?;
    let layer = 4 - usize::from(second >> 1 & 3);
    let is_version_1 = rate_divisor == 1;
    let (table_index, sample_count) = match (layer, is_version_1) {
        (1, true) => (0, 384),
        (2, true) => (1, 1152),
        (3, true) => (2, 1152),
        (1, false) => (3, 384),
        (2, false) => (4, 1152),
        (3, false) => (4, 576),
        _ => return None,
    };
    let bit_rate =
        1000 * u32::from(*BIT_RATES[table_index].get(usize::from(third >> 4).checked_sub(1)?)?);
    let sample_rate = [44_100, 48_000, 32_000].get(usize::from(third >> 2 & 3))? / rate_divisor;
    let slot_len = if layer == 1 { 4 } else { 1 };
    let slot_count =
        sample_count / 8 * bit_rate / sample_rate / slot_len + u32::from(third >> 1 & 1);
    let side_info_len = match (is_version_1, fourth >> 6 == 3) {
        (true, false) => 32,
        (true, true) | (false, false) => 17,
        (false, true) => 9,
    };
    Some(Frame {
        len: (slot_count * slot_len) as usize,
        bit_rate: Some(bit_rate),
        duration_s: f64::from(sample_count) / f64::from(sample_rate),
        side_info_end: 4 + side_info_len,
    })
}

fn parse_aac_frame(header: &[u8; 7]) -> Option<Frame> {
    const SAMPLE_RATES: [u32; 13] = [
        96_000, 88_200, 64_000, 48_000, 44_100, 32_000, 24_000, 22_050, 16_000, 12_000, 11_025,
        8_000, 7_350,
    ];
    let sample_rate = *SAMPLE_RATES.get(usize::from(header[2] >> 2 & 0xf))?;
    let len = (parse_big_endian(&header[3..6]) >> 5 & 0x1fff) as usize;
    let sample_count = 1024 * (u32::from(header[6] & 3) + 1);
    let duration_s = f64::from(sample_count) / f64::from(sample_rate);
    (len > header.len()).then_some(Frame { len, bit_rate: None, duration_s, side_info_end: len })
}

fn iter_frames(mut bytes: &[u8]) -> impl Iterator<Item = Frame> {
    std::iter::from_fn(move || {
        let frame = parse_frame(bytes)?;
        bytes = bytes.get(frame.len..).unwrap_or_default();
        Some(frame)
    })
}

/// Returns the offset of the first run of frames in `bytes`.
pub(super) fn find_frames(bytes: &[u8]) -> Option<usize> {
    (0..bytes.len()).find(|&offset| iter_frames(&bytes[offset..]).nth(MIN_RUN_LEN - 1).is_some())
}

fn read_block(file: &File, range: Range<u64>, max_len: usize) -> Option<Vec<u8>> {
    let mut block = vec![0; range.end.saturating_sub(range.start).min(max_len as u64) as usize];
    file.read_exact_at(range.start, &mut block).ok().map(|()| block)
}

/// Returns the length of the ID3v2 tag at the start of `bytes`.
pub(super) fn parse_tag_len(bytes: &[u8]) -> Option<u64> {
    parse_tag_header(bytes.get(..HEADER_LEN)?).map(|(.., len)| HEADER_LEN as u64 + len)
}

/// Returns the duration in seconds, if `file` has MPEG audio directly after its ID3v2 tags.
pub(super) fn read_mpeg_duration(file: &File) -> Option<f64> {
    let size = file.metadata().ok()?.len();
    let mut start = 0;
    while let Some(len) =
        read_array::<HEADER_LEN>(file, start).and_then(|bytes| parse_tag_len(&bytes))
    {
        start += len;
    }
    let id3v1_start =
        size.checked_sub(ID3V1_LEN).filter(|&at| read_array(file, at) == Some(*b"TAG"));
    let end = find_ape_start(file, size).or(id3v1_start).unwrap_or(size);
    let block = read_block(file, start..end, 2 * SEARCH_LEN)?;
    // Without a tag, other bytes at the start may be those of a container.
    let gap_len = find_frames(&block)
        .filter(|&len| start > 0 || block[..len].iter().all(|&byte| byte == 0))?;
    let audio = start + gap_len as u64..end;
    let reader = |range, max_len| read_block(file, range, max_len);
    read_declared_duration(&block[gap_len..], audio.end - audio.start)
        .or_else(|| compute_constant_rate_duration(&reader, audio.clone()))
        .or_else(|| sum_frame_durations(&reader, audio))
}

/// Returns the numbers of frames and of bytes in the Xing or VBRI header of the first of `frames`.
pub(super) fn parse_declared_counts(frames: &[u8]) -> Option<(u64, u64)> {
    const VBRI_OFFSET: usize = 36;
    let first = parse_frame(frames)?;
    let (frame_count, len) = match (frames.get(first.side_info_end..)?, frames.get(VBRI_OFFSET..)?)
    {
        ([b'X', b'i', b'n', b'g', rest @ ..] | [b'I', b'n', b'f', b'o', rest @ ..], _) => {
            let fields = rest.get(..12).filter(|fields| fields[3] & 3 == 3)?;
            (&fields[4..8], &fields[8..])
        }
        (_, [b'V', b'B', b'R', b'I', rest @ ..]) => (rest.get(10..14)?, rest.get(6..10)?),
        _ => return None,
    };
    Some((parse_big_endian(frame_count), parse_big_endian(len)))
}

/// Returns the duration in the header of the first of `frames`, if that covers all `audio_len` bytes.
pub(super) fn read_declared_duration(frames: &[u8], audio_len: u64) -> Option<f64> {
    let (first, (frame_count, len)) = (parse_frame(frames)?, parse_declared_counts(frames)?);
    let is_whole = len.abs_diff(audio_len) <= audio_len / 1000 + first.len as u64;
    is_whole.then_some(frame_count as f64 * first.duration_s)
}

pub(super) fn compute_constant_rate_duration(
    reader: BlockReader<'_>,
    audio: Range<u64>,
) -> Option<f64> {
    let audio_len = audio.end - audio.start;
    let mut bit_rate = None;
    for index in 0..SAMPLE_COUNT {
        let block = reader(audio.start + audio_len * index / SAMPLE_COUNT..audio.end, SEARCH_LEN)?;
        for frame in iter_frames(&block[find_frames(&block)?..]) {
            if *bit_rate.get_or_insert(frame.bit_rate?) != frame.bit_rate? {
                return None;
            }
        }
    }
    Some(8.0 * audio_len as f64 / f64::from(bit_rate?))
}

fn sum_frame_durations(reader: BlockReader<'_>, audio: Range<u64>) -> Option<f64> {
    let (mut duration_s, mut is_complete) = (0.0, true);
    visit_segments(reader, audio, |_, frame| match frame {
        Some(frame) => duration_s += frame.duration_s,
        None => is_complete = false,
    });
    is_complete.then_some(duration_s)
}

/// Reads all of `audio`, and calls `visit` with the range of each frame, and with `None` for each
/// range that `reader` lacks. It skips the tags and other bytes between the frames.
pub(super) fn visit_segments(
    reader: BlockReader<'_>,
    mut audio: Range<u64>,
    mut visit: impl FnMut(Range<u64>, Option<Frame>),
) {
    while !audio.is_empty() {
        let Some(block) = reader(audio.clone(), BLOCK_LEN).filter(|block| !block.is_empty()) else {
            let end = audio.end.min(audio.start + BLOCK_LEN as u64);
            visit(audio.start..end, None);
            audio.start = end;
            continue;
        };
        // A run that starts in the last bytes of a block is found in the next.
        let limit = if block.len() == BLOCK_LEN { BLOCK_LEN - SEARCH_LEN } else { block.len() };
        let (mut offset, mut is_in_run) = (0, false);
        while offset < limit {
            let rest = &block[offset..];
            let frame = parse_frame(rest)
                .filter(|_| is_in_run || iter_frames(rest).nth(MIN_RUN_LEN - 1).is_some());
            is_in_run = frame.is_some();
            if let Some(frame) = frame {
                let start = audio.start + offset as u64;
                visit(start..start + frame.len as u64, Some(frame));
            }
            offset +=
                frame.map_or_else(|| parse_tag_len(rest).unwrap_or(1) as usize, |frame| frame.len);
        }
        audio.start += offset as u64;
    }
}
