//! Decides what an export or an import of a collection has, from what this node knows of its link.

use std::collections::{BTreeSet, HashSet};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vesna_downloads::Presence;
use vesna_proto::ContentHash;

use super::offering::Offering;
use crate::export::FileSource;
use crate::library::Library;
use crate::{
    Collection, CollectionMember, EditionStatus, Error, ExportError, ExportPlan, ExportSummary,
    Manifest, ProgressListener, PublisherKey, Resolution, SavedDownload, StableLink,
};

/// What to take from an export.
pub struct ImportPlan {
    /// What is known of the link that the user is given.
    pub resolution: Resolution,
    /// The export's edition, or a newer one that this node has.
    pub content: Vec<u8>,
    /// The export's files that are not known to be retracted.
    pub members: Vec<CollectionMember>,
    /// The user's name for the publisher.
    pub publisher: Option<String>,
}

impl Library {
    /// Returns the link under which the stored collection `hash` is exported.
    pub fn find_export_link(&self, hash: &ContentHash) -> Result<StableLink, Error> {
        let offerings = self.get_offerings();
        let offering = offerings.iter().find(|offering| offering.record.edition.file.hash == *hash);
        let (offering, collection) = offering
            .and_then(|offering| Some((offering, offering.collection.as_ref()?)))
            .ok_or(ExportError::NothingToExport)?;
        let link = collection.to_stable_link().ok_or(ExportError::ExportUnsigned)?;
        let keys = offering.record.statements.iter().map(|statement| statement.key);
        Ok(self.select_link(&link, keys, &Resolution::new(link.clone())).link)
    }

    /// Plans the export of the newest stored edition of `link`.
    ///
    /// A file must be in a directory of that collection. The author of a fetched list could otherwise
    /// have any file of the library exported.
    pub fn plan_export(
        &self,
        link: StableLink,
        find_downloads: impl Fn(&ContentHash) -> Vec<SavedDownload>,
    ) -> Result<ExportPlan, Error> {
        let mut resolution = self.get_resolution(link);
        let signed_link = StableLink::new(resolution.get_last_key(), &resolution.link.title);
        self.check_key(&resolution, &signed_link)?;
        let editions = self.list_stored_editions(&signed_link);
        let (newest, collection) = editions.last().ok_or(ExportError::NothingToExport)?;
        let rules = self.get_rules();
        self.check_publications(|own| {
            rules.is_embargoed(&own.hash)
                && collection.members.iter().any(|member| member.hash == own.hash)
        })?;
        let is_superseded =
            resolution.get_status(signed_link.key, collection.serial) != EditionStatus::Current;
        let current_hashes = self.list_followed_hashes(&signed_link, collection.serial);
        let roots = Vec::from_iter(editions.iter().filter_map(|(offering, _)| offering.path()));
        let find_source = |member: &CollectionMember| {
            if !self.is_content_disclosable(&member.hash)
                || current_hashes.as_ref().is_some_and(|(_, set)| !set.contains(&member.hash))
            {
                return FileSource::Excluded;
            }
            let path = self.find_member_path(&member.hash, &roots, find_downloads(&member.hash));
            path.map_or(FileSource::Absent, FileSource::Path)
        };
        let sources = Vec::from_iter(collection.members.iter().map(find_source));
        if !sources.iter().any(|source| matches!(source, FileSource::Path(_))) {
            return Err(ExportError::NothingToExport.into());
        }
        resolution.edition = newest.announcement.clone();
        let manifest = Manifest {
            resolution,
            content: newest.record.edition.content.to_vec(),
            collection: collection.clone(),
            key: signed_link.key,
            omitted_indexes: BTreeSet::new(),
        };
        Ok(ExportPlan { manifest, sources, is_superseded })
    }

    /// Writes `plan` into a directory in `parent`. It stops once one of its files is withdrawn.
    pub fn write_export(
        &self,
        plan: ExportPlan,
        parent: &Path,
        listener: ProgressListener,
    ) -> Result<ExportSummary, Error> {
        let members = plan.manifest.collection.members.iter().zip(&plan.sources);
        let members = members.filter(|(_, source)| **source != FileSource::Excluded);
        let members = Vec::from_iter(members.map(|(member, _)| (member.hash, member.path.clone())));
        let (mut checked_revision, mut withdrawn_name) = (None, None);
        let mut check_members = || {
            let revision = Some(self.get_revision());
            if withdrawn_name.is_none()
                && std::mem::replace(&mut checked_revision, revision) != revision
            {
                let member = members.iter().find(|(hash, _)| !self.is_content_disclosable(hash));
                withdrawn_name = member.map(|(_, name)| name.clone());
            }
            withdrawn_name.clone().map_or(Ok(()), |name| Err(ExportError::ExportWithdrawn { name }))
        };
        check_members()?;
        let result = plan.write(parent, &mut |progress| {
            listener(progress)?;
            if check_members().is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        check_members()?;
        result
    }

    /// Plans the import of `manifest`. An edition that is known to be superseded is refused, unless
    /// the files of the newest one are known.
    pub fn plan_import(&self, manifest: &Manifest) -> Result<ImportPlan, Error> {
        let Manifest { resolution: exported, collection, key, .. } = manifest;
        let signed_link = StableLink::new(*key, &collection.title);
        // A revocation counts wherever it comes from.
        let statements = Resolution { edition: None, ..exported.clone() };
        self.check_key(&self.record_resolution(&statements), &signed_link)?;
        let resolution = self.select_link(&signed_link, [exported.link.key], exported);
        let editions = self.list_stored_editions(&signed_link);
        let (content, newest) = match editions.last() {
            Some((stored, listed)) if listed.serial > collection.serial => {
                (stored.record.edition.content.to_vec(), listed)
            }
            _ => (manifest.content.clone(), collection),
        };
        let (serial, hashes) = (self.list_followed_hashes(&signed_link, newest.serial))
            .unwrap_or_else(|| (newest.serial, list_hashes(&newest.members)));
        let hashes = &hashes & &list_hashes(&newest.members);
        let members = manifest.iter_members().filter(|member| hashes.contains(&member.hash));
        let members = Vec::from_iter(members.cloned());
        if members.is_empty() || resolution.get_status(*key, serial) != EditionStatus::Current {
            return Err(ExportError::ExportSuperseded { title: collection.title.clone() }.into());
        }
        let publisher = self.find_publisher_name(*key);
        Ok(ImportPlan { resolution, content, members, publisher })
    }

    /// Fails unless the key of `signed_link` signs for that link and for that of `resolution`.
    fn check_key(&self, resolution: &Resolution, signed_link: &StableLink) -> Result<(), Error> {
        if resolution.is_key_retired(signed_link.key)
            || self.get_resolution(signed_link.clone()).is_key_retired(signed_link.key)
            || self.is_key_retired(signed_link, u64::MAX)
        {
            return Err(ExportError::ExportKeyRetired { title: signed_link.title.clone() }.into());
        }
        Ok(())
    }

    /// Returns the resolution, with `known`, of the first link that leads to `signed_link`. Any key
    /// can redirect to it, so those that the user has chosen come before `other_keys`.
    fn select_link(
        &self,
        signed_link: &StableLink,
        other_keys: impl IntoIterator<Item = PublisherKey>,
        known: &Resolution,
    ) -> Resolution {
        let resolve_key = |key| {
            let mut resolution = self.get_resolution(StableLink::new(key, &signed_link.title));
            resolution.merge(known.iter_announcements());
            resolution
        };
        let follows = self.list_follows();
        let followed_links = follows.iter().map(|follow| &follow.link);
        let own_key = self.find_root_link(signed_link.clone()).key;
        (followed_links.filter(|link| link.title == signed_link.title).map(|link| link.key))
            .chain(self.publishers().list_known().into_iter().map(|publisher| publisher.key))
            .chain(Some(own_key).filter(|&key| key != signed_link.key))
            .chain(other_keys)
            .map(resolve_key)
            .find(|resolution| !resolution.is_key_retired(signed_link.key))
            .unwrap_or_else(|| resolve_key(signed_link.key))
    }

    /// Returns the stored collections of `signed_link`, the newest last.
    fn list_stored_editions(&self, signed_link: &StableLink) -> Vec<(Arc<Offering>, Collection)> {
        let offerings = self.get_offerings();
        let mut editions = Vec::from_iter(offerings.iter().filter_map(|offering| {
            let collection = offering.collection.as_ref()?;
            let is_match = collection.to_stable_link().as_ref() == Some(signed_link)
                && !self.get_restriction(offering).is_outdated;
            is_match.then(|| (offering.clone(), collection.clone()))
        }));
        editions.sort_by_key(|(offering, listed)| (listed.serial, offering.announcement.is_some()));
        editions
    }

    /// Returns the serial and the files of a followed edition of `signed_link` above `min_serial`.
    fn list_followed_hashes(
        &self,
        signed_link: &StableLink,
        min_serial: u64,
    ) -> Option<(u64, HashSet<ContentHash>)> {
        self.list_follows().iter().find_map(|follow| {
            let edition = follow.edition.as_ref()?;
            (edition.to_stable_link() == *signed_link && edition.serial > min_serial)
                .then(|| (edition.serial, list_hashes(&follow.members)))
        })
    }

    /// Returns an offered or downloaded file with `hash` below one of `roots`.
    fn find_member_path(
        &self,
        hash: &ContentHash,
        roots: &[&Path],
        downloads: Vec<SavedDownload>,
    ) -> Option<PathBuf> {
        let mut paths = Vec::new();
        self.visit_offered_paths(hash, |path, _| paths.push(path.to_owned()));
        let downloads = downloads.into_iter();
        let downloads = downloads.filter(|saved| saved.presence == Presence::Present);
        paths.extend(downloads.filter_map(|saved| saved.file.path.canonicalize().ok()));
        paths.into_iter().find(|path| roots.iter().any(|root| path.starts_with(root)))
    }
}

fn list_hashes(members: &[CollectionMember]) -> HashSet<ContentHash> {
    members.iter().map(|member| member.hash).collect()
}
