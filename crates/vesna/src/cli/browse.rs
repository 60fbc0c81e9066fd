//! The `browse` command.

use anyhow::Result;
use clap::Args;
use serde_json::json;
use vesna_node::{
    CatalogDirectory, ContentLink, DirectoryRequest, IndexEntry, IndexTotals, SavedCatalog,
};

use super::entry::report_missing_entry;
use super::output::{Format, format_count, format_size, print_notice};
use super::search::format_duration;
use crate::api::Client;
use crate::api::types::{BrowseRequest, CollectionLinkRequest, SavedCatalogList};

#[derive(Args)]
pub(super) struct BrowseArguments {
    /// The catalog's link [default: list the saved and the suggested catalogs]
    link: Option<String>,
    /// A directory, such as STATION/PROGRAMME/YEAR [default: the root]
    path: Option<String>,
    /// Open a part of a large directory; 2.1 is the first part of the second
    #[arg(long, value_name = "NUMBER", value_delimiter = '.', requires = "link")]
    part: Vec<usize>,
    /// Search for a newer edition even if the last search was less than 10 minutes ago
    #[arg(long, requires = "link")]
    refresh: bool,
    /// Only save the link for the page's Browse view; this confirms an invite's suggestion
    #[arg(long, requires = "link", conflicts_with_all = ["path", "part", "refresh"])]
    save: bool,
    /// Only erase the saved or suggested link
    #[arg(long, requires = "link", conflicts_with_all = ["path", "part", "refresh", "save"])]
    remove: bool,
}

pub(super) fn run_browse(
    client: &Client,
    arguments: BrowseArguments,
    format: Format,
) -> Result<()> {
    let BrowseArguments { link, path, part, refresh, save, remove } = arguments;
    let Some(link) = link else { return list_catalogs(client, format) };
    if save || remove {
        let route = if save { "browse/save" } else { "browse/remove" };
        return Ok(client.post(route, &CollectionLinkRequest { link })?);
    }
    report_missing_entry(client)?;
    let part_prefix = String::from_iter(part.iter().map(|number| format!("{number}.")));
    let directory = DirectoryRequest { path: path.unwrap_or_default(), part, refresh };
    let CatalogDirectory { title, publisher, listing, .. } =
        client.post("browse", &BrowseRequest { link, directory })?;
    for entry in &listing.entries {
        let mut object = json!(entry);
        let text = match entry {
            IndexEntry::Directory { name, totals } => {
                format!("{name}/  [{}]", describe_totals(totals))
            }
            IndexEntry::Part { number, first_name, last_name, totals } => format!(
                "--part {part_prefix}{number}  {first_name} … {last_name}  [{}]",
                describe_totals(totals)
            ),
            IndexEntry::File(file) => {
                let link = ContentLink::from_path(file.hash, &file.directory, &file.name);
                object["link"] = link.to_string().into();
                let mut facts = vec![file.tags.title.clone(), file.tags.date.clone()];
                facts.extend([
                    format_size(file.size),
                    format_known_duration(file.tags.duration_s.into()),
                ]);
                facts.retain(|fact| !fact.is_empty());
                format!("{}  [{}]  {link}", file.name, facts.join(", "))
            }
        };
        format.print_result(&object, text)?;
    }
    let signer = publisher.map_or("no known publisher".into(), |name| format!("signed by {name}"));
    print_notice(format_args!(
        "{} here, in {title:?} ({signer}).",
        describe_totals(&listing.totals)
    ));
    Ok(())
}

fn list_catalogs(client: &Client, format: Format) -> Result<()> {
    let SavedCatalogList { catalogs } = client.get("browse/catalogs")?;
    if catalogs.is_empty() {
        print_notice("No catalog is saved. Ask a friend for the archive's link.");
    }
    catalogs.iter().try_for_each(|catalog @ SavedCatalog { link, title, is_confirmed }| {
        let state = if *is_confirmed { "saved" } else { "suggested by an invite" };
        format.print_result(catalog, format_args!("{link}  {state}  {title:?}"))
    })
}

/// Names the catalogs that invites have suggested, and the command that confirms each.
pub(super) fn print_suggestions(client: &Client) -> Result<()> {
    let SavedCatalogList { catalogs } = client.get("browse/catalogs")?;
    for SavedCatalog { link, title, .. } in catalogs.iter().filter(|it| !it.is_confirmed) {
        print_notice(format_args!(
            "An invite suggests the catalog {title:?}. If you trust that it is the archive's, run \
             `vesna browse {link} --save`."
        ));
    }
    Ok(())
}

fn describe_totals(&IndexTotals { file_count, total_size, duration_s }: &IndexTotals) -> String {
    let mut facts = vec![format_count(file_count, "recording"), format_size(total_size)];
    facts.extend(Some(format_known_duration(duration_s)).filter(|text| !text.is_empty()));
    facts.join(", ")
}

fn format_known_duration(duration_s: u64) -> String {
    match duration_s {
        0 => String::new(),
        1..36_000 => format_duration(duration_s as u32),
        _ => format_count(duration_s / 3600, "hour"),
    }
}
