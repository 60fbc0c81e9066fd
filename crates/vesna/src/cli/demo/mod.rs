//! `vesna demo`: eight processes in a line, and one fetch from the first to the last.
//!
//! The nodes are ordinary ones with default settings, on loopback, driven through the public API.

mod process;
mod recording;

use std::fs::{self, File};
use std::path::Path;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use ureq::http::Method;
use vesna_node::{ContentHash, SearchResult};

pub(super) use self::process::run_node_process;
use self::process::{DemoNode, Processes};
use super::friend::wait_until_online;
use super::get::fetch_file;
use super::output::{can_prompt, format_size, print_line, prompt_line};
use super::share::add_share;
use super::web::try_open_browser;
use crate::api::types::{
    AcceptRequest, InviteResponse, MAX_SEARCH_TIMEOUT_S, NameRequest, SearchRequest, ShareRequest,
};
use crate::daemon::{build_runtime, wait_for_signal};

const NAMES: [&str; 8] = ["Anna", "Boris", "Vera", "Gleb", "Dasha", "Egor", "Zoya", "Ilya"];
const FILE_NAME: &str = "Вивальди - Весна.wav";

/// A transliteration of a word in [`FILE_NAME`].
const QUERY: &str = "vesna";

pub(super) fn run_demo() -> Result<()> {
    print_line(format_args!("Starting {} nodes, each in its own process.", NAMES.len()))?;
    let mut processes = Processes::spawn(NAMES.len())?;
    let nodes = processes.connect()?;

    // The steps block, so they run on a thread that a signal can leave behind.
    let (sender, receiver) = tokio::sync::oneshot::channel();
    thread::spawn(move || sender.send(run_steps(&nodes)));
    build_runtime()?.block_on(async {
        tokio::select! {
            result = receiver => result?,
            _ = wait_for_signal() => bail!("interrupted"),
        }
    })
}

fn run_steps(nodes: &[DemoNode]) -> Result<()> {
    let [searcher, .., source] = nodes else { bail!("the demo needs at least 2 nodes") };
    let [searcher_name, .., source_name] = NAMES;
    connect_line(nodes)?;
    print_line(format_args!("Each is a friend of its neighbours only: {}", NAMES.join(" - ")))?;

    let share_directory = source.directory.join("radio");
    let original_path = share_directory.join(FILE_NAME);
    fs::create_dir(&share_directory)?;
    recording::write_recording(&original_path)?;
    add_share(
        &source.client,
        &ShareRequest { path: share_directory, options: Default::default() },
    )?;
    print_line(format_args!("{source_name} shares \"{FILE_NAME}\"."))?;

    print_line(format_args!("{searcher_name} searches for \"{QUERY}\"."))?;
    let start = Instant::now();
    let request = SearchRequest {
        query: QUERY.to_owned(),
        timeout_s: Some(MAX_SEARCH_TIMEOUT_S),
        ..SearchRequest::default()
    };
    let mut results = searcher.client.open_stream(Method::POST, "search", &request)?;
    let SearchResult { file, .. } = results.next().context("the search found nothing")??;
    print_line(format_args!(
        "Found \"{}\", {}, after {:.1} s. The result does not say who has it.",
        file.name,
        format_size(file.size),
        start.elapsed().as_secs_f64()
    ))?;

    let start = Instant::now();
    let path = fetch_file(&searcher.client, file.hash)?.path.context("no path is known")?;
    let (hop_count, elapsed_s) = (nodes.len() - 1, start.elapsed().as_secs_f64());
    print_line(format_args!("Downloaded across {hop_count} hops in {elapsed_s:.1} s."))?;

    let (expected, actual) = (hash_file(&original_path)?, hash_file(&path)?);
    print_line(format_args!("BLAKE3 of the original: {expected}"))?;
    print_line(format_args!("BLAKE3 of the download: {actual}"))?;
    ensure!(actual == expected && actual == file.hash, "the download differs from the original");
    print_line("Verified: the download matches the original.")?;

    if can_prompt() { offer_page(searcher, searcher_name, &path) } else { Ok(()) }
}

fn connect_line(nodes: &[DemoNode]) -> Result<()> {
    for (pair, names) in nodes.windows(2).zip(NAMES.windows(2)) {
        let InviteResponse { invite, .. } =
            pair[0].client.post("friends/invite", &NameRequest { name: names[1].to_owned() })?;
        let request = AcceptRequest { name: names[0].into(), code: invite.code };
        let friend = pair[1].client.post("friends/accept", &request)?;
        let friend = wait_until_online(&pair[1].client, friend)?;
        ensure!(friend.online, "{} cannot connect to {}", names[1], names[0]);
    }
    Ok(())
}

fn offer_page(node: &DemoNode, name: &str, recording_path: &Path) -> Result<()> {
    print_line("")?;
    print_line(format_args!("The recording: {}", recording_path.display()))?;
    print_line(format_args!(
        "{name}'s page, with a player: {}",
        node.client.create_page_url(None)?
    ))?;
    while prompt_line("Type o to open the page, or press Enter to stop and delete the nodes: ")?
        .eq_ignore_ascii_case("o")
    {
        try_open_browser(&node.directory, &node.client.create_page_url(None)?);
    }
    Ok(())
}

fn hash_file(path: &Path) -> Result<ContentHash> {
    let hash = blake3::Hasher::new().update_reader(File::open(path)?)?.finalize();
    Ok(ContentHash(hash.into()))
}
