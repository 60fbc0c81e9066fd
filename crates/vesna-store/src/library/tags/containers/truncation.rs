//! Detects a file that ends before the audio which its header declares. The libraries already
//! reject such a file in WAV, AIFF and Ogg.

use std::fs::File;

use symphonia::core::checksum::Crc8Ccitt;
use symphonia::core::io::Monitor;

use super::id3::ID3V1_LEN;
use super::offsets::{find_ape_start, find_id3_end, read_array};
use super::{
    ASF_DATA, ASF_HEADER_LEN, ASF_SIGNATURE, Element, MATROSKA_SEGMENT, MATROSKA_SIGNATURE,
    MAX_ELEMENT_LEN, ParseHeader, parse_asf_header, parse_big_endian, parse_box_header,
    parse_matroska_header, take_integer,
};

/// Returns whether the audio of `file` is shorter than declared, or `None` if that is unknown.
pub(super) fn is_truncated(file: &File) -> Option<bool> {
    let (start, size) = (find_id3_end(file).unwrap_or(0), file.metadata().ok()?.len());
    let signature = read_array::<8>(file, start)?;
    let (header_len, parse_header, audio_id): (u64, ParseHeader, u64) =
        match signature.first_chunk()? {
            b"fLaC" => return lacks_last_flac_frame(file, start, size),
            b"wvpk" => (0, parse_wavpack_header, parse_big_endian(b"wvpk")),
            ASF_SIGNATURE => (ASF_HEADER_LEN, parse_asf_header, ASF_DATA),
            MATROSKA_SIGNATURE => (0, parse_sized_matroska_header, MATROSKA_SEGMENT),
            _ if signature.ends_with(b"ftyp") => (0, parse_box_header, parse_big_endian(b"mdat")),
            _ => return None,
        };
    let mut elements = Element::from_file(file, start + header_len).iter_children(parse_header);
    Some(elements.any(|element| element.id == audio_id && element.end > size))
}

fn parse_wavpack_header(bytes: &mut &[u8]) -> Option<(u64, u64)> {
    Some((parse_big_endian(bytes.split_off(..4)?), take_integer(bytes, 4)?))
}

/// Rejects an element of unknown length, for which all value bits of the length are set.
fn parse_sized_matroska_header(bytes: &mut &[u8]) -> Option<(u64, u64)> {
    parse_matroska_header(bytes)
        .filter(|&(_, len)| (1..=8).all(|width| len + 1 != 1 << (7 * width)))
}

/// FLAC declares a number of samples and no length, so the end of the file is searched for the
/// frame with the last sample. A number of 0 is unknown.
fn lacks_last_flac_frame(file: &File, start: u64, size: u64) -> Option<bool> {
    let FlacEnd { sample_count, frame_ends, .. } = read_flac_end(file, start, size)?;
    (sample_count > 0).then(|| !frame_ends.contains(&sample_count))
}

/// Returns the duration in seconds of a FLAC file that declares none, as one from a pipe does.
pub(super) fn read_undeclared_flac_duration(file: &File) -> Option<f64> {
    let (start, size) = (find_id3_end(file).unwrap_or(0), file.metadata().ok()?.len());
    read_array::<4>(file, start).filter(|signature| signature == b"fLaC")?;
    let FlacEnd { sample_rate, max_block_size, frame_ends, .. } = read_flac_end(file, start, size)
        .filter(|own| own.sample_count == 0 && own.sample_rate > 0)?;
    // Audio can look like a header by chance, but hardly like that of the next frame.
    let is_next =
        |&&[previous, end]: &&[u64; 2]| previous < end && end - previous <= max_block_size;
    let [_, sample_count] = frame_ends.array_windows().rfind(is_next)?;
    Some(*sample_count as f64 / sample_rate as f64)
}

/// What the header of a FLAC file declares, and what its last frames say.
struct FlacEnd {
    sample_rate: u64,
    sample_count: u64,
    max_block_size: u64,
    /// The number of samples up to the end of each of the last frames.
    frame_ends: Vec<u64>,
}

fn read_flac_end(file: &File, start: u64, size: u64) -> Option<FlacEnd> {
    let stream_info = read_array::<18>(file, start + 8)?;
    let max_block_size = parse_big_endian(&stream_info[2..4]);
    let sample_rate = parse_big_endian(&stream_info[10..13]) >> 4;
    let sample_count = parse_big_endian(&stream_info[13..]) & ((1 << 36) - 1);
    let end = find_ape_start(file, size).unwrap_or(size);
    // Uncompressed, a sample takes at most 4 bytes in each of 8 channels.
    let tail_len = (32 * max_block_size + 2 * ID3V1_LEN).min(MAX_ELEMENT_LEN);
    let tail = Element { end, ..Element::from_file(file, end.saturating_sub(tail_len)) };
    let tail = tail.read_body()?;
    let parse_frame = |offset| parse_flac_frame_end(&tail[offset..], max_block_size);
    let frame_ends = (0..tail.len()).filter_map(parse_frame).collect();
    Some(FlacEnd { sample_rate, sample_count, max_block_size, frame_ends })
}

/// Returns the number of samples up to the end of the frame whose header starts `bytes`.
fn parse_flac_frame_end(bytes: &[u8], fixed_block_size: u64) -> Option<u64> {
    let [0xff, strategy @ (0xf8 | 0xf9), codes, _, first, rest @ ..] = bytes else { return None };
    let mut rest = rest;
    // The number of the frame, or of its first sample, is encoded like a character in UTF-8.
    let prefix_len = first.leading_ones() as usize;
    let mut number = u64::from(*first) & (0x7f >> prefix_len);
    for byte in rest.split_off(..prefix_len.saturating_sub(1))? {
        number = number << 6 | u64::from(byte & 0x3f);
    }
    let block_size = match codes >> 4 {
        0 => return None,
        1 => 192,
        code @ 2..=5 => 144 << code,
        code @ (6 | 7) => parse_big_endian(rest.split_off(..usize::from(code - 5))?) + 1,
        code => 1 << code,
    };
    let sample_rate_len = match codes & 0xf {
        12 => 1,
        13 | 14 => 2,
        _ => 0,
    };
    let header_len = bytes.len() - rest.len() + sample_rate_len;
    let mut checksum = Crc8Ccitt::new(0);
    checksum.process_buf_bytes(bytes.get(..header_len)?);
    let first_sample = if *strategy == 0xf8 { number * fixed_block_size } else { number };
    (checksum.crc() == *bytes.get(header_len)?).then_some(first_sample + block_size)
}
