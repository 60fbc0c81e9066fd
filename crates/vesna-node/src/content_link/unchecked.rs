//! The links that have no checksum: `vesna:KEY/TITLE` and `vesna:HASH?name=NAME`.
//!
//! Earlier releases printed them, and a user may type them. Their text ends at the first character
//! that those releases would have encoded.

use super::is_line_decoration;

const NAME_PARAMETER: &str = "?name=";

/// What a title and a name may have besides letters and digits.
const TITLE_MARKS: &[char] = &['%', '-'];
const NAME_MARKS: &[char] = &['%', '-', '+', '.', '_', '*', '!', '~', '\'', '(', ')'];

/// What a sentence may put right after a name.
const CLOSING_MARKS: &[char] = &['.', '_', '*', '!', '~', '\''];

/// What other programs leave unencoded inside a word.
const JOINING_MARKS: &[char] = &['.', '_', '*', '~', ':', '(', '\'', '’', '–'];

/// Returns the percent-encoded title that starts `text` and the rest, unless the title seems cut.
pub(super) fn read_title(text: &str) -> Option<(&str, &str)> {
    let (title, rest) = split_encoded_text(text, TITLE_MARKS);
    let has_typed_space = !title.is_ascii()
        && !title.contains('%')
        && rest.strip_prefix(' ').is_some_and(|next| next.starts_with(char::is_alphanumeric));
    (!has_typed_space && !is_cut(title, rest) && !may_be_wrapped(title, rest))
        .then_some((title, rest))
}

/// Returns whether `rest` starts with one line break, and a word that could continue `title`. That
/// may as well be a sentence below the link, but a guess could open another programme.
fn may_be_wrapped(title: &str, rest: &str) -> bool {
    let next_line = rest.trim_start_matches(is_line_decoration);
    if rest[..rest.len() - next_line.len()].matches('\n').count() != 1 {
        return false;
    }
    let (word, after) = split_encoded_text(next_line, TITLE_MARKS);
    let is_list_number = word.bytes().all(|byte| byte.is_ascii_digit())
        && (after.starts_with(". ") || after.starts_with(") "));
    // An address or another link goes on after its first mark.
    let is_address = after.starts_with(['.', ':', '@'])
        && after[1..].starts_with(|next: char| next.is_alphanumeric() || next == '/');
    let continues_title = word
        .trim_start_matches('-')
        .starts_with(|first: char| first.is_ascii() || (first.is_lowercase() && !title.is_ascii()));
    continues_title && !is_list_number && !is_address
}

/// Returns the name in the `text` after a hash, unless it seems cut, and the rest.
pub(super) fn read_name(text: &str) -> (Option<String>, &str) {
    let Some(text) = text.strip_prefix('/').unwrap_or(text).strip_prefix(NAME_PARAMETER) else {
        return (None, text);
    };
    let name = split_encoded_text(text, NAME_MARKS).0;
    let (name, rest) = text.split_at(find_unmatched_parenthesis(name).unwrap_or(name.len()));
    let parameter = format!("={}", name.trim_end_matches(CLOSING_MARKS));
    let decoded = form_urlencoded::parse(parameter.as_bytes()).next().map(|(_, name)| name);
    let decoded = decoded.filter(|decoded| {
        !decoded.is_empty() && !decoded.contains(char::REPLACEMENT_CHARACTER) && !is_cut(name, rest)
    });
    (decoded.map(String::from), rest)
}

/// Returns the offset of the first parenthesis that closes one from before `text`.
fn find_unmatched_parenthesis(text: &str) -> Option<usize> {
    let mut depth = 0_usize;
    for (offset, parenthesis) in text.match_indices(['(', ')']) {
        match parenthesis {
            "(" => depth += 1,
            _ if depth == 0 => return Some(offset),
            _ => depth -= 1,
        }
    }
    None
}

/// Splits `text` after its letters, digits and `marks`.
///
/// Browsers and messengers decode the letters of a link. If they have not, a letter outside ASCII
/// belongs to the message.
fn split_encoded_text<'a>(text: &'a str, marks: &[char]) -> (&'a str, &'a str) {
    let is_encoded =
        |character: char| character.is_ascii_alphanumeric() || marks.contains(&character);
    let find_end = |is_inside: &dyn Fn(char) -> bool| {
        text.find(|character| !is_inside(character)).unwrap_or(text.len())
    };
    let (encoded, rest) = text.split_at(find_end(&is_encoded));
    if encoded.split('%').skip(1).any(|digits| digits.starts_with(|digit| digit > '7')) {
        return (encoded, rest);
    }
    let is_letter =
        |letter: char| letter.is_alphanumeric() || matches!(letter, '\u{300}'..='\u{36f}');
    text.split_at(find_end(&|character| is_encoded(character) || is_letter(character)))
}

/// Returns whether there is a sign that the percent-encoded `text` goes on in `rest`.
fn is_cut(text: &str, rest: &str) -> bool {
    let ends_early = text.ends_with("%20") || text.bytes().rev().take(2).any(|byte| byte == b'%');
    let continues_word = rest.strip_prefix(JOINING_MARKS).is_some_and(|next| {
        next.starts_with(|first: char| {
            first.is_alphanumeric() && (first.is_ascii() || !text.is_ascii())
        })
    });
    // A colon or a slash shows that the escapes which follow belong to another link.
    let next_word = rest.trim_start_matches(is_line_decoration);
    let next_word =
        next_word.split(|next: char| next.is_whitespace() || ":/".contains(next)).next();
    let has_escape = next_word.is_some_and(|word| {
        word.split('%')
            .skip(1)
            .any(|digits| digits.starts_with(|digit: char| digit.is_ascii_hexdigit()))
    });
    ends_early || continues_word || has_escape
}
