//! `vesna:` links, and the one parser that finds them in pasted text.
//!
//! A link is `vesna:HASH`, with an optional `?name=NAME`, or else `vesna:KEY/TITLE`. Messengers and
//! mail programs put headers, signatures, quote marks and punctuation around it, and break it into
//! lines.

mod stable;

use std::collections::HashSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use vesna_link::{Invite, InviteError};
use vesna_proto::ContentHash;
use vesna_store::{COLLECTION_SUFFIX, RECORDING_EXTENSIONS};

use crate::{Cause, ErrorKind, PublisherKey, StableLink};

const SCHEME: &str = "vesna:";
const HASH_DIGIT_COUNT: usize = 64;

/// After the scheme, this many digits are a damaged link rather than a word.
const MIN_DAMAGED_DIGIT_COUNT: usize = 6;

/// Runs of this many letters and digits, with this many in all, are a damaged invite or hash.
const MIN_FRAGMENT_LEN: usize = 16;
const MIN_DAMAGED_CODE_LEN: usize = 48;

/// What may end a sentence or close a quotation right after a link.
const CLOSING_MARKS: &[char] = &['.', ',', ';', ':', '!', '?', '\'', '*', '_', '~', '…', ']', '}'];

/// What is never part of a link.
const DELIMITERS: &[char] =
    &['<', '>', '"', '«', '»', '“', '”', '„', '‘', '’', '‹', '›', '`', '|', '#'];

/// A link of either kind.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Link {
    /// It names one content for ever.
    Content(ContentLink),
    /// It names a publisher's newest edition.
    Stable(StableLink),
}

/// A link to a recording or a collection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentLink {
    /// The hash of the content.
    pub hash: ContentHash,
    /// The name that the link's author gave it. Untrusted text.
    pub name: Option<String>,
}

/// Why a text is not usable as a link, or as the words of a search.
#[derive(Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum LinkError {
    #[error("expected a content hash of 64 hexadecimal digits, or a link of the form vesna:HASH")]
    NoLink,
    #[error("the link is incomplete or mistyped: a hash has 64 hexadecimal digits; copy it again")]
    DamagedLink,
    #[error(
        "the link is incomplete or mistyped: expected vesna:KEY/TITLE; copy it again, without the next line"
    )]
    DamagedStableLink,
    #[error("expected the link of one file, vesna:HASH, and not a stable link")]
    UnexpectedStableLink,
    #[error("expected a stable link, vesna:KEY/TITLE, which only a signed collection has")]
    NoStableLink,
    #[error("the text has {link_count} links, and one is expected")]
    SeveralLinks { link_count: usize },
    #[error("the text has an invite code, or a damaged one; `vesna friend accept` takes invites")]
    UnexpectedInvite,
    #[error("the text has a link, which is not sent as a search; `vesna get` takes links")]
    UnexpectedLink,
}

impl Cause for LinkError {
    fn kind(&self) -> ErrorKind {
        ErrorKind::InvalidInput
    }
}

impl Link {
    /// Returns the distinct links in `text`, or its bare hashes if it has no link.
    ///
    /// A text of only words gives none. One with a damaged link or an invite is an error.
    pub fn find_all(text: &str) -> Result<Vec<Self>, LinkError> {
        let text = text.replace(is_invisible, "").replace('\u{2028}', "\n");
        let mut links = find_prefixed_links(&text)?;
        if links.is_empty() || has_only_headings(&text, &links) {
            links.extend(find_bare_hashes(&text));
        }
        if links.is_empty() {
            check_no_code(&text)?;
        }
        check_no_damaged_hash(&text, &links)?;
        let mut seen = HashSet::new();
        links.retain(|link| match link {
            Self::Content(link) => seen.insert(link.hash.to_string()),
            Self::Stable(link) => seen.insert(link.to_string()),
        });
        Ok(links)
    }

    /// Returns this link if it is a stable one.
    pub fn into_stable(self) -> Result<StableLink, LinkError> {
        match self {
            Self::Stable(link) => Ok(link),
            Self::Content(_) => Err(LinkError::NoStableLink),
        }
    }
}

/// Finds the one link or hash in a text.
impl FromStr for Link {
    type Err = LinkError;

    fn from_str(text: &str) -> Result<Self, LinkError> {
        let mut links = Self::find_all(text)?;
        match links.len() {
            0 | 1 => links.pop().ok_or(LinkError::NoLink),
            link_count => Err(LinkError::SeveralLinks { link_count }),
        }
    }
}

impl From<ContentHash> for ContentLink {
    fn from(hash: ContentHash) -> Self {
        Self { hash, name: None }
    }
}

/// Finds the one link or hash in a text.
impl FromStr for ContentLink {
    type Err = LinkError;

    fn from_str(text: &str) -> Result<Self, LinkError> {
        match text.parse()? {
            Link::Content(link) => Ok(link),
            Link::Stable(_) => Err(LinkError::UnexpectedStableLink),
        }
    }
}

impl fmt::Display for ContentLink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{SCHEME}{}", self.hash)?;
        let Some(name) = &self.name else { return Ok(()) };
        let name: String = form_urlencoded::byte_serialize(name.as_bytes()).collect();
        write!(formatter, "?name={name}")
    }
}

fn find_prefixed_links(text: &str) -> Result<Vec<Link>, LinkError> {
    let (mut links, lowercase_text) = (Vec::new(), text.to_ascii_lowercase());
    let mut offsets = lowercase_text.match_indices(SCHEME).map(|(offset, _)| offset).peekable();
    while let Some(offset) = offsets.next() {
        let end = offsets.peek().copied().unwrap_or(text.len());
        let rest = text[offset + SCHEME.len()..end].trim_start_matches('/');
        let body = rest.trim_start_matches(is_line_decoration);
        if let Some((prefix, digits)) = body.split_at_checked(PublisherKey::PREFIX.len())
            && prefix.eq_ignore_ascii_case(PublisherKey::PREFIX)
        {
            let is_whole_text = end == text.len() && text[..offset].trim().is_empty();
            links.push(Link::Stable(stable::read_stable_link(digits, is_whole_text)?));
            continue;
        }
        match read_hash(body) {
            Some((hash, rest)) => {
                links.push(Link::Content(ContentLink { hash, name: read_name(rest) }))
            }
            None if count_digits(rest) >= MIN_DAMAGED_DIGIT_COUNT || resembles_hash(body) => {
                return Err(LinkError::DamagedLink);
            }
            None => {}
        }
    }
    Ok(links)
}

/// Returns whether each of `links` is a hash after white space, so that its scheme may be the end
/// of a heading such as `Recordings in Vesna:`.
fn has_only_headings(text: &str, links: &[Link]) -> bool {
    links.iter().all(|link| matches!(link, Link::Content(_)))
        && text
            .to_ascii_lowercase()
            .split(SCHEME)
            .skip(1)
            .all(|rest| rest.is_empty() || rest.starts_with(is_line_decoration))
}

fn find_bare_hashes(text: &str) -> Vec<Link> {
    let mut links = Vec::new();
    let mut offset = 0;
    while let Some(skipped_len) = text[offset..].find(|first: char| first.is_ascii_hexdigit()) {
        let (before, rest) = text.split_at(offset + skipped_len);
        // The end of another word, or a part of another program's address.
        let is_attached = before.ends_with(|last: char| last.is_alphanumeric() || last == '/')
            || before.strip_suffix(':').is_some_and(|scheme| scheme.ends_with("http"));
        let found = read_hash(rest).filter(|_| !is_attached);
        links.extend(found.map(|(hash, _)| Link::Content(hash.into())));
        offset =
            found.map_or(before.len() + count_digits(rest), |(_, rest)| text.len() - rest.len());
    }
    links
}

/// Reads a hash, which may be broken into lines, and returns it with the text after it.
fn read_hash(mut text: &str) -> Option<(ContentHash, &str)> {
    let mut digits = String::new();
    loop {
        let (piece, rest) = text.split_at(count_digits(text));
        digits += piece;
        if piece.is_empty() || rest.starts_with(|first: char| first.is_ascii_alphanumeric()) {
            return None;
        }
        if digits.len() >= HASH_DIGIT_COUNT {
            return Some((digits.parse().ok()?, rest));
        }
        text = rest.trim_start_matches(is_line_decoration);
    }
}

/// Reads the name from the text after a link's hash. A damaged name is no name.
fn read_name(text: &str) -> Option<String> {
    let is_end = |character: char| character.is_whitespace() || DELIMITERS.contains(&character);
    let text = text.trim_start_matches('/').trim_start_matches(is_line_decoration);
    let mut rest = text.strip_prefix('?')?;
    let mut query = String::new();
    loop {
        let (piece, after) = rest.split_at(rest.find(is_end).unwrap_or(rest.len()));
        if piece.is_empty() || !(query.is_empty() || is_continuation(&query, piece)) {
            if may_continue_name(&query, piece) {
                return None;
            }
            break;
        }
        query += piece;
        rest = after.trim_start_matches(is_line_decoration);
    }
    let parameter = query.split('&').find(|pair| pair.to_ascii_lowercase().starts_with("name="))?;
    let (_, name) = form_urlencoded::parse(trim_name(parameter).as_bytes()).next()?;
    (!name.is_empty() && !name.contains(char::REPLACEMENT_CHARACTER)).then(|| name.into_owned())
}

/// Returns whether `piece`, the start of the next line, looks like the rest of the name in `query`.
fn is_continuation(query: &str, piece: &str) -> bool {
    let joined = format!("{query}{}", trim_name(piece));
    let completes_extension = joined.rfind('.').is_some_and(|index| {
        index < query.len() && find_known_extension(trim_name(&joined[index..])).is_some()
    });
    let is_encoded = trim_name(piece).is_ascii() && !piece.contains(':');
    match has_extension(trim_name(query)) {
        true => completes_extension && !trim_name(piece).is_empty(),
        false => {
            completes_extension
                || (is_encoded && (piece.contains('%') || has_extension(trim_name(piece))))
        }
    }
}

/// Returns whether what looks like the extension in `query` may be a part of a name such as
/// `Dr.Zhivago.mp3`, which goes on in `piece`.
fn may_continue_name(query: &str, piece: &str) -> bool {
    let is_in_name = has_escape(piece)
        || piece.contains('+')
        || find_known_extension(trim_name(piece)).is_some();
    is_in_name
        && has_extension(query)
        && find_known_extension(query).is_none_or(|extension| extension.len() < 3)
}

/// Returns the extension of `name`, if that is a recording's or a collection's.
fn find_known_extension(name: &str) -> Option<&str> {
    let (_, extension) = name.rsplit_once('.')?;
    let mut known = RECORDING_EXTENSIONS.iter().copied().chain(COLLECTION_SUFFIX.strip_prefix('.'));
    known.find(|known| known.eq_ignore_ascii_case(extension))
}

fn has_escape(text: &str) -> bool {
    text.as_bytes().windows(2).any(|pair| pair[0] == b'%' && pair[1].is_ascii_hexdigit())
}

/// Removes what a sentence has added to a percent-encoded name: all that follows its extension.
fn trim_name(text: &str) -> &str {
    let is_in_extension = |character: char| character.is_ascii_alphanumeric() || character == '-';
    let text = trim_closing_marks(text);
    let mut ends = text.rmatch_indices('.').map(|(index, _)| {
        text[index + 1..]
            .find(|character| !is_in_extension(character))
            .map_or(text.len(), |len| index + 1 + len)
    });
    match ends.find(|&end| has_extension(&text[..end])) {
        Some(end) if !text[end..].starts_with(['%', '+', '_', '.']) => &text[..end],
        _ => text,
    }
}

fn trim_closing_marks(mut text: &str) -> &str {
    loop {
        text = text.trim_end_matches(CLOSING_MARKS);
        match text.strip_suffix(')') {
            Some(start) if text.matches(')').count() > text.matches('(').count() => text = start,
            _ => return text,
        }
    }
}

fn has_extension(name: &str) -> bool {
    find_known_extension(name).is_some()
        || name.rsplit_once('.').is_some_and(|(_, extension)| {
            (3..=16).contains(&extension.len())
                && extension.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
                && extension.contains(|character: char| character.is_ascii_alphabetic())
        })
}

/// Refuses a `text` that has an invite, or what is left of an invite or a hash.
fn check_no_code(text: &str) -> Result<(), LinkError> {
    let fragments =
        text.split(|character: char| !character.is_ascii_alphanumeric()).filter(|run| {
            run.len() >= MIN_FRAGMENT_LEN
                && run.contains(|character: char| character.is_ascii_digit())
        });
    let code: String = fragments.collect();
    match text.parse::<Invite>() {
        Ok(_) | Err(InviteError::Version(_) | InviteError::SeveralCodes) => {
            Err(LinkError::UnexpectedInvite)
        }
        Err(_) if code.len() < MIN_DAMAGED_CODE_LEN => Ok(()),
        Err(_) if count_digits(&code) == code.len() => Err(LinkError::DamagedLink),
        Err(_) => Err(LinkError::UnexpectedInvite),
    }
}

/// Refuses a `text` with a word that is nearly a hash and is no part of `links`, or with a hash
/// behind a mistyped scheme.
fn check_no_damaged_hash(text: &str, links: &[Link]) -> Result<(), LinkError> {
    let found_text = Vec::from_iter(links.iter().map(|link| match link {
        Link::Content(link) => link.to_string(),
        Link::Stable(link) => link.to_string(),
    }));
    let found_text = found_text.join(" ").to_lowercase();
    let found_words =
        HashSet::<_>::from_iter(found_text.split(|last: char| !last.is_alphanumeric()));
    check_no_damaged_scheme(&text.to_ascii_lowercase(), &found_text)?;
    let (mut before, mut rest) = ("", text);
    for piece in text.split_inclusive(|last: char| !last.is_alphanumeric()) {
        let word = piece.trim_end_matches(|last: char| !last.is_alphanumeric()).to_lowercase();
        let code = word.trim_matches(|character: char| !character.is_ascii());
        // A part of an address, a file's name or a key is another program's, or is checked elsewhere.
        let is_attached = before.ends_with(['/', '=', '-', '+', '%']);
        let is_bare_hash = code.parse::<ContentHash>().is_ok() && !before.ends_with(':');
        // A hash without a scheme may be broken into lines, or shortened.
        let digit_count = count_digits(rest);
        let is_fragment = digit_count >= MIN_FRAGMENT_LEN
            && code.contains(|digit: char| digit.is_ascii_alphabetic())
            && (resembles_hash(rest)
                || ["…", "..."].iter().any(|end| rest[digit_count..].starts_with(end)));
        if (resembles_hash(code) || is_fragment)
            && !(is_attached
                || is_bare_hash
                || found_words.contains(code)
                || found_text.contains(code))
        {
            return Err(LinkError::DamagedLink);
        }
        (before, rest) = (piece, &rest[piece.len()..]);
    }
    Ok(())
}

/// Refuses a lowercase `text` with a link that `found_text` lacks, and whose colon is encoded,
/// fullwidth or after a space.
fn check_no_damaged_scheme(text: &str, found_text: &str) -> Result<(), LinkError> {
    for (offset, name) in text.match_indices(SCHEME.trim_end_matches(':')) {
        let rest = &text[offset + name.len()..];
        let body =
            [":", "：", "%3a"].iter().find_map(|colon| rest.trim_start().strip_prefix(colon));
        let Some(body) = body.filter(|_| !rest.starts_with(':')) else { continue };
        let body = body.trim_start().trim_start_matches(PublisherKey::PREFIX);
        if resembles_hash(body) && !found_text.contains(&body[..count_digits(body)]) {
            return Err(LinkError::DamagedLink);
        }
    }
    Ok(())
}

/// Returns whether `text` starts with most of a hash, apart from line breaks and two typing errors.
fn resembles_hash(text: &str) -> bool {
    let start = text.chars().filter(|&next| !is_line_decoration(next)).take(MIN_DAMAGED_CODE_LEN);
    start.filter(char::is_ascii_hexdigit).count() >= MIN_DAMAGED_CODE_LEN - 2
}

/// Returns the number of hexadecimal digits that `text` starts with.
fn count_digits(text: &str) -> usize {
    text.bytes().take_while(u8::is_ascii_hexdigit).count()
}

/// Returns whether `character` may be between two lines of a quoted message.
fn is_line_decoration(character: char) -> bool {
    character.is_whitespace() || character == '>'
}

/// Soft hyphens, zero-width characters and marks of direction, which let a long word wrap.
fn is_invisible(character: char) -> bool {
    matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}'
        | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIGITS: &str = "0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";

    const SURROUNDINGS: &[(&str, &str)] = &[
        ("", ""),
        ("[08.01.2027 12:40] Анна: вот запись? ", "\n-- \nАнна, отправлено с телефона"),
        ("Anna, [8 Jan 2027 at 12:40:05]:\r\n> ", "\r\n\r\nSent from mail.example.org"),
        ("Слушай: «", "»."),
        ("(see ", ")."),
        ("<", ">"),
        ("\"", "\","),
        ("[запись](", ")"),
        ("\u{feff}`", "`\u{200e}"),
        ("**", "**!"),
        ("ссылка:", "… 12 30"),
        ("‘", "’"),
        ("「", "」。"),
        ("", "—слушай"),
        ("", "🙂"),
        ("", ",а это другое"),
        ("", "\nanna.smith"),
    ];

    fn create_link(name: Option<&str>) -> ContentLink {
        ContentLink { hash: DIGITS.parse().unwrap(), name: name.map(str::to_owned) }
    }

    #[test]
    fn link_is_found_in_a_message() {
        for name in [
            None,
            Some("Эфир (часть 1) + 100% & ещё.mp3"),
            Some("a.mp3"),
            Some("Vol.one 1.vesna-collection"),
        ] {
            let link = create_link(name);
            for (before, after) in SURROUNDINGS {
                let text = format!("{before}{link}{after}");
                assert_eq!(text.parse(), Ok(link.clone()), "{text:?}");
            }
        }
        for (before, after) in SURROUNDINGS {
            let text = format!("{before}{DIGITS}{after}");
            assert_eq!(text.parse(), Ok(create_link(None)), "{text:?}");
        }
    }

    #[test]
    fn link_may_be_broken_into_lines() {
        let link = create_link(Some("Вечерний эфир, часть 2.mp3"));
        for separator in ["\n", "\r\n> > ", " ", "\u{200b}"] {
            for width in [20, 40, 70, 76] {
                let characters: Vec<char> = link.to_string().chars().collect();
                let lines: Vec<String> = characters.chunks(width).map(String::from_iter).collect();
                let text = format!("{}\nBest wishes", lines.join(separator));
                assert_eq!(text.parse(), Ok(link.clone()), "{text:?}");
            }
        }
    }

    #[test]
    fn line_break_inside_a_long_extension_loses_nothing() {
        for name in ["a.flac", "a.vesna-collection"] {
            let link = create_link(Some(name));
            let text = link.to_string();
            for index in text.rfind('.').unwrap()..text.len() {
                let text = format!("{}\n> {}.\nAnna", &text[..index], &text[index..]);
                assert_eq!(text.parse(), Ok(link.clone()), "{text:?}");
            }
        }
    }

    #[test]
    fn other_spellings_are_accepted() {
        for (text, name) in [
            (format!("VESNA:{}", DIGITS.to_uppercase()), None),
            (format!("vesna://{DIGITS}/"), None),
            (format!("Vesna: {DIGITS}"), None),
            (format!("vesna:{DIGITS}спасибо"), None),
            (format!("vesna:{DIGITS}?name=a. !!!"), Some("a")),
            (format!("vesna:{DIGITS}?x=1&name=a%20b:c(1).mp3#top"), Some("a b:c(1).mp3")),
            (format!("vesna:{DIGITS}?name=Эфир.mp3."), Some("Эфир.mp3")),
            (format!("vesna:{DIGITS}?name=%D0%AD%D1"), None),
        ] {
            assert_eq!(text.parse(), Ok(create_link(name)), "{text:?}");
        }
    }

    #[test]
    fn heading_that_ends_with_the_scheme_hides_no_bare_hash() {
        let hashes = [0xab, 0xcd, 0xef].map(|byte| ContentHash([byte; 32]));
        let expected = Vec::from(hashes.map(|hash| Link::Content(hash.into())));
        for (space, separator) in [("\n", "\n"), (" ", ", "), ("\r\n> ", "\r\n> ")] {
            let list = hashes.map(|hash| hash.to_string()).join(separator);
            let text = format!("Записи в Vesna:{space}{list}");
            assert_eq!(Link::find_all(&text).unwrap(), expected, "{text:?}");
        }
    }

    #[test]
    fn every_link_of_a_message_is_found_once() {
        let other = ContentLink::from(ContentHash([0xab; 32]));
        let link = create_link(Some("a.mp3"));
        let text = format!("1. {link}\n2. {other},{link}");
        assert_eq!(Link::find_all(&text), Ok([link, other].map(Link::Content).into()));
        assert_eq!(text.parse::<ContentLink>(), Err(LinkError::SeveralLinks { link_count: 2 }));
    }

    fn create_stable_link(title: &str) -> StableLink {
        StableLink::new(vesna_store::SigningKey::from_seed(&[1; 32]).public_key(), title)
    }

    #[test]
    fn stable_link_is_found_in_a_message_and_across_lines() {
        for title in ["Вечерний эфир (1/2) 100%?", "The news."] {
            let link = create_stable_link(title);
            for (before, after) in SURROUNDINGS {
                let text = format!("{before}{link}{after}");
                assert_eq!(text.parse(), Ok(Link::Stable(link.clone())), "{text:?}");
            }
        }
        let link = create_stable_link("Вечерний эфир");
        let characters: Vec<char> = link.to_string().chars().collect();
        for width in 20..100 {
            let lines: Vec<String> = characters.chunks(width).map(String::from_iter).collect();
            let text = format!("{}\nBest wishes", lines.join("\r\n> "));
            assert_eq!(text.parse(), Ok(Link::Stable(link.clone())), "{text:?}");
        }
        for title in ["Эфир", "News"] {
            let text =
                format!("(VESNA://{}/{title}). Listen!", link.key.to_string().to_uppercase());
            assert_eq!(text.parse(), Ok(Link::Stable(create_stable_link(title))));
        }
    }

    #[test]
    fn stable_link_may_have_a_typed_or_partly_decoded_title() {
        for (typed, title) in [
            ("Вечерний%20эфир", "Вечерний эфир"),
            ("Вечерний%20эфир, слушай", "Вечерний эфир"),
            ("BBC%20по-русски", "BBC по-русски"),
            ("%D0%AFслушай", "Я"),
            ("Вечерний эфир\n", "Вечерний эфир"),
            ("Вечернии\u{306} эфир", "Вечерний эфир"),
            ("Эхо: «Вечер» (1/2).", "Эхо: «Вечер» (1/2)"),
            ("Evening news", "Evening news"),
            ("Evening%20news is the link", "Evening news"),
            ("News, listen", "News"),
            ("News слушай", "News"),
            ("Эфир\nАнна", "Эфир"),
        ] {
            let link = create_stable_link(title);
            let text = format!(" vesna:{}/{typed}", link.key);
            assert_eq!(text.parse(), Ok(Link::Stable(link)), "{typed:?}");
        }
        let [first, second] = ["News", "Music"].map(create_stable_link);
        let links = Link::find_all(&format!("{first} and {second} too"));
        assert_eq!(links, Ok([first, second].map(Link::Stable).into()));
    }

    #[test]
    fn damaged_stable_link_is_refused() {
        let text = create_stable_link("Эфир").to_string();
        let mistyped = text.replacen("key-8", "key-9", 1);
        for text in [&text[..40], &text[..80], &text[..81], &text[..84], &mistyped] {
            assert_eq!(text.parse::<Link>(), Err(LinkError::DamagedStableLink), "{text:?}");
        }
    }

    #[test]
    fn damaged_link_beside_a_valid_one_is_refused() {
        let valid = "ab".repeat(32);
        for index in 0..DIGITS.len() {
            let (start, end) = (&DIGITS[..index], &DIGITS[index + 1..]);
            for damaged in [format!("{start}O{end}"), format!("{start}{end}")] {
                for scheme in ["", "vesna:"] {
                    let text = format!("Part 1: {scheme}{valid}\nPart 2: {scheme}{damaged}.");
                    assert_eq!(Link::find_all(&text), Err(LinkError::DamagedLink), "{text:?}");
                }
            }
            let text = format!("vesna:{valid} vesna:{start}\n{end}");
            assert_eq!(Link::find_all(&text), Err(LinkError::DamagedLink), "{text:?}");
        }
        let text = format!("vesna:{valid} vesma:{DIGITS}");
        assert_eq!(Link::find_all(&text), Err(LinkError::DamagedLink));
        let text = format!("vesna:{valid}?name={DIGITS}0.mp3 https://example.org/{DIGITS}0");
        assert_eq!(Link::find_all(&text).unwrap().len(), 1);
    }

    #[test]
    fn encoded_wrapped_or_shortened_link_beside_a_valid_one_is_refused() {
        let valid = "ab".repeat(32);
        for text in [
            format!("vesna%3A{DIGITS}\nvesna:{valid}"),
            format!("vesna：{DIGITS}\nvesna:{valid}"),
            format!("Vesna : {DIGITS}\nvesna:{valid}"),
            format!("{}\n{}\n{valid}", &DIGITS[..32], &DIGITS[33..]),
            format!("{}…\n{valid}", &DIGITS[..40]),
        ] {
            assert_eq!(Link::find_all(&text), Err(LinkError::DamagedLink), "{text:?}");
        }
        let text = format!("[{}…](vesna:{DIGITS}) ?url=vesna%3A{DIGITS}", &DIGITS[..20]);
        assert_eq!(text.parse(), Ok(create_link(None)));
    }

    #[test]
    fn name_is_neither_cut_nor_extended() {
        for (pasted, name) in [
            ("Dr.Zhiv\nago.mp3", None),
            ("radio.svoboda\n.1991.mp3", None),
            ("news.au\ndio.mp3", None),
            ("news.m\np3", Some("news.mp3")),
            ("news.ra\nexample.org", Some("news.ra")),
            ("news.wv 100%", Some("news.wv")),
            ("news.mp3\nother.mp3", Some("news.mp3")),
            ("notes.txt\nexample.org", Some("notes.txt")),
        ] {
            let text = format!("vesna:{DIGITS}?name={pasted}");
            assert_eq!(text.parse(), Ok(create_link(name)), "{text:?}");
        }
    }

    #[test]
    fn damaged_codes_are_refused_and_words_are_not() {
        for (text, expected) in [
            (format!("vesna:{}", &DIGITS[1..]), LinkError::DamagedLink),
            (format!("vesna:{DIGITS}0"), LinkError::DamagedLink),
            (format!("vesna:{DIGITS} vesna:{}", &DIGITS[..20]), LinkError::DamagedLink),
            (format!("http:{DIGITS}"), LinkError::DamagedLink),
            (DIGITS[1..].to_owned(), LinkError::DamagedLink),
            ("x7k2m9qw4tz8r5v3n6jp".repeat(3), LinkError::UnexpectedInvite),
        ] {
            assert_eq!(Link::find_all(&text), Err(expected), "{text:?}");
        }
        for text in ["", "Vesna: интервью 1975", "RadioSvoboda19680821part1", "face 1234"] {
            assert_eq!(Link::find_all(text), Ok(Vec::new()), "{text:?}");
        }
    }
}
