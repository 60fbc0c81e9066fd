//! The durations that the libraries get wrong for valid or truncated files.

use std::fs::File;

use positioned_io::ReadAt;
use vesna_downloads::Timeline;

use super::mpeg::read_mpeg_duration;
use super::offsets::read_array;
use super::truncation::{is_truncated, read_undeclared_flac_duration};
use super::{Element, OggPage, iter_ogg_pages, parse_big_endian, take_integer};

/// The longest Ogg page, in bytes.
const MAX_OGG_PAGE_LEN: u64 = 65_307;

/// Returns the duration of `file` in seconds, or 0 if that is unknown. `None` leaves it to a library.
pub(in crate::library::tags) fn read_duration(file: &File) -> Option<f64> {
    if is_truncated(file) == Some(true) {
        return Some(0.0);
    }
    match &read_array::<8>(file, 0)? {
        // The header of a fragmented file covers only the samples before the first fragment.
        [.., b'f', b't', b'y', b'p'] => {
            Element::from_file(file, 0).iter_boxes(b"moof").next().map(|_| 0.0)
        }
        _ => read_timeline(file).map(|timeline| timeline.duration_s),
    }
}

/// Returns the timeline of an Ogg, FLAC or MPEG `file`, unless its headers have that. It uses no
/// library, no recursion and a fixed amount of memory, so the node's own process may call it.
pub(in crate::library::tags) fn read_timeline(file: &File) -> Option<Timeline> {
    if read_array(file, 0) == Some(*b"OggS") {
        return read_ogg_timeline(file);
    }
    let duration_s = read_undeclared_flac_duration(file).or_else(|| read_mpeg_duration(file))?;
    Some(Timeline { duration_s, ..Timeline::default() })
}

/// A recording of a live stream starts at any position, and may be a chain of several streams.
fn read_ogg_timeline(file: &File) -> Option<Timeline> {
    let first_pages: Vec<OggPage<'_>> =
        iter_ogg_pages(file, 0).take_while(|page| page.is_first).collect();
    let last_page = find_last_ogg_page(file)?;
    if first_pages.iter().all(|page| page.serial != last_page.serial) {
        let start_s =
            read_ogg_start(file, &first_pages).map_or(0.0, |(start, rate)| start as f64 / rate);
        return Some(Timeline { start_s, duration_s: 0.0, is_chained: true });
    }
    let (start, sample_rate) = read_ogg_start(file, &first_pages)?;
    let sample_count = last_page.granule_position.saturating_sub(start).max(0);
    let [start_s, duration_s] = [start, sample_count].map(|count| count as f64 / sample_rate);
    Some(Timeline { start_s, duration_s, is_chained: false })
}

/// Returns the position of the first sample and the sample rate, unless the stream starts at 0.
fn read_ogg_start(file: &File, first_pages: &[OggPage<'_>]) -> Option<(i64, f64)> {
    let [first_page] = first_pages else { return None };
    let header = first_page.body.read_body()?;
    let sample_rate = match header.split_first_chunk()? {
        (b"OpusHea", _) => 48_000,
        (b"\x01vorbis", fields) => {
            take_integer(&mut fields.get(5..)?, 4).filter(|&rate| rate > 0)?
        }
        ([0x7f, b'F', b'L', b'A', b'C', ..], fields) => {
            Some(parse_big_endian(fields.get(20..23)?) >> 4).filter(|&rate| rate > 0)?
        }
        _ => return None,
    };
    let mut positions =
        iter_ogg_pages(file, 0).map(|page| page.granule_position).filter(|&position| position > 0);
    let (first_end, second_end) = (positions.next()?, positions.next()?);
    // A page has at most 255 packets of 120 ms.
    if first_end <= 31 * sample_rate as i64 {
        return None;
    }
    Some((first_end.saturating_sub(second_end - first_end), sample_rate as f64))
}

fn find_last_ogg_page(file: &File) -> Option<OggPage<'_>> {
    let size = file.metadata().ok()?.len();
    let start = size.saturating_sub(MAX_OGG_PAGE_LEN);
    let mut tail = vec![0; (size - start) as usize];
    file.read_exact_at(start, &mut tail).ok()?;
    let offsets = tail.windows(4).enumerate().rev().filter(|(_, bytes)| bytes == b"OggS");
    let mut pages =
        offsets.filter_map(|(offset, _)| iter_ogg_pages(file, start + offset as u64).next());
    pages.find(|page| page.body.end == size)
}
