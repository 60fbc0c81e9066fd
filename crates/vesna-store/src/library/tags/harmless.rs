//! The metadata that is known to say nothing about a person or a place. All other metadata is
//! flagged, since a tagger can write any text under any key.

/// Numbers, measurements of the audio, and values from short public lists.
const KEYS: &[&str] = &[
    // ID3. The frames inside a chapter are checked one by one.
    "CHAP",
    "CTOC",
    "TRCK",
    "TRK",
    "TPOS",
    "TPA",
    "TLEN",
    "TLE",
    "TBPM",
    "TBP",
    "TLAN",
    "TLA",
    "TKEY",
    "TKE",
    "TMED",
    "TMT",
    "TFLT",
    "TFT",
    "TSIZ",
    "TSI",
    "TDLY",
    "TCMP",
    "TCP",
    "TIME",
    "TIM",
    "TORY",
    "TOR",
    "TDOR",
    "TDRL",
    "TDEN",
    "TDTG",
    "TSRC",
    "TRC",
    "PCNT",
    "CNT",
    "RVA2",
    "RVAD",
    "RVA",
    "RGAD",
    "EQU2",
    "EQUA",
    "MLLT",
    "SEEK",
    "ASPI",
    "ETCO",
    "MCDI",
    "MCI",
    "PCST",
    "MVIN",
    // MP4.
    "GNRE",
    "TRKN",
    "DISK",
    "TMPO",
    "CPIL",
    "PGAP",
    "RTNG",
    "STIK",
    "HDVD",
    "TVES",
    "TVSN",
    "YRRC",
    "ITUNSMPB",
    "ITUNNORM",
    "ITUNPGAP",
    "MAJORBRAND",
    "MINORVERSION",
    "COMPATIBLEBRANDS",
    "VENDORID",
    "COM.ANDROID.VERSION",
    "COM.APPLE.QUICKTIME.CREATIONDATE",
    // RIFF.
    "IPRT",
    "ITRK",
    "IFRM",
    "ILNG",
    "ISMP",
    "TIMEREFERENCE",
    // ASF.
    "WMFSDKVERSION",
    "WMFSDKNEEDED",
    "ISVBR",
    "DEVICECONFORMANCETEMPLATE",
    "PEAKVALUE",
    "AVERAGELEVEL",
    "VBRPEAK",
    "BUFFERAVERAGE",
    "MEDIAFOUNDATIONVERSION",
    "GENREID",
    "PARTOFSET",
    // Vorbis comments, APE and Matroska.
    "TRACK",
    "TRACKNUMBER",
    "TRACKTOTAL",
    "TOTALTRACKS",
    "DISC",
    "DISCNUMBER",
    "DISCTOTAL",
    "TOTALDISCS",
    "PARTNUMBER",
    "TOTALPARTS",
    "LANGUAGE",
    "BPM",
    "ISRC",
    "COMPILATION",
    "DURATION",
    "LENGTH",
    "BPS",
    "NUMBEROFFRAMES",
    "NUMBEROFBYTES",
    "CREATIONTIME",
    "DATERELEASED",
    "ORIGINALDATE",
    "ORIGINALYEAR",
    "WAVEFORMATEXTENSIBLECHANNELMASK",
];

const KEY_PREFIXES: &[&str] = &["REPLAYGAIN", "R128", "MP3GAIN", "STATISTICS", "WMADRC"];

/// What editors and muxers call a chapter or a track that the user has not named.
const GENERIC_WORDS: &[&str] = &[
    "",
    "audio",
    "chapter",
    "marker",
    "mono",
    "part",
    "soundhandle",
    "core media audio",
    "stereo",
    "track",
    "глава",
    "дорожка",
    "часть",
];

/// The genres of spoken recordings that the list of ID3v1 lacks.
const GENRES: &[&str] = &[
    "interview",
    "news",
    "radio",
    "spoken",
    "spoken word",
    "talk",
    "аудиокнига",
    "другое",
    "интервью",
    "новости",
    "подкаст",
    "радио",
    "радиопередача",
    "радиоспектакль",
    "речь",
];

/// What muxers write into the name of an MP4 track's handler, beside their own name.
const MUXER_NAME_PARTS: &[&str] = &[
    "soundhandler",
    "videohandler",
    "media handler",
    "audio handler",
    "iso media file produced by",
];

/// `key` is in upper case, without `_` and spaces.
pub(super) fn is_harmless_key(key: &str) -> bool {
    // In Vorbis comments, `CHAPTER001` is a time, and `CHAPTER001NAME` a title.
    let is_chapter_time = key
        .strip_prefix("CHAPTER")
        .is_some_and(|number| number.bytes().all(|byte| byte.is_ascii_digit()));
    is_chapter_time
        || KEYS.contains(&key)
        || KEY_PREFIXES.iter().any(|prefix| key.starts_with(prefix))
}

/// Returns whether `text` is no more than a generic word and a number of three digits, or is
/// a muxer's name or a common genre.
pub(super) fn is_generic_text(text: &str) -> bool {
    let text = text.trim_matches(['\0', ' ']).to_lowercase();
    let word = text.trim_end_matches(|character: char| character.is_ascii_digit());
    (text.len() - word.len() <= 3 && GENERIC_WORDS.contains(&word.trim_end()))
        || is_genre(&text)
        || MUXER_NAME_PARTS.iter().any(|part| text.contains(part))
}

/// ID3 may give a genre by its number, as in `(101)` or `(101)Speech`.
fn is_genre(text: &str) -> bool {
    let numbered = text.strip_prefix('(').and_then(|rest| rest.split_once(')'));
    let name = numbered.filter(|pair| pair.0.parse::<u8>().is_ok()).map_or(text, |pair| pair.1);
    let mut genres = GENRES.iter().chain(&lofty::id3::v1::GENRES);
    name.is_empty() || genres.any(|genre| genre.eq_ignore_ascii_case(name))
}
