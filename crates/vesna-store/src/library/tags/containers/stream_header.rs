//! The header that a browser needs to seek in a recording whose own is absent or wrong.
//!
//! Without one, each browser estimates the duration and the byte for a time in its own way, or
//! refuses to seek. This uses no library, no recursion and a bounded amount of memory, so the
//! node's own process may call it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::id3::HEADER_LEN;
use super::mpeg::{
    BlockReader, SEARCH_LEN, compute_constant_rate_duration, find_frames, parse_declared_counts,
    parse_frame, parse_tag_len, read_declared_duration, visit_segments,
};
use super::parse_big_endian;

/// The signature of a FLAC file and its first metadata block, in bytes.
const FLAC_HEADER_LEN: usize = 42;

/// The most ID3v2 tags that are skipped before the audio. Each costs a read.
const MAX_TAG_COUNT: usize = 16;

/// The entries of a Xing table. Each is the 256ths of the bytes before one percent of the time.
const TABLE_LEN: usize = 100;

/// The signature, flags, two counts and table of a Xing header, in bytes.
const XING_LEN: usize = 16 + TABLE_LEN;

/// The number of points at which the playing time is recorded, which is far above a table's precision.
const CHECKPOINT_COUNT: u64 = 8192;

/// A rate counts as constant if a seek by the share of the bytes errs by at most this many seconds.
const MAX_LINEAR_ERROR_S: f64 = 1.0;

/// A stream with this header consists of `header`, and then of the file's bytes `start..end`.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamHeader {
    /// The bytes that replace those before `start`.
    #[serde(with = "hex")]
    pub header: Vec<u8>,
    /// The offset of the first byte of the file that is sent.
    pub start: u64,
    /// The offset after the last byte of the file that is sent.
    pub end: u64,
}

/// Returns the header for an MP3 or FLAC file of `size` bytes, or `None` if it needs none.
///
/// `reader` returns the start of a range, up to a maximum length, or `None` if its first byte has
/// not arrived. `read_duration` returns the seconds of a FLAC file that declares none.
pub fn build_stream_header(
    size: u64,
    reader: impl Fn(Range<u64>, usize) -> Option<Vec<u8>>,
    read_duration: impl FnOnce() -> Option<f64>,
) -> Option<StreamHeader> {
    let mut start = 0;
    for _ in 0..MAX_TAG_COUNT {
        let Some(len) = parse_tag_len(&reader(start..size, HEADER_LEN)?) else { break };
        start += len;
    }
    let block = reader(start..size, 2 * SEARCH_LEN)?;
    if block.starts_with(b"fLaC") {
        let header = build_flac_header(*block.first_chunk()?, read_duration)?;
        return Some(StreamHeader { header, start: start + FLAC_HEADER_LEN as u64, end: size });
    }
    // Without a tag, other bytes at the start may be those of a container.
    let gap_len = find_frames(&block)
        .filter(|&len| start > 0 || block[..len].iter().all(|&byte| byte == 0))?;
    build_mp3_header(&reader, &block[gap_len..], start + gap_len as u64..size)
}

/// Fills in the number of samples, which an encoder that writes to a pipe leaves at 0.
fn build_flac_header(
    mut header: [u8; FLAC_HEADER_LEN],
    read_duration: impl FnOnce() -> Option<f64>,
) -> Option<Vec<u8>> {
    const SAMPLE_COUNT_MASK: u64 = (1 << 36) - 1;
    let fields =
        Some(parse_big_endian(&header[18..26])).filter(|own| own & SAMPLE_COUNT_MASK == 0)?;
    let sample_count = (read_duration()? * (fields >> 44) as f64).round() as u64;
    header[18..26].copy_from_slice(&(fields | sample_count).to_be_bytes());
    (1..=SAMPLE_COUNT_MASK).contains(&sample_count).then(|| header.into())
}

/// Builds a Xing frame for `audio`, which starts with `frames`. Only layer 3 can have one.
fn build_mp3_header(
    reader: BlockReader<'_>,
    frames: &[u8],
    mut audio: Range<u64>,
) -> Option<StreamHeader> {
    let first = parse_frame(frames).filter(|_| frames[1] >> 1 & 3 == 1)?;
    let has_header = parse_declared_counts(frames).is_some();
    if has_header {
        if read_declared_duration(frames, audio.end - audio.start).is_some() {
            return None;
        }
        audio.start += first.len as u64;
    } else if compute_constant_rate_duration(reader, audio.clone()).is_some() {
        return None;
    }
    let checkpoints = list_checkpoints(reader, audio.clone())?;
    let &(audio_len, duration_s) = checkpoints.last()?;
    let is_linear = checkpoints.iter().all(|&(offset, time_s)| {
        (offset as f64 / audio_len as f64 * duration_s - time_s).abs() <= MAX_LINEAR_ERROR_S
    });
    let end = audio.start + audio_len;
    if is_linear && !has_header && end == audio.end {
        return None;
    }
    // The frame has the format of the first, no checksum, and the least bit rate that has room.
    let (mut header, frame) = (1..15).find_map(|bit_rate_index| {
        let header = vec![0xff, frames[1] | 1, bit_rate_index << 4 | frames[2] & 0xc, frames[3]];
        let frame = parse_frame(&header)?;
        (frame.len >= frame.side_info_end + XING_LEN).then_some((header, frame))
    })?;
    let stream_len = u32::try_from(frame.len as u64 + audio_len).ok()?;
    header.resize(frame.side_info_end, 0);
    header.extend(if is_linear { b"Info" } else { b"Xing" });
    let frame_count = (duration_s / frame.duration_s).round() as u32;
    // The flags announce both counts and the table.
    header.extend([7, frame_count, stream_len].into_iter().flat_map(u32::to_be_bytes));
    header.extend((0..TABLE_LEN).map(|percent| {
        let target_s = duration_s * percent as f64 / TABLE_LEN as f64;
        let offset = frame.len as f64 + interpolate_offset(&checkpoints, target_s);
        (256.0 * offset / f64::from(stream_len)).round() as u8
    }));
    header.resize(frame.len, 0);
    Some(StreamHeader { header, start: audio.start, end })
}

/// Returns ascending offsets in `audio`, each with the seconds before it, from 0 to the end of the
/// last frame. A part that has not arrived is assumed to have the mean rate of those that have.
fn list_checkpoints(reader: BlockReader<'_>, audio: Range<u64>) -> Option<Vec<(u64, f64)>> {
    #[derive(Clone, Copy, Default)]
    struct Totals {
        offset: u64,
        frames_len: u64,
        frames_s: f64,
        absent_len: u64,
    }
    let interval_len = audio.end.checked_sub(audio.start)? / CHECKPOINT_COUNT;
    let (mut totals, mut checkpoints) = (Totals::default(), vec![Totals::default()]);
    visit_segments(reader, audio.clone(), |range, frame| {
        if range.end > audio.end {
            return;
        }
        totals.offset = range.end - audio.start;
        match frame {
            Some(frame) => {
                totals.frames_len += range.end - range.start;
                totals.frames_s += frame.duration_s;
            }
            None => totals.absent_len += range.end - range.start,
        }
        if checkpoints.last().is_none_or(|last| totals.offset - last.offset > interval_len) {
            checkpoints.push(totals);
        }
    });
    checkpoints.push(totals);
    let seconds_per_byte =
        (totals.frames_len > 0).then(|| totals.frames_s / totals.frames_len as f64)?;
    let get_time = |own: Totals| own.frames_s + own.absent_len as f64 * seconds_per_byte;
    Some(checkpoints.into_iter().map(|own| (own.offset, get_time(own))).collect())
}

/// Returns the offset at `target_s`, which must be at least 0 and before the last of `checkpoints`.
fn interpolate_offset(checkpoints: &[(u64, f64)], target_s: f64) -> f64 {
    let index = checkpoints.partition_point(|&(_, time_s)| time_s <= target_s);
    let ((start, start_s), (end, end_s)) = (checkpoints[index - 1], checkpoints[index]);
    start as f64 + (end - start) as f64 * (target_s - start_s) / (end_s - start_s)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `frame_count` frames of 24 ms, which have 96 bytes at index 1 and 960 at index 14.
    fn create_frames(bit_rate_index: u8, frame_count: usize) -> Vec<u8> {
        let mut frame = vec![0xff, 0xfb, bit_rate_index << 4 | 4, 0];
        frame.resize(parse_frame(&frame).unwrap().len, 0);
        frame.repeat(frame_count)
    }

    /// Builds the header of `bytes`, of which the first `arrived_len` have arrived.
    fn build_header(bytes: &[u8], arrived_len: usize) -> Option<StreamHeader> {
        let reader = |range: Range<u64>, max_len: usize| {
            let block = bytes[..arrived_len].get(range.start as usize..)?;
            Some(block[..block.len().min(max_len)].to_vec())
        };
        build_stream_header(bytes.len() as u64, reader, || Some(2.0))
    }

    fn apply_header(bytes: &[u8], own: &StreamHeader) -> Vec<u8> {
        [&own.header, &bytes[own.start as usize..own.end as usize]].concat()
    }

    #[test]
    fn table_of_a_variable_rate_has_the_share_of_the_bytes_before_each_percent() {
        let bytes = [create_frames(14, 1000), create_frames(1, 9000), vec![0; 5000]].concat();
        let own = build_header(&bytes, bytes.len()).unwrap();
        assert_eq!((own.start, own.end), (0, 1_824_000));
        let stream = apply_header(&bytes, &own);
        assert_eq!(parse_declared_counts(&stream), Some((10_000, stream.len() as u64)));
        let table = &own.header[36 + 16..];
        assert_eq!([table[0], table[5], table[10], table[55]], [0, 67, 135, 195]);
        assert_eq!(build_header(&stream, stream.len()), None);
    }

    #[test]
    fn header_of_a_joined_or_truncated_file_is_replaced() {
        let bytes = [create_frames(14, 100), create_frames(1, 900)].concat();
        let part = apply_header(&bytes, &build_header(&bytes, bytes.len()).unwrap());
        for (bytes, frame_count) in
            [(part.repeat(2), 2001), (part[..part.len() - 9601].into(), 899)]
        {
            let own = build_header(&bytes, bytes.len()).unwrap();
            assert_eq!(parse_declared_counts(&own.header).unwrap().0, frame_count);
        }
    }

    #[test]
    fn absent_part_has_the_mean_rate_and_a_constant_rate_needs_no_header() {
        let bytes = [create_frames(14, 100), create_frames(1, 1000)].concat().repeat(4);
        let own = build_header(&bytes, bytes.len() / 2).unwrap();
        assert_eq!(parse_declared_counts(&own.header).unwrap().0, 4400);

        let bytes = create_frames(9, 5000);
        for arrived_len in [0, 3, bytes.len() / 2, bytes.len()] {
            assert_eq!(build_header(&bytes, arrived_len), None, "{arrived_len}");
        }
    }

    #[test]
    fn flac_header_gets_the_number_of_samples_only_if_it_has_none() {
        let mut bytes = [b"fLaC".as_slice(), &[0; 96]].concat();
        bytes[18..26].copy_from_slice(&(48_000_u64 << 44).to_be_bytes());
        let stream = apply_header(&bytes, &build_header(&bytes, bytes.len()).unwrap());
        assert_eq!((stream.len(), parse_big_endian(&stream[22..26])), (100, 96_000));
        assert_eq!(build_header(&stream, stream.len()), None);
    }
}
