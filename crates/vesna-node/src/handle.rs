//! The commands that a running node accepts. Each component's are in a module of its name.

mod browse;
mod catalog_review;
mod catalogs;
mod collections;
mod deposits;
mod devices;
mod discovery;
mod downloads;
mod editions;
mod exports;
mod friends;
mod library;
mod mirror;
pub(crate) mod mirror_import;
mod playback;
mod prefetch;
mod publications;
mod searches;

pub use self::browse::{CatalogDirectory, DirectoryRequest};
pub use self::catalog_review::Decision;
pub use self::editions::FetchedCollection;
pub use self::exports::{CopyUpdate, ImportSummary};
pub use self::playback::ContentStream;
pub use self::publications::{PublishReport, PublishResult};
use std::sync::Arc;

use vesna_store::PassphraseVerifier;

use crate::channel::{Responder, create_reply, create_subscription};
use crate::command::{Call, Command, CommandSender};
use crate::context::Context;
use crate::documents::Document;
use crate::{Config, Error, Event, Reply, Status, Subscription, TrafficSample};

/// Sends commands to a running node from any thread or task.
///
/// A command that changes stored state replies when the change would survive a power loss.
#[derive(Clone)]
pub struct Handle {
    commands: CommandSender,
    /// Disconnects when the loop has ended and released the data directory.
    exit_receiver: flume::Receiver<Result<(), Error>>,
    passphrase_verifier: Arc<PassphraseVerifier>,
    /// See [`Self::restrict_to_network`].
    is_network_only: bool,
}

impl Handle {
    pub(crate) fn new(
        commands: CommandSender,
        exit_receiver: flume::Receiver<Result<(), Error>>,
        passphrase_verifier: PassphraseVerifier,
    ) -> Self {
        let passphrase_verifier = passphrase_verifier.into();
        Self { commands, exit_receiver, passphrase_verifier, is_network_only: false }
    }

    /// Returns what checks a passphrase against the key that the node runs with.
    pub fn get_passphrase_verifier(&self) -> &PassphraseVerifier {
        &self.passphrase_verifier
    }

    /// Returns the state of the node.
    pub fn get_status(&self) -> Reply<Status> {
        self.request(Command::GetStatus)
    }

    /// Returns the traffic of each of the last 120 seconds, oldest first.
    pub fn get_traffic(&self) -> Reply<Vec<TrafficSample>> {
        self.request(Command::GetTraffic)
    }

    /// Returns the events from now on. Subscribe before the command whose events are expected.
    pub fn subscribe(&self) -> Subscription<Event> {
        let (publisher, subscription) = create_subscription();
        self.commands.send(Command::Subscribe(publisher));
        subscription
    }

    /// Returns the settings in force.
    pub fn get_config(&self) -> Reply<Config> {
        self.request(Command::GetConfig)
    }

    /// Fails if [`Self::set_config`] would refuse `config` now. It changes nothing.
    pub fn check_config(&self, config: Config) -> Reply<()> {
        self.request(|responder| Command::CheckConfig(config, responder))
    }

    /// Applies `config`. A changed `listen` takes effect at the next start.
    pub fn set_config(&self, config: Config) -> Reply<()> {
        self.run_procedure(|handle| {
            let starts_discovery =
                config.lan_discovery && !handle.get_config().wait()?.lan_discovery;
            handle.request(|responder| Command::SetConfig(config, responder)).wait()?;
            if starts_discovery {
                // The setting is in force, and the status shows whether discovery runs.
                let _ = handle.discover_friends().wait();
            }
            Ok(())
        })
    }

    /// Starts sealing routes with a new key. No route breaks.
    pub fn rotate_key(&self) -> Reply<()> {
        self.request(Command::RotateKey)
    }

    /// Closes the links, saves the state and ends the loop.
    pub fn shut_down(&self) -> Reply<()> {
        self.commands.send(Command::ShutDown);
        self.wait_until_stopped()
    }

    /// Shuts down within 3 s, when the hits that are on their way through this node have passed.
    pub fn drain(&self) {
        self.commands.send(Command::Drain);
    }

    /// Resolves when the loop has ended, for any reason.
    pub fn wait_until_stopped(&self) -> Reply<()> {
        Reply::new(self.exit_receiver.clone(), || Ok(()))
    }

    /// Blocks for `timeout` or until the loop has ended, and returns whether it has.
    pub(crate) fn wait_for_stop(&self, timeout: std::time::Duration) -> bool {
        !matches!(self.exit_receiver.recv_timeout(timeout), Err(flume::RecvTimeoutError::Timeout))
    }

    /// Sends the command that `create_command` builds around the responder of the reply.
    fn request<T: Send>(&self, create_command: impl FnOnce(Responder<T>) -> Command) -> Reply<T> {
        let (responder, reply) = create_reply();
        self.commands.send(create_command(responder));
        reply
    }

    /// Runs `method` on the component that `variant` selects.
    pub(crate) fn call<C, T: Send>(
        &self,
        variant: fn(Call<C>) -> Command,
        method: impl FnOnce(&mut C, &mut Context) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        self.request(|responder| {
            variant(Box::new(|component, context| responder.send(method(component, context))))
        })
    }

    /// Like [`Self::call`], but a success is reported only once `document` is saved.
    fn call_and_save<C, T: Send>(
        &self,
        variant: fn(Call<C>) -> Command,
        document: Document,
        method: impl FnOnce(&mut C, &mut Context) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        self.request(|responder| {
            variant(Box::new(move |component, context| {
                let result = method(component, context);
                context.documents.reply_after_save(context.now, document, responder, result);
            }))
        })
    }
}
