//! The secret that controls a deposit, and the name under which a custodian stores it.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Whoever presents it can add to a deposit, list it and withdraw from it.
///
/// A publisher derives one for each custodian, so that no custodian can present it to another.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositKey(#[serde(with = "hex")] pub [u8; 32]);

impl DepositKey {
    /// Returns the name of the deposit.
    pub fn to_id(self) -> DepositId {
        let digest = blake3::derive_key("vesna 3 deposit id", &self.0);
        DepositId(std::array::from_fn(|index| digest[index]))
    }
}

impl fmt::Debug for DepositKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DepositKey(..)")
    }
}

/// A one-way hash of a [`DepositKey`]. It names no friend, and gives no access.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DepositId(#[serde(with = "hex")] pub [u8; 16]);

impl fmt::Display for DepositId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}
