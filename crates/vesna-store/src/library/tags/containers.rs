//! The tags that no library reads safely: of WMA, of WebM and Matroska, 8-bit and broadcast ones
//! of WAV, and the user data of MP4.
//!
//! A downloaded file is a stranger's, so no length in it decides an allocation or a loop's end.

mod duration;
mod id3;
mod mpeg;
mod objects;
mod offsets;
mod stream_header;
mod streams;
mod truncation;
mod vorbis;

use std::fs::File;

use encoding_rs::UTF_16LE;
use positioned_io::ReadAt;

pub(super) use self::duration::{read_duration, read_timeline};
pub(super) use self::id3::{
    find_unread_id3_part, has_ape_header_at_id3v1, has_too_many_id3_frames, list_id3_chunks,
    read_id3v1_tag,
};
pub(super) use self::objects::list_embedded_objects;
use self::offsets::{find_ape_start, read_array};
pub use self::stream_header::{StreamHeader, build_stream_header};
pub(super) use self::streams::list_extra_streams;
pub(super) use self::vorbis::read_vorbis_comments;
use super::{DisclosureKind, Field, OTHER_TEXT, RawTags, TagSet, UNCHECKED};

/// The first bytes of a file. Those of ASF begin a GUID, as do the IDs of its objects.
pub(super) const ASF_SIGNATURE: &[u8; 4] = b"\x30\x26\xb2\x75";
pub(super) const MATROSKA_SIGNATURE: &[u8; 4] = b"\x1a\x45\xdf\xa3";

/// The most bytes that are read of one element, which may include a picture.
pub(super) const MAX_ELEMENT_LEN: u64 = 1 << 20;

/// The most elements that are visited in one list. Matroska has one for every few seconds.
const MAX_ELEMENT_COUNT: usize = 1 << 14;

/// The most values that are kept of one tag.
const MAX_FIELD_COUNT: usize = 255;

const ASF_HEADER_LEN: u64 = 30;
const ASF_FILE_PROPERTIES: u64 = 0x8cab_dca1;
const ASF_DESCRIPTION: u64 = 0x75b2_2633;
const ASF_EXTENDED_DESCRIPTION: u64 = 0xd2d0_a440;
const ASF_HEADER_EXTENSION: u64 = 0x5fbf_03b5;
const ASF_METADATA: u64 = 0xc5f8_cbea;
const ASF_METADATA_LIBRARY: u64 = 0x4423_1c94;
const ASF_DATA: u64 = 0x75b2_2636;

const MATROSKA_SEGMENT: u64 = 0x1853_8067;
const MATROSKA_INFO: u64 = 0x1549_a966;
const MATROSKA_TIME_SCALE: u64 = 0x2a_d7b1;
const MATROSKA_DURATION: u64 = 0x4489;
const MATROSKA_TITLE: u64 = 0x7ba9;
const MATROSKA_WRITING_APP: u64 = 0x5741;
const MATROSKA_ATTACHMENTS: u64 = 0x1941_a469;
const MATROSKA_TAGS: u64 = 0x1254_c367;
const MATROSKA_TAG: u64 = 0x7373;
const MATROSKA_SIMPLE_TAG: u64 = 0x67c8;
const MATROSKA_TAG_NAME: u64 = 0x45a3;
const MATROSKA_TAG_STRING: u64 = 0x4487;
const MATROSKA_TRACKS: u64 = 0x1654_ae6b;
const MATROSKA_TRACK: u64 = 0xae;
const MATROSKA_TRACK_NAME: u64 = 0x536e;
const MATROSKA_CHAPTERS: u64 = 0x1043_a770;
const MATROSKA_CHAPTER_TITLE: u64 = 0x85;

/// An edition, a chapter and its display, which enclose a chapter's title.
const MATROSKA_CHAPTER_PARENTS: &[u64] = &[0x45b9, 0xb6, 0x80];

const FLAC_LAST_BLOCK_FLAG: u64 = 0x80;

const RIFF_HEADER_LEN: u64 = 12;
const RIFF_BROADCAST: u64 = u32::from_le_bytes(*b"bext") as u64;
const RIFF_LIST: u64 = u32::from_le_bytes(*b"LIST") as u64;

/// A record of ID, length and body, which all these containers are lists of.
#[derive(Clone, Copy)]
struct Element<'a> {
    file: &'a File,
    id: u64,
    /// The offsets of the body in the file.
    start: u64,
    end: u64,
}

/// Takes a header from the bytes, and returns the element's ID and the length of its body.
type ParseHeader = fn(&mut &[u8]) -> Option<(u64, u64)>;

impl<'a> Element<'a> {
    fn from_file(file: &'a File, start: u64) -> Self {
        Self { file, id: 0, start, end: u64::MAX }
    }

    fn iter_children(self, parse_header: ParseHeader) -> impl Iterator<Item = Self> {
        let mut offset = self.start;
        let read_child = move || {
            let mut buffer = [0; 24];
            let read_len = self.file.read_at(offset, &mut buffer).ok()?;
            let mut rest = &buffer[..read_len];
            let (id, len) = parse_header(&mut rest)?;
            let start = offset + (read_len - rest.len()) as u64;
            offset = start.saturating_add(len).min(self.end);
            (start <= self.end).then_some(Self { id, start, end: offset, ..self })
        };
        std::iter::from_fn(read_child).take(MAX_ELEMENT_COUNT)
    }

    fn iter_matroska_children(self, id: u64) -> impl Iterator<Item = Self> {
        self.iter_children(parse_matroska_header).filter(move |child| child.id == id)
    }

    fn iter_boxes(self, name: &[u8; 4]) -> impl Iterator<Item = Self> + use<'a> {
        let id = parse_big_endian(name);
        self.iter_children(parse_box_header).filter(move |child| child.id == id)
    }

    fn skip_bytes(self, len: u64) -> Self {
        Self { start: self.start + len, ..self }
    }

    /// Returns the children of a `meta` box. QuickTime omits the version that ISO puts before them.
    fn skip_version(self) -> Self {
        if self.iter_boxes(b"hdlr").next().is_some() { self } else { self.skip_bytes(4) }
    }

    /// Returns the children of this element, and at any depth those of the ones in `parent_ids`.
    fn iter_matroska_descendants(self, parent_ids: &[u64]) -> impl Iterator<Item = Self> {
        let mut stack = vec![self.iter_children(parse_matroska_header)];
        std::iter::from_fn(move || {
            loop {
                let Some(child) = stack.last_mut()?.next() else {
                    stack.pop();
                    continue;
                };
                if parent_ids.contains(&child.id) {
                    stack.push(child.iter_children(parse_matroska_header));
                }
                return Some(child);
            }
        })
    }

    fn read_body(self) -> Option<Vec<u8>> {
        let mut body = vec![0; self.end.checked_sub(self.start)?.min(MAX_ELEMENT_LEN) as usize];
        self.file.read_exact_at(self.start, &mut body).ok().map(|()| body)
    }

    fn read_matroska_child(self, id: u64) -> Option<Vec<u8>> {
        self.iter_matroska_children(id).next()?.read_body()
    }
}

struct OggPage<'a> {
    /// Whether it starts its stream.
    is_first: bool,
    /// It is positive once the audio has started.
    granule_position: i64,
    serial: u32,
    body: Element<'a>,
}

fn iter_ogg_pages(file: &File, start: u64) -> impl Iterator<Item = OggPage<'_>> {
    let read_page = move |offset| {
        let header = read_array::<27>(file, offset).filter(|header| header.starts_with(b"OggS"))?;
        let start = offset + 27 + u64::from(header[26]);
        let segment_lens = Element { file, id: 0, start: offset + 27, end: start }.read_body()?;
        let end = start + segment_lens.into_iter().map(u64::from).sum::<u64>();
        Some(OggPage {
            is_first: header[5] & 2 != 0,
            granule_position: i64::from_le_bytes(*header[6..].first_chunk()?),
            serial: u32::from_le_bytes(*header[14..].first_chunk()?),
            body: Element { file, id: 0, start, end },
        })
    };
    std::iter::successors(read_page(start), move |page| read_page(page.body.end))
        .take(MAX_ELEMENT_COUNT)
}

/// Returns the fields that `read_field` recognizes among `items`. If a limit leaves any unread, the
/// set also has an unchecked object named `format_name`.
fn collect_fields<Item>(
    format_name: &str,
    items: impl Iterator<Item = Item>,
    read_field: impl FnMut(Item) -> Option<(Field, String)>,
) -> TagSet {
    let mut items = items.fuse();
    let fields = items.by_ref().take(MAX_ELEMENT_COUNT - 1).filter_map(read_field);
    let mut set: TagSet = fields.take(MAX_FIELD_COUNT).collect();
    set.extend(items.next().map(|_| (UNCHECKED, format_name.into())));
    set
}

/// Reads an APEv2 tag, of which lofty drops the items that it has no name for.
pub(super) fn read_ape_tag(file: &File) -> Option<RawTags> {
    let end = file.metadata().ok()?.len();
    let body = Element { file, id: 0, start: find_ape_start(file, end)?, end }.read_body()?;
    let mut rest = &body[..];
    let read_item = || {
        if rest.starts_with(b"APETAGEX") {
            return None;
        }
        let (len, _flags) = (take_integer(&mut rest, 4)?, take_integer(&mut rest, 4)?);
        let key = std::ffi::CStr::from_bytes_until_nul(rest).ok()?.to_bytes();
        rest = &rest[key.len() + 1..];
        // A picture may exceed `MAX_ELEMENT_LEN`.
        let value = rest.split_off(..rest.len().min(len as usize))?;
        Some((key, value))
    };
    RawTags::from_set(collect_fields("APE", std::iter::from_fn(read_item), |(key, value)| {
        Some((Field::from_key(&convert_bytes(key))?, convert_bytes(value)))
    }))
}

fn parse_asf_header(bytes: &mut &[u8]) -> Option<(u64, u64)> {
    let id = take_integer(&mut bytes.split_off(..16)?, 4)?;
    Some((id, take_integer(bytes, 8)?.checked_sub(24)?))
}

fn iter_asf_objects(file: &File) -> impl Iterator<Item = Element<'_>> {
    let objects = Element::from_file(file, ASF_HEADER_LEN).iter_children(parse_asf_header);
    objects.take_while(|object| object.id != ASF_DATA)
}

/// Reads the attributes that exceed 64 KiB, are repeated, or belong to one stream or language.
fn read_asf_extension(file: &File) -> Option<TagSet> {
    // The ID holds the length of the name, and above that the type.
    let parse_header: ParseHeader = |bytes| {
        let id = take_integer(bytes, 8)? >> 32;
        Some((id, (id & 0xffff) + take_integer(bytes, 4)?))
    };
    let read_attribute = |attribute: Element<'_>| {
        let value = attribute.skip_bytes(attribute.id & 0xffff);
        let name = Element { end: value.start, ..attribute }.read_body()?;
        convert_asf_attribute(&name, attribute.id >> 16, &value.read_body()?)
    };
    let extension = iter_asf_objects(file).find(|object| object.id == ASF_HEADER_EXTENSION)?;
    let attributes = (extension.skip_bytes(22).iter_children(parse_asf_header))
        .filter(|object| matches!(object.id, ASF_METADATA | ASF_METADATA_LIBRARY))
        .flat_map(|object| object.skip_bytes(2).iter_children(parse_header));
    Some(collect_fields("ASF", attributes, read_attribute))
}

pub(super) fn read_asf(file: &File) -> Option<RawTags> {
    let (mut set, mut duration_s) = (TagSet::new(), 0.0);
    let objects = Vec::from_iter(iter_asf_objects(file));
    let read_object = |id| objects.iter().find(|object| object.id == id)?.read_body();
    if let Some(body) = read_object(ASF_FILE_PROPERTIES) {
        let read_field = |offset| take_integer(&mut body.get(offset..)?, 8);
        // The playing time is in units of 100 ns, and includes a preroll in ms.
        duration_s = read_field(40)? as f64 / 1e7 - read_field(56)? as f64 / 1e3;
    }
    read_object(ASF_DESCRIPTION).and_then(|body| append_asf_description(&body, &mut set));
    read_object(ASF_EXTENDED_DESCRIPTION).and_then(|body| append_asf_attributes(&body, &mut set));
    set.extend(read_asf_extension(file).unwrap_or_default());
    Some(RawTags { sets: vec![set], duration_s })
}

/// The object has the lengths of five texts, and then the texts.
fn append_asf_description(mut body: &[u8], set: &mut TagSet) -> Option<()> {
    let mut lengths = body.split_off(..10)?;
    for key in ["TITLE", "AUTHOR", "COPYRIGHT", "DESCRIPTION", "RATING"] {
        let text = decode_utf16(body.split_off(..take_integer(&mut lengths, 2)? as usize)?);
        set.extend(Field::from_key(key).map(|field| (field, text)));
    }
    Some(())
}

/// The object has a count, and for each attribute a name, a type and a value.
fn append_asf_attributes(mut body: &[u8], set: &mut TagSet) -> Option<()> {
    fn take_value<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
        let len = take_integer(bytes, 2)?;
        bytes.split_off(..len as usize)
    }
    for _ in 0..take_integer(&mut body, 2)? {
        let name = take_value(&mut body)?;
        let (value_type, value) = (take_integer(&mut body, 2)?, take_value(&mut body)?);
        set.extend(convert_asf_attribute(name, value_type, value));
    }
    Some(())
}

/// Type 0 is text, type 1 is bytes, and the others are numbers.
fn convert_asf_attribute(name: &[u8], value_type: u64, value: &[u8]) -> Option<(Field, String)> {
    let name = decode_utf16(name);
    Some(match (Field::from_key(&name)?, value_type) {
        (field, 0) => (field, decode_utf16(value)),
        (OTHER_TEXT, 1) => (UNCHECKED, name),
        (field, _) => (field, String::new()),
    })
}

pub(super) fn read_matroska(file: &File) -> Option<RawTags> {
    let segment = Element::from_file(file, 0).iter_matroska_children(MATROSKA_SEGMENT).next()?;
    let info = segment.iter_matroska_children(MATROSKA_INFO).next()?;
    let read_text = |parent: Element<'_>, id| Some(convert_text(&parent.read_matroska_child(id)?));
    let read_value = |tag| {
        let field = Field::from_key(&read_text(tag, MATROSKA_TAG_NAME)?)?;
        Some((field, read_text(tag, MATROSKA_TAG_STRING)?))
    };
    let tags = (segment.iter_matroska_children(MATROSKA_TAGS))
        .flat_map(|tags| tags.iter_matroska_children(MATROSKA_TAG))
        .flat_map(|tag| tag.iter_matroska_descendants(&[MATROSKA_SIMPLE_TAG]))
        .filter(|tag| tag.id == MATROSKA_SIMPLE_TAG);
    let mut values = collect_fields("Matroska", tags, read_value);
    let track_names = (segment.iter_matroska_children(MATROSKA_TRACKS))
        .flat_map(|tracks| tracks.iter_matroska_descendants(&[MATROSKA_TRACK]))
        .filter(|child| child.id == MATROSKA_TRACK_NAME);
    let chapter_titles = (segment.iter_matroska_children(MATROSKA_CHAPTERS))
        .flat_map(|chapters| chapters.iter_matroska_descendants(MATROSKA_CHAPTER_PARENTS))
        .filter(|child| child.id == MATROSKA_CHAPTER_TITLE);
    values.extend(collect_fields("Matroska", track_names.chain(chapter_titles), |title| {
        Some((OTHER_TEXT, convert_text(&title.read_body()?)))
    }));
    let title = read_text(info, MATROSKA_TITLE).map(|title| (Field::Title, title));
    let encoder = read_text(info, MATROSKA_WRITING_APP)
        .map(|name| (Field::Disclosure(DisclosureKind::Encoder), name));
    let picture = (segment.iter_matroska_children(MATROSKA_ATTACHMENTS).next())
        .map(|_| (Field::Disclosure(DisclosureKind::Picture), String::new()));

    let scale_ns =
        info.read_matroska_child(MATROSKA_TIME_SCALE).map(|bytes| parse_big_endian(&bytes));
    let duration = match info.read_matroska_child(MATROSKA_DURATION) {
        Some(bytes) if bytes.len() == 4 => f32::from_bits(parse_big_endian(&bytes) as u32).into(),
        bytes => f64::from_bits(parse_big_endian(&bytes.unwrap_or_default())),
    };
    let duration_s = duration * scale_ns.unwrap_or(1_000_000) as f64 / 1e9;
    Some(RawTags {
        sets: vec![[title, encoder, picture].into_iter().flatten().chain(values).collect()],
        duration_s,
    })
}

/// An ID and a length each have one more byte than leading zeros. A length omits the first 1 bit.
fn parse_matroska_header(bytes: &mut &[u8]) -> Option<(u64, u64)> {
    let mut take_number = || {
        let len = bytes.first().filter(|&&first| first != 0)?.leading_zeros() as usize + 1;
        Some((parse_big_endian(bytes.split_off(..len)?), 1 << (7 * len)))
    };
    let ((id, _), (len, marker)) = (take_number()?, take_number()?);
    Some((id, len ^ marker))
}

/// Reads the `INFO` lists, whose text lofty drops unless it is UTF-8.
pub(super) fn read_riff_info(file: &File) -> Option<RawTags> {
    let is_info = |list: &Element<'_>| {
        let kind = Element { end: list.start + 4, ..*list };
        list.id == RIFF_LIST && kind.read_body().is_some_and(|kind| kind == b"INFO")
    };
    let chunks = Element::from_file(file, RIFF_HEADER_LEN).iter_children(parse_riff_header);
    let mut lists = chunks.filter(is_info);
    let read_value = |chunk: Element<'_>| {
        let field = Field::from_key(str::from_utf8(&chunk.id.to_le_bytes()[..4]).ok()?)?;
        Some((field, convert_bytes(&chunk.read_body()?)))
    };
    let first_chunks = lists.next()?.skip_bytes(4).iter_children(parse_riff_header);
    let other_chunks = lists.flat_map(|list| list.skip_bytes(4).iter_children(parse_riff_header));
    let sets = vec![
        collect_fields("RIFF", first_chunks, read_value),
        collect_fields("RIFF", other_chunks, read_value),
    ];
    Some(RawTags { sets, duration_s: 0.0 })
}

/// Returns the blocks of metadata of a FLAC stream, if one is at `start`.
fn iter_flac_blocks(file: &File, start: u64) -> impl Iterator<Item = Element<'_>> {
    let parse_header: ParseHeader =
        |bytes| Some((take_integer(bytes, 1)?, parse_big_endian(bytes.split_off(..3)?)));
    let mut has_ended = read_array(file, start) != Some(*b"fLaC");
    (Element::from_file(file, start + 4).iter_children(parse_header))
        .take_while(move |block| {
            !std::mem::replace(&mut has_ended, block.id & FLAC_LAST_BLOCK_FLAG != 0)
        })
        .map(|block| Element { id: block.id & !FLAC_LAST_BLOCK_FLAG, ..block })
}

fn parse_riff_header(bytes: &mut &[u8]) -> Option<(u64, u64)> {
    Some((take_integer(bytes, 4)?, take_integer(bytes, 4)?.next_multiple_of(2)))
}

/// Reads the description, the originator and its reference, which field recorders write into WAV files.
pub(super) fn read_broadcast_extension(file: &File) -> Option<RawTags> {
    let mut chunks = Element::from_file(file, RIFF_HEADER_LEN).iter_children(parse_riff_header);
    let body = chunks.find(|chunk| chunk.id == RIFF_BROADCAST)?.read_body()?;
    let fields = [
        (DisclosureKind::Comment, body.get(..256)?),
        (DisclosureKind::Owner, body.get(256..288)?),
        (DisclosureKind::Owner, body.get(288..320)?),
    ];
    let set = fields.map(|(kind, bytes)| (Field::Disclosure(kind), convert_bytes(bytes)));
    Some(RawTags { sets: vec![set.into()], duration_s: 0.0 })
}

fn parse_aiff_header(bytes: &mut &[u8]) -> Option<(u64, u64)> {
    let mut take_number = || bytes.split_off(..4).map(parse_big_endian);
    Some((take_number()?, take_number()?.next_multiple_of(2)))
}

/// Returns the item lists, and the boxes in which phones and recorders store a location and a model.
pub(super) fn read_mp4_user_data(file: &File) -> Option<(RawTags, RawTags)> {
    let movie = Element::from_file(file, 0).iter_boxes(b"moov").next()?;
    let owners = || [movie].into_iter().chain(movie.iter_boxes(b"trak").take(16));
    let user_data = || owners().flat_map(|owner| owner.iter_boxes(b"udta").take(1));
    let read_field = |child: Element<'_>| match &child.id.to_be_bytes()[4..] {
        b"loci" => Some((
            Field::Disclosure(DisclosureKind::Location),
            parse_location(&child.read_body()?)?,
        )),
        b"meta" | b"free" | b"skip" => None,
        b"name" => Some((OTHER_TEXT, convert_text(&child.read_body()?))),
        name => {
            // A language follows QuickTime's length, or 3GPP's version and flags.
            let header_len = if name[0] == 0xa9 { 4 } else { 6 };
            let field = Field::from_key(&convert_bytes(name))?;
            if field == OTHER_TEXT && name[0] != 0xa9 {
                return Some((UNCHECKED, convert_bytes(name)));
            }
            Some((field, convert_bytes(child.read_body()?.get(header_len..)?)))
        }
    };
    // A handler has a version, a type, reserved bytes and a name, which QuickTime starts with its length.
    let read_handler_name = |track: Element<'_>| {
        let handler = track.iter_boxes(b"mdia").next()?.iter_boxes(b"hdlr").next()?;
        let name = convert_text(&handler.skip_bytes(24).read_body()?);
        Some((OTHER_TEXT, name.trim_matches(char::is_control).to_owned()))
    };
    let handler_names = owners().filter_map(read_handler_name).collect();
    let boxes = user_data().flat_map(|data| data.iter_children(parse_box_header));
    let lists = owners().chain(user_data()).flat_map(|owner| owner.iter_boxes(b"meta").take(1));
    Some((
        RawTags { sets: lists.filter_map(read_mp4_item_list).collect(), duration_s: 0.0 },
        RawTags {
            sets: vec![collect_fields("MPEG-4", boxes, read_field), handler_names],
            duration_s: 0.0,
        },
    ))
}

/// An item is named by its type, which may be an index from 1 into a list of keys, or by a child.
fn read_mp4_item_list(meta: Element<'_>) -> Option<TagSet> {
    let meta = meta.skip_version();
    let keys = meta
        .iter_boxes(b"keys")
        .take(1)
        .flat_map(|keys| keys.skip_bytes(8).iter_children(parse_box_header));
    let keys: Vec<Element<'_>> = keys.take(u8::MAX.into()).collect();
    let read_item = |item: Element<'_>| {
        let listed_key = keys.get((item.id as usize).wrapping_sub(1)).copied();
        let key = listed_key.or_else(|| Some(item.iter_boxes(b"name").next()?.skip_bytes(4)));
        let key = key.map_or(Some(item.id.to_be_bytes()[4..].to_vec()), Element::read_body)?;
        let field = Field::from_key(&convert_bytes(&key))?;
        Some((field, convert_text(&item.iter_boxes(b"data").next()?.skip_bytes(8).read_body()?)))
    };
    let items = meta.iter_boxes(b"ilst").next()?.iter_children(parse_box_header);
    Some(collect_fields("MPEG-4", items, read_item))
}

/// The 3GPP box has a version, a language, a name, a role, and two numbers with 16 fractional bits.
fn parse_location(body: &[u8]) -> Option<String> {
    let name = std::ffi::CStr::from_bytes_until_nul(body.get(6..)?).ok()?.to_bytes();
    let read_degrees = |offset| {
        Some(
            f64::from(i32::from_be_bytes(*body.get(8 + name.len() + offset..)?.first_chunk()?))
                / 65_536.0,
        )
    };
    Some(format!("{:+.4}{:+09.4} {}", read_degrees(4)?, read_degrees(0)?, convert_bytes(name)))
}

/// A length of 1 announces one of 64 bits. Either includes the header.
fn parse_box_header(bytes: &mut &[u8]) -> Option<(u64, u64)> {
    let mut take_number = |len| bytes.split_off(..len).map(parse_big_endian);
    let (len, id) = (take_number(4)?, take_number(4)?);
    Some((id, if len == 1 { take_number(8)?.checked_sub(16)? } else { len.checked_sub(8)? }))
}

/// Returns 8-bit text with a character for each byte.
fn convert_bytes(bytes: &[u8]) -> String {
    bytes.iter().copied().map(char::from).collect()
}

/// Converts text that must be UTF-8, but that a tagger may have written in an 8-bit encoding.
fn convert_text(bytes: &[u8]) -> String {
    str::from_utf8(bytes).map_or_else(|_| convert_bytes(bytes), str::to_owned)
}

/// Takes a little-endian integer of `len` bytes.
fn take_integer(bytes: &mut &[u8], len: usize) -> Option<u64> {
    Some(bytes.split_off(..len)?.iter().rfold(0, |value, &byte| value << 8 | u64::from(byte)))
}

fn parse_big_endian(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

fn decode_utf16(bytes: &[u8]) -> String {
    UTF_16LE.decode_without_bom_handling(bytes).0.trim_end_matches('\0').to_owned()
}
