//! Hits: a ticket, with one file's description or the ID of a list, sealed with HPKE to the query's key.
//!
//! ```text
//! body:      encapsulated key (32) | masked length (1) | sealed plaintext | random padding
//! plaintext: token | flags (1) | list of one description
//!            token | flags (1) | hash of one of its files (32) | ID of a list
//! ```
//!
//! No text is cut: a hit that has no room for its [list](super::list) names it. The flags are *more*
//! in bit 0, *list ID* in bit 1, *common* in bit 3, *end* in bit 4 and *throttled* in bit 5.
//!
//! A weak holder's uplink limits what it can answer. So its entry adds the padding, and the holder
//! *packs* the last 115 bytes of the body into the slots of the reverse route that no relay has
//! used yet. Beyond that entry, all hits have one length.

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use rand::Rng;
use rand::rngs::StdRng;

use crate::wire::frame::{AccessToken, CircuitSecret, Ticket};
use crate::wire::list::{List, ListId};
use crate::wire::{Body, Cell, DecodeError, Kind, Marks, Reader, Route};
use crate::{ContentHash, FileInfo};

const KEY_LEN: usize = 32;
const TAG_LEN: usize = 16;
const PADDED_BODY_LEN: usize = 289;
const MAX_PLAINTEXT_LEN: usize = PADDED_BODY_LEN - KEY_LEN - size_of::<u8>() - TAG_LEN;

/// What the token and the flags leave of that.
const MAX_INLINE_LIST_LEN: usize =
    MAX_PLAINTEXT_LEN - size_of::<Ticket>() - size_of::<CircuitSecret>() - 1;

/// The most bytes that the list in a hit has before compression. It bounds a forged hit's memory.
const MAX_INLINE_LEN: usize = 512;

const LIST_ID_FLAG: u8 = 1 << 1;

/// The last slots of a route, in which the endpoint that started it has no layer.
const UNUSED_SLOT_COUNT: u8 = 23;
const PACKED_LEN: usize = UNUSED_SLOT_COUNT as usize * Route::SLOT_LEN;

const INFO: &[u8] = b"vesna 3 hit";
const LENGTH_MASK_INFO: &[u8] = b"length";

/// The number of values of a file's tag. A relay takes a file whose tag equals another's for a duplicate.
pub(crate) const FILE_TAG_COUNT: u32 = 1 << 16;

/// How much a hit is worth of a line, the most important first.
///
/// The holder chooses it. A relay lowers it, in its own queue only, for a hit that is a duplicate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum HitClass {
    /// One of the few matches of its holder. Losing it may lose a result.
    Narrow,
    /// It says that its holder has many matches. Losing it may lose a series.
    Broad,
    /// On a page. Losing it costs a round.
    Page,
    /// A further holder of a file, or one of very many matches of a query.
    Redundant,
    /// A further holder of many matches, or any holder for a common word.
    Background,
}

impl HitClass {
    /// Reads the class from the field that has the weight of a circuit's cell.
    pub(crate) fn from_marks(marks: Marks) -> Self {
        match marks.get_weight_class() {
            0 => Self::Narrow,
            1 => Self::Page,
            2 => Self::Broad,
            3 => Self::Redundant,
            _ => Self::Background,
        }
    }

    pub(crate) fn to_marks(self) -> Marks {
        Marks::new(match self {
            Self::Narrow => 1.0,
            Self::Page => 0.5,
            Self::Broad => 0.25,
            Self::Redundant => 0.125,
            Self::Background => 0.0,
        })
    }
}

/// The key pair of one query.
pub(crate) struct QueryKey(<Kem as hpke::Kem>::PrivateKey);

impl QueryKey {
    /// Returns a new key and its public half.
    pub(crate) fn generate(rng: &mut StdRng) -> (Self, [u8; 32]) {
        let (private_key, public_key) = Kem::gen_keypair_with_rng(rng);
        (Self(private_key), public_key.to_bytes().into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Hit {
    pub(crate) description: Description,
    pub(crate) token: AccessToken,
    pub(crate) flags: HitFlags,
}

/// What a hit says about its file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Description {
    Inline(FileInfo),
    /// The searcher requests a list from the holder: the description of that file, or those of all
    /// matches in its directory.
    Listed(ContentHash, ListId),
}

impl Description {
    pub(crate) fn get_hash(&self) -> ContentHash {
        match self {
            Self::Inline(file) => file.hash,
            Self::Listed(hash, _) => *hash,
        }
    }

    /// Returns what stands for the hit in tags and filters: its file's hash, or a hash of its
    /// directory's list.
    pub(crate) fn to_key(&self) -> ContentHash {
        match self {
            Self::Inline(file) => file.hash,
            Self::Listed(hash, id) => id.to_key(*hash),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct HitFlags {
    /// Whether the source has matches that it did not send.
    pub(crate) has_more: bool,
    /// Whether the query is so frequent that holders answer only some of its repeats.
    pub(crate) is_common: bool,
    /// Whether the source has many matches, and has sent all that the page query asked for.
    pub(crate) is_end: bool,
    /// Whether the source has few matches, and budget for only this one.
    pub(crate) is_throttled: bool,
}

impl HitFlags {
    /// *Throttled* also sets *more*, so that no searcher takes the hit for its holder's only one.
    fn encode(self) -> u8 {
        u8::from(self.has_more || self.is_throttled)
            | u8::from(self.is_common) << 3
            | u8::from(self.is_end) << 4
            | u8::from(self.is_throttled) << 5
    }

    pub(super) fn decode(bits: u8) -> Self {
        Self {
            has_more: bits & 1 != 0 && bits & 32 == 0,
            is_common: bits & 8 != 0,
            is_end: bits & 16 != 0,
            is_throttled: bits & 32 != 0,
        }
    }
}

impl Hit {
    /// The length of a hit between relays.
    pub(crate) const PADDED_LEN: usize = 517;

    /// Returns `None` if `public_key` is not a usable key.
    pub(crate) fn seal(&self, public_key: &[u8; 32], rng: &mut StdRng) -> Option<Body> {
        let public_key = Deserializable::from_bytes(public_key).ok()?;
        let (encapsulated_key, mut sender) = hpke::setup_sender_with_rng::<
            ChaCha20Poly1305,
            HkdfSha256,
            Kem,
        >(&OpModeS::Base, &public_key, INFO, rng)
        .ok()?;
        let plaintext = self.encode();
        let mut body = Body::with_capacity(PADDED_BODY_LEN);
        body.as_output().extend(encapsulated_key.to_bytes());
        let mut mask = [0];
        sender.export(LENGTH_MASK_INFO, &mut mask).ok()?;
        body.as_output().push(plaintext.len() as u8 ^ mask[0]);
        body.as_output().extend(sender.seal(&plaintext, &[]).ok()?);
        Some(body)
    }

    pub(crate) fn open(body: &[u8], key: &QueryKey) -> Option<Self> {
        let mut reader = Reader::new(body);
        let encapsulated_key = Deserializable::from_bytes(reader.read_slice(KEY_LEN).ok()?).ok()?;
        let mut receiver = hpke::setup_receiver::<ChaCha20Poly1305, HkdfSha256, Kem>(
            &OpModeR::Base,
            &key.0,
            &encapsulated_key,
            INFO,
        )
        .ok()?;
        let mut mask = [0];
        receiver.export(LENGTH_MASK_INFO, &mut mask).ok()?;
        let len = usize::from(reader.read_u8().ok()? ^ mask[0]);
        Self::decode(&receiver.open(reader.read_slice(len + TAG_LEN).ok()?, &[]).ok()?).ok()
    }

    /// Returns the bytes of a packed hit whose cell has `encoded_len` before packing.
    pub(crate) fn get_packed_len(encoded_len: usize) -> usize {
        encoded_len - PACKED_LEN
    }

    /// Returns whether `body` is at least as long as the longest.
    pub(crate) fn is_padded(body: &mut Body) -> bool {
        body.as_mut_slice().len() >= PADDED_BODY_LEN
    }

    /// Extends a body to the length of the longest.
    pub(crate) fn pad(body: &mut Body, rng: &mut StdRng) {
        let len = body.as_mut_slice().len();
        body.as_output().extend(std::iter::repeat_n(0, PADDED_BODY_LEN.saturating_sub(len)));
        rng.fill_bytes(&mut body.as_mut_slice()[len..]);
    }

    /// Moves the end of a sealed hit's body into the unused slots of its reverse route.
    pub(crate) fn pack(cell: &mut Cell) {
        let buffer = cell.body.as_output();
        let start = buffer.len() - PACKED_LEN;
        cell.reverse.0[Route::LEN - PACKED_LEN..].copy_from_slice(&buffer[start..]);
        buffer.truncate(start);
        cell.kind = Kind::PackedHit;
    }

    /// Reverses [`Self::pack`], with new random bytes in the unused slots.
    pub(crate) fn unpack(cell: &mut Cell, rng: &mut StdRng) {
        let buffer = cell.body.as_output();
        buffer.extend(&cell.reverse.0[Route::LEN - PACKED_LEN..]);
        // The next relay would close its link over a cell that has outgrown the control lane.
        buffer.truncate(Cell::HEADER_LEN + PADDED_BODY_LEN);
        cell.reverse.erase_slots(UNUSED_SLOT_COUNT, rng);
        cell.kind = Kind::Hit;
    }

    /// Encodes an inline description as a listed one if it does not fit.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(MAX_PLAINTEXT_LEN);
        self.token.encode(&mut output);
        let id = match &self.description {
            Description::Inline(file) => {
                let (list, is_inline) = encode_description(file);
                if is_inline {
                    output.push(self.flags.encode());
                    output.extend(list.0);
                    return output;
                }
                list.compute_id(1)
            }
            Description::Listed(_, id) => *id,
        };
        output.push(self.flags.encode() | LIST_ID_FLAG);
        output.extend(self.description.get_hash().0);
        id.encode(&mut output);
        output
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let token = AccessToken::decode(&mut reader)?;
        let flag_bits = reader.read_u8()?;
        let description = if flag_bits & LIST_ID_FLAG != 0 {
            Description::Listed(ContentHash(reader.read_array()?), ListId::decode(&mut reader)?)
        } else {
            let file = List::decode(reader.into_rest(), MAX_INLINE_LEN)?.pop();
            Description::Inline(file.ok_or(DecodeError::Truncated)?)
        };
        Ok(Self { description, token, flags: HitFlags::decode(flag_bits) })
    }
}

/// Returns whether a hit has room for the description `file`. If not, its searcher requests that.
pub fn fits_into_hit(file: &FileInfo) -> bool {
    encode_description(file).1
}

/// Returns the list of `file`, and whether a hit has room for it.
fn encode_description(file: &FileInfo) -> (List, bool) {
    let (list, decompressed_len) = List::encode(std::slice::from_ref(file));
    let is_inline = decompressed_len <= MAX_INLINE_LEN && list.0.len() <= MAX_INLINE_LIST_LEN;
    (list, is_inline)
}

/// Returns the value by which a relay tells the hits of one query for one file from the others.
///
/// It differs for each query, and is too short to identify a file among all.
pub(crate) fn compute_file_tag(public_key: &[u8; 32], hash: &ContentHash) -> u32 {
    let digest = blake3::derive_key("vesna 2 file tag", &[*public_key, hash.0].concat());
    u32::from(u16::from_le_bytes([digest[0], digest[1]]))
}

#[cfg(test)]
mod tests {
    use super::HitFlags;

    #[test]
    fn throttled_hit_has_more_for_a_searcher_that_ignores_bit_5() {
        let bits = HitFlags { is_throttled: true, ..HitFlags::default() }.encode();
        assert!(HitFlags::decode(bits & !32).has_more);
        let HitFlags { has_more, is_throttled, .. } = HitFlags::decode(bits);
        assert!(is_throttled && !has_more);
    }
}
