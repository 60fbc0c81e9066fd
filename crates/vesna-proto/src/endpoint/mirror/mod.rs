//! Mirrors: nodes that store copies of other users' files, without a coordinator.
//!
//! A mirror floods a *survey* of a random [`Region`] of the locator space. Every node answers with
//! an ordinary hit for each of its files in that region, so the mirror can count the copies of
//! each. It downloads the files that have too few, and floods the counts as a [`Report`].
//! Placement and repair are the same step, and a holder neither sends requests nor keeps state.
//!
//! Every count is a claim. A claim can postpone a copy or order the eviction of expired ones. It
//! never ends a lease, and it never touches a file of the user's.
//!
//! [`Policy`] makes the decisions. It is public so that a model can run it for millions of files.

mod agent;
mod demand;
mod eviction;
mod memory;
mod pace;
mod placement;
mod policy;
mod region;
mod report;
mod responder;
mod storage;
mod survey;
#[cfg(test)]
mod tests;
mod transfers;

pub(crate) use agent::Agent;
pub use memory::MemoryMirror;
pub use pace::{Limits, Traffic};
pub use policy::{Action, Environment, Policy};
pub use region::{Position, Region};
pub use report::{CopyCounts, Report};
pub use storage::{CopyState, MirrorStorage, Space, StoredCopy, compute_footprint};
pub use survey::{Answer, MAX_ANSWERED_FILE_COUNT, SurveyId};
