use std::io::Write;

use encoding_rs::{Encoding, IBM866, KOI8_R, UTF_8, WINDOWS_1251, WINDOWS_1252};

use super::*;
use crate::legacy_text::decode_names;

/// Two seconds of silence each, written by FFmpeg with the tags that the first test expects.
const SAMPLES: [&[u8]; 3] = [
    include_bytes!("../../../tests/samples/tagged.wma"),
    include_bytes!("../../../tests/samples/tagged.webm"),
    include_bytes!("../../../tests/samples/tagged.oga"),
];

fn parse_tags(content: &[u8]) -> Tags {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(content).unwrap();
    read_metadata(&file, Path::new("a"), AudioSearch::Whole).0.map(|tags| *tags).unwrap_or_default()
}

/// Returns an ID3v2.3 tag, and 3 s of 128 kbit/s frames. Each body starts with its encoding.
fn build_mp3(frames: &[(&str, &[u8])]) -> Vec<u8> {
    let encode_frame = |&(id, body): &(&str, &[u8])| {
        [id.as_bytes(), &(body.len() as u32).to_be_bytes(), &[0, 0], body].concat()
    };
    let tag: Vec<u8> = frames.iter().flat_map(encode_frame).collect();
    let len = [21, 14, 7, 0].map(|shift| (tag.len() >> shift) as u8 & 0x7f);
    let audio = [&[0xff, 0xfb, 0x94, 0][..], &[0; 380]].concat().repeat(125);
    [b"ID3\x03\0\0", &len[..], &tag, &audio].concat()
}

fn encode_frame(text: &str, encoding: &'static Encoding) -> Vec<u8> {
    [&[0], &*encoding.encode(text).0].concat()
}

#[test]
fn wma_webm_and_ogg_flac_are_read() {
    let [title, artist, album, date] =
        ["Облака", "Галич; Ким", "Песни", "25.06.1974"].map(String::from);
    let expected = Tags { title, artist, album, date, duration_s: 2 };
    for sample in SAMPLES {
        assert_eq!(parse_tags(sample), expected);
    }
}

#[test]
fn damaged_header_costs_at_most_the_tags() {
    for sample in SAMPLES {
        for offset in 4..sample.len().min(700) {
            let mut damaged = sample.to_vec();
            damaged[offset] ^= [0xff, 0x80, 0x01][offset % 3];
            assert!(parse_tags(&damaged).title.len() <= MAX_TAG_LEN);
            assert!(["", "Облака"].contains(&parse_tags(&sample[..offset]).title.as_str()));
        }
    }
}

#[test]
fn bad_frame_does_not_drop_the_others() {
    for (frame, date) in [
        (("TYER", &b"\x0025.06.1974"[..]), "25.06.1974"),
        (("TYER", b"\x001974-75"), "1974-75"),
        (("TALB", b"\x09no such encoding"), ""),
        (("COMM", b"\x01eng\xff\xfe\0\0\xff\xfe\0\xd8a"), ""),
    ] {
        let tags = parse_tags(&build_mp3(&[("TIT2", b"\0Cloud"), frame, ("TPE1", b"\0Galich")]));
        let [title, artist, date] = ["Cloud", "Galich", date].map(String::from);
        assert_eq!(tags, Tags { title, artist, date, duration_s: 3, ..Tags::default() });
    }
}

#[test]
fn every_artist_is_kept_once() {
    let content = build_mp3(&[("TPE1", b"\0One\0Two"), ("TPE2", b"\0Band"), ("TPE1", b"\0One")]);
    assert_eq!(parse_tags(&content).artist, "One; Two; Band");
}

#[test]
fn id3v1_only_fills_absent_fields() {
    let mut id3v1 = [0; 128];
    id3v1[..8].copy_from_slice(b"TAGShort");
    id3v1[33..38].copy_from_slice(&WINDOWS_1251.encode("Галич").0);
    let tags = parse_tags(&[&build_mp3(&[("TIT2", b"\0Short and long")])[..], &id3v1].concat());
    assert_eq!((tags.title.as_str(), tags.artist.as_str()), ("Short and long", "Галич"));
}

#[test]
fn legacy_encodings_are_detected_from_all_of_the_text() {
    let cyrillic =
        [WINDOWS_1251, KOI8_R, IBM866, UTF_8].map(|encoding| (encoding, "Пётр", "Вечерний эфир"));
    for (encoding, artist, title) in cyrillic.into_iter().chain([(WINDOWS_1252, "Müller", "Café")])
    {
        let [artist_frame, title_frame] = [artist, title].map(|text| encode_frame(text, encoding));
        let tags = parse_tags(&build_mp3(&[("TPE1", &artist_frame), ("TIT2", &title_frame)]));
        assert_eq!((tags.artist.as_str(), tags.title.as_str()), (artist, title));

        #[cfg(unix)]
        {
            use std::ffi::OsStr;
            use std::os::unix::ffi::OsStrExt;
            let legacy_path = format!("{title}/{artist}.mp3");
            let path = Path::new("Архив").join(OsStr::from_bytes(&encoding.encode(&legacy_path).0));
            assert_eq!(
                Vec::from_iter(decode_names(&path)).join("/"),
                format!("Архив/{legacy_path}")
            );
        }
    }
}

#[test]
fn short_cyrillic_title_is_decoded_by_its_letter_case() {
    for title in ["Я и ты", "Пётр", "Мы", "Ты и я", "Эхо", "Он и она"] {
        for encoding in [WINDOWS_1251, KOI8_R, IBM866, UTF_8] {
            let tags = parse_tags(&build_mp3(&[("TIT2", &encode_frame(title, encoding))]));
            assert_eq!(tags.title, title, "{}", encoding.name());
        }
    }
}

#[test]
fn wav_info_in_a_legacy_encoding_is_read() {
    let title = WINDOWS_1251.encode("Пётр\0").0;
    let list = [&b"LIST\x12\0\0\0INFOINAM\x05\0\0\0"[..], &title, b"\0"].concat();
    let content = [&b"RIFF\0\0\0\0WAVEdata\x01\0\0\0\0\0"[..], &list].concat();
    assert_eq!(parse_tags(&content).title, "Пётр");
}

#[test]
fn overlong_tag_ends_in_an_ellipsis() {
    let frame = encode_frame(&"слово ".repeat(200), UTF_8);
    let title = parse_tags(&build_mp3(&[("TIT2", &frame)])).title;
    assert!(title.starts_with("слово") && title.ends_with('…') && title.len() <= MAX_TAG_LEN);
}

#[test]
fn id3v2_3_year_and_day_are_one_date() {
    for (day, expected) in [(&b"\x000701"[..], "2027-01-07"), (b"\x004013", "2027")] {
        let frames = [("TYER", &b"\x002027"[..]), ("TDAT", day)];
        assert_eq!(parse_tags(&build_mp3(&frames)).date, expected);
    }
}

#[test]
fn id3v1_text_that_is_cut_inside_a_utf_8_letter_is_read() {
    for title in ["Интервью Сахарова в Горьком", "Вечерний разговор о Пражской весне"]
    {
        let mut id3v1 = [0; 128];
        id3v1[..33].copy_from_slice(&[b"TAG", &title.as_bytes()[..30]].concat());
        id3v1[33..43].copy_from_slice("Галич".as_bytes());
        let tags = parse_tags(&[&build_mp3(&[])[10..], &id3v1].concat());
        assert_eq!((tags.title.as_str(), tags.artist.as_str()), (&title[..29], "Галич"));
    }
}

fn needs_review(content: &[u8]) -> bool {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(content).unwrap();
    read_metadata(&file, Path::new("a.mp3"), AudioSearch::Whole)
        .1
        .iter()
        .any(Disclosure::needs_review)
}

fn build_wav(id: &[u8; 4], body: &[u8]) -> Vec<u8> {
    let audio =
        b"WAVEfmt \x10\0\0\0\x01\0\x01\0\x40\x1f\0\0\x40\x1f\0\0\x01\0\x08\0data\x02\0\0\0\0\0";
    let chunks = [&audio[..], id, &(body.len() as u32).to_le_bytes(), body].concat();
    [&b"RIFF"[..], &(chunks.len() as u32).to_le_bytes(), &chunks].concat()
}

#[test]
fn lyrics_and_embedded_objects_in_id3_need_a_review() {
    for (frame, expected) in [
        (("USLT", &b"\0eng\0Ivan's kitchen"[..]), true),
        (("SYLT", b"\0eng\x02\x01\0Ivan\0\0\0\0\0"), true),
        (("TXXX", b"\0LYRICS\0Ivan's kitchen"), true),
        (("GEOB", b"\0text/plain\0a.txt\0\0Ivan"), true),
        (("PRIV", b"XMP\0<x:xmpmeta>Ivan</x:xmpmeta>"), true),
        (("PRIV", b"PeakValue\0\x01\x02\0\0"), false),
        (("TIT2", b"\0Lyrics"), false),
    ] {
        let mp3 = build_mp3(&[frame]);
        assert_eq!(needs_review(&mp3), expected, "{frame:?} in MP3");
        let tag = &mp3[..10 + usize::from(mp3[9])];
        assert_eq!(needs_review(&build_wav(b"id3 ", tag)), expected, "{frame:?} in WAV");
    }
}

#[test]
fn xmp_and_lyrics_outside_the_tags_need_a_review() {
    let xmp = b"<x:xmpmeta/>";
    for (id, expected) in [(b"_PMX", true), (b"iXML", true), (b"JUNK", false)] {
        assert_eq!(needs_review(&build_wav(id, xmp)), expected);
    }
    let mp4 = include_bytes!("../../../tests/samples/disclosures/clean.m4a");
    let aiff = b"FORM\0\0\0\x48AIFFCOMM\0\0\0\x12\0\x01\0\0\0\x02\0\x08\x40\x0b\xfa\0\0\0\0\0\0\0\
        SSND\0\0\0\x0a\0\0\0\0\0\0\0\0\0\0";
    let lyrics = b"LYRICSBEGINLYR00004Ivan000023LYRICS200TAG";
    for (content, trailer) in [
        (&mp4[..], [&b"\0\0\0\x24uuid"[..], &[0xbe; 16], xmp].concat()),
        (aiff, [&b"APPL\0\0\0\x10XMP "[..], xmp].concat()),
        (&build_mp3(&[("TIT2", b"\0Cloud")]), [&lyrics[..], &[0; 125]].concat()),
    ] {
        assert!(!needs_review(content), "{trailer:?}");
        assert!(needs_review(&[content, &trailer].concat()), "{trailer:?}");
    }
}

/// Returns the disclosures of `content` other than its encoder.
fn list_flags(content: &[u8]) -> Vec<(DisclosureKind, String)> {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(content).unwrap();
    let disclosures = read_metadata(&file, Path::new("a.mp3"), AudioSearch::Whole).1.into_iter();
    let flags = disclosures.filter(|disclosure| disclosure.kind != DisclosureKind::Encoder);
    flags.map(|Disclosure { kind, text, .. }| (kind, text)).collect()
}

#[track_caller]
fn check_flag(content: &[u8], kind: DisclosureKind, text: &str) {
    assert_eq!(list_flags(content), [(kind, text.into())]);
}

fn build_ape_tag(key: &str, value: &str) -> Vec<u8> {
    let value_len = (value.len() as u64).to_le_bytes();
    let item = [&value_len, key.as_bytes(), b"\0", value.as_bytes()].concat();
    let len = (item.len() as u32 + 32).to_le_bytes();
    [&item[..], b"APETAGEX\xd0\x07\0\0", &len, &[1], &[0; 15]].concat()
}

fn build_id3v1(artist: &[u8]) -> Vec<u8> {
    let mut tag = [b"TAG", &[0; 30][..], &artist[..artist.len().min(30)]].concat();
    tag.resize(128, 0);
    tag
}

#[test]
fn bad_frame_hides_no_picture_or_comment() {
    let (date, picture) =
        (("TYER", &b"\x0009.01.1987"[..]), ("APIC", &b"\0image/png\0\x03\0\x89PNG"[..]));
    check_flag(&build_mp3(&[date, picture]), DisclosureKind::Picture, "");
    let convert_to_wav = |mp3: Vec<u8>| build_wav(b"id3 ", &mp3[..10 + usize::from(mp3[9])]);
    let wav = convert_to_wav(build_mp3(&[date, ("COMM", b"\0eng\0Ivan")]));
    check_flag(&wav, DisclosureKind::Comment, "Ivan");
    assert!(!needs_review(&build_mp3(&[date])));

    let object = ("PRIV", &b"XMP\0<x:xmpmeta>Ivan</x:xmpmeta>"[..]);
    let mp3 = build_mp3(&[("TALB", b"\x09no such encoding"), object]);
    assert!(needs_review(&mp3) && needs_review(&convert_to_wav(mp3)));
}

#[test]
fn copyright_composer_and_ape_location_are_flagged() {
    for id in ["TCOP", "TCOM"] {
        check_flag(&build_mp3(&[(id, b"\0Ivan")]), DisclosureKind::Owner, "Ivan");
    }
    let append_item =
        |key| [build_mp3(&[("TIT2", b"\0Cloud")]), build_ape_tag(key, "Minsk")].concat();
    check_flag(&append_item("Record Location"), DisclosureKind::Location, "Minsk");
    assert_eq!(list_flags(&append_item("MP3GAIN_MINMAX")), []);
}

#[test]
fn artist_in_a_second_tag_is_flagged_unless_it_is_the_shown_one() {
    let artist = "Вечерний разговор о Пражской весне";
    let mp3 = build_mp3(&[("TPE1", &encode_frame(artist, WINDOWS_1251))]);
    for name in ["Ivan Petrov", "Иван Петров"] {
        for tag in [build_ape_tag("Artist", name), build_id3v1(&WINDOWS_1251.encode(name).0)] {
            check_flag(&[&mp3[..], &tag].concat(), DisclosureKind::Owner, name);
        }
    }
    let copies = [WINDOWS_1251, KOI8_R, IBM866, UTF_8]
        .map(|encoding| build_id3v1(&encoding.encode(artist).0));
    for tag in copies.into_iter().chain([build_id3v1(b"???? ??"), build_ape_tag("Artist", artist)])
    {
        assert_eq!(list_flags(&[&mp3[..], &tag].concat()), []);
    }
    for sample in SAMPLES {
        assert_eq!(list_flags(sample), []);
    }
}

#[test]
fn joined_recording_with_its_own_tags_is_unchecked() {
    let mp3 = include_bytes!("../../../tests/samples/disclosures/clean.mp3");
    check_flag(&[&mp3[..], &build_mp3(&[])].concat(), DisclosureKind::Unchecked, "ID3");
    let opus = include_bytes!("../../../tests/samples/disclosures/full.opus");
    check_flag(&[SAMPLES[2], opus].concat(), DisclosureKind::Unchecked, "Ogg");
}

#[test]
fn mpeg_frames_in_another_format_do_not_make_it_checked() {
    let frames = &build_mp3(&[])[10..];
    for (signature, name) in [(&b"RF64"[..], "RF64"), (b"caff\0", "CAF"), (b"#!AMR\n", "")] {
        check_flag(&[signature, frames].concat(), DisclosureKind::Unchecked, name);
    }
    assert_eq!(list_flags(frames), []);
}

#[test]
fn typed_date_does_not_drop_the_other_tags_of_wav() {
    let mp3 = build_mp3(&[("TYER", b"\x0009.01.1987"), ("TIT2", b"\0Cloud")]);
    assert_eq!(parse_tags(&build_wav(b"id3 ", &mp3[..10 + usize::from(mp3[9])])).title, "Cloud");
}

#[test]
fn unicode_tag_is_decoded_again_only_if_a_converter_has_misread_it() {
    let titles = ["«Svoboda»", "Öö", "naïve", "£5"].map(|title| (title, title));
    for (title, expected) in titles.into_iter().chain([("Ãàëè÷", "Галич"), ("CafÃ©", "Café")])
    {
        let utf_16 = Vec::from_iter(title.encode_utf16().flat_map(u16::to_le_bytes));
        for frame in [[b"\x03", title.as_bytes()].concat(), [b"\x01\xff\xfe", &utf_16[..]].concat()]
        {
            assert_eq!(parse_tags(&build_mp3(&[("TIT2", &frame)])).title, expected);
        }
    }
}

const CLEAN_MP3: &[u8] = include_bytes!("../../../tests/samples/disclosures/clean.mp3");

#[test]
fn id3_tag_that_is_not_read_whole_needs_a_review() {
    let comment = ("COMM", &b"\0eng\0Ivan"[..]);
    let subtitle = encode_frame(&"subtitle ".repeat(33), UTF_8);
    let mut plain_sizes = build_mp3(&[("TIT3", &subtitle), comment]);
    plain_sizes[3] = 4;
    let mut short_size = build_mp3(&[("TIT2", b"\0News"), comment]);
    short_size[9] -= 1;
    let behind_padding = build_mp3(&[("\0\0\0\0", b""), comment]);
    assert_eq!([plain_sizes, short_size, behind_padding].map(|mp3| needs_review(&mp3)), [true; 3]);
}

#[test]
fn picture_or_comment_in_a_chapter_needs_a_review() {
    for (frame, expected) in [
        (("TIT2", &b"\0Part 1"[..]), false),
        (("COMM", b"\0eng\0Ivan"), true),
        (("APIC", b"\0image/png\0\x03\0\x89PNG"), true),
    ] {
        let chapter =
            [&b"ch0\0"[..], &[0; 16], &build_mp3(&[frame])[10..20 + frame.1.len()]].concat();
        let mp3 = build_mp3(&[("CTOC", b"toc\0\x03\x01ch0\0"), ("CHAP", &chapter)]);
        assert_eq!(needs_review(&mp3), expected, "{frame:?}");
    }
}

#[test]
fn text_in_a_legacy_encoding_is_not_dropped() {
    let name = WINDOWS_1251.encode("Иван Петров").0;
    let flac = include_bytes!("../../../tests/samples/disclosures/full.flac");
    let block = b"\x84\0\0\x1e\0\0\0\0\x01\0\0\0\x12\0\0\0ARTIST=";
    check_flag(&[&flac[..42], block, &name].concat(), DisclosureKind::Owner, "Иван Петров");

    let list = [&b"LIST\x18\0\0\0INFOICMT\x0c\0\0\0"[..], &name, b"\0"].concat();
    check_flag(
        &[build_wav(b"LIST", b"INFO"), list].concat(),
        DisclosureKind::Comment,
        "Иван Петров",
    );

    let mut webm = SAMPLES[1].to_vec();
    let index = webm.windows(12).position(|window| window == "Облака".as_bytes()).unwrap();
    webm[index..index + 12].copy_from_slice(&[&name[..], b" "].concat());
    assert_eq!(parse_tags(&webm).title, "Иван Петров");
}

#[test]
fn id3v1_name_is_flagged_in_every_format_and_letter_case() {
    for content in SAMPLES.into_iter().chain([&build_mp3(&[("TPE1", b"\0Radio")])[..]]) {
        for name in ["Ivan Petrov", "ИВАН ПЕТРОВ"] {
            assert!(needs_review(&[content, &build_id3v1(&IBM866.encode(name).0)].concat()));
        }
        let mut copy = build_id3v1(&WINDOWS_1251.encode(&parse_tags(content).artist).0);
        copy[126] = b'A';
        assert_eq!(list_flags(&[content, &copy].concat()), []);
    }
}

#[test]
fn third_joined_part_is_unchecked() {
    let mp3 = build_mp3(&[]);
    check_flag(&[CLEAN_MP3, &mp3[10..], &mp3].concat(), DisclosureKind::Unchecked, "ID3");
    let opus = include_bytes!("../../../tests/samples/disclosures/full.opus");
    check_flag(&[SAMPLES[2], opus, SAMPLES[2]].concat(), DisclosureKind::Unchecked, "Ogg");
}

#[test]
fn tag_of_a_joined_part_is_unchecked_without_a_xing_header() {
    let (mp3, id3v1) = (build_mp3(&[]), build_id3v1(b"Ivan Petrov"));
    let tagged = build_mp3(&[("COMM", b"\0eng\0Ivan Petrov")]);
    let (header, frames) = mp3.split_at(10);
    for parts in [
        [header, frames, &tagged],
        [frames, &tagged, frames],
        [frames, &id3v1, frames],
        [&[header, &[0; 100]].concat(), frames, &tagged],
    ] {
        check_flag(&parts.concat(), DisclosureKind::Unchecked, "ID3");
    }
    // The file is read in blocks of 64 KiB.
    for len in (64 << 10) - 140..(64 << 10) + 2 {
        let first_part = &frames.repeat(2)[..len];
        check_flag(&[first_part, &id3v1, frames].concat(), DisclosureKind::Unchecked, "ID3");
    }
    assert_eq!(list_flags(&[frames, b"TAG", &[0xff; 200], frames].concat()), []);
    assert_eq!(list_flags(&[header, frames, frames, &build_id3v1(b"Radio")].concat()), []);
}

#[test]
fn header_of_an_ape_tag_is_not_read_as_id3v1() {
    // The `TAG` of the header's `APETAGEX` lies 128 bytes before the end.
    let title = "t".repeat(53);
    let item = [&[53, 0, 0, 0, 0, 0, 0, 0], &b"Title\0"[..], title.as_bytes()].concat();
    let [header, footer] = [0xa0, 0x80].map(|flags| {
        [&b"APETAGEX\xd0\x07\0\0"[..], &[99, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, flags], &[0; 8]].concat()
    });
    let content = [build_mp3(&[]), header, item, footer].concat();
    for content in [&content[..], &content[10..]] {
        let expected = Tags { title: title.clone(), duration_s: 3, ..Tags::default() };
        assert_eq!((parse_tags(content), list_flags(content)), (expected, Vec::new()));
    }
}

#[test]
fn lossy_id3v1_copy_of_the_artist_is_not_flagged() {
    for (artist, copy) in
        [("Сергей Довлатов", &b"!5@359 \x14>2;0B>2"[..]), ("Dvořák", b"Dvor\xe1k")]
    {
        let mp3 = build_mp3(&[("TPE1", &[b"\x03", artist.as_bytes()].concat())]);
        assert_eq!(list_flags(&[mp3, build_id3v1(copy)].concat()), []);
    }
}

#[test]
fn user_defined_album_artist_is_shown() {
    let mp3 = build_mp3(&[("TPE1", b"\0One"), ("TXXX", b"\0ALBUM ARTIST\0Band")]);
    assert_eq!(parse_tags(&mp3).artist, "One; Band");
    assert_eq!(list_flags(&mp3), []);
}

#[test]
fn converted_title_of_short_russian_words_is_decoded() {
    for title in ["Ты и я", "Он и мы, ч. 2", "Да", "«Да»", "«Я»", "«Он и я»", "Том\u{a0}5"]
    {
        let text = String::from_iter(WINDOWS_1251.encode(title).0.iter().copied().map(char::from));
        let frame = [b"\x03", text.as_bytes()].concat();
        assert_eq!(parse_tags(&build_mp3(&[("TIT2", &frame)])).title, title);
    }
}

#[test]
fn quotation_marks_and_no_break_spaces_of_a_unicode_title_are_no_russian_letters() {
    for title in ["§\u{a0}5 Gesetz", "©\u{a0}1974", "5\u{a0}£", "«Öö»", "«\u{a0}Été à Paris\u{a0}»"]
    {
        let frame = [b"\x03", title.as_bytes()].concat();
        assert_eq!(parse_tags(&build_mp3(&[("TIT2", &frame)])).title, title);
    }
}

#[test]
fn id3v1_title_that_is_cut_at_any_byte_of_utf_8_is_not_flagged() {
    let mut flagged = Vec::new();
    for word in ["é", "à Paris", "Рах и хор", "— 2", "日本", "🎙", "é и é"] {
        for prefix_len in 18..30 {
            let title =
                format!("{}{word} talk of the evening", &"Interview ".repeat(3)[..prefix_len]);
            let mut id3v1 = build_id3v1(b"");
            id3v1[3..33].copy_from_slice(&title.as_bytes()[..30]);
            let mp3 = build_mp3(&[("TIT2", &[b"\x03", title.as_bytes()].concat())]);
            let untagged = build_mp3(&[]);
            for (index, audio) in [&mp3[..], &untagged, &untagged[10..]].into_iter().enumerate() {
                let flags = list_flags(&[audio, &id3v1].concat());
                flagged.extend(flags.into_iter().map(|(_, text)| (index, title.clone(), text)));
            }
        }
    }
    assert_eq!(flagged, []);
}

#[test]
fn tag_with_too_many_frames_is_unchecked() {
    let bodies = Vec::from_iter((0..16_000).map(|index| format!("\0replaygain {index}\0a")));
    let frames = Vec::from_iter(bodies.iter().map(|body| ("TXXX", body.as_bytes())));
    check_flag(&build_mp3(&frames), DisclosureKind::Unchecked, "ID3");
}

#[cfg(target_os = "linux")]
#[test]
fn aac_file_is_read_a_bounded_number_of_times() {
    let get_read_bytes = || -> usize {
        let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    // ADTS frames of 400 bytes, each with 1,024 samples at 48 kHz.
    let content =
        [&[0xff, 0xf1, 0x4c, 0x80, 0x32, 0x1f, 0xfc][..], &[1; 393]].concat().repeat(9375);
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(&content).unwrap();
    let start_bytes = get_read_bytes();
    let tags = read_metadata(&file, Path::new("a.aac"), AudioSearch::Whole).0.unwrap();
    let read_bytes = get_read_bytes() - start_bytes;
    assert_eq!(tags.duration_s, 200);
    assert!(read_bytes < 4 * content.len(), "{read_bytes} bytes read of {}", content.len());
}

/// Returns mono MPEG-1 frames of 24 ms each. `rate_index` selects their bit rate.
fn build_frames(rate_index: u8, frame_len: usize, frame_count: usize) -> Vec<u8> {
    [&[0xff, 0xfb, rate_index << 4 | 4, 0xc0][..], &vec![0; frame_len - 4]]
        .concat()
        .repeat(frame_count)
}

#[test]
fn duration_of_mpeg_audio_is_that_of_all_its_frames() {
    let audio = [build_frames(14, 960, 250), build_frames(1, 96, 4750)].concat();
    let build_header = |offset: usize, fields: &[&[u8]]| {
        let (mut frame, fields) = (build_frames(9, 384, 1), fields.concat());
        frame[offset..offset + fields.len()].copy_from_slice(&fields);
        frame
    };
    let (count, len) = (5000u32.to_be_bytes(), (384 + audio.len() as u32).to_be_bytes());
    let vbri = build_header(36, &[b"VBRI\0\x01\0\0\0\0", &len, &count]);
    let xing = build_header(21, &[b"Xing\0\0\0\x03", &count, &len]);
    let tag = b"ID3\x03\0\0\0\0\0\0";
    let cases: [(&str, &[&[u8]], u32); 6] = [
        ("VBRI", &[tag, &vbri, &audio], 120),
        ("Xing", &[tag, &xing, &audio], 120),
        ("no header", &[tag, &audio], 120),
        ("no tag", &[&audio], 120),
        ("joined", &[tag, &xing, &audio, tag, &xing, &audio], 240),
        ("cut", &[tag, &xing, &audio[..960 * 250]], 6),
    ];
    let found = cases.map(|(name, parts, _)| (name, parse_tags(&parts.concat()).duration_s));
    assert_eq!(found, cases.map(|(name, _, expected)| (name, expected)));
}

/// FFmpeg wrote 8 s into each. The chain is two such files, and the stream starts at 3,000 s.
#[test]
fn duration_with_an_unusual_header_is_true_or_absent() {
    let cases = [("chain.opus", 0), ("stream.opus", 8), ("fragments.m4a", 0), ("variable.aac", 8)];
    let found = cases.map(|(name, _)| {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/durations").join(name);
        let tags = read_metadata(&File::open(&path).unwrap(), &path, AudioSearch::Whole).0;
        (name, tags.map_or(0, |tags| tags.duration_s))
    });
    assert_eq!(found, cases);
}

#[test]
fn timeline_has_the_start_of_a_capture_and_the_duration_of_flac_from_a_pipe() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/durations");
    let stream = read_timeline(&directory.join("stream.opus")).unwrap();
    assert_eq!((stream.start_s.round(), stream.duration_s.round()), (3000.0, 8.0));
    assert!(!stream.is_chained && read_timeline(&directory.join("chain.opus")).unwrap().is_chained);

    let mut bytes = std::fs::read(directory.join("whole.flac")).unwrap();
    bytes[22..26].fill(0);
    assert_eq!(parse_tags(&bytes).duration_s, 4);
}

/// FFmpeg wrote 4 s into each. The MP4 file has its index before its audio.
#[test]
fn truncated_file_shows_no_duration() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/durations");
    let extensions = ["flac", "wav", "aiff", "wv", "wma", "webm", "m4a"];
    let found = extensions.map(|extension| {
        let content = std::fs::read(directory.join("whole").with_extension(extension)).unwrap();
        let with_id3v1 = [content.clone(), build_id3v1(b"Galich")].concat();
        let variants = [&content[..], &with_id3v1, &content[..content.len() * 3 / 4]];
        (extension, variants.map(|variant| parse_tags(variant).duration_s))
    });
    assert_eq!(found, extensions.map(|extension| (extension, [4, 4, 0])));
}

#[test]
fn text_under_any_key_is_flagged_unless_it_is_shown_or_harmless() {
    let title = ("TIT2", &b"\0Interview"[..]);
    let chapter = [&b"ch0\0"[..], &[0; 16], b"TIT2\0\0\0\x07\0\0\0Ivanov"].concat();
    for frame in [
        ("TPUB", &b"\0Ivanov"[..]),
        ("TSOP", b"\0Ivanov"),
        ("TXXX", b"\0Phone\0+7 916 123 45 67"),
        ("WOAR", b"http://ivanov.example"),
        ("WXXX", b"\0\0http://ivanov.example"),
        ("IPLS", b"\0mix\0Ivanov\0"),
        ("POPM", b"ivanov@example.org\0\x01\0\0\0\0"),
        ("UFID", b"owner\0Ivanov"),
        ("XYZ1", b"Ivanov"),
        ("TCON", b"\0Ivanov"),
        ("TPE3", "\x03Mar\u{fffd}a Sokolova".as_bytes()),
        ("COMM", b"\0engIvanov\0"),
        ("TXXX", b"\0Ivan Ivanov\x001"),
        ("CHAP", &chapter),
    ] {
        let mp3 = build_mp3(&[title, frame]);
        let wav = build_wav(b"id3 ", &mp3[..10 + usize::from(mp3[9])]);
        assert_eq!([mp3, wav].map(|content| needs_review(&content)), [true; 2], "{frame:?}");
    }
    let harmless = [
        title,
        ("TSOT", b"\0interview"),
        ("TRCK", b"\x003/12"),
        ("TCON", b"\0Speech"),
        ("TXXX", b"\0replaygain_track_gain\0-3.2 dB"),
        ("POPM", b"Windows Media Player 9 Series\0\x01\0\0\0\0"),
    ];
    assert_eq!(list_flags(&build_mp3(&harmless)), []);
    check_flag(&build_wav(b"cart", b"Ivanov"), DisclosureKind::Unchecked, "cart");
    check_flag(&build_wav(b"LIST", b"adtl"), DisclosureKind::Unchecked, "LIST adtl");
    let with_ape_tag = [build_mp3(&[title]), build_ape_tag("Phone", "5551234")].concat();
    check_flag(&with_ape_tag, DisclosureKind::Comment, "5551234");
}

#[test]
fn joined_part_is_unchecked_wherever_it_is() {
    let tagged = build_mp3(&[("COMM", b"\0eng\0Ivan Petrov")]);
    let mut first = build_frames(9, 384, 100);
    let len = (first.len() + tagged.len()) as u32;
    first[21..37].copy_from_slice(&[&b"Xing\0\0\0\x03\0\0\0\xe1"[..], &len.to_be_bytes()].concat());
    check_flag(&[first, tagged].concat(), DisclosureKind::Unchecked, "ID3");

    // The pages before and after the second stream hide it from the start, the middle and the end.
    let last_index = SAMPLES[2].windows(4).rposition(|window| window == b"OggS").unwrap();
    let page = &SAMPLES[2][last_index..];
    let opus = include_bytes!("../../../tests/samples/disclosures/full.opus");
    let chain = [SAMPLES[2], &page.repeat(100), opus, &page.repeat(2000)].concat();
    check_flag(&chain, DisclosureKind::Unchecked, "Ogg");
}
