//! The `catalog` commands.

mod health;
mod review;

use std::collections::{HashSet, VecDeque};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use vesna_node::{CatalogUpdate, ContentLink, FileInfo, OwnCatalog};
use vesna_store::COLLECTION_SUFFIX;

pub(super) use self::review::{Undecided, check_catalogs};
use super::make_absolute;
use super::mirror::parse_quota;
use super::output::{Format, format_count, format_size, print_notice};
use crate::api::Client;
use crate::api::types::{
    CatalogAddition, CatalogList, CatalogRemoval, CatalogRequest, CatalogRestoration,
    MAX_ADDITION_LEN,
};

/// The longest line of `--files`, in bytes.
const MAX_LINE_LEN: usize = 64 * 1024;

/// The bytes of `--files` that are sorted at once. Each request rewrites every leaf of the index
/// that it touches, and in random order that is all of them.
const SORT_WINDOW_LEN: usize = 256 << 20;

const REMOVAL_NOTICE: &str = "Mirrors learn of it only once your custodian has released this edition, \
    which waits for each of your files that it lists. `vesna deposit release` releases all now.";

#[derive(Subcommand)]
pub(super) enum CatalogCommand {
    /// Start a signed list of the files that mirrors should store, and print its link
    Create {
        /// The title; that of an existing catalog changes its planned size
        title: String,
        /// The size to which the catalog is expected to grow, in gigabytes
        #[arg(long = "planned-gb", value_name = "GB", value_parser = parse_quota, allow_negative_numbers = true)]
        planned_bytes: u64,
    },
    /// List collections with their files, or single files, without downloading them
    Add(AddArguments),
    /// Withdraw files; each mirror hides up to 5% of its copies at a time, and deletes those after 30 days online
    Remove {
        /// The files' hashes or links
        #[arg(required = true, value_name = "HASH")]
        files: Vec<ContentLink>,
        /// The title, if you maintain several catalogs
        #[arg(long, value_name = "TITLE")]
        catalog: Option<String>,
    },
    /// List the entries that you or their publishers have withdrawn, replaced or renamed, or decide on them
    Review(review::ReviewArguments),
    /// List your catalogs, with their links
    List,
    /// Estimate the online copies of each shard from a sample of its files, and list those at risk
    Health(health::HealthArguments),
    /// Fetch a catalog from the network, and go on with it under your key
    Restore {
        /// The catalog's link, or the hash of an edition of the last 30 days
        link: String,
        /// Go on without the shards that no reachable node has; their files are no longer listed, and mirrors keep them
        #[arg(long)]
        drop_missing: bool,
    },
}

#[derive(Args)]
pub(super) struct AddArguments {
    /// Links of collections or of files
    #[arg(required_unless_present = "files_path", value_name = "LINK")]
    links: Vec<String>,
    /// Also list the results that `vesna search --json` wrote to this file; `-` is standard input
    #[arg(long = "files", value_name = "PATH")]
    files_path: Option<PathBuf>,
    /// List the files of --files even if they were withdrawn
    #[arg(long, requires = "files_path")]
    withdrawn: bool,
    /// Give many more copies to the new files and to those that a link names singly
    #[arg(long)]
    priority: bool,
    /// The title, if you maintain several catalogs
    #[arg(long, value_name = "TITLE")]
    catalog: Option<String>,
}

pub(super) fn run_command(client: &Client, command: CatalogCommand, format: Format) -> Result<()> {
    match command {
        CatalogCommand::Create { title, planned_bytes } => {
            let request = CatalogRequest { title, planned_bytes };
            let catalog: OwnCatalog = client.post("catalogs/create", &request)?;
            format.print_result(&catalog, &catalog.stable_link)?;
            print_notice(
                "Mirrors follow it with `vesna mirror follow LINK`, and listeners browse it.",
            );
            Ok(())
        }
        CatalogCommand::Add(arguments) => {
            let update = add_files(client, arguments)?;
            if update.skipped_count > 0 {
                print_notice(format_args!(
                    "Skipped {} that you have withdrawn or replaced, or whose edition names such a \
                     file. `vesna collection create` signs a current edition, and `vesna catalog \
                     add HASH` or --withdrawn lists a withdrawn file.",
                    format_count(update.skipped_count as u64, "file")
                ));
            }
            let files = format_count(update.added_count as u64, "file");
            format.print_outcome(
                &update,
                format_args!("Added {files}. {}.", describe_catalog(&update.catalog)),
            )
        }
        CatalogCommand::Remove { files, catalog } => {
            let request =
                CatalogRemoval { catalog, hashes: files.iter().map(|file| file.hash).collect() };
            let update: CatalogUpdate = client.post("catalogs/remove", &request)?;
            let files = format_count(update.removed_count as u64, "file");
            format.print_outcome(
                &update,
                format_args!("Withdrew {files}. {}.", describe_catalog(&update.catalog)),
            )?;
            print_removal_notices(client, update.postponed_count)
        }
        CatalogCommand::List => {
            let CatalogList { catalogs } = client.get("catalogs")?;
            catalogs.iter().try_for_each(|catalog| {
                format.print_result(
                    catalog,
                    format_args!("{}  {}", catalog.stable_link, describe_catalog(catalog)),
                )
            })
        }
        CatalogCommand::Review(arguments) => review::run_review(client, arguments, format),
        CatalogCommand::Health(arguments) => health::run_check(client, arguments, format),
        CatalogCommand::Restore { link, drop_missing } => {
            let catalog: OwnCatalog =
                client.post("catalogs/restore", &CatalogRestoration { link, drop_missing })?;
            format.print_result(&catalog, &catalog.stable_link)?;
            print_notice(format_args!("{}.", describe_catalog(&catalog)));
            Ok(())
        }
    }
}

fn print_removal_notices(client: &Client, postponed_count: usize) -> Result<()> {
    print_notice(
        "Listeners see the names until mirrors have copied this edition, so leave the node \
         running until `vesna catalog health --sample 1` counts copies of it. Each mirror hides at most 5% of its copies, or one file, in 30 days.",
    );
    if postponed_count > 0 {
        print_notice(format_args!(
            "This edition leaves out {} that your custodian's next release lacks, so that the \
             withdrawal does not wait. After their release, repeat `vesna catalog add`.",
            format_count(postponed_count as u64, "file")
        ));
    }
    super::deposit::print_custodian_notice(client, REMOVAL_NOTICE)
}

/// Sends the files in as many requests as they need, and the links with the first.
fn add_files(client: &Client, arguments: AddArguments) -> Result<CatalogUpdate> {
    let AddArguments { links, files_path, withdrawn, priority, catalog } = arguments;
    let mut results = ResultReader::open(files_path.as_deref())?;
    let mut request =
        CatalogAddition { catalog, links, files: results.read_batch()?, withdrawn, priority };
    let (mut added_count, mut skipped_count) = (0, 0);
    loop {
        let update: CatalogUpdate = client.post("catalogs/add", &request)?;
        added_count += update.added_count;
        skipped_count += update.skipped_count;
        (request.links, request.files) = (Vec::new(), results.read_batch()?);
        if request.files.is_empty() {
            return Ok(CatalogUpdate { added_count, skipped_count, ..update });
        }
    }
}

/// Reads the lines of `vesna search --json`.
struct ResultReader {
    input: Box<dyn BufRead>,
    line_count: u64,
    /// The files that are read and not sent, by directory, each with the length of its line.
    window: VecDeque<(FileInfo, usize)>,
}

impl ResultReader {
    fn open(path: Option<&Path>) -> Result<Self> {
        let input: Box<dyn BufRead> = match path {
            None => Box::new(io::empty()),
            Some(path) if path == "-" => Box::new(io::stdin().lock()),
            Some(path) => {
                let file = File::open(make_absolute(path)?);
                Box::new(BufReader::new(file.with_context(|| format!("cannot open {path:?}"))?))
            }
        };
        Ok(Self { input, line_count: 0, window: VecDeque::new() })
    }

    /// Returns the files for one request, or none at the end.
    fn read_batch(&mut self) -> Result<Vec<FileInfo>> {
        if self.window.is_empty() {
            self.read_window()?;
        }
        let (mut files, mut batch_len) = (Vec::new(), 0);
        // A request spells out the fields that a line may omit.
        while batch_len < MAX_ADDITION_LEN / 3
            && let Some((file, line_len)) = self.window.pop_front()
        {
            files.push(file);
            batch_len += line_len;
        }
        Ok(files)
    }

    fn read_window(&mut self) -> Result<()> {
        // The first line of a hash names it, wherever the sort would put a later one.
        let (mut hashes, mut window_len) = (HashSet::new(), 0);
        while window_len < SORT_WINDOW_LEN {
            let (mut line, number) = (Vec::new(), self.line_count + 1);
            let result = (&mut self.input).take(MAX_LINE_LEN as u64).read_until(b'\n', &mut line);
            match result.context("cannot read --files")? {
                0 => break,
                _ => self.line_count = number,
            }
            ensure!(
                line.len() < MAX_LINE_LEN,
                "line {number} of --files exceeds {MAX_LINE_LEN} bytes"
            );
            let json = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line).trim_ascii();
            if json.is_empty() {
                continue;
            }
            let file: FileInfo = serde_json::from_slice(json)
                .with_context(|| format!("line {number} of --files is not a search result"))?;
            match file.name.ends_with(COLLECTION_SUFFIX) {
                true => {
                    print_notice(format_args!("Line {number} is a collection; add it by its link."))
                }
                false if hashes.insert(file.hash) => {
                    // A short line takes more memory than its length.
                    window_len += line.len().max(size_of::<FileInfo>());
                    self.window.push_back((file, line.len()));
                }
                false => {}
            }
        }
        let files = self.window.make_contiguous();
        files.sort_unstable_by(|(left, _), (right, _)| {
            (&left.directory, &left.name).cmp(&(&right.directory, &right.name))
        });
        Ok(())
    }
}

fn describe_catalog(OwnCatalog { title, totals, planned_bytes, .. }: &OwnCatalog) -> String {
    let (files, size) = (format_count(totals.file_count, "file"), format_size(totals.total_size));
    format!("\"{title}\" lists {files}, {size} of the planned {}", format_size(*planned_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_is_sorted_by_directory_and_has_the_first_line_of_each_hash() {
        let lines = [("1", "B"), ("2", "A"), ("3", "B"), ("1", "A")].map(|(digit, directory)| {
            let hash = digit.repeat(64);
            serde_json::json!({ "hash": hash, "name": digit, "directory": directory, "size": 1 })
                .to_string()
        });
        let mut reader = ResultReader::open(None).unwrap();
        reader.input = Box::new(io::Cursor::new(lines.join("\n")));
        let files = reader.read_batch().unwrap();
        let paths = Vec::from_iter(files.iter().map(|it| format!("{}/{}", it.directory, it.name)));
        assert_eq!(paths, ["A/2", "B/1", "B/3"]);
        assert!(reader.read_batch().unwrap().is_empty());
    }
}
