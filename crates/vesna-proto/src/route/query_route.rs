//! The short route of a query, which only its hits follow.
//!
//! A layer has the cipher of a circuit's layer, but names its link by a *slot number* of one or two
//! bytes. Any bytes therefore decrypt to some link with a high probability. So a layer opens only
//! if it also yields the [`Carry`] with which its query arrived, which the duplicate filter checks.
//! That rejects another key, another query, an altered layer, and one that has lost its last byte
//! on a path that was too long.

use aes::Block;
use rand::{Rng, RngExt};
use zeroize::Zeroizing;

use super::layer::LayerCipher;
use super::{KeyRing, LOCAL};
use crate::LinkId;
use crate::wire::route::{Carry, HEAD_LEN, QueryRoute};

/// The slot numbers that take one byte. The other values of that byte start a number of two bytes.
const SHORT_NUMBER_COUNT: usize = 248;
const NUMBER_COUNT: usize = SHORT_NUMBER_COUNT + ((256 - SHORT_NUMBER_COUNT) << 8);

/// The first cipher block of a layer: the only part that holds a slot number.
#[derive(Clone, Copy)]
pub(crate) struct SealedHead(Block);

/// The keys and the slot numbers with which a relay seals the routes of queries.
pub(crate) struct QueryRouter {
    /// Part of every key, and in memory only. It changes whenever a slot number can get another
    /// meaning: at a start, and when the numbers of removed links are reused.
    salt: Zeroizing<[u8; 32]>,
    /// Newest first.
    route_keys: Vec<Zeroizing<[u8; 32]>>,
    /// By slot number. `None` is a removed link, or [`LOCAL`] at index 0.
    slots: Vec<Option<Slot>>,
}

struct Slot {
    link: LinkId,
    /// For the layers that are handed to `link`: one for each route key.
    ciphers: Vec<LayerCipher>,
}

impl QueryRouter {
    pub(crate) fn new(ring: &KeyRing, rng: &mut impl Rng) -> Self {
        let salt = Zeroizing::new(rng.random());
        let mut router = Self { salt, route_keys: Vec::new(), slots: vec![None] };
        router.set_keys(ring);
        router
    }

    pub(crate) fn set_keys(&mut self, ring: &KeyRing) {
        self.route_keys = ring.keys.iter().map(|key| key.secret.clone()).collect();
        self.derive_ciphers();
    }

    pub(crate) fn add_link(&mut self, link: LinkId, rng: &mut impl Rng) {
        if self.find_number(link).is_some() {
            return;
        }
        if self.slots.len() == NUMBER_COUNT {
            self.salt = Zeroizing::new(rng.random());
            self.slots.retain(Option::is_some);
            self.slots.insert(0, None);
            self.derive_ciphers();
        }
        if self.slots.len() < NUMBER_COUNT {
            self.slots.push(Some(self.create_slot(link)));
        }
    }

    pub(crate) fn remove_link(&mut self, link: LinkId) {
        if let Some(number) = self.find_number(link) {
            self.slots[number] = None;
        }
    }

    /// Starts the layer for a query that arrived on `from` and may leave on `to`.
    ///
    /// If `from` is [`LOCAL`], the layer leads nowhere.
    pub(crate) fn seal_head(
        &self,
        route: &QueryRoute,
        from: LinkId,
        to: LinkId,
    ) -> Option<SealedHead> {
        let number = if from == LOCAL { 0 } else { self.find_number(from)? };
        let mut head = Block::default();
        let number_len = write_number(number, &mut head);
        head[number_len..].copy_from_slice(&route.0[..HEAD_LEN - number_len]);
        Some(SealedHead(self.get_ciphers(to).first()?.encrypt_head(head)))
    }

    /// Completes the layer, with the key that sealed `head`, which may have been rotated since.
    pub(crate) fn push_head(
        &self,
        route: &mut QueryRoute,
        SealedHead(head): SealedHead,
        to: LinkId,
    ) -> Option<()> {
        let carry = route.get_carry();
        let (cipher, _, number_len) = self.open_head(head, to, |opened| *opened == carry)?;
        route.0.copy_within(HEAD_LEN - number_len..QueryRoute::LEN - number_len, HEAD_LEN);
        route.0[..HEAD_LEN].copy_from_slice(&head);
        cipher.apply_keystream(&mut route.0);
        Some(())
    }

    /// Removes this relay's layer from a route that arrived on `arrival`, and returns its link.
    ///
    /// `is_recorded` returns whether the hit's query arrived with a carry.
    pub(crate) fn pop(
        &self,
        route: &mut QueryRoute,
        arrival: LinkId,
        is_recorded: impl Fn(&Carry) -> bool,
        rng: &mut impl Rng,
    ) -> Option<LinkId> {
        let sealed_head = Block::from_fn(|index| route.0[index]);
        let (cipher, head, number_len) = self.open_head(sealed_head, arrival, is_recorded)?;
        let link = self.slots.get(read_number(&head).0)?.as_ref()?.link;
        cipher.apply_keystream(&mut route.0);
        route.0[..HEAD_LEN].copy_from_slice(&head);
        route.0.copy_within(number_len.., 0);
        route.erase_slots(number_len as u8, rng);
        (link != arrival).then_some(link)
    }

    /// Returns the cipher of `link` under which `head` has a carry that `is_expected` accepts, the
    /// decrypted head, and the length of its slot number.
    fn open_head(
        &self,
        head: Block,
        link: LinkId,
        is_expected: impl Fn(&Carry) -> bool,
    ) -> Option<(&LayerCipher, Block, usize)> {
        self.get_ciphers(link).iter().find_map(|cipher| {
            let head = cipher.decrypt_head(head);
            let number_len = read_number(&head).1;
            let carry = std::array::from_fn(|index| head[number_len + index]);
            is_expected(&carry).then_some((cipher, head, number_len))
        })
    }

    fn find_number(&self, link: LinkId) -> Option<usize> {
        self.slots.iter().position(|slot| slot.as_ref().is_some_and(|slot| slot.link == link))
    }

    fn get_ciphers(&self, link: LinkId) -> &[LayerCipher] {
        let mut slots = self.slots.iter().flatten();
        slots.find(|slot| slot.link == link).map_or(&[], |slot| &slot.ciphers)
    }

    fn derive_ciphers(&mut self) {
        let derive_slot = |slot: &Option<Slot>| Some(self.create_slot(slot.as_ref()?.link));
        self.slots = self.slots.iter().map(derive_slot).collect();
    }

    fn create_slot(&self, link: LinkId) -> Slot {
        let derive_cipher = |key: &Zeroizing<[u8; 32]>| LayerCipher::derive(key, link, &*self.salt);
        Slot { link, ciphers: self.route_keys.iter().map(derive_cipher).collect() }
    }
}

/// Writes a slot number to the start of `head`, and returns its length.
fn write_number(number: usize, head: &mut Block) -> usize {
    match number.checked_sub(SHORT_NUMBER_COUNT) {
        None => {
            head[0] = number as u8;
            1
        }
        Some(excess) => {
            head[..2].copy_from_slice(&[(SHORT_NUMBER_COUNT + (excess >> 8)) as u8, excess as u8]);
            2
        }
    }
}

/// Returns the slot number at the start of `head`, and its length.
fn read_number(head: &Block) -> (usize, usize) {
    match usize::from(head[0]).checked_sub(SHORT_NUMBER_COUNT) {
        None => (head[0].into(), 1),
        Some(high) => (SHORT_NUMBER_COUNT + (high << 8) + usize::from(head[1]), 2),
    }
}
