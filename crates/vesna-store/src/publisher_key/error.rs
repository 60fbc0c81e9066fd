//! Why an operation on a publisher's key or on a followed link failed.

use serde::Serialize;

use super::PublisherKey;

/// Why an operation on a publisher's key or on a followed link failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum PublisherError {
    #[error("expected exactly one publisher's key: `vesna-key-` and 64 or 72 hexadecimal digits")]
    InvalidPublisherKey,
    #[error("the publisher's key is incomplete or mistyped; copy it again")]
    MistypedPublisherKey,
    #[error("a publisher's name must have 1 to {max_len} characters and no control character")]
    InvalidPublisherName { max_len: usize },
    #[error("the publisher {name:?} already has this name or this key")]
    PublisherExists { name: String },
    #[error("there is no publisher {name:?}")]
    UnknownPublisher { name: String },
    #[error("you have no publishing key; `vesna collection create PATH --sign` creates one")]
    NoPublishingKey,
    #[error("this node has another publishing key; export that one, and then give --replace")]
    PublishingKeyExists,
    #[error("a new key would erase the only copy of yours; run `vesna publisher export` first")]
    KeyNotExported,
    #[error("the file is not from `vesna publisher export`")]
    InvalidKeyFile,
    #[error("the file is not from `vesna publisher revoke --output`")]
    InvalidRevocation,
    #[error("{key} is revoked, so nothing that it signs is valid")]
    KeyRevoked { key: PublisherKey },
    #[error("your key is redirected to {target}, so only that key's editions are valid")]
    KeyRedirected { target: PublisherKey },
    #[error(
        "listeners follow no further redirect; import the key in your links, and redirect that"
    )]
    TooManyRedirects,
    #[error("this link is not followed")]
    NotFollowed,
    #[error("{max_count} links are followed, which is the limit")]
    TooManyFollows { max_count: usize },
}
