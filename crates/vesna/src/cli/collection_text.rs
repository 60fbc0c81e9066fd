//! Describes the state of the user's own collection.

use vesna_node::{CollectionCause, CollectionState, OwnCollection};

use super::output::{format_count, format_size};

/// Says what a withdrawal has made of `collection`, whose hash link is now `link`.
pub(super) fn describe_revision(link: &str, collection: &OwnCollection) -> String {
    let description = describe_collection(collection);
    if collection.state == CollectionState::Suspended {
        format!("The collection no longer lists the withdrawn files. {description}.")
    } else if !is_offered(collection) {
        format!("The collection is offline. {description}.")
    } else if collection.claim.stable_link.is_some() {
        format!("The stable link now opens an edition without the withdrawn files. {description}.")
    } else {
        format!(
            "The collection no longer lists the withdrawn files, and has the new link {link}. {description}."
        )
    }
}

pub(super) fn is_offered(collection: &OwnCollection) -> bool {
    matches!(collection.state, CollectionState::Offered | CollectionState::Incomplete)
}

pub(super) fn describe_collection(collection: &OwnCollection) -> String {
    let OwnCollection { title, claim, unlisted_count, .. } = collection;
    let files = format_count(claim.file_count.into(), "file");
    let size = format_size(claim.total_size);
    let mut text = format!("\"{title}\": {files}, {size}");
    if claim.publisher_key.is_some() {
        text += ", signed";
    }
    if !is_offered(collection) {
        text += "; not offered";
    }
    if collection.is_fetched {
        return text;
    }
    if let Some(cause) = collection.cause {
        text +=
            &format!("; {}", describe_cause(cause, collection.cause_path.as_deref().unwrap_or("")));
    } else if *unlisted_count > 0 {
        let files = format_count(*unlisted_count, "offered file");
        text += &format!("; it lacks {files}: create it again");
    }
    text
}

fn describe_cause(cause: CollectionCause, path: &str) -> String {
    match cause {
        CollectionCause::DirectoryMissing => "its directory is renamed, deleted or on an absent \
            disk: bring that back, or create it in the new directory with the same --title"
            .to_owned(),
        CollectionCause::FileMissing => {
            format!("it lists {path:?}, which is deleted or renamed: create it again")
        }
        CollectionCause::FileChanged => {
            format!("it lists {path:?}, which has changed or is not read yet: create it again")
        }
        CollectionCause::FileWithdrawn => {
            format!("it lists the withdrawn {path:?}, and its next edition is not stored yet")
        }
        CollectionCause::ListWithdrawn => {
            "a withdrawal has ended its list: share its files, and create it again with --title"
                .to_owned()
        }
        CollectionCause::HiddenNames => {
            "it shows directory names that its share hides: allow or withdraw those \
             directories, or create it with another --title"
                .to_owned()
        }
    }
}
