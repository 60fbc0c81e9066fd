//! The end of a link, `:TEXT/CHECKSUM`, which gives a hash its name or a key its title.
//!
//! No link of an earlier release has a colon there, so one that is cut never passes as such a link.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

const ENCODED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.');
const CHECKSUM_DIGIT_COUNT: usize = 8;

/// Returns the end of the link that gives `text` to `subject`, a hash or a key.
pub fn encode_link_text(subject: &[u8; 32], text: &str) -> String {
    let encoded_text = utf8_percent_encode(text, ENCODED_CHARACTERS);
    format!(":{encoded_text}/{}", compute_checksum(subject, text))
}

/// Reads the end of a link of `subject` from the start of `input`. Returns its text and the rest of
/// `input`, or `None` if it is cut or altered.
pub fn decode_link_text<'a>(subject: &[u8; 32], input: &'a str) -> Option<(String, &'a str)> {
    let (encoded_text, rest) = input.strip_prefix(':')?.split_once('/')?;
    let (checksum, rest) = rest.split_at_checked(CHECKSUM_DIGIT_COUNT)?;
    let text = percent_decode_str(encoded_text).decode_utf8().ok()?;
    let is_intact = checksum.eq_ignore_ascii_case(&compute_checksum(subject, &text));
    is_intact.then(|| (text.into_owned(), rest))
}

fn compute_checksum(subject: &[u8; 32], text: &str) -> String {
    let digest = blake3::derive_key("vesna 3 link", &[subject, text.as_bytes()].concat());
    hex::encode(&digest[..CHECKSUM_DIGIT_COUNT / 2])
}
