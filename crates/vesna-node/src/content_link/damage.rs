//! Finds what is left of a link or an invite in a text, so that it is neither skipped nor searched for.

use std::collections::BTreeSet;

use vesna_link::{Invite, InviteError};
use vesna_proto::ContentHash;

use super::{Link, LinkError, count_digits, is_line_decoration, iter_words};
use crate::PublisherKey;

/// Runs of this many letters and digits, with this many in all, are a damaged invite or hash.
const MIN_FRAGMENT_LEN: usize = 16;
const MIN_DAMAGED_CODE_LEN: usize = 48;

/// Refuses a `text` that has an invite, or what is left of an invite or a hash.
pub(super) fn check_no_code(text: &str) -> Result<(), LinkError> {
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

/// Refuses `prose`, the text around `links`, if it has most of another hash, or one behind a mistyped
/// scheme.
pub(super) fn check_no_other_link(prose: &str, links: &[Link]) -> Result<(), LinkError> {
    let get_digits = |link: &Link| match link {
        Link::Content(link) => link.hash.to_string(),
        Link::Stable(link) => link.key.to_string().replace(PublisherKey::PREFIX, ""),
    };
    let found = BTreeSet::from_iter(links.iter().map(get_digits));
    let prose = prose.to_ascii_lowercase().replace("vesna%3a", "vesna:");
    // A key without a scheme is no link.
    let prose = prose.replace(&format!(":{}", PublisherKey::PREFIX), ":");
    for (before, word, after) in
        iter_words(&prose).filter(|(_, word, _)| word.len() >= MIN_FRAGMENT_LEN)
    {
        let is_shortened = after.starts_with('…') || after.starts_with("...");
        // A messenger may repeat a link, shortened, as its caption.
        let is_found = if is_shortened {
            found.range(word.to_owned()..).next().is_some_and(|digits| digits.starts_with(word))
        } else {
            found.contains(word)
        };
        // A part of an address or of a file's name is another program's.
        if is_found || before.ends_with(['/', '=', '-', '+', '%']) {
            continue;
        }
        let has_scheme = before.ends_with(':')
            || before.trim_end_matches(|last: char| !last.is_alphanumeric()).ends_with("vesna");
        let is_damaged = match word.parse::<ContentHash>() {
            Ok(_) => has_scheme,
            Err(_) if is_shortened => count_digits(word) == word.len(),
            Err(_) => resembles_hash(&prose[before.len()..]),
        };
        if is_damaged && word.contains(|letter: char| letter.is_ascii_alphabetic()) {
            return Err(LinkError::DamagedLink);
        }
    }
    Ok(())
}

/// Returns whether `text` starts with most of a hash, apart from line breaks and two typing errors.
pub(super) fn resembles_hash(text: &str) -> bool {
    let start = text.chars().filter(|&next| !is_line_decoration(next)).take(MIN_DAMAGED_CODE_LEN);
    start.filter(char::is_ascii_hexdigit).count() >= MIN_DAMAGED_CODE_LEN - 2
}
