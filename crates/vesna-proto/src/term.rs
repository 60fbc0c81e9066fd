//! The hashed word by which a file is found.

/// The hash of one normalized search word. Never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term(pub std::num::NonZeroU32);
