//! What a command asks for.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, Tags};

use crate::Selection;

/// The end of the name under which a collection is offered.
pub const COLLECTION_SUFFIX: &str = ".vesna-collection";

/// The longest ending, without its dot, that makes a name that of a file and not a title.
const MAX_EXTENSION_LEN: usize = 5;

/// An argument of [`crate::Downloads::start_requests`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewRequest {
    /// The content.
    pub hash: ContentHash,
    /// A file or a directory. `None` is the download directory.
    pub output_path: Option<PathBuf>,
    /// Where the disk of the destination is mounted, unless that is the root.
    pub mount_point: Option<PathBuf>,
    /// The description that the user chose. No source can change it.
    pub label: Option<Label>,
    /// The description for a request that has none, such as that of a recent search result.
    pub default_label: Option<Label>,
    /// The tags of a recent search result, by which the request can be found again.
    pub tags: Option<Box<Tags>>,
    /// Equal for the files that one search has found in one visible directory, which share routes.
    pub series: Option<u64>,
    /// The files to fetch, if the content is a collection. The default is [`Selection::Added`] or,
    /// if that edition is open already, every file that is not declined.
    pub selection: Option<Selection>,
    /// The stable link that has resolved to `hash`. Without it, no other edition satisfies the request.
    pub stable_link: Option<String>,
    /// The rank of the lookup that has found `hash`.
    pub edition_rank: Option<Box<EditionRank>>,
    /// Whether only the network or another download may supply the content, and that of its members.
    pub is_network_only: bool,
}

impl From<ContentHash> for NewRequest {
    fn from(hash: ContentHash) -> Self {
        Self {
            hash,
            output_path: None,
            mount_point: None,
            label: None,
            default_label: None,
            tags: None,
            series: None,
            selection: None,
            stable_link: None,
            edition_rank: None,
            is_network_only: false,
        }
    }
}

/// What a link or a search result says of a file. All of it is untrusted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The file name.
    pub name: String,
    /// The directories above the file, joined by `/`.
    pub directory: String,
    /// The size in bytes, which is displayed until the real one is proved.
    pub size: Option<u64>,
}

impl Label {
    /// Returns `directory` and `name`, joined by `/`.
    pub fn to_path(&self) -> String {
        match self.directory.as_str() {
            "" => self.name.clone(),
            directory => format!("{directory}/{}", self.name),
        }
    }
}

/// What was asked of a hash. The hash, or else `stable_link`, and `output_path` identify a request.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Request {
    /// If present, the hash is only the result of the last lookup of this link. For an opened
    /// collection, it is the link whose redirects the directory follows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stable_link: Option<Box<str>>,
    /// The rank of that result.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub edition_rank: Option<Box<EditionRank>>,
    /// See [`NewRequest::output_path`].
    #[serde(with = "crate::path_format::optional", skip_serializing_if = "Option::is_none")]
    pub output_path: Option<PathBuf>,
    /// See [`NewRequest::mount_point`].
    #[serde(with = "crate::path_format::optional", skip_serializing_if = "Option::is_none")]
    pub mount_point: Option<PathBuf>,
    /// The tags of a hit, which may have the words by which the user found the file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tags: Option<Box<Tags>>,
    /// See [`NewRequest::series`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub series: Option<u64>,
    /// What each waiting command has selected, for the case that the content is a collection.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub selections: Vec<Selection>,
    /// The [`NewRequest::is_network_only`] of the last command.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_network_only: bool,
}

impl Request {
    /// Returns whether `output_path` is known to be a directory, by its trailing separator.
    pub(crate) fn has_output_directory(&self) -> bool {
        let path = self.output_path.as_deref();
        path.is_none_or(|path| path.to_string_lossy().ends_with(std::path::is_separator))
    }
}

/// Orders the results of the lookups of one stable link. A later lookup finds an older edition if
/// the holders of the newer one are offline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct EditionRank {
    /// The serials of the redirects from the link's key on, which take precedence over `serial`.
    pub statement_serials: Vec<u64>,
    /// The serial of the edition, which is the time of its signature in ms since the Unix epoch.
    pub serial: u64,
    /// Whether `serial` was in the future, so that the publisher's next edition may have a lower one.
    pub is_ahead_of_clock: bool,
}

impl EditionRank {
    pub(crate) fn is_older_than(&self, other: &Self) -> bool {
        let min_serial = if other.is_ahead_of_clock { 0 } else { other.serial };
        (&self.statement_serials, self.serial) < (&other.statement_serials, min_serial)
    }
}

/// Returns whether `name` ends like `a.mp3`. Content of such a name is never opened as a collection.
pub fn has_file_extension(name: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(_, extension)| {
        extension.len() <= MAX_EXTENSION_LEN
            && extension.bytes().all(|byte| byte.is_ascii_alphanumeric())
            && extension.bytes().any(|byte| byte.is_ascii_alphabetic())
    })
}
