//! The bodies of requests, and of the responses that are not plain `vesna_node` types.

pub use super::browse::*;
pub use super::catalogs::*;
pub use super::collections::*;
pub use super::deposits::*;
pub use super::devices::*;
pub use super::directories::*;
pub use super::downloads::*;
pub use super::error::*;
pub use super::exports::*;
pub use super::follows::*;
pub use super::friends::*;
pub use super::guard::Login;
pub use super::login::*;
pub use super::mirror::*;
pub use super::playback::*;
pub use super::proxy::*;
pub use super::publications::*;
pub use super::search::*;
pub use super::secrets::*;
pub use super::shares::*;
pub use super::startup::*;
pub use super::status::*;
pub use crate::setup::{BackupUpload, StartupRequest};
