//! `listen`.

mod mp4;

use std::io::{self, IsTerminal, Read, Write};
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use serde_json::json;
use vesna_node::{ContentLink, Download, Link, LinkError};
use vesna_store::{COLLECTION_MAGIC, COLLECTION_SUFFIX};

use super::output::{Format, StdoutClosed, print_notice, prompt_link, read_input, write_stdout};
use crate::api::Client;
use crate::api::types::{DownloadItem, PlaybackStart};

const BUFFER_LEN: usize = 64 << 10;

/// The longest text on stdin in which the link is looked for, in bytes.
const MAX_INPUT_LEN: u64 = 1 << 20;

const COLLECTION_MESSAGE: &str = "this is a collection, and `listen` plays one file; \
     `vesna collection show LINK` lists its files";

#[derive(Args)]
pub(super) struct ListenArguments {
    /// A hash or a vesna: link [default: ask, or read stdin, so that the shell's history has none]
    #[arg(value_name = "LINK", value_parser = parse_link)]
    link: Option<ContentLink>,
    /// Print an address in which a player can seek, as for `| mpv --playlist=-`
    #[arg(long)]
    url: bool,
}

/// Starts the download of a file, and writes the file to stdout while it arrives.
pub(super) fn run_listen(
    client: &Client,
    arguments: ListenArguments,
    format: Format,
) -> Result<()> {
    ensure!(
        arguments.url || !io::stdout().is_terminal(),
        "stdout is a terminal; add a player, as in `vesna listen LINK | mpv -`"
    );
    let ContentLink { hash, name } = match arguments.link {
        Some(link) => link,
        None if io::stdin().is_terminal() => parse_link(&prompt_link()?)?,
        None => parse_link(&read_input(MAX_INPUT_LEN)?)?,
    };
    let item = DownloadItem { hash: hash.to_string(), name, ..DownloadItem::default() };
    let PlaybackStart { download, .. } = client.post("playback", &item)?;
    let path = format!("content/stream/{hash}");
    if arguments.url {
        let url = client.create_content_url(&path)?;
        return format.print_result(&json!({ "url": url }), &url);
    }

    let read_prefix = || {
        let file = RemoteFile::open(client, path)?;
        let prefix = file.read_bytes(0..file.size.min(COLLECTION_MAGIC.len() as u64))?;
        anyhow::Ok((file, prefix))
    };
    let result = read_prefix();
    let is_collection = match (&result, download) {
        (Ok((_, prefix)), _) => prefix[..] == COLLECTION_MAGIC[..],
        // The node has no stream of a collection that it has opened meanwhile.
        (Err(_), download) => download.is_some_and(|Download { id, .. }| {
            let download = client.get::<Download>(&format!("downloads/{id}"));
            download.is_ok_and(|download| download.collection.is_some())
        }),
    };
    ensure!(!is_collection, "{COLLECTION_MESSAGE}, which are being downloaded");
    let (file, _) = result?;
    let write_block = |block: &[u8]| {
        write_stdout(block)?;
        // A failure is a closed pipe, or is reported by the next write.
        _ = io::stdout().flush();
        Ok(())
    };
    match mp4::move_index(file.size, |range| file.read_bytes(range))? {
        Some(mp4::MovedIndex { bytes, old_range, new_offset }) => {
            print_notice(
                "The index of this file is moved to its front, since a player cannot seek in a \
                 pipe. `vesna get` gives the file unchanged.",
            );
            file.read_blocks(0..new_offset, write_block)?;
            write_block(&bytes)?;
            file.read_blocks(new_offset..old_range.start, write_block)?;
            file.read_blocks(old_range.end..file.size, write_block)?;
        }
        None => file.read_blocks(0..file.size, write_block)?,
    }
    io::stdout().flush().map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => StdoutClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write to stdout"),
    })
}

fn parse_link(text: &str) -> Result<ContentLink> {
    let mut links = Link::find_all(text)?;
    ensure!(links.len() <= 1, "there are {} links, and `listen` plays one file", links.len());
    match links.pop().ok_or(LinkError::NoLink)? {
        Link::Content(link)
            if !link.name.as_ref().is_some_and(|name| name.ends_with(COLLECTION_SUFFIX)) =>
        {
            Ok(link)
        }
        _ => bail!(COLLECTION_MESSAGE),
    }
}

/// A file of the node's that may still be arriving.
struct RemoteFile<'a> {
    client: &'a Client,
    path: String,
    size: u64,
}

impl<'a> RemoteFile<'a> {
    fn open(client: &'a Client, path: String) -> Result<Self> {
        let (_, size) = client.open_bytes(&path, 0)?;
        Ok(Self { client, path, size })
    }

    fn read_bytes(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.read_blocks(range, |block| Ok(bytes.write_all(block)?))?;
        Ok(bytes)
    }

    /// Passes all bytes of `range` to `handle_block`, or fails.
    fn read_blocks(
        &self,
        mut range: Range<u64>,
        mut handle_block: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut buffer = vec![0; BUFFER_LEN];
        // A response that is cut short has no cause. The answer to the next request has one.
        while !range.is_empty() {
            let start = range.start;
            let describe_failure = || format!("the stream ends at byte {start} of {}", self.size);
            let (body, _) =
                self.client.open_bytes(&self.path, start).with_context(describe_failure)?;
            let mut body = body.take(range.end - start);
            while let Ok(len @ 1..) = body.read(&mut buffer) {
                handle_block(&buffer[..len])?;
                range.start += len as u64;
            }
            ensure!(range.start > start, describe_failure());
        }
        Ok(())
    }
}
