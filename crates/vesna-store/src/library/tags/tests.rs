use std::io::Write;

use encoding_rs::{IBM866, KOI8_R, UTF_8, WINDOWS_1251, WINDOWS_1252};

use super::*;

/// Two seconds of silence each, written by FFmpeg with the tags that the first test expects.
const SAMPLES: [&[u8]; 3] = [
    include_bytes!("../../../tests/samples/tagged.wma"),
    include_bytes!("../../../tests/samples/tagged.webm"),
    include_bytes!("../../../tests/samples/tagged.oga"),
];

fn parse_tags(content: &[u8]) -> Tags {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(content).unwrap();
    read_tags(&file, Path::new("a")).map(|tags| *tags).unwrap_or_default()
}

/// Returns an ID3v2.3 tag, and 3 s of 128 kbit/s frames. Each body starts with its encoding.
fn build_mp3(frames: &[(&str, &[u8])]) -> Vec<u8> {
    let encode_frame = |&(id, body): &(&str, &[u8])| {
        [id.as_bytes(), &(body.len() as u32).to_be_bytes(), &[0, 0], body].concat()
    };
    let tag: Vec<u8> = frames.iter().flat_map(encode_frame).collect();
    let len = [(tag.len() >> 7) as u8, tag.len() as u8 & 0x7f];
    let audio = [&[0xff, 0xfb, 0x94, 0][..], &[0; 380]].concat().repeat(125);
    [b"ID3\x03\0\0\0\0", &len[..], &tag, &audio].concat()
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
    let cyrillic = [WINDOWS_1251, KOI8_R, IBM866, UTF_8].map(|it| (it, "Пётр", "Вечерний эфир"));
    for (encoding, artist, title) in cyrillic.into_iter().chain([(WINDOWS_1252, "Müller", "Café")])
    {
        let [artist_frame, title_frame] = [artist, title].map(|text| encode_frame(text, encoding));
        let tags = parse_tags(&build_mp3(&[("TPE1", &artist_frame), ("TIT2", &title_frame)]));
        assert_eq!((tags.artist.as_str(), tags.title.as_str()), (artist, title));

        #[cfg(unix)]
        {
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
