//! Encryption at rest, or only checksums if the data directory has no passphrase.
//!
//! A random master key protects everything, and the passphrase protects only that key. Destroying
//! its two small files therefore makes every other file unreadable, and all old copies of them.

use std::io::{self, BufWriter, Write};
use std::path::Path;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::rand::{SecureRandom, SystemRandom};
use unicode_normalization::UnicodeNormalization;
use vesna_proto::ContentHash;
use zeroize::Zeroizing;

use crate::Error;
use crate::error::IoResultExt;

/// The length of a checksum or an authentication tag, in bytes.
pub(crate) const TAG_LEN: usize = 16;

pub(crate) const SALT_LEN: usize = 16;

/// The Argon2id parameters that RFC 9106 recommends where memory is limited.
const ARGON2_MEMORY_KIB: u32 = 64 * 1024;
const ARGON2_PASS_COUNT: u32 = 3;
const ARGON2_LANE_COUNT: u32 = 4;

type Key = Zeroizing<[u8; 32]>;

/// Protects the files of one data directory.
pub(crate) struct Cipher {
    master_key: Option<Key>,
}

impl Cipher {
    /// The cipher of a data directory without a passphrase.
    pub(crate) const PLAINTEXT: Self = Self { master_key: None };

    /// The bytes that [`Self::seal`] adds under a key.
    pub(crate) const OVERHEAD: usize = NONCE_LEN + TAG_LEN;

    /// Creates a cipher that encrypts under `master_key`.
    pub(crate) fn from_key(master_key: Key) -> Self {
        Self { master_key: Some(master_key) }
    }

    /// Draws a master key.
    pub(crate) fn generate() -> io::Result<Self> {
        Ok(Self::from_key(Key::new(generate_bytes()?)))
    }

    pub(crate) fn master_key(&self) -> Option<&[u8; 32]> {
        self.master_key.as_deref()
    }

    /// Returns a random salt, and `plaintext` sealed under the key of that salt and `passphrase`.
    /// White space around `passphrase` is no part of it, since its user does not see that.
    pub(crate) fn seal_with_passphrase(
        label: &str,
        plaintext: &[u8],
        passphrase: &str,
    ) -> io::Result<Vec<u8>> {
        let salt: [u8; SALT_LEN] = generate_bytes()?;
        let sealed =
            Self::from_passphrase(trim_passphrase(passphrase), &salt)?.seal(label, plaintext)?;
        Ok([&salt[..], &sealed].concat())
    }

    /// Reverses [`Self::seal_with_passphrase`] for what was read from `path`.
    pub(crate) fn open_with_passphrase(
        label: &str,
        stored: &[u8],
        passphrase: &str,
        path: &Path,
    ) -> Result<Zeroizing<Vec<u8>>, Error> {
        let (salt, sealed) =
            stored.split_first_chunk().ok_or_else(|| Error::Damaged { path: path.to_owned() })?;
        // Releases up to 0.3.0 sealed under the passphrase with its white space.
        let mut candidates = vec![trim_passphrase(passphrase), passphrase];
        candidates.dedup();
        for candidate in candidates {
            let cipher = Self::from_passphrase(candidate, salt).add_context("decrypt", path)?;
            if let Some(plaintext) = cipher.open(label, sealed) {
                return Ok(plaintext);
            }
        }
        Err(Error::WrongPassphrase)
    }

    pub(crate) fn from_passphrase(passphrase: &str, salt: &[u8; SALT_LEN]) -> io::Result<Self> {
        // Keyboards differ in how they compose letters such as й.
        let passphrase = Zeroizing::new(passphrase.nfkc().collect::<String>());
        let mut key = Key::default();
        argon2::Params::new(ARGON2_MEMORY_KIB, ARGON2_PASS_COUNT, ARGON2_LANE_COUNT, None)
            .and_then(|parameters| {
                // `hash_password_into` would free the blocks, which yield the key, uncleared.
                let mut blocks =
                    Zeroizing::new(vec![argon2::Block::new(); parameters.block_count()]);
                let argon2 = argon2::Argon2::from(parameters);
                let passphrase = passphrase.as_bytes();
                argon2.hash_password_into_with_memory(passphrase, salt, &mut *key, &mut *blocks)
            })
            .map_err(|error| io::Error::other(error.to_string()))?;
        Ok(Self::from_key(key))
    }

    /// Returns `plaintext` in a form that opens only unchanged and under the same `label`.
    pub(crate) fn seal(&self, label: &str, plaintext: &[u8]) -> io::Result<Vec<u8>> {
        let Some(key) = self.derive_record_key() else {
            return Ok([plaintext, &compute_checksum(label, plaintext)].concat());
        };
        encrypt_record(&key, label, plaintext.len(), |output| output.write_all(plaintext))
    }

    /// Like [`Self::seal`] for what `encode` writes. A large record is in memory at most once.
    pub(crate) fn write_sealed(
        &self,
        label: &str,
        mut output: impl Write,
        encode: impl Fn(&mut dyn Write) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(key) = self.derive_record_key() else {
            let hasher = hash_record(label, &mut output, encode)?;
            return output.write_all(&hasher.finalize().as_bytes()[..TAG_LEN]);
        };
        let len = hash_record(label, io::sink(), &encode)?.count() as usize;
        output.write_all(&encrypt_record(&key, label, len, encode)?)
    }

    /// Reverses [`Self::seal`], or returns `None` if `sealed` is damaged.
    pub(crate) fn open(&self, label: &str, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let Some(key) = self.derive_record_key() else {
            let (plaintext, checksum) = sealed.split_last_chunk()?;
            return (compute_checksum(label, plaintext) == *checksum)
                .then(|| Zeroizing::new(plaintext.to_vec()));
        };
        let (nonce, ciphertext) = sealed.split_first_chunk()?;
        let mut buffer = Zeroizing::new(ciphertext.to_vec());
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let len = key.open_in_place(nonce, Aad::from(label), &mut buffer).ok()?.len();
        buffer.truncate(len);
        Some(buffer)
    }

    /// Returns the name of the files that belong to `hash`. With a passphrase, it hides the hash.
    pub(crate) fn derive_file_name(&self, hash: &ContentHash) -> String {
        match self.derive_key("vesna 1 stored file name") {
            Some(key) => blake3::keyed_hash(&key, &hash.0).to_string(),
            None => hash.to_string(),
        }
    }

    /// Returns a hash of `input` that, with a passphrase, cannot be computed without the master key.
    pub(crate) fn compute_keyed_hash(&self, context: &str, input: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.derive_key(context).unwrap_or_default(), input)
    }

    /// Returns a seekable keystream, for data that the content hash already authenticates.
    pub(crate) fn derive_keystream(
        &self,
        context: &str,
        nonce: &[u8],
    ) -> Option<blake3::OutputReader> {
        let key = self.derive_key(context)?;
        Some(blake3::Hasher::new_keyed(&key).update(nonce).finalize_xof())
    }

    fn derive_record_key(&self) -> Option<LessSafeKey> {
        let key = self.derive_key("vesna 1 stored record")?;
        let key = UnboundKey::new(&CHACHA20_POLY1305, &*key).expect("the key has 32 bytes");
        Some(LessSafeKey::new(key))
    }

    fn derive_key(&self, context: &str) -> Option<Key> {
        self.master_key.as_ref().map(|key| Key::new(blake3::derive_key(context, &**key)))
    }
}

/// Returns `passphrase` without the white space around it, unless it has nothing else.
pub(crate) fn trim_passphrase(passphrase: &str) -> &str {
    Some(passphrase.trim()).filter(|trimmed| !trimmed.is_empty()).unwrap_or(passphrase)
}

/// Returns random bytes from the operating system.
pub(crate) fn generate_bytes<const LEN: usize>() -> io::Result<[u8; LEN]> {
    let mut bytes = [0; LEN];
    SystemRandom::new()
        .fill(&mut bytes)
        .map_err(|_| io::Error::other("no source of randomness"))?;
    Ok(bytes)
}

/// Returns the nonce, the ciphertext and the tag of the `len` bytes that `encode` writes.
fn encrypt_record(
    key: &LessSafeKey,
    label: &str,
    len: usize,
    encode: impl Fn(&mut dyn Write) -> io::Result<()>,
) -> io::Result<Vec<u8>> {
    let nonce: [u8; NONCE_LEN] = generate_bytes()?;
    let mut sealed = Zeroizing::new(Vec::with_capacity(NONCE_LEN + len + TAG_LEN));
    sealed.extend(nonce);
    encode(&mut *sealed)?;
    let text = &mut sealed[NONCE_LEN..];
    let tag = key
        .seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::from(label), text)
        .map_err(|_| io::Error::other("the record is too long to encrypt"))?;
    sealed.extend(tag.as_ref());
    Ok(std::mem::take(&mut sealed))
}

/// Passes what `encode` writes to `output`, and returns the hasher of its checksum.
fn hash_record(
    label: &str,
    output: impl Write,
    encode: impl Fn(&mut dyn Write) -> io::Result<()>,
) -> io::Result<blake3::Hasher> {
    let mut buffered =
        BufWriter::new(HashingWriter { output, hasher: create_checksum_hasher(label) });
    let result = encode(&mut buffered).and_then(|()| buffered.flush());
    let (writer, buffer) = buffered.into_parts();
    drop(buffer.map(Zeroizing::new));
    result.map(|()| writer.hasher)
}

struct HashingWriter<W> {
    output: W,
    hasher: blake3::Hasher,
}

impl<W: Write> Write for HashingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let len = self.output.write(bytes)?;
        self.hasher.update(&bytes[..len]);
        Ok(len)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

fn create_checksum_hasher(label: &str) -> blake3::Hasher {
    blake3::Hasher::new_keyed(blake3::hash(label.as_bytes()).as_bytes())
}

fn compute_checksum(label: &str, plaintext: &[u8]) -> [u8; TAG_LEN] {
    let digest = create_checksum_hasher(label).update(plaintext).finalize();
    std::array::from_fn(|index| digest.as_bytes()[index])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn passphrase_that_an_earlier_release_sealed_with_white_space_still_opens() {
        let salt = [1; SALT_LEN];
        let sealed = Cipher::from_passphrase("words ", &salt).unwrap().seal("label", b"key");
        let stored = [&salt[..], &sealed.unwrap()].concat();
        let open = |text| Cipher::open_with_passphrase("label", &stored, text, Path::new(""));
        assert_eq!(*open("words ").unwrap(), b"key");
        assert!(matches!(open("word "), Err(Error::WrongPassphrase)));
    }

    #[test]
    fn record_opens_for_any_length_and_size_of_writes() {
        for cipher in [Cipher::PLAINTEXT, Cipher::generate().unwrap()] {
            for (len, write_len) in [(0, 1), (70, 1), (100_000, 7), (100_000, usize::MAX)] {
                let plaintext = Vec::from_iter((0..len).map(|index| (index % 251) as u8));
                let encode = |output: &mut dyn Write| {
                    plaintext.chunks(write_len).try_for_each(|bytes| output.write_all(bytes))
                };
                let mut sealed = Vec::new();
                cipher.write_sealed("downloads 3", &mut sealed, encode).unwrap();
                assert!(*cipher.open("downloads 3", &sealed).unwrap() == plaintext);
                assert!(cipher.open("downloads 2", &sealed).is_none());
            }
        }
    }
}
