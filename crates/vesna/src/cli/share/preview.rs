//! Shows what others will get from a share.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use ureq::http::Method;
use vesna_node::{Disclosure, DisclosureKind, Omission, OmissionReason, PreviewFile, PreviewItem};

use super::omissions;
use crate::api::Client;
use crate::api::types::ShareRequest;
use crate::cli::output::{
    Format, ProgressDisplay, confirm_action, format_count, format_size, print_line, print_notice,
};

/// When [`confirm_share`] asks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Question {
    Always,
    /// Only if the command would accept a file.
    IfPending,
}

#[derive(Default)]
struct Summary {
    preview_id: u64,
    root: PathBuf,
    file_count: u64,
    size: u64,
    flagged_count: u64,
    kind_counts: BTreeMap<DisclosureKind, u64>,
    files: Vec<PreviewFile>,
    /// Whether `files` has the files that are offered already, whose names an option may change.
    shows_offered: bool,
    /// The files that are offered already, and are not in `files`.
    offered_count: u64,
    /// The files that are left out because of their metadata.
    flagged_omissions: Vec<PreviewFile>,
    omissions: Vec<Omission>,
}

fn read_preview(
    client: &Client,
    request: &ShareRequest,
    mut visit: impl FnMut(PreviewItem) -> Result<()>,
) -> Result<()> {
    for item in client.open_stream(Method::POST, "shares/preview", request)? {
        match item? {
            PreviewItem::End => return Ok(()),
            item => visit(item)?,
        }
    }
    bail!("the preview was interrupted, because the node has stopped")
}

/// Prints every file that the share would offer or leave out.
pub(super) fn print_preview(client: &Client, request: &ShareRequest, format: Format) -> Result<()> {
    read_preview(client, request, |item| match &item {
        _ if format == Format::Json => format.print_result(&item, ""),
        PreviewItem::File(file) => describe_file(file).try_for_each(print_line),
        PreviewItem::Omission { omission: Omission { reason, path }, file } => {
            let reason = omissions::describe_reason(*reason);
            print_line(format_args!("left out: {}  {reason}", path.display()))?;
            file.iter().flat_map(|file| describe_file(file).skip(1)).try_for_each(print_line)
        }
        PreviewItem::Start { .. } | PreviewItem::Copies { .. } | PreviewItem::End => Ok(()),
    })
}

/// Prints the files that `request` would accept, and asks for consent. Limits `request` to them.
pub(super) fn confirm_share(
    client: &Client,
    request: &mut ShareRequest,
    question: Question,
) -> Result<()> {
    let shows_offered = request.options.directory_names.is_some();
    let mut summary = Summary { shows_offered, ..Summary::default() };
    let progress = ProgressDisplay::new()?;
    read_preview(client, request, |item| {
        summary.add_item(item);
        let file_count = summary.file_count + summary.offered_count;
        progress.update(0, 0, &format!("read {}", format_count(file_count, "file")));
        Ok(())
    })?;
    drop(progress);
    if summary.file_count > 0 || question == Question::Always {
        summary.sort_files();
        summary.print();
        let files = format_count(summary.file_count, "file");
        let is_confirmed = confirm_action(&format!("Share {files} with the whole network?"))?;
        ensure!(is_confirmed, "cancelled; nothing has changed");
    }
    // The decoded form of a path in a legacy encoding may name another file.
    if request.path.to_str().is_some() {
        request.path = summary.root;
    }
    request.options.preview_id = Some(summary.preview_id);
    Ok(())
}

impl Summary {
    fn add_item(&mut self, item: PreviewItem) {
        match item {
            PreviewItem::Start { preview_id, path, .. } => {
                self.preview_id = preview_id;
                self.root = path;
            }
            PreviewItem::File(file) if file.is_offered && !self.shows_offered => {
                self.offered_count += 1;
            }
            PreviewItem::File(file) => self.add_file(file),
            PreviewItem::Omission { omission, file } => {
                self.flagged_omissions
                    .extend(file.filter(|_| omission.reason == OmissionReason::Unreviewed));
                self.omissions.push(omission);
            }
            PreviewItem::Copies { .. } | PreviewItem::End => {}
        }
    }

    fn add_file(&mut self, file: PreviewFile) {
        self.file_count += 1;
        self.size += file.size;
        let is_flagged = file.disclosures.iter().any(is_warning);
        self.flagged_count += u64::from(is_flagged);
        for disclosure in file.disclosures.iter().filter(|disclosure| is_warning(disclosure)) {
            *self.kind_counts.entry(disclosure.kind).or_default() += 1;
        }
        self.files.push(file);
    }

    /// Sorts `files` by ascending severity, so that the flagged ones are next to the question.
    fn sort_files(&mut self) {
        self.files.sort_by_cached_key(|file| {
            let warnings = file.disclosures.iter().filter(|disclosure| is_warning(disclosure));
            (warnings.map(|warning| Reverse(warning.kind)).max(), file.path.clone())
        });
    }

    fn print(&self) {
        let (files, size) = (format_count(self.file_count, "file"), format_size(self.size));
        print_notice(format_args!(
            "Others will get {files} ({size}) from {}, named as follows:",
            self.root.display()
        ));
        for line in self.files.iter().flat_map(describe_file) {
            print_notice(format_args!("  {line}"));
        }
        if self.offered_count > 0 {
            let files = format_count(self.offered_count, "file");
            print_notice(format_args!("Offered already: {files}."));
        }
        omissions::print_summary(&self.root, &self.omissions, "vesna share preview");
        if !self.flagged_omissions.is_empty() {
            print_notice("The flagged files, which stay left out, have:");
            for line in self.flagged_omissions.iter().flat_map(describe_file) {
                print_notice(format_args!("  {line}"));
            }
        }
        if self.flagged_count > 0 {
            let kinds = self
                .kind_counts
                .iter()
                .map(|(&kind, count)| format!("{}: {count}", describe_kind(kind)));
            print_notice(format_args!(
                "Warning: {} may say more about you than the name and tags do ({}). `--exclude PATH` leaves one out.",
                format_count(self.flagged_count, "file"),
                kinds.collect::<Vec<_>>().join(", "),
            ));
        }
    }
}

/// Returns the line with a file's description, and one line for each disclosure.
fn describe_file(file: &PreviewFile) -> impl Iterator<Item = String> {
    let PreviewFile { name, directory, size, tags, .. } = file;
    let separator = if directory.is_empty() { "" } else { "/" };
    let mut line = format!("{directory}{separator}{name}  {}", format_size(*size));
    let texts = [&tags.title, &tags.artist, &tags.album, &tags.date].map(String::as_str);
    let texts: Vec<&str> = texts.into_iter().filter(|text| !text.is_empty()).collect();
    if !texts.is_empty() {
        line += &format!("  [{}]", texts.join(", "));
    }
    let disclosures =
        file.disclosures.iter().map(|disclosure @ Disclosure { kind, text, .. }| {
            let mark = if is_warning(disclosure) { '!' } else { ' ' };
            let separator = if text.is_empty() { "" } else { ": " };
            format!("  {mark} {}{separator}{text}", describe_kind(*kind))
        });
    std::iter::once(line).chain(disclosures)
}

/// Nearly every file names its encoder, so a warning for that would hide the others.
fn is_warning(disclosure: &Disclosure) -> bool {
    disclosure.kind != DisclosureKind::Encoder
}

pub(in crate::cli) fn describe_kind(kind: DisclosureKind) -> &'static str {
    match kind {
        DisclosureKind::Location => "location",
        DisclosureKind::Unchecked => "content not checked",
        DisclosureKind::Comment => "comment",
        DisclosureKind::Owner => "owner or maker",
        DisclosureKind::Picture => "picture",
        DisclosureKind::Encoder => "encoder or device",
    }
}
