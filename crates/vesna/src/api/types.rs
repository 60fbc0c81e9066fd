//! The bodies of requests, and of the responses that are not plain `vesna_node` types.

pub use super::catalogs::{
    CatalogAddition, CatalogList, CatalogRemoval, CatalogRequest, CatalogRestoration,
    MAX_ADDITION_LEN,
};
pub use super::collections::*;
pub use super::directories::*;
pub use super::downloads::*;
pub use super::error::*;
pub use super::follows::*;
pub use super::friends::*;
pub use super::login::*;
pub use super::mirror::{CatalogLinkRequest, PurgeRequest, PurgeResponse};
pub use super::search::*;
pub use super::secrets::*;
pub use super::shares::*;
pub use super::startup::{Autostart, BackupUpload, StartupRequest, StartupState, StartupStatus};
pub use super::status::*;
