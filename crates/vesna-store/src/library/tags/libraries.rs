//! The formats that lofty and Symphonia read.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};

use lofty::config::{ParseOptions, ParsingMode};
use lofty::file::{AudioFile, TaggedFile, TaggedFileExt};
use lofty::id3::v2::{Frame, FrameList, Id3v2Tag};
use lofty::probe::Probe;
use lofty::tag::{ItemKey, TagItem, TagType};
use symphonia::core::io::MediaSourceStream;
use symphonia::core::meta::{MetadataRevision, RawValue, Tag};

use super::disclosure_kind::describe_picture;
use super::harmless::is_generic_text;
use super::{DisclosureKind, Field, OTHER_TEXT, RawTags, TagSet, UNCHECKED, containers};

/// The most seeks that parsing one file may make, which take about a millisecond from the page
/// cache. The parser would otherwise search all of a damaged file for audio frames, at 100 MB/s.
const MAX_SEEK_COUNT: u64 = 1024;

/// The longest gap between an ID3 tag and the audio with which the tag is still checked.
const MAX_PADDING_LEN: usize = 64 << 10;

/// Players put volume levels and GUIDs into private ID3 frames. A longer one may hold text, as XMP.
const MAX_IGNORED_PRIVATE_LEN: usize = 16;

/// Reads MP3 or Ogg. Unlike lofty, Symphonia skips a damaged frame and keeps a date as it is typed.
/// It replaces the bytes 0x80 to 0x9f of 8-bit text, though, which are letters in some encodings.
pub(super) fn read_with_symphonia(file: &File) -> Option<RawTags> {
    let mut file = file.try_clone().ok()?;
    file.rewind().ok()?;
    let stream = MediaSourceStream::new(Box::new(file), Default::default());
    let mut reader = symphonia::default::get_probe()
        .probe(&Default::default(), stream, Default::default(), Default::default())
        .ok()?;
    let info = reader.media_info();
    let duration_s = info.time_base.zip(info.duration).map_or(0.0, |(base, duration)| {
        duration.get() as f64 * f64::from(base.numer.get()) / f64::from(base.denom.get())
    });
    let mut metadata = reader.metadata();
    let mut revisions: Vec<MetadataRevision> = std::iter::from_fn(|| metadata.pop()).collect();
    revisions.extend(metadata.current().cloned());
    let convert_revision = |revision: &MetadataRevision| {
        let track_tags = revision.per_track.iter().flat_map(|track| &track.metadata.tags);
        let track_pictures = revision.per_track.iter().flat_map(|track| &track.metadata.visuals);
        let pictures = (revision.media.visuals.iter().chain(track_pictures))
            .map(|visual| describe_picture(&visual.data, &format!("{:?}", visual.tags)));
        let tags = revision.media.tags.iter().chain(track_tags).flat_map(convert_symphonia_tag);
        tags.chain(pictures).collect()
    };
    Some(RawTags { sets: revisions.iter().map(convert_revision).collect(), duration_s })
}

fn convert_symphonia_tag(tag: &Tag) -> TagSet {
    // The frame for fields that ID3 does not define has the field's name as its description.
    let description =
        tag.raw.sub_fields.iter().flatten().next().filter(|_| tag.raw.key.starts_with("TXX"));
    let field = match description {
        Some(name) => get_user_field(&name.value.to_string()),
        None => Field::from_key(&tag.raw.key),
    };
    let Some(field) = field else { return Vec::new() };
    match &tag.raw.value {
        _ if field == UNCHECKED => vec![(field, tag.raw.key.clone())],
        RawValue::StringList(texts) => texts.iter().map(|text| (field, text.clone())).collect(),
        RawValue::Binary(_) => Vec::new(),
        RawValue::String(text) => vec![(field, text.to_string())],
        _ if field == OTHER_TEXT => Vec::new(),
        value => vec![(field, value.to_string())],
    }
}

/// Of the user-defined fields of ID3, searchers are shown only the album's artist.
fn get_user_field(name: &str) -> Option<Field> {
    Field::from_key(name).and_then(|field| match field {
        Field::Artist if name.to_ascii_uppercase().starts_with("ALBUM") => Some(field),
        Field::Artist => Some(Field::Other(DisclosureKind::Owner)),
        Field::Title | Field::Album => Some(OTHER_TEXT),
        Field::Date | Field::DayAndMonth => None,
        field => Some(field),
    })
}

/// Reads any other common format. The duration of raw AAC is left to
/// [`containers::read_duration`].
pub(super) fn read_with_lofty(file: &File, is_aac: bool) -> Option<RawTags> {
    if containers::has_too_many_id3_frames(file) {
        return None;
    }
    let parse = |with_duration| {
        let options = ParseOptions::new().read_cover_art(false).read_properties(with_duration);
        parse_audio(file, options)
    };
    // In this order, a file without audio frames is searched for them only once.
    let without_duration = parse(false)?;
    let audio = if is_aac { without_duration } else { parse(true).unwrap_or(without_duration) };
    let sets = (audio.primary_tag().into_iter().chain(audio.tags()))
        .map(|tag| tag.items().filter_map(convert_lofty_item).collect());
    Some(RawTags { sets: sets.collect(), duration_s: audio.properties().duration().as_secs_f64() })
}

fn convert_lofty_item(item: &TagItem) -> Option<(Field, String)> {
    let field = match item.key() {
        ItemKey::TrackTitle => Field::Title,
        ItemKey::TrackArtist | ItemKey::AlbumArtist => Field::Artist,
        ItemKey::AlbumTitle => Field::Album,
        ItemKey::RecordingDate | ItemKey::Year => Field::Date,
        ItemKey::Comment | ItemKey::Description | ItemKey::Lyrics | ItemKey::UnsyncLyrics => {
            Field::Disclosure(DisclosureKind::Comment)
        }
        ItemKey::EncodedBy
        | ItemKey::FileOwner
        | ItemKey::Engineer
        | ItemKey::CopyrightMessage
        | ItemKey::Composer => Field::Disclosure(DisclosureKind::Owner),
        ItemKey::EncoderSoftware | ItemKey::EncoderSettings => {
            Field::Disclosure(DisclosureKind::Encoder)
        }
        _ => return None,
    };
    Some((field, item.value().text()?.to_owned()))
}

/// Returns one value for each embedded picture, and the frames of ID3 that lofty has no name for.
/// Symphonia reads no chapter's frames, and none from AAC, WAV or AIFF.
pub(super) fn read_skipped_fields(file: &File) -> Option<RawTags> {
    if containers::has_too_many_id3_frames(file) {
        return None;
    }
    let options = ParseOptions::new().read_properties(false).max_junk_bytes(MAX_PADDING_LEN);
    let mut audio = parse_audio(file, options)?;
    let pictures = audio.tags().iter().flat_map(|tag| tag.pictures());
    let mut set: TagSet = pictures
        .map(|picture| describe_picture(picture.data(), picture.description().unwrap_or_default()))
        .collect();
    let frames = audio.remove(TagType::Id3v2).into_iter().flat_map(Id3v2Tag::from);
    set.extend(frames.flat_map(convert_lofty_frame));
    Some(RawTags { sets: vec![set], duration_s: 0.0 })
}

fn convert_lofty_frame(frame: Frame<'_>) -> TagSet {
    let field = Field::from_key(frame.id_str());
    let convert_children = |children: FrameList<'_>| {
        let values = children.into_iter().flat_map(|child| match child {
            Frame::Text(text) => vec![(OTHER_TEXT, text.value.into())],
            child => convert_lofty_frame(child),
        });
        values.collect()
    };
    let text = match frame {
        Frame::Chapter(chapter) => return convert_children(chapter.children),
        Frame::TableOfContents(table) => return convert_children(table.children),
        Frame::UserText(text) => {
            let Some(field) = get_user_field(&text.description) else { return Vec::new() };
            // If an unknown field's value says nothing, its description may.
            let is_empty = field == OTHER_TEXT && is_generic_text(&text.content);
            let is_phrase = is_empty && text.description.contains(' ');
            return vec![(field, if is_phrase { text.description } else { text.content }.into())];
        }
        Frame::Comment(comment) => return vec![(OTHER_TEXT, comment.description.into())],
        Frame::Private(frame) if frame.private_data.len() > MAX_IGNORED_PRIVATE_LEN => {
            return vec![(UNCHECKED, format!("PRIV {}", frame.owner))];
        }
        // A player signs a rating with its own name, or with its user's address.
        Frame::Popularimeter(rating) if rating.email.contains('@') => rating.email.into(),
        Frame::Private(_) | Frame::Popularimeter(_) | Frame::Timestamp(_) => return Vec::new(),
        _ if field != Some(UNCHECKED) && !matches!(field, Some(Field::Other(_))) => {
            return Vec::new();
        }
        Frame::Text(text) => text.value.into(),
        Frame::Url(link) => link.url().into(),
        Frame::UserUrl(link) => link.content.into(),
        Frame::KeyValue(list) => {
            Vec::from_iter(list.key_value_pairs.iter().map(|pair| &*pair.1)).join("; ")
        }
        frame => return vec![(UNCHECKED, frame.id_str().into())],
    };
    Vec::from_iter(field.zip(Some(text)))
}

fn parse_audio(mut file: &File, options: ParseOptions) -> Option<TaggedFile> {
    file.rewind().ok()?;
    let mut file = SeekLimitedFile { file, remaining_seek_count: MAX_SEEK_COUNT };
    // Only the relaxed mode skips a date that is not in ISO format.
    let audio = [ParsingMode::BestAttempt, ParsingMode::Relaxed].into_iter().find_map(|mode| {
        file.rewind().ok()?;
        let probe = Probe::new(BufReader::new(&mut file)).options({ options }.parsing_mode(mode));
        probe.guess_file_type().ok()?.read().ok()
    })?;
    // The parser ignores some errors, and then returns a wrong duration.
    (file.remaining_seek_count > 0).then_some(audio)
}

struct SeekLimitedFile<'a> {
    file: &'a File,
    remaining_seek_count: u64,
}

impl Read for SeekLimitedFile<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer)
    }
}

impl Seek for SeekLimitedFile<'_> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        // lofty concludes from this error that the file has no ID3v1 tag.
        if position == SeekFrom::End(-128) && containers::has_ape_header_at_id3v1(self.file) {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        self.remaining_seek_count =
            self.remaining_seek_count.checked_sub(1).ok_or(io::ErrorKind::QuotaExceeded)?;
        self.file.seek(position)
    }
}
