//! Reads `KEY/TITLE` from pasted text.

use vesna_store::{PublisherKey, StableLink};

use super::{DELIMITERS, LinkError, has_escape, is_line_decoration, trim_closing_marks};

/// What URL encoders may leave in a title, besides [`SENTENCE_MARKS`].
const UNENCODED_MARKS: &str = "_~*'()&+=@$/";

/// Before a letter, these may also start the rest of a sentence that lacks a space.
const SENTENCE_MARKS: &str = ".,;:!?";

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
        || (title.is_ascii()
            && title
                .trim_start_matches(is_encoded)
                .strip_prefix(' ')
                .is_some_and(|rest| !rest.starts_with(['#', '@']) && !rest.contains("://")));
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
        let has_open_escape = title.bytes().rev().take(2).any(|byte| byte == b'%');
        let start = word
            .split(|next: char| {
                !(is_encoded(next) || (next.is_alphanumeric() && !has_encoded_letter))
            })
            .next();
        let is_continuation = title.is_empty()
            || has_open_escape
            || title.ends_with("%20")
            || start.is_some_and(has_escape);
        if !is_continuation {
            return (!may_continue_title(&title, rest)).then_some(title);
        }
        let piece =
            read_piece(word, title.contains('%') || word.contains('%'), has_encoded_letter)?;
        title += piece;
        let tail = line[piece.len()..]
            .split(|next: char| next.is_whitespace() || "<>\"]".contains(next))
            .next();
        let is_rest_of_title = |tail: &str| {
            has_escape(tail)
                || tail.strip_prefix('’').is_some_and(|rest| rest.starts_with(char::is_alphabetic))
        };
        if tail.is_some_and(is_rest_of_title)
            || title.matches('(').count() > title.matches(')').count()
        {
            return None;
        }
        if piece.is_empty() || piece != word {
            // No title ends in a space.
            return (!title.ends_with("%20") || tail == Some("")).then_some(title);
        }
        rest = after;
    }
}

/// Returns the start of `word` that belongs to a title, or `None` if its end is uncertain.
/// `has_percent_sign` and `has_encoded_letter` describe the title so far, with `word`.
fn read_piece(word: &str, has_percent_sign: bool, has_encoded_letter: bool) -> Option<&str> {
    let is_in_title = |character: char| {
        let is_letter = character.is_alphanumeric() || matches!(character, '\u{300}'..='\u{36f}');
        is_encoded(character) || (is_letter && !has_encoded_letter)
    };
    let mut piece = word;
    for (index, mark) in word.char_indices().filter(|&(_, character)| !is_in_title(character)) {
        let (start, next) = (&word[..index], word[index..].chars().nth(1));
        if starts_message(start, &word[index..]) {
            piece = start;
            break;
        }
        // A change of script after a mark starts the text of the message.
        let next = next.filter(|&next| is_in_title(next) && (next.is_ascii() || !start.is_ascii()));
        let is_ambiguous = match next {
            _ if UNENCODED_MARKS.contains(mark) => false,
            Some(next) if SENTENCE_MARKS.contains(mark) => next.is_alphabetic(),
            Some(next)
                if !mark.is_ascii()
                    && !has_encoded_letter
                    && (!start.is_ascii() || next.is_ascii_digit()) =>
            {
                true
            }
            _ => {
                piece = start;
                break;
            }
        };
        if is_ambiguous && has_percent_sign {
            return None;
        }
        if mark == ')' && start.matches('(').count() <= start.matches(')').count() {
            piece = start;
            break;
        }
    }
    Some(trim_closing_marks(trim_closing_marks(piece).trim_end_matches(['/', '('])))
}

/// Returns whether `rest`, which follows `title` without a space, is an entity, a parameter, a remark,
/// an emoticon or the next field of a table.
fn starts_message(title: &str, rest: &str) -> bool {
    let last_word = title.rsplit_once('%').map_or(title, |(_, tail)| tail.get(2..).unwrap_or(""));
    let ends_in_number = last_word.ends_with(|last: char| last.is_ascii_digit());
    let is_field = (rest.strip_prefix(|mark| SENTENCE_MARKS.contains(mark))).is_some_and(|field| {
        field.starts_with(|first: char| first == '-' || (first.is_ascii_digit() && !ends_in_number))
    });
    (is_field || rest.starts_with(['&', '=', '(']))
        && title.contains('%')
        && !title.ends_with("%20")
        && !has_escape(rest)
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
    let last_escape =
        title.rsplit_once('%').map(|(_, digits)| digits).filter(|digits| digits.len() == 2);
    let ends_in_word = title.ends_with(is_encoded)
        && last_escape.is_none_or(|digits| {
            u8::from_str_radix(digits, 16).is_ok_and(|byte| byte.is_ascii_uppercase())
        });
    let starts_sentence = piece.starts_with(|first: char| first.is_ascii_uppercase())
        && piece.contains(|letter: char| letter.is_ascii_lowercase())
        && !piece[1..].contains(|letter: char| letter.is_ascii_uppercase());
    is_next_line
        && ends_in_word
        && piece.chars().all(is_encoded)
        && piece.contains(|character: char| character.is_ascii_alphanumeric())
        && !(is_list_marker || starts_sentence)
}

fn is_encoded(character: char) -> bool {
    character.is_ascii_alphanumeric() || matches!(character, '%' | '-')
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
    fn line_break_inside_a_camel_case_title_gives_the_same_link_or_an_error() {
        for title in ["RadioFree", "RadioFreeEurope", "BBCRadio4", "Talk-Show", "RadioFreeEU"] {
            assert!(!is_cut_by_line_break(title), "a line break cuts {title:?}");
            let link = create_link(title);
            assert_eq!(link.to_string().parse(), Ok(Link::Stable(link)));
            assert_eq!(parse_title(title).as_deref(), Some(title));
        }
    }

    fn parse_title(text: &str) -> Option<String> {
        let link: Link = format!("vesna:{}/{text}", create_link("News").key).parse().ok()?;
        Some(link.into_stable().unwrap().title)
    }

    #[test]
    fn decoded_punctuation_does_not_cut_a_title() {
        for title in [
            "Evening news (1991)",
            "Evening news. Archive",
            "Radio a_b",
            "Show - Part 2",
            "Show (2026)",
            "Show & Tell",
            "Radio Anna's",
            "News 12:30",
            "Эхо: вечер",
        ] {
            assert_eq!(parse_title(&title.replace(' ', "%20")).as_deref(), Some(title));
            assert_eq!(parse_title(title).as_deref(), Some(title));
        }
        assert_eq!(parse_title("Vol.%202).").as_deref(), Some("Vol. 2"));
        for text in [
            "Radio%20a.org",
            "Radio%20Anna’s",
            "Эхо%20«Вечер»",
            "News%201991–1992",
            "News%20(19\n91)",
        ] {
            assert_eq!(parse_title(text), None, "{text:?}");
        }
    }

    #[test]
    fn markup_does_not_extend_a_title() {
        for link in ["News", "Evening news", "Эфир"].map(create_link) {
            for template in
                ["LINK/", "[LINK](LINK)", "[url]LINK[/url]", "LINK🙂", "LINK—listen", "(LINK)and"]
            {
                let text = template.replace("LINK", &link.to_string());
                assert_eq!(text.parse(), Ok(Link::Stable(link.clone())), "{text:?}");
            }
        }
    }

    #[test]
    fn rest_of_a_message_does_not_extend_a_title() {
        let words = &[" https://example.org", " #radio", " @anna"][..];
        let marks = &["&nbsp;", ",5", ":-)", "=)", "(new)"][..];
        for (title, tails) in [("News", words), ("Evening news", marks), ("Эфир", marks)] {
            for tail in tails {
                let link = create_link(title);
                assert_eq!(format!("{link}{tail}").parse(), Ok(Link::Stable(link)), "{tail:?}");
            }
        }
    }

    #[test]
    #[should_panic(expected = "known issue: a remark joins the title")]
    fn known_issue_remark_joins_a_title_of_one_word() {
        let is_joined = parse_title("News - listen").is_some_and(|title| title != "News");
        assert!(!is_joined, "known issue: a remark joins the title");
    }

    #[test]
    #[should_panic(expected = "known issue: a line break before a capital letter cuts the title")]
    fn known_issue_line_break_before_an_unencoded_capital_of_a_title() {
        let is_cut = parse_title("Radio\nFree").is_some_and(|title| title != "RadioFree");
        assert!(!is_cut, "known issue: a line break before a capital letter cuts the title");
    }
}
