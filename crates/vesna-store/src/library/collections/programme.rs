//! The signed collection in which `publish` lists a file.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use crate::collection::{check_title, normalize_title};
use crate::library::Library;
use crate::library::rules::Rules;
use crate::{Error, PublicationError, PublisherKey, StableLink};

impl Library {
    /// Returns whether a custodian serves the library, and this node does not.
    pub fn has_custodian(&self) -> bool {
        self.collections.keeps_history.load(Ordering::Relaxed)
    }

    /// Returns the directory and the title of the programme of the file `path`, and whether it has
    /// no edition yet. That is the nearest one above it, unless `title` names another.
    pub(in crate::library) fn find_programme(
        &self,
        path: &Path,
        title: Option<&str>,
    ) -> Result<(PathBuf, String, bool), Error> {
        let offerings = self.get_offerings();
        let rules = self.get_rules();
        let title = title.map(normalize_title);
        let signed = offerings.iter().filter(|offering| offering.get_own().is_some());
        let signed =
            signed.filter_map(|offering| Some((offering.path()?, &offering.record.title, false)));
        let planned = rules
            .publications
            .iter()
            .filter(|own| own.is_new && !own.is_signed && !own.is_restored);
        let nearest = (planned.map(|own| (&*own.directory, &own.title, true)).chain(signed))
            .filter(|&(directory, old, _)| {
                path.starts_with(directory) && title.as_ref().is_none_or(|title| title == old)
            })
            .max_by_key(|(directory, ..)| directory.as_os_str().len());
        match (nearest, path.parent().zip(title)) {
            (Some((directory, title, is_new)), _) => {
                Ok((directory.to_owned(), title.clone(), is_new))
            }
            (None, Some((directory, title))) => Ok((directory.to_owned(), title, true)),
            (None, None) => {
                Err(PublicationError::PublicationWithoutProgramme { path: path.to_owned() }.into())
            }
        }
    }

    /// Returns the stable link of the programme of `directory`, unless the signature of an edition
    /// with `title` and the file `path` would be refused.
    pub(in crate::library) fn check_programme(
        &self,
        directory: &Path,
        title: &str,
        path: &Path,
    ) -> Result<StableLink, Error> {
        check_title(title)?;
        let depth = path.iter().count() - directory.iter().count() - 1;
        let mut rules = Rules::clone(&self.get_rules());
        rules.set_withdrawn(path, false);
        if usize::from(rules.get_directory_depth(path)) < depth {
            return Err(Error::CollectionNeedsDirectoryNames { path: directory.to_owned() });
        }
        let mut offerings = self.get_offerings().to_vec();
        let previous =
            offerings.extract_if(.., |offering| offering.path() == Some(directory)).last();
        self.check_title(previous.as_deref(), title, true, false)?;
        self.check_programme_key(previous.and_then(|old| Some(old.get_own()?.key)), title)?;
        self.release_title(&mut offerings, title)?;
        self.list_members(directory)?;
        let key = self.reserve_edition(title)?.key.public_key();
        Ok(self.find_root_link(StableLink::new(key, title)))
    }

    /// Fails unless the links of `key`, under which the programme `title` is known, reach the user's
    /// present key. An imported key of another publisher must not sign that programme.
    pub(in crate::library) fn check_programme_key(
        &self,
        key: Option<PublisherKey>,
        title: &str,
    ) -> Result<(), PublicationError> {
        let own_key = self.publishers().get_own_key();
        let is_own = |key| {
            self.publishers().has_used_key(key)
                || self.list_redirected_keys(key).into_iter().any(|target| Some(target) == own_key)
        };
        match key.is_none_or(is_own) {
            true => Ok(()),
            false => Err(PublicationError::PublicationKeyChanged { title: title.to_owned() }),
        }
    }

    /// Returns the hashes of the offered files of the programme of the file `path`.
    pub fn list_programme_hashes(&self, path: &Path, title: &str) -> Vec<vesna_proto::ContentHash> {
        let programme = self.find_programme(path, Some(title));
        let files = programme.map(|(directory, ..)| self.list_offered_files(&directory));
        files.unwrap_or_default().into_iter().map(|local| local.file.hash).collect()
    }
}
