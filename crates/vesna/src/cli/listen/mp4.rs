//! Moves the index of an MP4 file in front of its media data, as a pipe needs it.
//!
//! The file is a sequence of boxes (ISO/IEC 14496-12): a 32-bit length, a type and the content.
//! The index, `moov`, has the file offset of each chunk of the data, `mdat`.

use std::ops::Range;

use anyhow::Result;

/// The length of the longest header of a box, in bytes.
const MAX_HEADER_LEN: u64 = 16;

/// The index of 100 hours of AAC is below this many bytes.
const MAX_INDEX_LEN: u64 = 128 << 20;

/// The top-level boxes that are looked at. Each may cost a round trip through the network.
const MAX_BOX_COUNT: usize = 16;

/// The boxes between the index and its tables of offsets, outermost first.
const CONTAINER_TYPES: [&[u8; 4]; 5] = [b"moov", b"trak", b"mdia", b"minf", b"stbl"];

/// The version, the flags and the count that precede a table of offsets, in bytes.
const TABLE_PREFIX_LEN: usize = 8;

#[derive(Debug, PartialEq)]
pub(super) struct MovedIndex {
    /// The index, with the offsets that the data has behind it.
    pub(super) bytes: Vec<u8>,
    pub(super) old_range: Range<u64>,
    pub(super) new_offset: u64,
}

struct BoxHeader {
    box_type: [u8; 4],
    header_len: usize,
    /// With the header.
    len: u64,
}

/// Returns `None` unless the file of `size` bytes is a valid MP4 file whose index follows its data.
pub(super) fn move_index(
    size: u64,
    read_bytes: impl Fn(Range<u64>) -> Result<Vec<u8>>,
) -> Result<Option<MovedIndex>> {
    let (mut offset, mut data_offset) = (0, None);
    for _ in 0..MAX_BOX_COUNT {
        let bytes = read_bytes(offset..size.min(offset + MAX_HEADER_LEN))?;
        let Some(BoxHeader { box_type, len, .. }) = parse_header(&bytes, size - offset) else {
            break;
        };
        match (&box_type, data_offset) {
            (box_type, _) if offset == 0 && box_type != b"ftyp" => break,
            (b"mdat", None) => data_offset = Some(offset),
            (b"moov", Some(new_offset)) if len <= MAX_INDEX_LEN => {
                let old_range = offset..offset + len;
                let mut bytes = read_bytes(old_range.clone())?;
                let result =
                    shift_offsets(&mut bytes, &CONTAINER_TYPES, &(new_offset..offset), len);
                return Ok(result.map(|()| MovedIndex { bytes, old_range, new_offset }));
            }
            (b"moov", _) => break,
            _ => {}
        }
        offset += len;
    }
    Ok(None)
}

/// Parses the header at the start of `bytes`, of a box that has at most `max_len` bytes.
fn parse_header(bytes: &[u8], max_len: u64) -> Option<BoxHeader> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (&box_type, rest) = rest.split_first_chunk()?;
    let (header_len, len) = match u32::from_be_bytes(*len) {
        1 => (16, u64::from_be_bytes(*rest.first_chunk()?)),
        len => (8, len.into()),
    };
    (header_len as u64..=max_len).contains(&len).then_some(BoxHeader { box_type, header_len, len })
}

/// Adds `shift` to each offset within `moved_range` in the tables that `container_types` lead to.
///
/// Returns `None` if a box is malformed, or an offset would overflow.
fn shift_offsets(
    mut boxes: &mut [u8],
    container_types: &[&[u8; 4]],
    moved_range: &Range<u64>,
    shift: u64,
) -> Option<()> {
    let shift_offset = |offset| if moved_range.contains(&offset) { offset + shift } else { offset };
    while !boxes.is_empty() {
        let BoxHeader { box_type, header_len, len } = parse_header(boxes, boxes.len() as u64)?;
        let content = &mut boxes.split_off_mut(..len as usize)?[header_len..];
        match (container_types, &box_type) {
            ([first, rest @ ..], box_type) if box_type == *first => {
                shift_offsets(content, rest, moved_range, shift)?;
            }
            ([], b"stco") => {
                for entry in content.get_mut(TABLE_PREFIX_LEN..)?.as_chunks_mut().0 {
                    let offset = shift_offset(u32::from_be_bytes(*entry).into());
                    *entry = u32::try_from(offset).ok()?.to_be_bytes();
                }
            }
            ([], b"co64") => {
                for entry in content.get_mut(TABLE_PREFIX_LEN..)?.as_chunks_mut().0 {
                    *entry = shift_offset(u64::from_be_bytes(*entry)).to_be_bytes();
                }
            }
            _ => {}
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_box(box_type: &[u8; 4], content: &[u8]) -> Vec<u8> {
        [&(content.len() as u32 + 8).to_be_bytes(), &box_type[..], content].concat()
    }

    fn build_index(short_offset: u32, long_offset: u64) -> Vec<u8> {
        let prefix = [0, 0, 0, 0, 0, 0, 0, 1];
        let tables = [
            build_box(b"stco", &[&prefix[..], &short_offset.to_be_bytes()].concat()),
            build_box(b"co64", &[&prefix[..], &long_offset.to_be_bytes()].concat()),
        ];
        CONTAINER_TYPES.iter().rfold(tables.concat(), |content, outer| build_box(outer, &content))
    }

    fn move_index_of(file: &[u8]) -> Option<MovedIndex> {
        let read_bytes =
            |range: Range<u64>| Ok(file[range.start as usize..range.end as usize].into());
        move_index(file.len() as u64, read_bytes).unwrap()
    }

    #[test]
    fn offsets_of_the_data_grow_by_the_length_of_the_index() {
        let (start, data) = (build_box(b"ftyp", b"M4A "), build_box(b"mdat", &[7; 100]));
        let index = build_index(20, 70);
        let shift = index.len() as u64;
        let expected = MovedIndex {
            bytes: build_index(20 + shift as u32, 70 + shift),
            old_range: 120..120 + shift,
            new_offset: 12,
        };
        assert_eq!(move_index_of(&[&start[..], &data, &index].concat()), Some(expected));
        assert_eq!(move_index_of(&[&start[..], &index, &data].concat()), None);
        assert_eq!(move_index_of(&[&data[..], &index].concat()), None);
    }

    #[test]
    fn damaged_file_causes_no_panic_and_keeps_its_length() {
        let file =
            [build_box(b"ftyp", b""), build_box(b"mdat", b"a"), build_index(16, 16)].concat();
        for index in 0..file.len() {
            assert_eq!(move_index_of(&file[..index]), None);
            for byte in [0, 1, 9, 255] {
                let mut damaged = file.clone();
                damaged[index] = byte;
                let Some(MovedIndex { bytes, old_range, .. }) = move_index_of(&damaged) else {
                    continue;
                };
                assert_eq!(bytes.len() as u64, old_range.end - old_range.start);
            }
        }
    }
}
