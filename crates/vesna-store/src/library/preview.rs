//! Shows what a command would offer, before anything is offered.

mod copies;

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_proto::{FileInfo, Tags};

use super::paths::{decode_path, serialize_path_lossily};
use super::{Disclosure, Library, Omission, OmissionReason, PlannedFile, ShareOptions, SharePlan};
use crate::Error;

/// What [`Library::add_share`] would offer. It holds no lock and changes nothing.
pub struct Preview {
    library: Arc<Library>,
    plan: SharePlan,
}

/// A line of a [`Preview`]. In JSON, the field `item` names the variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "item", rename_all = "snake_case")]
pub enum PreviewItem {
    /// The first item.
    Start {
        /// The value for [`ShareOptions::preview_id`].
        preview_id: u64,
        /// The canonical path.
        #[serde(serialize_with = "serialize_path_lossily")]
        path: PathBuf,
        /// Whether it is a directory, and not a file.
        is_directory: bool,
        /// Whether files that are not recordings would be offered.
        all_files: bool,
        /// Whether the names of directories would be sent.
        directory_names: bool,
        /// Whether new recordings would be accepted without a command.
        auto: bool,
    },
    /// A file that would be offered.
    File(PreviewFile),
    /// A file or a directory that would not.
    Omission {
        /// The path and the cause.
        #[serde(flatten)]
        omission: Omission,
        /// What a file would show if it were in [`ShareOptions::include`], if that would offer it.
        file: Option<PreviewFile>,
    },
    /// Files that would be offered and have the same content, so that excluding one excludes all.
    Copies {
        /// Their paths, as the other items have them.
        paths: Vec<String>,
    },
    /// The last item, without which the preview is incomplete.
    End,
}

/// What other nodes would learn from a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreviewFile {
    /// Where it is. This does not leave the node.
    #[serde(serialize_with = "serialize_path_lossily")]
    pub path: PathBuf,
    /// The file name.
    pub name: String,
    /// The directories that are sent with it, joined by `/`.
    pub directory: String,
    /// Its size, in bytes.
    pub size: u64,
    /// The tags that a searcher sees.
    #[serde(flatten)]
    pub tags: Tags,
    /// What a downloader finds besides.
    pub disclosures: Vec<Disclosure>,
    /// Whether it is offered already.
    pub is_offered: bool,
}

impl Library {
    /// Prepares the preview of [`Self::add_share`], and refuses the paths that it refuses.
    pub fn preview_share(
        self: &Arc<Self>,
        path: &Path,
        options: ShareOptions,
    ) -> Result<Preview, Error> {
        self.apply_former_restrictions(path)?;
        Ok(Preview { library: self.clone(), plan: self.preview_files(path, options)? })
    }
}

impl Preview {
    /// Reads the tags of every file, and passes the items to `visit` until that breaks, the
    /// library stops, or `is_cancelled` returns true.
    pub fn visit_items(
        &self,
        is_cancelled: impl Fn() -> bool,
        mut visit: impl FnMut(PreviewItem) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let is_cancelled = || self.library.schedule.is_stopping() || is_cancelled();
        // A cancelled hash leaves the later items wrong, so none of them is passed on.
        let mut visit = |item| if is_cancelled() { ControlFlow::Break(()) } else { visit(item) };
        let SharePlan { id, root, share, .. } = &self.plan;
        visit(PreviewItem::Start {
            preview_id: *id,
            path: root.clone(),
            is_directory: root.is_dir(),
            all_files: share.all_files,
            directory_names: share.directory_names,
            auto: share.is_auto,
        })?;
        let mut files = Vec::new();
        self.library.visit_plan(&self.plan, |planned| {
            let item = convert_file(planned);
            if let PreviewItem::File(file) | PreviewItem::Omission { file: Some(file), .. } = &item
            {
                files.push((file.size, file.path.clone()));
            }
            visit(item)
        })?;
        for group in copies::group_copies(files, &is_cancelled) {
            let paths = group.iter().map(|path| decode_path(path).to_string_lossy().into_owned());
            visit(PreviewItem::Copies { paths: paths.collect() })?;
        }
        visit(PreviewItem::End)
    }
}

fn convert_file(PlannedFile { path, reason, is_offered, file }: PlannedFile) -> PreviewItem {
    let file = file.map(|content| {
        let FileInfo { name, directory, size, tags, .. } = content.info;
        let (path, disclosures) = (path.clone(), content.disclosures);
        PreviewFile { path, name, directory, size, tags, disclosures, is_offered }
    });
    match (reason, file) {
        (None, Some(file)) => PreviewItem::File(file),
        (reason, file) => {
            let reason = reason.unwrap_or(OmissionReason::Unreadable);
            PreviewItem::Omission { omission: Omission { reason, path }, file }
        }
    }
}
