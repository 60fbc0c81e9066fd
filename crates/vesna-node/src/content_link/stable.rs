//! Reads `KEY/TITLE` from pasted text.

use vesna_store::{PublisherKey, StableLink};

use super::{DELIMITERS, LinkError, is_line_decoration, trim_closing_marks};

/// Reads the stable link whose key's digits start `text`. `is_whole_text` says that the input starts
/// with this link, and has no other.
pub(super) fn read_stable_link(text: &str, is_whole_text: bool) -> Result<StableLink, LinkError> {
    (PublisherKey::read_digits(text))
        .and_then(|(key, rest)| {
            let rest = rest.trim_start_matches(is_line_decoration).strip_prefix('/')?;
            let typed_title = read_typed_title(rest).filter(|_| is_whole_text);
            StableLink::decode(key, &typed_title.map(str::to_owned).or_else(|| read_title(rest))?)
        })
        .ok_or(LinkError::DamagedStableLink)
}

/// Returns the title that `text` is, if that is one line with unencoded spaces. One ASCII word can
/// also be a whole encoded title, so only more such words continue it.
fn read_typed_title(text: &str) -> Option<&str> {
    let title = trim_closing_marks(text.trim());
    let is_line = title.contains(' ') && !title.contains(char::is_control) && !has_escape(title);
    let is_unencoded = title.starts_with(|first: char| !first.is_ascii())
        || title.chars().all(|character| is_encoded(character) || character == ' ');
    (is_line && is_unencoded).then_some(title)
}

/// Returns the percent-encoded title that starts `text`, without the line breaks in it, or `None`
/// if its end is uncertain.
fn read_title(text: &str) -> Option<String> {
    let (mut title, mut rest, mut has_encoded_letter) = (String::new(), text, false);
    loop {
        let line = rest.trim_start_matches(is_line_decoration);
        let is_end = |character: char| character.is_whitespace() || DELIMITERS.contains(&character);
        let (word, after) = line.split_at(line.find(is_end).unwrap_or(line.len()));
        // Browsers and messengers decode the letters of a link, and leave its `%20`.
        has_encoded_letter |= word
            .split('%')
            .skip(1)
            .any(|escape| !escape.starts_with(|digit| ('0'..'8').contains(&digit)));
        let is_in_title = |character: char| {
            is_encoded(character) || (character.is_alphanumeric() && !has_encoded_letter)
        };
        let piece = match title.contains('%') || word.contains('%') {
            true => word.split(|character| !is_in_title(character)).next().unwrap_or(word),
            false => trim_closing_marks(word),
        };
        let has_open_escape = title.bytes().rev().take(2).any(|byte| byte == b'%');
        let is_continuation =
            title.is_empty() || has_open_escape || title.ends_with("%20") || has_escape(piece);
        if !is_continuation {
            return (!may_continue_title(&title, rest)).then_some(title);
        }
        title += piece;
        if piece.is_empty() || piece != word {
            return Some(title);
        }
        rest = after;
    }
}

/// Returns whether `rest` starts with one line break, and then with what may be the end of the last
/// Latin word of `title` as well as a word of the message.
fn may_continue_title(title: &str, rest: &str) -> bool {
    let line = rest.trim_start_matches(is_line_decoration);
    let is_next_line = rest[..rest.len() - line.len()].matches('\n').count() == 1;
    let (word, after) = line.split_at(line.find(char::is_whitespace).unwrap_or(line.len()));
    let piece = trim_closing_marks(word.split(DELIMITERS).next().unwrap_or(word));
    let is_list_marker = after.starts_with(' ')
        && word.ends_with(['.', ')'])
        && piece.bytes().all(|byte| byte.is_ascii_digit());
    let ends_in_word = title.ends_with(is_encoded) && title.bytes().nth_back(2) != Some(b'%');
    let starts_sentence = piece.starts_with(|first: char| first.is_ascii_uppercase())
        && piece.contains(|letter: char| letter.is_ascii_lowercase());
    is_next_line
        && ends_in_word
        && piece.chars().all(is_encoded)
        && piece.contains(|character: char| character.is_ascii_alphanumeric())
        && !(is_list_marker || starts_sentence)
}

fn is_encoded(character: char) -> bool {
    character.is_ascii_alphanumeric() || matches!(character, '%' | '-')
}

fn has_escape(text: &str) -> bool {
    text.as_bytes().windows(2).any(|pair| pair[0] == b'%' && pair[1].is_ascii_hexdigit())
}

#[cfg(test)]
mod tests {
    use crate::{Link, StableLink};

    fn create_link(title: &str) -> StableLink {
        StableLink::new(vesna_store::SigningKey::from_seed(&[1; 32]).public_key(), title)
    }

    /// Returns whether a line break at some position makes the link of `title` another link.
    fn is_cut_by_line_break(title: &str) -> bool {
        let (link, text) = (Link::Stable(create_link(title)), create_link(title).to_string());
        (text.find('/').unwrap()..text.len()).any(|index| {
            let broken = format!("Listen: {}\r\n> {}.\nAnna", &text[..index], &text[index..]);
            broken.parse::<Link>().is_ok_and(|parsed| parsed != link)
        })
    }

    #[test]
    fn line_break_gives_the_same_link_or_an_error() {
        for title in ["Evening news", "News 24", "Radio BBC", "Эфир live", "Talk-show"] {
            assert!(!is_cut_by_line_break(title), "a line break cuts {title:?}");
        }
    }

    #[test]
    fn next_line_of_a_message_does_not_damage_a_link() {
        let link = create_link("Evening news");
        for after in ["\nBest wishes", "\n\nthanks", "\n-- \nanna", "\n2. Another", "\nАнна"] {
            assert_eq!(
                format!("{link}{after}").parse(),
                Ok(Link::Stable(link.clone())),
                "{after:?}"
            );
        }
    }

    #[test]
    #[should_panic(expected = "known issue: a line break before a capital letter cuts the title")]
    fn known_issue_line_break_inside_a_camel_case_title() {
        let is_cut = is_cut_by_line_break("RadioFree");
        assert!(!is_cut, "known issue: a line break before a capital letter cuts the title");
    }
}
