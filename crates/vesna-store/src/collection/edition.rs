//! Editions: what a publisher's key signs.
//!
//! | Field | Bytes |
//! | --- | --- |
//! | [`COLLECTION_MAGIC`], then the version: 2, or 3 for files with tags | 16 + 1 |
//! | the kind: 0 files, 1 catalog, 2 redirect and its target key, 3 revocation | 1, or 1 + 32 |
//! | the serial | 8 |
//! | the publisher's key | 32 |
//! | the number of files, and their size | 4 + 8 |
//! | the length of the title, and the title | 2 + length |
//! | the body | the rest |
//!
//! The [`Announcement`] signs the hash of these bytes. A redirect or a revocation is a *statement*:
//! it applies to every title of its key, and has no body, so its announcement says all of it.

use std::collections::HashMap;
use std::sync::Arc;

use vesna_proto::wire::Reader;
use vesna_proto::{ContentHash, Tags};

use super::header::{EditionKind, EditionTotals, Header, TAGGED_VERSION, VERSION};
use super::{Announcement, Collection, CollectionMember, check_content, check_title, read_version};
use crate::error::CollectionError;
use crate::publisher_key::{PublisherKey, SigningKey};

/// The title of every statement.
const STATEMENT_TITLE: &str = "key";

/// A signed file, with the announcement under which any node can offer it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edition {
    /// The description, which has the hash of `content`.
    pub announcement: Announcement,
    /// The bytes that are served.
    pub content: Arc<[u8]>,
}

impl Edition {
    /// Joins `announcement` and the `content` that was fetched for it.
    pub fn new(
        announcement: Announcement,
        content: impl Into<Arc<[u8]>>,
    ) -> Result<Self, CollectionError> {
        let content = content.into();
        Collection::check_size(content.len() as u64)?;
        if ContentHash::from_content(&content) == announcement.hash {
            Ok(Self { announcement, content })
        } else {
            Err(CollectionError::CollectionForged)
        }
    }

    /// Signs the collection of `members`. Those that `previous` lists by path or by hash keep their
    /// generation, so that a corrected or renamed episode does not become the newest.
    pub fn sign_files(
        key: &SigningKey,
        serial: u64,
        title: &str,
        members: &[CollectionMember],
        previous: Option<&Collection>,
    ) -> Result<Self, CollectionError> {
        check_content(title, members)?;
        let (mut by_path, mut by_hash, mut next_generation) = (HashMap::new(), HashMap::new(), 0);
        for (member, &generation) in
            previous.iter().flat_map(|previous| previous.members.iter().zip(&previous.generations))
        {
            by_path.insert(&member.path, generation);
            by_hash.insert(member.hash, generation);
            next_generation = generation.saturating_add(1).max(next_generation);
        }
        let totals = EditionTotals::from_members(members);
        let header = Header::new(key, EditionKind::Files, serial, title, totals);
        let has_tags = members.iter().any(|member| member.tags != Tags::default());
        let mut content = header.encode_version(if has_tags { TAGGED_VERSION } else { VERSION });
        for member in members {
            member.encode(&mut content);
            let generation = by_hash.get(&member.hash).or(by_path.get(&member.path));
            content.extend(generation.unwrap_or(&next_generation).to_be_bytes());
            if has_tags {
                member.encode_tags(&mut content);
            }
        }
        // A collection that is fetched by its hash comes without its announcement.
        content.extend(key.sign(&content));
        Self::sign_content(key, header, content)
    }

    /// Signs a catalog, whose `body` lists files with `totals`.
    pub(crate) fn sign_catalog(
        key: &SigningKey,
        serial: u64,
        title: &str,
        totals: EditionTotals,
        body: &[u8],
    ) -> Result<Self, CollectionError> {
        check_title(title)?;
        let header = Header::new(key, EditionKind::Catalog, serial, title, totals);
        let content = [&header.encode(), body].concat();
        Self::sign_content(key, header, content)
    }

    /// Signs the statement that the links of `key` name the editions of `target`.
    pub fn sign_redirect(key: &SigningKey, serial: u64, target: PublisherKey) -> Self {
        Self::sign_statement(key, EditionKind::Redirect { target }, serial)
    }

    /// Signs the revocation of `key`. It outranks every serial, so it can be signed in advance.
    pub fn sign_revocation(key: &SigningKey) -> Self {
        Self::sign_statement(key, EditionKind::Revocation, 0)
    }

    /// Returns the redirect or the revocation that `announcement` describes, without a fetch.
    pub(crate) fn from_statement(announcement: Announcement) -> Result<Self, CollectionError> {
        let content = announcement.to_header().encode();
        Self::new(announcement, content)
    }

    /// Returns what follows the header. A collection of format 1 has no body.
    pub fn body(&self) -> &[u8] {
        let mut reader = Reader::new(&self.content);
        if read_version(&mut reader) == Ok(VERSION) && Header::decode(&mut reader).is_ok() {
            reader.into_rest()
        } else {
            &[]
        }
    }

    /// Returns the title and the body of the catalog in `content`, which has no signature itself.
    pub fn split_catalog(content: &[u8]) -> Option<(String, &[u8])> {
        let mut reader = Reader::new(content);
        read_version(&mut reader).ok().filter(|&version| version == VERSION)?;
        let header = Header::decode(&mut reader).ok()?;
        (header.kind == EditionKind::Catalog).then(|| (header.title, reader.into_rest()))
    }

    fn sign_statement(key: &SigningKey, kind: EditionKind, serial: u64) -> Self {
        let header = Header::new(key, kind, serial, STATEMENT_TITLE, EditionTotals::default());
        let content = header.encode();
        Self { announcement: Announcement::sign(key, header, &content), content: content.into() }
    }

    fn sign_content(
        key: &SigningKey,
        header: Header,
        content: Vec<u8>,
    ) -> Result<Self, CollectionError> {
        Collection::check_size(content.len() as u64)?;
        Ok(Self {
            announcement: Announcement::sign(key, header, &content),
            content: content.into(),
        })
    }
}
