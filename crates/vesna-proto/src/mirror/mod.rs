//! Mirrors: nodes that store a part of a signed catalog, without a coordinator.
//!
//! A signature decides what may be stored, a secret weight decides where, and a count of hits can
//! only add a copy. A [`Catalog`] lists [`Shard`]s, which list files. A mirror fetches the catalog,
//! the shards that it selects and their files as ordinary downloads, and offers each file under
//! the description in its shard. It uses nothing from a hit but the route.
//!
//! The caller resolves the catalog's link and verifies the signatures. It passes the result as a
//! [`Publication`], from whose hash everything else is authenticated.
//!
//! [`Policy`] makes the decisions. It is public so that a model can run it for months.

mod catalog;
mod copy;
mod editor;
mod environment;
mod index;
mod index_list;
mod listing;
mod memory;
mod omission;
mod pace;
mod placement;
mod policy;
mod queue;
mod removal;
mod repair;
mod review;
mod state;
mod storage;
#[cfg(test)]
mod tests;
mod urgent;

pub use catalog::{Catalog, Shard, ShardSource};
pub use copy::{CopyState, Space, StoredCopy};
pub use editor::{CatalogEditor, CatalogTotals};
pub use environment::{Action, Environment, Publication};
pub use index::{
    IndexEntry, IndexListing, IndexNode, IndexStore, IndexTotals, LookupError, list_directory,
};
pub use index_list::NodeReference;
pub use memory::{MemoryCatalog, MemoryMirror};
pub use pace::Load;
pub use policy::{ImportDecision, MirrorProgress, Policy, ShardSelection};
pub use state::MirrorState;
pub use storage::{CopyTable, MirrorStorage, Task, TaskStorage};
