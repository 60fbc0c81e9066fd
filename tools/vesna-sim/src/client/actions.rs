//! Executes the actions of the node's download state machine on a simulated disk.

use vesna_downloads::{Action, Change, Download, Downloads, Recovery, SavedFile};

use super::Session;

/// Executes `action`, which takes no time, and returns it if it is a notification.
pub(super) fn execute_action(
    downloads: &mut Downloads,
    session: &mut Session,
    action: Action,
) -> Option<(Change, Download)> {
    let (now, protocol) = (session.uptime, &mut *session.protocol);
    match action {
        // A fetch of a file that the node holds uses the network too, so that it has a rate.
        Action::Recover(target) => {
            let resume = protocol.storage().get_resume(&target.hash);
            downloads.handle_recovered(now, target.hash, Recovery::Partial(resume));
        }
        Action::StartTransfer { hash, resume } => {
            protocol.start_download(now, hash, resume);
            downloads.handle_status(now, hash, protocol.get_download_status(&hash)?);
        }
        Action::StopTransfer(hash) => protocol.stop_download(now, &hash),
        Action::Publish { target, size, .. } => {
            protocol.storage_mut().publish_download(&target.hash);
            let file = SavedFile { path: target.hash.to_string().into(), size, directory_count: 0 };
            downloads.handle_published(now, target.id, Ok((file, true)));
        }
        Action::Remove { id, .. } => _ = downloads.handle_removed(now, id, true),
        // No scenario cancels a download, and publishing has consumed the partial one.
        Action::DiscardPartial(_) | Action::StoreRequests { .. } => {}
        // No scenario has a collection.
        Action::StoreEdition(_)
        | Action::RenameFiles { .. }
        | Action::ReserveDirectory(_)
        | Action::ReleaseDirectory(_) => {}
        Action::Notify(change, download) => return Some((change, *download)),
    }
    None
}
