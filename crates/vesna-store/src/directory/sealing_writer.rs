//! Seals a record while it is encoded, so that a large one is never in memory as a whole.
//!
//! The AEAD crates seal only whole buffers. So this composes ChaCha20 and Poly1305 as section 2.8
//! of RFC 8439 does, and [`Cipher::open`] opens the result with `ring`.

use std::io::{self, Write};

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use poly1305::Poly1305;
use poly1305::universal_hash::{KeyInit, UniversalHash};
use ring::aead::NONCE_LEN;
use zeroize::Zeroizing;

use super::cipher::{Cipher, TAG_LEN, create_checksum_hasher, generate_bytes};

/// A multiple of Poly1305's block, so that only the last segment is padded.
const SEGMENT_LEN: usize = 32 << 10;

/// The first block of the keystream yields the key of Poly1305.
const KEYSTREAM_OFFSET: u64 = 64;

/// Writes to `output` what [`Cipher::seal`] returns. The record is whole after [`Self::finish`].
pub(super) struct SealingWriter<W> {
    output: W,
    protection: Protection,
    segment: Zeroizing<Vec<u8>>,
    label_len: u64,
    written_len: u64,
}

enum Protection {
    Checksum(Box<blake3::Hasher>),
    Encryption(Box<ChaCha20>, Box<Poly1305>),
}

impl<W: Write> SealingWriter<W> {
    pub(super) fn new(cipher: &Cipher, label: &str, mut output: W) -> io::Result<Self> {
        let protection = match cipher.derive_record_secret() {
            None => Protection::Checksum(create_checksum_hasher(label).into()),
            Some(key) => {
                let nonce: [u8; NONCE_LEN] = generate_bytes()?;
                output.write_all(&nonce)?;
                let mut keystream = ChaCha20::new((&*key).into(), &nonce.into());
                let mut mac_key = Zeroizing::new([0; poly1305::KEY_SIZE]);
                keystream.apply_keystream(&mut *mac_key);
                keystream.seek(KEYSTREAM_OFFSET);
                let mut mac = Poly1305::new((&*mac_key).into());
                mac.update_padded(label.as_bytes());
                Protection::Encryption(keystream.into(), mac.into())
            }
        };
        let segment = Vec::with_capacity(SEGMENT_LEN).into();
        Ok(Self { output, protection, segment, label_len: label.len() as u64, written_len: 0 })
    }

    /// Writes the last segment, and the checksum or the tag.
    pub(super) fn finish(mut self) -> io::Result<()> {
        self.write_segment()?;
        match self.protection {
            Protection::Checksum(hasher) => {
                self.output.write_all(&hasher.finalize().as_bytes()[..TAG_LEN])
            }
            Protection::Encryption(_, mut mac) => {
                let lengths = [self.label_len, self.written_len].map(u64::to_le_bytes);
                mac.update_padded(lengths.as_flattened());
                self.output.write_all(&mac.finalize())
            }
        }
    }

    fn write_segment(&mut self) -> io::Result<()> {
        match &mut self.protection {
            Protection::Checksum(hasher) => _ = hasher.update(&self.segment),
            Protection::Encryption(keystream, mac) => {
                keystream
                    .try_apply_keystream(&mut self.segment)
                    .map_err(|_| io::Error::other("the record is too long to encrypt"))?;
                mac.update_padded(&self.segment);
            }
        }
        self.written_len += self.segment.len() as u64;
        let result = self.output.write_all(&self.segment);
        self.segment.clear();
        result
    }
}

impl<W: Write> Write for SealingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.segment.len() == SEGMENT_LEN {
            self.write_segment()?;
        }
        let len = bytes.len().min(SEGMENT_LEN - self.segment.len());
        self.segment.extend_from_slice(&bytes[..len]);
        Ok(len)
    }

    /// Keeps an incomplete segment, which only [`Self::finish`] may pad.
    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_opens_for_any_length_and_size_of_writes() {
        let lengths = (0..70).chain(SEGMENT_LEN - 17..SEGMENT_LEN + 18).chain([5 * SEGMENT_LEN]);
        for cipher in [Cipher::PLAINTEXT, Cipher::generate().unwrap()] {
            for (len, write_len) in lengths.clone().zip([1, 7, usize::MAX].into_iter().cycle()) {
                let plaintext = Vec::from_iter((0..len).map(|index| (index % 251) as u8));
                let mut sealed = Vec::new();
                let mut writer = SealingWriter::new(&cipher, "downloads 3", &mut sealed).unwrap();
                plaintext.chunks(write_len).for_each(|bytes| writer.write_all(bytes).unwrap());
                writer.finish().unwrap();
                assert_eq!(*cipher.open("downloads 3", &sealed).unwrap(), plaintext);
                assert!(cipher.open("downloads 2", &sealed).is_none());
            }
        }
    }
}
