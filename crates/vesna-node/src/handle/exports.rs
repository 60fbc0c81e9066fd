//! Exports a signed collection to a removable disk, and imports one as a download.

use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use vesna_store::{
    COLLECTION_SUFFIX, Collection, CollectionMember, CopyProgress, CopyStage, Export, ExportError,
    ExportSummary, ImportPlan, ImportSource, ProgressListener,
};

use crate::channel::{create_reply, create_subscription};
use crate::command::Command;
use crate::error::check_absolute_path;
use crate::{
    ContentHash, Download, DownloadState, Error, Handle, Label, Link, NewRequest, Reply, Selection,
    StableLink, Subscription,
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// One item of the stream of an export or an import. The last one is not `Running`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum CopyUpdate<T> {
    /// It goes on.
    Running(CopyProgress),
    /// It has succeeded.
    Completed(T),
    /// It has failed.
    Failed(Error),
}

/// What an import has done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportSummary {
    /// The collection's download.
    pub download: Download,
    /// The link of its later editions.
    pub stable_link: StableLink,
    /// The user's name for the publisher, if the key is a known one's.
    pub publisher: Option<String>,
    /// Whether the user's own key has signed it.
    #[serde(default)]
    pub is_own_key: bool,
    /// Whether the user follows `stable_link`.
    pub is_followed: bool,
    /// The number of the export's files that are now in the collection's directory.
    pub file_count: usize,
    /// Their size, in bytes.
    pub total_size: u64,
    /// The number of its files that were left out, since a newer edition does not list them.
    pub retracted_count: usize,
    /// The number of its files that were left out, since the user has deleted them before.
    #[serde(default)]
    pub deleted_count: usize,
}

impl Handle {
    /// Writes the newest stored edition of `link` into `directory`. Dropping the stream cancels it.
    pub fn export_collection(
        &self,
        link: Link,
        directory: PathBuf,
    ) -> Reply<Subscription<CopyUpdate<ExportSummary>>> {
        self.start_copy(move |handle, listener| {
            check_absolute_path(&directory, "directory")?;
            let check_output = handle.call(Command::Downloads, |_, context| {
                Ok(context.protocol.storage().create_output_check())
            });
            check_output.wait()?(Some(&directory.join("")))?;
            // This lets the records notice the files that were moved or deleted.
            handle.run_when_current(None, |_, _, responder| responder.send(Ok(()))).wait()?;
            let records = handle.get_download_records().wait()?;
            let library = handle.get_library().wait()?;
            let link = match link {
                Link::Stable(link) => link,
                Link::Content(link) => library.find_export_link(&link.hash)?,
            };
            let plan = library.plan_export(link, |hash| records.find_downloads(hash))?;
            Ok(library.write_export(plan, &directory, listener)?)
        })
    }

    /// Verifies the export in `directory`, and then saves its files as a download of its collection.
    /// Dropping the stream cancels it while it verifies.
    pub fn import_collection(
        &self,
        directory: PathBuf,
        output_directory: Option<PathBuf>,
        includes_deleted: bool,
    ) -> Reply<Subscription<CopyUpdate<ImportSummary>>> {
        self.start_copy(move |handle, listener| {
            check_absolute_path(&directory, "directory")?;
            let export = Arc::new(Export::open(&directory)?);
            let planned = export.clone();
            let plan =
                handle.query_library(move |library| Ok(library.plan_import(&planned.manifest)?));
            let plan = plan.wait()?;
            let source = Arc::new(export.verify_files(plan.content.clone(), listener)?);
            let collection = Collection::parse(&plan.content).map_err(vesna_store::Error::from)?;
            let id = handle.request_import(
                &plan,
                &collection,
                &source,
                output_directory,
                includes_deleted,
            )?;
            let ImportPlan { resolution, members: listed_members, publisher, .. } = plan;
            let listed_count = listed_members.len();
            let members = handle.wait_for_selection(id, listed_members, &source, listener)?;
            let download = handle.wait_for_import(id, &members, &source, listener)?;

            let (stable_link, hash) = (resolution.link.clone(), download.hash);
            let stored = resolution.clone();
            (handle.request(|responder| {
                Command::Downloads(Box::new(|downloads, context| {
                    downloads.finish_import(context, stored, responder);
                }))
            }))
            .wait()?;
            let key = collection.publisher_key;
            let is_own_key =
                handle.query_library(move |library| Ok(library.publishers().get_own_key() == key));
            let is_followed = handle.query_library(move |library| {
                if let Some(edition) = resolution.edition.filter(|edition| edition.hash == hash) {
                    library.store_followed_edition(&resolution.link, &edition, &collection)?;
                }
                Ok(library.find_follow(&resolution.link).is_some())
            });
            Ok(ImportSummary {
                is_followed: is_followed.wait()?,
                is_own_key: is_own_key.wait()?,
                download: handle.get_download(download.id).wait()?,
                stable_link,
                publisher,
                file_count: members.len(),
                total_size: members.iter().map(|member| member.size).sum(),
                retracted_count: export.manifest.iter_members().count() - listed_count,
                deleted_count: listed_count - members.len(),
            })
        })
    }

    /// Requests the files of `plan`, which the store takes from `source`, and returns the request's ID.
    fn request_import(
        &self,
        plan: &ImportPlan,
        collection: &Collection,
        source: &Arc<ImportSource>,
        output_directory: Option<PathBuf>,
        includes_deleted: bool,
    ) -> Result<u64, Error> {
        let hash = ContentHash::from_content(&plan.content);
        let (source, edition) = (source.clone(), plan.resolution.edition.clone());
        let earlier_directory = self.call(Command::Downloads, move |downloads, context| {
            Ok(downloads.prepare_import(context, hash, &source, edition))
        });
        let hashes = plan.members.iter().map(|member| member.hash);
        let request = NewRequest {
            output_path: output_directory.or(earlier_directory.wait()?).map(|path| path.join("")),
            label: Some(Label {
                name: collection.title.replace('/', "-") + COLLECTION_SUFFIX,
                ..Label::default()
            }),
            selection: Some(Selection::Imported { hashes: hashes.collect(), includes_deleted }),
            ..hash.into()
        };
        Ok(self.start_downloads(vec![request]).wait()?[0].id)
    }

    /// Returns those of `members` that the request `id` saves or verifies, once its collection is open.
    fn wait_for_selection(
        &self,
        id: u64,
        mut members: Vec<CollectionMember>,
        source: &Arc<ImportSource>,
        listener: ProgressListener,
    ) -> Result<Vec<CollectionMember>, Error> {
        let total_bytes = members.iter().map(|member| member.size).sum();
        let progress = CopyProgress { stage: CopyStage::Copying, done_bytes: 0, total_bytes };
        let Some(hash) = members.first().map(|member| member.hash) else { return Ok(members) };
        let is_open = |own: &Download| own.collection.is_some() || own.member_of.is_some();
        let download = self.wait_for_file(id, hash, source, is_open, || _ = listener(progress))?;
        if !is_open(&download) {
            return Err(describe_failure(source, hash, &download));
        }
        let select_members = self.call(Command::Downloads, move |downloads, context| {
            let find_member = |hash| downloads.get_imported_file(context, id, hash).ok()?.member_of;
            members.retain(|member| find_member(member.hash).is_some());
            Ok(members)
        });
        select_members.wait()
    }

    /// Returns the collection `id` when `members` have ended, or the first failure.
    fn wait_for_import(
        &self,
        id: u64,
        members: &[CollectionMember],
        source: &Arc<ImportSource>,
        listener: ProgressListener,
    ) -> Result<Download, Error> {
        let total_bytes = members.iter().map(|member| member.size).sum();
        let mut progress = CopyProgress { stage: CopyStage::Copying, done_bytes: 0, total_bytes };
        let mut first_error = None;
        for &CollectionMember { hash, size, .. } in members {
            let is_removed = |download: &Download| download.member_of.is_none();
            let download =
                self.wait_for_file(id, hash, source, is_removed, || _ = listener(progress))?;
            progress.done_bytes += size;
            if download.state != DownloadState::Completed || is_removed(&download) {
                first_error.get_or_insert_with(|| describe_failure(source, hash, &download));
            }
        }
        first_error.map_or_else(|| self.get_download(id).wait(), Err)
    }

    /// Returns the member with `hash` of the collection `id`, or else its request, once that has
    /// ended, has found the disk full, or `is_done`. The import goes on without its client.
    fn wait_for_file(
        &self,
        id: u64,
        hash: ContentHash,
        source: &Arc<ImportSource>,
        is_done: impl Fn(&Download) -> bool,
        mut report_progress: impl FnMut(),
    ) -> Result<Download, Error> {
        let poll = |is_repeated: bool| {
            let source = source.clone();
            let reply = self.call(Command::Downloads, move |downloads, context| {
                if is_repeated {
                    downloads.restart_imported_transfers(context, &source, id, hash);
                }
                downloads.get_imported_file(context, id, hash)
            });
            reply.wait()
        };
        let mut download = poll(false)?;
        while download.state == DownloadState::Running
            && download.stall != Some(crate::StallReason::DiskFull)
            && !is_done(&download)
        {
            report_progress();
            thread::sleep(POLL_INTERVAL);
            download = poll(true)?;
        }
        Ok(download)
    }

    /// Runs `procedure` on a thread of its own. An error before its first progress is the reply's.
    fn start_copy<T: Send + 'static>(
        &self,
        procedure: impl FnOnce(&Self, ProgressListener) -> Result<T, Error> + Send + 'static,
    ) -> Reply<Subscription<CopyUpdate<T>>> {
        let (responder, reply) = create_reply();
        self.spawn_procedure(move |handle| {
            let (sender, subscription) = create_subscription();
            let (mut unsent, mut report_time) = (Some((responder, subscription)), Instant::now());
            let result = procedure(handle, &mut |progress| {
                if let Some((responder, subscription)) = unsent.take() {
                    responder.send(Ok(subscription));
                }
                if report_time <= Instant::now() {
                    report_time = Instant::now() + PROGRESS_INTERVAL;
                    let _ = sender.send(CopyUpdate::Running(progress));
                }
                if sender.is_disconnected() || handle.wait_for_stop(Duration::ZERO) {
                    ControlFlow::Break(())
                } else {
                    ControlFlow::Continue(())
                }
            });
            if let Some((responder, subscription)) = unsent {
                responder.send(result.as_ref().map(|_| subscription).map_err(Error::clone));
            }
            let _ = sender.send(result.map_or_else(CopyUpdate::Failed, CopyUpdate::Completed));
        });
        reply
    }
}

/// Names the file `hash` of `source`, whose `download` has not completed, and the cause.
fn describe_failure(source: &ImportSource, hash: ContentHash, download: &Download) -> Error {
    let path = source.get_path(&hash).map(PathBuf::from).unwrap_or_default();
    let mut error = Error::from(vesna_store::Error::from(ExportError::ImportInterrupted { path }));
    match (&download.failure, download.state) {
        (Some(failure), _) => error.message += &format!(" ({failure})"),
        (None, DownloadState::Running) if download.stall == Some(crate::StallReason::DiskFull) => {
            error.message += " (the disk of the downloads is full)";
        }
        (None, _) => error.message += " (its download was stopped)",
    }
    error
}
