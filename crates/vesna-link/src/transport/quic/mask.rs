//! The outer layer of every datagram, which makes it look random to all but one friend.
//!
//! - A *sealed* datagram is `nonce || AES-128-GCM(plaintext)` under a key of the friendship. It
//!   carries handshakes and probes.
//! - A *masked* datagram is padding, a 1-RTT QUIC packet and a [`Trailer`], under a key of the
//!   session. Such a packet is already pseudorandom, except for three bits of its first byte. One
//!   AES block covers the last six bytes of the packet's tag, the trailer, the padding's length and
//!   three zero bytes; one of those six masks the first byte. The padding is a keyed hash of that
//!   block, and QUIC's own tag authenticates the rest.

use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};
use aes::{Aes128Dec, Aes128Enc};
use rand::Rng;
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use zeroize::Zeroizing;

use crate::congestion::delay::Trailer;
use crate::friend::identity::{Secret, generate_bytes};

/// The bytes that masking adds to a packet.
pub(crate) const MASK_OVERHEAD: usize = 10;

/// The bytes that sealing adds to a plaintext.
pub(crate) const SEAL_OVERHEAD: usize = NONCE_LEN + 16;

const BLOCK_LEN: usize = 16;

/// Both directions' keys for sealed datagrams.
#[derive(Clone)]
pub(crate) struct SealKeys {
    send: LessSafeKey,
    receive: LessSafeKey,
}

impl SealKeys {
    pub(crate) fn new(secret: &Secret, is_inviter: bool) -> Self {
        let [send, receive] = [is_inviter, !is_inviter].map(|direction| {
            // Every wire version has this key, so that each can recognize the others.
            let key: [u8; 16] = secret.derive_key("vesna link seal", direction, 0);
            LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key).expect("the key has 16 bytes"))
        });
        Self { send, receive }
    }

    /// Appends a datagram of `len` bytes to `output`: `plaintext`, padded with zeros and sealed.
    pub(crate) fn seal(
        &self,
        plaintext: &[u8],
        len: usize,
        rng: &mut impl Rng,
        output: &mut Vec<u8>,
    ) {
        let nonce = generate_bytes(rng);
        output.extend(nonce);
        let start = output.len();
        output.extend(plaintext);
        output.resize(start + len - SEAL_OVERHEAD, 0);
        let nonce = Nonce::assume_unique_for_key(nonce);
        let tag = self.send.seal_in_place_separate_tag(nonce, Aad::empty(), &mut output[start..]);
        output.extend(tag.expect("a datagram is shorter than the GCM limit").as_ref());
    }

    /// Decrypts `datagram` into `buffer` and returns the padded plaintext, if the friend sealed it.
    pub(crate) fn open<'a>(&self, datagram: &[u8], buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        let (nonce, ciphertext) = datagram.split_first_chunk()?;
        ciphertext.clone_into(buffer);
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let len = self.receive.open_in_place(nonce, Aad::empty(), buffer).ok()?.len();
        buffer.truncate(len);
        Some(buffer)
    }
}

/// Both directions' keys for one session's masked datagrams.
pub(crate) struct MaskKeys {
    send: Aes128Enc,
    receive: Aes128Dec,
    padding_key: Zeroizing<[u8; 32]>,
}

impl MaskKeys {
    pub(crate) fn new(secret: &Secret, is_inviter: bool, session: u64) -> Self {
        let [send, receive]: [[u8; 16]; 2] = [is_inviter, !is_inviter]
            .map(|direction| secret.derive_key("vesna 2 link mask", direction, session));
        Self {
            send: Aes128Enc::new(&send.into()),
            receive: Aes128Dec::new(&receive.into()),
            padding_key: secret.derive_key("vesna 2 link mask padding", false, session).into(),
        }
    }

    /// Appends the masked form of the 1-RTT `packet` to `output`.
    pub(crate) fn mask(
        &self,
        packet: &[u8],
        trailer: Trailer,
        padding_len: u8,
        output: &mut Vec<u8>,
    ) {
        let start = output.len();
        output.resize(start + usize::from(padding_len), 0);
        output.extend_from_slice(packet);
        for field in [trailer.send_stamp, trailer.echo_stamp, trailer.echo_delay] {
            output.extend_from_slice(&field.to_be_bytes());
        }
        output.extend_from_slice(&[padding_len, 0, 0, 0]);
        let (padding, rest) = output[start..].split_at_mut(padding_len.into());
        if let Some(([first, ..], block)) = rest.split_last_chunk_mut::<BLOCK_LEN>() {
            *first ^= block[0];
            self.send.encrypt_block(block.into());
            self.fill_padding(block, padding);
        }
    }

    /// Restores the packet inside `datagram`, and returns it. Leaves `datagram` as it was if it
    /// belongs to another session.
    pub(crate) fn unmask<'a>(&self, datagram: &'a mut [u8]) -> Option<(&'a [u8], Trailer)> {
        let packet_end = datagram.len().checked_sub(MASK_OVERHEAD)?;
        let (head, ciphertext) = datagram.split_last_chunk_mut::<BLOCK_LEN>()?;
        let mut block = *ciphertext;
        self.receive.decrypt_block((&mut block).into());
        let [.., padding_len, 0, 0, 0] = block else { return None };
        let (padding, [first, ..]) = head.split_at_mut_checked(padding_len.into())? else {
            return None;
        };
        // A full packet has no padding, and `memcmp` of an empty vector is slow with AVX-512.
        if !padding.is_empty() && !self.is_valid_padding(ciphertext, padding) {
            return None;
        }
        *first ^= block[0];
        *ciphertext = block;
        let read_field = |index: usize| u16::from_be_bytes([block[index], block[index + 1]]);
        let trailer = Trailer {
            send_stamp: read_field(6),
            echo_stamp: read_field(8),
            echo_delay: read_field(10),
        };
        Some((&datagram[padding_len.into()..packet_end], trailer))
    }

    fn is_valid_padding(&self, ciphertext: &[u8; BLOCK_LEN], padding: &[u8]) -> bool {
        let expected = &mut [0; u8::MAX as usize][..padding.len()];
        self.fill_padding(ciphertext, expected);
        padding == expected
    }

    fn fill_padding(&self, ciphertext: &[u8; BLOCK_LEN], padding: &mut [u8]) {
        if !padding.is_empty() {
            let mut hasher = blake3::Hasher::new_keyed(&self.padding_key);
            hasher.update(ciphertext).finalize_xof().fill(padding);
        }
    }
}
