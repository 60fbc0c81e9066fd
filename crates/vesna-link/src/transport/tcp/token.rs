//! The proof of a friendship's secret in a TLS `ClientHello`.
//!
//! A `ClientHello` has two fields of 32 random bytes: the random and the session ID. The dialer has
//! rustls put one nonce in both, and on the wire replaces the first with a [`Token`], sealed under
//! that nonce with the whole record as associated data. The listener restores the field, so both
//! transcripts agree. To anybody else, both fields still look random.

use std::cell::Cell;
use std::ops::Range;

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::rand::{SecureRandom as _, SystemRandom};
use rustls::crypto::{GetRandomFailed, SecureRandom};

use crate::friend::identity::Secret;

/// The offsets of the two fields in the record.
const RANDOM: Range<usize> = 11..43;
const SESSION_ID: Range<usize> = 44..76;

/// Names one TCP connection of a friendship. The listener answers each token once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Token {
    /// The serial number of the dial that started the session.
    pub(crate) serial: u64,
    /// Zero for that dial's own connection. The session's further connections count up from it.
    pub(crate) stream_number: u64,
}

/// The key for the tokens of one direction of a friendship.
pub(crate) struct TokenKey(LessSafeKey);

impl TokenKey {
    pub(crate) fn new(secret: &Secret, is_from_inviter: bool) -> Self {
        let key: [u8; 16] = secret.derive_key("vesna 2 tcp token", is_from_inviter, 0);
        Self(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key).expect("the key has 16 bytes")))
    }

    /// Writes `token` into `hello`. Returns `None` unless that was made by [`with_hello_nonce`].
    pub(crate) fn seal(&self, token: Token, hello: &mut [u8]) -> Option<()> {
        let nonce = read_nonce(hello).filter(|_| hello[RANDOM] == hello[SESSION_ID])?;
        let mut sealed = [token.serial, token.stream_number].map(u64::to_be_bytes).concat();
        self.0.seal_in_place_append_tag(nonce, Aad::from(&*hello), &mut sealed).ok()?;
        hello[RANDOM].copy_from_slice(&sealed);
        Some(())
    }

    /// Returns the token in `hello`, if it was sealed with this key.
    pub(crate) fn open(&self, hello: &[u8]) -> Option<Token> {
        let (nonce, mut sealed) = (read_nonce(hello)?, hello[RANDOM].to_vec());
        let plaintext = self.0.open_in_place(nonce, Aad::from(restore_hello(hello)), &mut sealed);
        let (&[serial, stream_number], _) = plaintext.ok()?.as_chunks() else { return None };
        let [serial, stream_number] = [serial, stream_number].map(u64::from_be_bytes);
        Some(Token { serial, stream_number })
    }
}

/// Returns a `hello` that [`TokenKey::open`] accepts as it was before [`TokenKey::seal`].
pub(super) fn restore_hello(hello: &[u8]) -> Vec<u8> {
    let mut hello = hello.to_vec();
    hello.copy_within(SESSION_ID, RANDOM.start);
    hello
}

fn read_nonce(hello: &[u8]) -> Option<Nonce> {
    Some(Nonce::assume_unique_for_key(*hello.get(SESSION_ID)?.first_chunk()?))
}

thread_local! {
    // rustls takes its generator as a `&'static`, so that cannot hold a connection's state.
    static HELLO_NONCE: Cell<Option<[u8; 32]>> = const { Cell::new(None) };
}

/// Runs `create_client`, during which [`HelloRandom`] returns `nonce` for both fields.
pub(super) fn with_hello_nonce<T>(nonce: [u8; 32], create_client: impl FnOnce() -> T) -> T {
    HELLO_NONCE.set(Some(nonce));
    let client = create_client();
    HELLO_NONCE.set(None);
    client
}

/// The operating system's generator, except within [`with_hello_nonce`]. Key exchanges do not use it.
#[derive(Debug)]
pub(super) struct HelloRandom;

impl SecureRandom for HelloRandom {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        match HELLO_NONCE.get() {
            Some(nonce) if nonce.len() == bytes.len() => bytes.copy_from_slice(&nonce),
            _ => SystemRandom::new().fill(bytes).map_err(|_| GetRandomFailed)?,
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_opens_only_with_its_key_and_its_whole_hello() {
        let (secret, original) = (Secret([1; 16]), vec![7; 200]);
        let (key, mut hello) = (TokenKey::new(&secret, true), original.clone());
        let token = Token { serial: 1 << 50, stream_number: 3 };
        key.seal(token, &mut hello).unwrap();
        assert_eq!((key.open(&hello), restore_hello(&hello)), (Some(token), original));
        assert_eq!(TokenKey::new(&secret, false).open(&hello), None);
        for index in 0..hello.len() {
            let mut altered = hello.clone();
            altered[index] ^= 1;
            assert_eq!((key.open(&altered), key.open(&hello[..index])), (None, None));
        }
    }
}
