//! Locates the tags at the start and at the end of a file.

use std::fs::File;

use positioned_io::ReadAt;

use super::take_integer;

/// The distances from an APE tag's footer to the end of the file, without and with an ID3v1 tag.
const APE_FOOTER_DISTANCES: [u64; 2] = [32, 32 + 128];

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
