//! Parts of the locator space.
//!
//! ```text
//! target: depth (1) | prefix (8) | zeros (15)
//! ```

use std::ops::RangeInclusive;

use crate::{ContentHash, Locator};

/// The first 8 bytes of a locator. Positions are uniform, whoever holds the files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position(pub u64);

impl From<&Locator> for Position {
    fn from(locator: &Locator) -> Self {
        Self(u64::from_be_bytes(std::array::from_fn(|index| locator.0[index])))
    }
}

impl From<&ContentHash> for Position {
    fn from(hash: &ContentHash) -> Self {
        Self::from(&hash.to_locator())
    }
}

/// The positions that share their first `depth` bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Region {
    /// The first position. Its bits after `depth` are zero.
    prefix: u64,
    depth: u8,
}

impl Region {
    /// The whole locator space.
    pub const ALL: Self = Self { prefix: 0, depth: 0 };

    /// The depth of a region with one position.
    pub const MAX_DEPTH: u8 = u64::BITS as u8;

    /// Returns the region of `depth`, which is capped at [`Self::MAX_DEPTH`], around `position`.
    pub fn new(position: Position, depth: u8) -> Self {
        let depth = depth.min(Self::MAX_DEPTH);
        Self { prefix: position.0 & !get_suffix_mask(depth), depth }
    }

    /// Returns the number of leading bits that the positions share.
    pub fn depth(self) -> u8 {
        self.depth
    }

    /// Returns the positions.
    pub fn to_range(self) -> RangeInclusive<Position> {
        Position(self.prefix)..=Position(self.prefix | get_suffix_mask(self.depth))
    }

    /// Returns whether `position` is in the region.
    pub fn contains(self, position: Position) -> bool {
        self.to_range().contains(&position)
    }

    pub(super) fn overlaps(self, other: Self) -> bool {
        self.contains(Position(other.prefix)) || other.contains(Position(self.prefix))
    }

    /// Returns the region's share of the locator space.
    pub(super) fn get_share(self) -> f64 {
        0.5f64.powi(self.depth.into())
    }

    /// Encodes the region as the target of a query.
    pub fn to_target(self) -> [u8; Locator::LEN] {
        let mut target = [0; Locator::LEN];
        target[0] = self.depth;
        target[1..9].copy_from_slice(&self.prefix.to_be_bytes());
        target
    }

    /// Decodes the target of a query. Every target is some region.
    pub fn from_target(target: &[u8; Locator::LEN]) -> Self {
        let prefix = u64::from_be_bytes(std::array::from_fn(|index| target[1 + index]));
        Self::new(Position(prefix), target[0])
    }
}

fn get_suffix_mask(depth: u8) -> u64 {
    u64::MAX.checked_shr(depth.into()).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn region_has_exactly_the_positions_with_its_prefix(position: u64, depth: u8, bit in 0..64u8) {
            let region = Region::new(Position(position), depth);
            prop_assert!(region.contains(Position(position)));
            let flipped = Position(position ^ 1 << (63 - bit));
            prop_assert_eq!(region.contains(flipped), bit >= depth);
            prop_assert_eq!(region.overlaps(Region::new(flipped, bit + 1)), bit >= depth);
            prop_assert_eq!(Region::from_target(&region.to_target()), region);
        }
    }
}
