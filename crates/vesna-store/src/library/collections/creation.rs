//! Makes the collection of a shared directory.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::OwnCollection;
use super::offering::{Offering, decode_name, name_member};
use super::record::{Origin, Record, StoredEdition};
use super::revision::encode_unsigned;
use super::storage::{Ending, append_record};
use crate::collection::{MAX_TITLE_LEN, Signer, check_title, normalize_title};
use crate::library::cache::ScannedFile;
use crate::library::rules::Rules;
use crate::library::transaction::Transaction;
use crate::library::{CollectionOptions, Library, ShareOptions};
use crate::{CollectionMember, Edition, EditionStatus, Error, StableLink};

struct EditionRequest<'a> {
    root: &'a Path,
    title: &'a str,
    /// Whether the user has given `title`.
    has_title: bool,
    is_signed: bool,
    /// The files that are accepted with the edition.
    new_members: Vec<CollectionMember>,
    /// Whether `publish` has named the only one of those.
    is_episode: bool,
}

impl Library {
    /// Accepts the pending files in the directory `path`, and then calls [`Self::publish_collection`].
    pub fn create_collection(
        &self,
        path: &Path,
        title: Option<&str>,
        is_signed: bool,
    ) -> Result<OwnCollection, Error> {
        let root = self.resolve_shared_directory(path)?;
        self.check_collection(&root, title, is_signed)?;
        let collection = Some(CollectionOptions { title: title.map(Into::into), sign: is_signed });
        self.accept_files(&root, ShareOptions { collection, ..ShareOptions::default() }, &|_| {})?;
        self.publish_collection(&root, title, is_signed)
    }

    /// Fails if [`Self::publish_collection`] would refuse `title`, or a hidden directory name of an
    /// offered file. It saves hashing the pending files, and asking about them.
    pub fn check_collection(
        &self,
        path: &Path,
        title: Option<&str>,
        is_signed: bool,
    ) -> Result<(), Error> {
        let root = self.resolve_shared_directory(path)?;
        let has_title = title.is_some();
        let title = title.map_or_else(|| self.get_default_title(&root), normalize_title);
        self.prune_collections()?;
        // The acceptance gives each entry the depth that the rules allow.
        let has_hidden_directory = self.list_offered_files(&root).iter().any(|local| {
            let depth = name_member(&root, &local.path).map_or(0, |it| it.matches('/').count());
            usize::from(self.get_directory_depth(&local.path)) < depth
        });
        if has_hidden_directory {
            return Err(Error::CollectionNeedsDirectoryNames { path: root });
        }
        check_title(&title)?;
        let mut offerings = self.get_offerings().to_vec();
        let previous = offerings.extract_if(.., |offering| offering.path() == Some(&root)).last();
        let has_hidden_names = self.has_hidden_names(&root, &title);
        self.check_title(previous.as_deref(), &title, has_title, has_hidden_names)?;
        if is_signed || previous.is_some_and(|old| old.get_own().is_some()) {
            self.release_title(&mut offerings, &title)?;
        }
        Ok(())
    }

    /// Makes and offers the collection of the offered files in the directory `path`, durably. It
    /// replaces any earlier one of that directory, and is signed if that was. A signed one keeps its
    /// title, since another would end its stable link.
    ///
    /// The default `title` is that of [`Self::get_default_title`].
    pub fn publish_collection(
        &self,
        path: &Path,
        title: Option<&str>,
        is_signed: bool,
    ) -> Result<OwnCollection, Error> {
        let root = self.resolve_shared_directory(path)?;
        let has_title = title.is_some();
        let title = title.map_or_else(|| self.get_default_title(&root), normalize_title);
        // An earlier edition must not enter the history with a withdrawn file.
        self.prune_collections()?;
        let created = self.sign_offerings(Ending::Created, |_, offerings| {
            let request = EditionRequest {
                root: &root,
                title: &title,
                has_title,
                is_signed,
                new_members: Vec::new(),
                is_episode: false,
            };
            self.replace_collection(offerings, request)
        })?;
        self.describe_collection(&created).ok_or(Error::NotShared { path: root })
    }

    /// Like [`Self::publish_collection`], in the transaction in which `accept_files` accepts the
    /// paths that it returns. If there is none, it makes no edition.
    pub(in crate::library) fn publish_accepted_files(
        &self,
        root: &Path,
        options: &CollectionOptions,
        accept_files: impl FnOnce(&mut Transaction<'_>) -> Result<Vec<Arc<OsStr>>, Error>,
    ) -> Result<(), Error> {
        let (has_title, is_signed) = (options.title.is_some(), options.sign);
        let title = options.title.as_deref();
        let title = &title.map_or_else(|| self.get_default_title(root), normalize_title);
        self.prune_collections()?;
        self.sign_offerings(Ending::Created, |transaction, offerings| {
            self.resolve_shared_directory(root)?;
            let mut new_members = Vec::new();
            for path in accept_files(transaction)? {
                let table = self.table.read();
                let file = table.find_by_path(&path).and_then(|slot| slot.facts.scanned.clone());
                drop(table);
                if let Some(file) = file {
                    new_members.extend(describe_member(&transaction.rules, root, &file)?);
                }
            }
            if new_members.is_empty() {
                return Ok(());
            }
            let request = EditionRequest {
                root,
                title,
                has_title,
                is_signed,
                new_members,
                is_episode: false,
            };
            self.replace_collection(offerings, request).map(drop)
        })
    }

    /// Signs the next edition of the programme of `root` with the file that `accept_file` returns,
    /// in the transaction in which that accepts it.
    pub(in crate::library) fn publish_episode(
        &self,
        root: &Path,
        title: &str,
        accept_file: impl FnOnce(&mut Transaction<'_>) -> Result<ScannedFile, Error>,
    ) -> Result<(), Error> {
        self.sign_offerings(Ending::Created, |transaction, offerings| {
            self.resolve_shared_directory(root)?;
            let file = accept_file(transaction)?;
            let episode = describe_member(&transaction.rules, root, &file)?
                .ok_or_else(|| Error::CollectionNotInShare { path: root.to_owned() })?;
            let request = EditionRequest {
                root,
                title,
                has_title: true,
                is_signed: true,
                new_members: vec![episode],
                is_episode: true,
            };
            self.replace_collection(offerings, request).map(drop)
        })
    }

    /// Puts the edition that `request` asks for into `offerings`, in place of its predecessor.
    fn replace_collection(
        &self,
        offerings: &mut Vec<Arc<Offering>>,
        request: EditionRequest<'_>,
    ) -> Result<Arc<Offering>, Error> {
        let EditionRequest { root, title, has_title, is_signed, new_members, is_episode } = request;
        let mut previous =
            offerings.extract_if(.., |offering| offering.path() == Some(root)).last();
        let is_title_approved = self.has_hidden_names(root, title);
        let is_signed = is_signed || previous.as_ref().is_some_and(|old| old.get_own().is_some());
        let members = self.list_next_members(root, previous.as_deref(), new_members, is_episode)?;
        let mut edition = encode_unsigned(title, &members)?;
        self.check_title(previous.as_deref(), title, has_title, is_title_approved)?;
        let mut corrected_editions = Vec::new();
        if is_signed {
            let moved = self.release_title(offerings, title)?;
            previous = previous.or(moved);
            self.restore_redirects(offerings);
            if let Some(previous) = &previous {
                corrected_editions = self.correct_editions(previous, title, &members)?;
            }
            edition = self.sign_collection(title, &members, previous.as_deref())?;
        }
        let mut record = Record::new(Some(root), title, edition);
        record.origin = Origin::Own { is_title_approved };
        self.inherit_editions(&mut record, previous.as_deref());
        record.earlier_editions.extend(corrected_editions);
        Ok(append_record(offerings, record))
    }

    fn resolve_shared_directory(&self, path: &Path) -> Result<PathBuf, Error> {
        let root = self.resolve_known_path(path);
        if self.find_share(&root).is_none() || !root.is_dir() {
            return Err(Error::CollectionNotInShare { path: root });
        }
        Ok(root)
    }

    /// Refuses a `title` that the user may not have meant for the successor of `previous`.
    pub(super) fn check_title(
        &self,
        previous: Option<&Offering>,
        title: &str,
        is_given: bool,
        has_hidden_names: bool,
    ) -> Result<(), Error> {
        // Another disk may be mounted at the same path.
        if !is_given && previous.is_some_and(|old| old.collection.is_none()) {
            return Err(Error::CollectionFilesChanged { title: title.to_owned() });
        }
        let was_approved = previous
            .is_some_and(|old| old.record.origin == Origin::Own { is_title_approved: true });
        if has_hidden_names && !is_given && !was_approved {
            return Err(Error::CollectionNeedsTitle { title: title.to_owned() });
        }
        if let Some(old) = previous.and_then(Offering::get_own)
            && Some(old.key) == self.publishers().get_own_key()
            && old.to_stable_link() != StableLink::new(old.key, title)
        {
            return Err(Error::CollectionTitleChanged { title: old.title.clone() });
        }
        Ok(())
    }

    /// Gives `record` the editions of `previous`, which a custodian serves until it releases the new one.
    pub(super) fn inherit_editions(&self, record: &mut Record, previous: Option<&Offering>) {
        let Some(previous) = previous.filter(|previous| previous.is_own()) else { return };
        let keeps_history = self.collections.keeps_history.load(Ordering::Relaxed);
        for edition in previous.record.iter_editions() {
            if edition.file.hash == record.edition.file.hash {
                record.edition = edition.clone();
            } else if keeps_history {
                record.earlier_editions.push(edition.clone());
            }
        }
    }

    /// Returns the title of the collection of the directory `path`. Without one, that is made of
    /// the directory names that its files are sent with, or else is its own name.
    pub fn get_default_title(&self, path: &Path) -> String {
        let root = self.resolve_known_path(path);
        let offerings = self.get_offerings();
        if let Some(previous) = offerings.iter().find(|offering| offering.path() == Some(&root)) {
            return previous.record.title.clone();
        }
        derive_title(&root, self.get_directory_depth(&root.join("file")).max(1).into())
    }

    /// Returns whether `title` consists of the last names of the directory `root`, and a share
    /// hides one of those. The name of the outermost share is never sent, so it is not hidden.
    pub(super) fn has_hidden_names(&self, root: &Path, title: &str) -> bool {
        let shares = self.list_enclosing_shares(root);
        let sent_count = usize::from(self.get_directory_depth(&root.join("file")));
        let name_count =
            shares.last().map_or(0, |share| root.iter().count() - share.path.iter().count());
        shares.iter().any(|share| !share.directory_names)
            && (1..=name_count)
                .find(|&count| derive_title(root, count) == title)
                .is_some_and(|count| count > sent_count)
    }

    /// Returns the next edition, or that of `previous` if it says the same and is the newest.
    fn sign_collection(
        &self,
        title: &str,
        members: &[CollectionMember],
        previous: Option<&Offering>,
    ) -> Result<StoredEdition, Error> {
        let own_key = self.publishers().get_own_key();
        let listed = previous.and_then(|previous| previous.collection.as_ref());
        if let (Some(previous), Some(listed), Some(key)) = (previous, listed, own_key)
            && (listed.publisher_key, &*listed.title, &*listed.members) == (own_key, title, members)
            && previous.is_own()
            && !self.publishers().has_key_moved()
            && self.get_edition_status(&StableLink::new(key, title), listed.serial)
                == EditionStatus::Current
        {
            return Ok(previous.record.edition.clone());
        }
        let Signer { key, serial } = self.reserve_edition(title)?;
        Ok((&Edition::sign_files(&key, serial, title, members, listed)?).into())
    }
}

/// Returns `file` as a member of the collection of `root`, if it has a name there. It fails if
/// `rules` hide a directory in that name.
fn describe_member(
    rules: &Rules,
    root: &Path,
    file: &ScannedFile,
) -> Result<Option<CollectionMember>, Error> {
    let Some(path) = name_member(root, file.path()) else { return Ok(None) };
    if usize::from(rules.get_directory_depth(file.path())) < path.matches('/').count() {
        return Err(Error::CollectionNeedsDirectoryNames { path: root.to_owned() });
    }
    Ok(Some(CollectionMember::from_file(path, &file.to_file_info())))
}

/// Returns the title that consists of the last `name_count` names of `root`.
fn derive_title(root: &Path, name_count: usize) -> String {
    let mut names: Vec<String> = root.iter().rev().take(name_count).map(decode_name).collect();
    names.reverse();
    let title = names.join(" - ");
    let start = title.ceil_char_boundary(title.len().saturating_sub(MAX_TITLE_LEN));
    normalize_title(&title[start..])
}
