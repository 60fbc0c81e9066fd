//! The durations that the libraries get wrong for valid or truncated files.

use std::fs::File;

use positioned_io::ReadAt;

use super::mpeg::read_mpeg_duration;
use super::offsets::read_array;
use super::truncation::is_truncated;
use super::{Element, OggPage, iter_ogg_pages, take_integer};

/// The longest Ogg page, in bytes.
const MAX_OGG_PAGE_LEN: u64 = 65_307;

/// Returns the duration of `file` in seconds, or 0 if that is unknown. `None` leaves it to a library.
pub(in crate::library::tags) fn read_duration(file: &File) -> Option<f64> {
    if is_truncated(file) == Some(true) {
        return Some(0.0);
    }
    match &read_array::<8>(file, 0)? {
        [b'O', b'g', b'g', b'S', ..] => read_ogg_duration(file),
        // The header of a fragmented file covers only the samples before the first fragment.
        [.., b'f', b't', b'y', b'p'] => {
            Element::from_file(file, 0).iter_boxes(b"moof").next().map(|_| 0.0)
        }
        _ => read_mpeg_duration(file),
    }
}

/// A recording of a live stream starts at any position, and may be a chain of several streams.
fn read_ogg_duration(file: &File) -> Option<f64> {
    let first_pages: Vec<OggPage<'_>> =
        iter_ogg_pages(file, 0).take_while(|page| page.is_first).collect();
    let last_page = find_last_ogg_page(file)?;
    if first_pages.iter().all(|page| page.serial != last_page.serial) {
        return Some(0.0);
    }
    let [first_page] = &first_pages[..] else { return None };
    let header = first_page.body.read_body()?;
    let sample_rate = match header.split_first_chunk()? {
        (b"OpusHea", _) => 48_000,
        (b"\x01vorbis", fields) => {
            take_integer(&mut fields.get(5..)?, 4).filter(|&rate| rate > 0)?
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
    let start = first_end.saturating_sub(second_end - first_end);
    Some(last_page.granule_position.saturating_sub(start).max(0) as f64 / sample_rate as f64)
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
