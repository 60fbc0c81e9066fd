//! `service`.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;

use super::lifecycle::stop_node;
use super::output::print_notice;
use crate::api::types::{StartupState, StartupStatus};
use crate::api::{Client, Endpoint};
use crate::config;
use crate::service::Service;

const START_TIMEOUT: Duration = Duration::from_secs(30);
const START_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Subcommand)]
pub(super) enum ServiceCommand {
    /// Run the node now and from each boot, as a systemd user unit
    Install {
        /// Save this as `api_port`, the page's fixed port on loopback; 0 is a new one at each start
        #[arg(long, value_name = "PORT")]
        api_port: Option<u16>,
    },
    /// Stop the service and delete its unit; the node's data stays
    Remove,
}

pub(super) fn run_command(data_directory: &Path, command: ServiceCommand) -> Result<()> {
    let service = Service::find(data_directory).context(
        "a service needs Linux and a home directory; use \"Start Vesna when I log in\" in the \
         page's settings",
    )?;
    match command {
        ServiceCommand::Install { api_port } => install_service(&service, data_directory, api_port),
        ServiceCommand::Remove => remove_service(&service, data_directory),
    }
}

fn install_service(service: &Service, data_directory: &Path, api_port: Option<u16>) -> Result<()> {
    ensure!(
        vesna_store::is_initialized(data_directory),
        "there is no identity in {}; create one with `vesna init`",
        data_directory.display()
    );
    let text = config::read_complete_text(data_directory)?;
    let old_port = config::parse_api_port(&text)?;
    let port = api_port.unwrap_or(old_port);
    ensure!(
        port == 0 || port != config::load(data_directory)?.listen.port(),
        "api_port {port} is the port of `listen`, which friends use; choose another one"
    );
    // The running node has its own port, and must not be stopped for one that is taken.
    let running_port = Endpoint::read(data_directory).ok().map(|endpoint| endpoint.address.port());
    if running_port != Some(port) {
        crate::api::bind_listener(port)?;
    }
    service.install()?;
    // A node that was started by hand would end with its login.
    if Endpoint::read(data_directory).is_ok() {
        stop_node(data_directory)?;
    }
    if port != old_port {
        config::save_api_port(data_directory, port)?;
    }
    service.start()?;
    let state = wait_for_state(data_directory).with_context(|| {
        let name = service.get_unit_name();
        format!("the service is installed, but fails; `journalctl --user -u {name}` shows why")
    })?;
    print_notice(format_args!("Installed {}, which starts at each boot.", service.get_unit_name()));
    print_notice(match state {
        StartupState::Running => "The node is running.",
        _ => "The node is offline until you run `vesna unlock`, now and after each boot.",
    });
    Ok(())
}

fn wait_for_state(data_directory: &Path) -> Result<StartupState> {
    let deadline = Instant::now() + START_TIMEOUT;
    while Instant::now() < deadline {
        if let Ok(endpoint) = Endpoint::read(data_directory) {
            let client = Client::new(endpoint).without_timeout();
            return Ok(client.get::<StartupStatus>("startup")?.state);
        }
        thread::sleep(START_POLL_INTERVAL);
    }
    bail!("the node has not started within {START_TIMEOUT:?}")
}

fn remove_service(service: &Service, data_directory: &Path) -> Result<()> {
    if !service.is_installed() {
        print_notice(format_args!("No service is installed for {}.", data_directory.display()));
        return service.remove();
    }
    let stop_result = service.stop();
    service.remove()?;
    if stop_result.is_err() && Endpoint::read(data_directory).is_ok() {
        stop_node(data_directory)?;
    }
    print_notice("Removed the service. The node's data stays.");
    Ok(())
}
