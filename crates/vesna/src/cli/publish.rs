//! `publish`.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::Args;
use jiff::tz::TimeZone;
use jiff::{Timestamp, Zoned};
use vesna_node::{DepositState, PublicationStage, PublicationStatus, PublishReport, PublishResult};

use super::make_absolute;
use super::output::{Format, can_prompt, confirm_action, print_notice};
use super::share::describe_kind;
use crate::api::Client;
use crate::api::types::{PublicationList, PublishRequest};
use crate::typed_time::{format_time, has_full_date, parse_time};

#[derive(Args)]
pub(super) struct PublishArguments {
    /// A recording in the directory of a signed collection
    #[arg(required_unless_present = "list")]
    file: Option<PathBuf>,
    /// When it becomes public, such as 18:00, "tomorrow 6pm" or "2027-01-31 18:00 UTC"
    /// [default: now, or at its turn in your custodian's schedule]
    #[arg(long, value_name = "TIME")]
    at: Option<String>,
    /// The further words of a time without quotes.
    #[arg(hide = true, requires = "at")]
    time_words: Vec<String>,
    /// The title of a new programme, which is made of the file's directory
    #[arg(long)]
    title: Option<String>,
    /// Accept its comment, picture and other flagged metadata, and remember them for the programme
    #[arg(long)]
    flagged: bool,
    /// List the files that wait for their time; `share remove FILE` cancels one
    #[arg(long, conflicts_with_all = ["file", "at", "title", "flagged"])]
    list: bool,
}

pub(super) fn run_publish(
    client: &Client,
    arguments: PublishArguments,
    format: Format,
) -> Result<()> {
    let PublishArguments { file, at, time_words, title, flagged, .. } = arguments;
    let Some(file) = file else { return list_publications(client, format) };
    // The node's own time zone may differ, as a service's does.
    let now = Zoned::now();
    let text = at.map(|first| [vec![first], time_words].concat().join(" "));
    let time = text.as_ref().map(|text| parse_time(text, &now)).transpose()?;
    let mut request = PublishRequest {
        path: make_absolute(&file)?,
        at: time
            .as_ref()
            .map(|time| if *time == now { "now".into() } else { time.timestamp().to_string() }),
        time_zone: None,
        has_full_date: text.as_deref().is_some_and(has_full_date),
        title,
        accepts_flagged: flagged,
        reviewed_hash: None,
    };
    loop {
        match client.post("publications", &request)? {
            PublishResult::Published(report) => {
                let text = describe_report(&report, time.as_ref().unwrap_or(&now).time_zone())?;
                format.print_result(&report, text)?;
                print_notice(format_args!("The programme's link is {}", report.stable_link));
                let PublicationStatus { is_auto_share, release_unix_s, .. } = report.publication;
                if is_auto_share && release_unix_s.is_some() && time.as_ref() != Some(&now) {
                    print_notice(
                        "Its share has --auto, which may make your next episode public before this \
                         command names it. Give the share --no-auto.",
                    );
                }
                return Ok(());
            }
            PublishResult::Unreviewed { hash, disclosures } => {
                let values = disclosures.iter().map(|own| match &*own.text {
                    "" => describe_kind(own.kind).to_owned(),
                    text => format!("{} {text:?}", describe_kind(own.kind)),
                });
                let text = format!(
                    "{file:?} has metadata that is new to its programme: {}",
                    Vec::from_iter(values).join(", ")
                );
                if !can_prompt() {
                    bail!("{text}; nothing was published, and --flagged accepts it");
                }
                print_notice(text);
                ensure!(
                    confirm_action(
                        "Every listener gets it. Publish it, and accept the same in later episodes?"
                    )?,
                    "nothing was published"
                );
                request.reviewed_hash = Some(hash);
            }
        }
    }
}

fn format_unix_time(unix_s: u64, zone: &TimeZone) -> Result<String> {
    Ok(format_time(&Timestamp::from_second(unix_s.try_into()?)?.to_zoned(zone.clone())))
}

fn describe_report(report: &PublishReport, zone: &TimeZone) -> Result<String> {
    let PublicationStatus { title, release_unix_s, stage, .. } = &report.publication;
    let time = report.available_unix_s.map(|unix_s| format_unix_time(unix_s, zone)).transpose()?;
    let Some(state) = report.deposit_state else {
        return Ok(match time.filter(|_| *stage != PublicationStage::Signed) {
            Some(time) => {
                format!("Listeners of {title:?} get it on {time}. This node must run then.")
            }
            None => format!("Listeners of {title:?} can get it now."),
        });
    };
    let mut text = match (time, *release_unix_s) {
        (Some(time), _) if report.available_unix_s == *release_unix_s => {
            format!(
                "Listeners of {title:?} get it from your custodian on {time}, or when it has arrived there."
            )
        }
        (Some(time), None) => {
            format!("Listeners of {title:?} get it from your custodian by {time}.")
        }
        (None, None) => {
            format!("Listeners of {title:?} get it when your custodian has your whole library.")
        }
        (time, Some(unix_s)) => format!(
            "A search finds it from {}. The link of {title:?} lists it only {}, since other files of that edition wait.",
            format_unix_time(unix_s, zone)?,
            time.map_or("when your custodian has your whole library".into(), |time| format!(
                "by {time}"
            )),
        ),
    };
    text += match state {
        DepositState::Sending | DepositState::Complete => {
            " Stay online until `vesna deposit status` has nothing queued."
        }
        _ => " The custodian is taking no files now: see `vesna deposit status`.",
    };
    Ok(text)
}

fn list_publications(client: &Client, format: Format) -> Result<()> {
    let PublicationList { publications } = client.get("publications")?;
    publications.iter().try_for_each(|publication| {
        let time =
            publication.release_unix_s.map(|unix_s| format_unix_time(unix_s, &TimeZone::system()));
        let stage = match publication.stage {
            PublicationStage::Waiting => "waits for this node",
            PublicationStage::Signed => "waits for the custodian",
            PublicationStage::Changed => "changed or missing: publish it again",
            PublicationStage::Unconfirmed => "waits for a friend whose clock has reached that time",
            PublicationStage::Restored => "restored from a backup: publish it again",
            PublicationStage::Overdue => "overdue: publish it again to see why",
        };
        let (time, path) = (time.transpose()?.unwrap_or_default(), publication.path.display());
        format.print_result(publication, format_args!("{time}  {path}  {stage}"))
    })
}
