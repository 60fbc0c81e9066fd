//! The commands that wait for the network on behalf of a stable link.

mod resolver;

use serde::Serialize;

pub(crate) use self::resolver::ResolutionId;
pub use self::resolver::Resolved;
pub(crate) use self::resolver::Resolver;
use crate::channel::Responder;
use crate::context::Context;
use crate::{Announcement, Cause, Error, ErrorKind, Resolution, StableLink};

/// Why a link has no edition to show or to fetch.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum EditionError {
    #[error("no reachable node has an edition of {title:?}; check the link, or try again later")]
    EditionNotFound { title: String },
    #[error("no entry friend is online, so the link cannot be looked up")]
    EditionOffline,
    #[error("the link is that of a catalog, which `vesna mirror follow` takes")]
    UnexpectedCatalog,
}

impl Cause for EditionError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::EditionNotFound { .. } | Self::EditionOffline => ErrorKind::NotFound,
            Self::UnexpectedCatalog => ErrorKind::InvalidInput,
        }
    }
}

#[derive(Default)]
pub(crate) struct Editions {
    resolutions: Vec<(ResolutionId, Responder<Resolved>)>,
}

impl Editions {
    pub(crate) fn resolve_link(
        &mut self,
        context: &mut Context,
        link: StableLink,
        responder: Responder<Resolved>,
    ) {
        let id = context.resolver.start(&mut context.protocol, context.time, Resolution::new(link));
        self.resolutions.push((id, responder));
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        context.resolver.handle_timeout(&mut context.protocol, context.time);
        for (id, responder) in std::mem::take(&mut self.resolutions) {
            match context.resolver.take_result(id) {
                Some(resolved) => responder.send(Ok(resolved)),
                None => self.resolutions.push((id, responder)),
            }
        }
    }
}

impl Resolved {
    /// Returns the newest edition, or why there is none.
    pub fn require_edition(&self) -> Result<&Announcement, Error> {
        let Self { resolution, is_online, .. } = self;
        resolution.edition.as_ref().ok_or_else(|| match resolution.find_revoked_key() {
            Some(key) => {
                vesna_store::Error::from(vesna_store::PublisherError::KeyRevoked { key }).into()
            }
            None if !is_online => EditionError::EditionOffline.into(),
            None => EditionError::EditionNotFound { title: resolution.link.title.clone() }.into(),
        })
    }

    /// Like [`Self::require_edition`], but refuses a catalog.
    pub fn require_collection(&self) -> Result<&Announcement, Error> {
        match self.require_edition()? {
            edition if edition.kind == vesna_store::EditionKind::Files => Ok(edition),
            _ => Err(EditionError::UnexpectedCatalog.into()),
        }
    }
}
