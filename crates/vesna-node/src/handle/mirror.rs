//! The commands on the mirror. Its quota is a setting.

use std::collections::BTreeSet;

use vesna_proto::{ContentHash, Protocol};
use vesna_store::Store;

use crate::command::Command;
use crate::documents::Document;
use crate::error::catalogs::CatalogCommandError;
use crate::mirror::{Mirror, find_catalog};
use crate::{Error, Handle, MirrorStatus, Reply, StableLink};

/// The most hashes that the event loop looks up in one command.
const MAX_LOOKUP_BATCH_LEN: usize = 1024;

impl Handle {
    /// Returns the state of the mirror.
    pub fn get_mirror_status(&self) -> Reply<MirrorStatus> {
        self.call(Command::Mirror, |mirror, context| Ok(mirror.get_status(context)))
    }

    /// Returns those of `hashes` that the mirror offers.
    ///
    /// Freeing a set of a million takes 0.2 s, so that happens on a thread of its own.
    pub fn find_mirror_copies(&self, hashes: BTreeSet<ContentHash>) -> Reply<Vec<ContentHash>> {
        self.run_procedure(move |handle| {
            let (mut hashes, mut offered_hashes) = (hashes.into_iter().peekable(), Vec::new());
            while hashes.peek().is_some() {
                let batch = hashes.by_ref().take(MAX_LOOKUP_BATCH_LEN).collect();
                offered_hashes.extend(handle.retain_mirror_copies(batch).wait()?);
            }
            Ok(offered_hashes)
        })
    }

    fn retain_mirror_copies(&self, mut hashes: Vec<ContentHash>) -> Reply<Vec<ContentHash>> {
        self.call(Command::Mirror, |_, context| {
            let store = context.protocol.storage();
            hashes.retain(|hash| {
                !store.has_custodian()
                    && store
                        .mirror_storage()
                        .get_state(hash)
                        .is_some_and(|state| state.is_offered())
            });
            Ok(hashes)
        })
    }

    /// Resolves `link`, and lets the mirror follow it. It is followed even if no holder is online.
    pub fn follow_catalog(&self, link: StableLink) -> Reply<()> {
        self.run_procedure(|handle| {
            let resolution = handle.resolve_link(link).wait()?.resolution;
            if resolution.edition.is_some() && find_catalog(&resolution).is_none() {
                return Err(CatalogCommandError::NotACatalog.into());
            }
            (handle.call_and_save(Command::Mirror, Document::Mirror, |mirror, context| {
                mirror.follow_link(context, resolution);
                Ok(())
            }))
            .wait()
        })
    }

    /// Deletes the mirror's copies of `hashes` for good, and returns how many it had or lacked.
    pub fn purge_copies(&self, hashes: Vec<ContentHash>) -> Reply<usize> {
        self.run_purge(move |_, protocol| protocol.purge_copies(&hashes))
    }

    /// Deletes the copies that the catalog does not list for this mirror, and returns their number.
    pub fn purge_unlisted_copies(&self) -> Reply<usize> {
        self.run_purge(|mirror, protocol| {
            if mirror.is_awaiting_catalog() { None } else { protocol.purge_unlisted_copies() }
        })
    }

    /// Replies when a mirror that was turned off has destroyed its copies and forgotten its
    /// catalog, or with the error that prevents that.
    pub fn flush_mirror(&self) -> Reply<()> {
        self.run_procedure(|handle| {
            handle.run_purge(|_, _| Some(0)).wait()?;
            handle.call_and_save(Command::Mirror, Document::Mirror, |_, _| Ok(())).wait()
        })
    }

    /// Replies with the count that `purge` returns, once the purge would survive a power loss.
    fn run_purge(
        &self,
        purge: impl FnOnce(&Mirror, &mut Protocol<Store>) -> Option<usize> + Send + 'static,
    ) -> Reply<usize> {
        self.request(|responder| {
            Command::Mirror(Box::new(|mirror, context| {
                let is_off = context.protocol.storage().mirror_quota() == 0;
                let count = if is_off { Some(0) } else { purge(mirror, &mut context.protocol) };
                let result = count.ok_or(CatalogCommandError::MirrorNotReady.into());
                context.protocol.storage_mut().flush_mirror(|flush_result| {
                    responder.send(flush_result.map_err(Error::from).and(result));
                });
            }))
        })
    }
}
