//! Text in which an ASCII or Cyrillic character takes one byte.
//!
//! | First byte | Character |
//! | --- | --- |
//! | `00` to `7f` | ASCII |
//! | `80` to `df` | U+0400 to U+045F |
//! | `e0` to `ef` | One of [`COMMON_CHARACTERS`] |
//! | `f0` to `f7` | Below U+0800: its high bits, and the low ones in a second byte |
//! | `fd`, `fe` | The code point follows, in two or three bytes. |
//! | `ff` | Ends the text. |

use super::{DecodeError, Reader};

const COMMON_CHARACTERS: [char; 16] =
    ['«', '»', '—', '–', '№', '…', '’', '“', '”', '„', 'Ґ', 'ґ', 'é', 'ü', '\u{306}', '\u{308}'];

const END: u8 = 0xff;

pub(super) fn write_text(text: &str, output: &mut Vec<u8>) {
    for character in text.chars() {
        let [_, high, middle, low] = u32::from(character).to_be_bytes();
        match character {
            ..='\u{7f}' => output.push(low),
            '\u{400}'..='\u{45f}' => output.push(0x80 + low),
            _ => match COMMON_CHARACTERS.iter().position(|&other| other == character) {
                Some(index) => output.push(0xe0 + index as u8),
                None if high > 0 => output.extend([0xfe, high, middle, low]),
                None if middle < 8 => output.extend([0xf0 + middle, low]),
                None => output.extend([0xfd, middle, low]),
            },
        }
    }
    output.push(END);
}

pub(super) fn read_text(reader: &mut Reader<'_>) -> Result<String, DecodeError> {
    let mut text = String::new();
    loop {
        let code_point = match reader.read_u8()? {
            byte @ ..=0x7f => byte.into(),
            byte @ 0x80..=0xdf => 0x380 + u32::from(byte),
            byte @ 0xe0..=0xef => COMMON_CHARACTERS[usize::from(byte - 0xe0)].into(),
            byte @ 0xf0..=0xf7 => u32::from_be_bytes([0, 0, byte - 0xf0, reader.read_u8()?]),
            0xfd => reader.read_u16()?.into(),
            0xfe => u32::from(reader.read_u8()?) << 16 | u32::from(reader.read_u16()?),
            END => return Ok(text),
            _ => u32::MAX,
        };
        text.push(char::from_u32(code_point).ok_or(DecodeError::InvalidField("text"))?);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_text(text: &str) -> Vec<u8> {
        let mut bytes = Vec::new();
        write_text(text, &mut bytes);
        bytes
    }

    #[test]
    fn every_character_round_trips_in_no_more_bytes_than_in_utf_8() {
        let text = String::from_iter(char::MIN..=char::MAX);
        assert!(read_text(&mut Reader::new(&encode_text(&text))) == Ok(text.clone()));
        let is_compact = |next: char| encode_text(&next.to_string()).len() <= next.len_utf8() + 1;
        assert!(text.chars().all(is_compact));
    }

    #[test]
    fn text_has_a_fixed_encoding() {
        assert_eq!(hex::encode(encode_text("aЯё«ґαあ𝄞")), "61afd1e0ebf3b1fd3042fe01d11eff");
    }

    #[test]
    fn surrogate_reserved_byte_and_missing_end_are_errors() {
        for bytes in [&[0xfd, 0xd8, 0, END][..], &[0xf8, END], b"a"] {
            assert!(read_text(&mut Reader::new(bytes)).is_err(), "{bytes:?}");
        }
    }
}
