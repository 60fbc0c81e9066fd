//! The two ends of a search. Nothing here is stored on disk.

mod budget;
mod hit_delivery;
mod holder_count;
mod list_client;
mod list_server;
mod lists;
mod pages;
mod paging;
mod probes;
mod recent;
mod replies;
mod responder;
mod searcher;

pub(crate) use list_server::ListServer;
pub use paging::CONFIRMATION_TIMEOUT;
pub(crate) use responder::Responder;
pub(crate) use searcher::Searcher;
pub use searcher::{MAX_SEARCH_LEN, SearchError};
