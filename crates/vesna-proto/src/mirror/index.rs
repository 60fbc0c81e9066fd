//! The index of a catalog: its recordings as a tree of small, content-addressed nodes.
//!
//! A *leaf* has every file below some neighbouring children of one directory. A *branch* has the
//! children of one directory, each with its totals and the node that opens it. So each step down
//! reads at most one node, and a change rewrites only the nodes above its file.
//! `journal/browsing.md` has the alternatives and the measurements.

mod lookup;
mod node;
#[cfg(test)]
mod tests;
mod update;

pub use lookup::{IndexEntry, IndexListing, LookupError, list_directory};
pub use node::{IndexNode, IndexTotals};
pub use update::IndexStore;
