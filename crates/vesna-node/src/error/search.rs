//! The failures of searches.

use serde::Serialize;
use vesna_proto::{MAX_SEARCH_LEN, SearchError};

use super::{Cause, ErrorKind};

/// Why a search was not started.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum QueryError {
    #[error("{max_count} searches are running; try again later")]
    TooManySearches { max_count: usize },
    #[error("the search text has no word")]
    QueryHasNoWord,
    #[error("the search text is longer than {MAX_SEARCH_LEN} bytes")]
    QueryTooLong,
    #[error("no recent search for these words is incomplete; search again")]
    NoSearchToContinue,
}

impl Cause for QueryError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::TooManySearches { .. } => ErrorKind::Busy,
            Self::NoSearchToContinue => ErrorKind::NotFound,
            Self::QueryHasNoWord | Self::QueryTooLong => ErrorKind::InvalidInput,
        }
    }
}

impl From<SearchError> for QueryError {
    fn from(error: SearchError) -> Self {
        match error {
            SearchError::NoTerms => Self::QueryHasNoWord,
            SearchError::TooLong => Self::QueryTooLong,
        }
    }
}
