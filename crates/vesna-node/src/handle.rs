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
pub use self::editions::{FetchedCollection, MAX_LOOKUP_COUNT};
pub use self::exports::{CopyUpdate, ImportSummary};
pub use self::playback::ContentStream;
pub use self::publications::{PublishReport, PublishResult};
use std::sync::Arc;
use std::time::Duration;

use vesna_store::PassphraseVerifier;

use crate::channel::{Responder, create_reply, create_subscription};
use crate::command::{Call, Command, CommandSender};
use crate::context::Context;
use crate::documents::Document;
use crate::lifetime::Lifetime;
use crate::{Config, Error, Event, Reply, Status, Subscription, TrafficSample};

/// Sends commands to a running node from any thread or task.
///
/// A command that changes stored state replies when the change would survive a power loss.
#[derive(Clone)]
pub struct Handle {
    commands: CommandSender,
    lifetime: Lifetime,
    passphrase_verifier: Arc<PassphraseVerifier>,
    /// See [`Self::restrict_to_network`].
    is_network_only: bool,
}

impl Handle {
    pub(crate) fn new(
        commands: CommandSender,
        lifetime: Lifetime,
        passphrase_verifier: PassphraseVerifier,
    ) -> Self {
        let passphrase_verifier = passphrase_verifier.into();
        Self { commands, lifetime, passphrase_verifier, is_network_only: false }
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

    /// Closes the links, saves the state and ends the loop. It resolves like
    /// [`Self::wait_until_stopped`].
    pub fn shut_down(&self) -> Reply<()> {
        self.commands.send(Command::ShutDown);
        self.wait_until_stopped()
    }

    /// Shuts down within 3 s, when the hits that are on their way through this node have passed.
    pub fn drain(&self) {
        self.commands.send(Command::Drain);
    }

    /// Like [`Self::shut_down`], but releases the data directory after `timeout` even if the node
    /// hangs. Call it only after [`vesna_store::destroy_keys`], which keeps that node from saving.
    pub fn shut_down_for_wipe(&self, timeout: Duration) {
        if self.shut_down().wait_timeout(timeout).is_none() {
            self.lifetime.abandon_directory();
        }
    }

    /// Resolves when the node has stopped, for any reason. Its data directory can then be opened,
    /// whichever commands were running.
    pub fn wait_until_stopped(&self) -> Reply<()> {
        self.lifetime.wait_until_closed()
    }

    /// Blocks for `timeout` or until the loop has ended, and returns whether it has.
    pub(crate) fn wait_for_stop(&self, timeout: Duration) -> bool {
        self.lifetime.wait_for_loop(timeout)
    }

    /// Runs `procedure`, which waits for other commands, on a thread of its own.
    fn run_procedure<T: Send>(
        &self,
        procedure: impl FnOnce(&Self) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        let (responder, reply) = create_reply();
        self.spawn_procedure(move |handle| responder.send(procedure(handle)));
        reply
    }

    /// Runs `procedure` on a thread for which a shutdown waits, or drops it if the node has stopped.
    /// It must return soon after the loop has ended, and never wait for a client.
    fn spawn_procedure(&self, procedure: impl FnOnce(&Self) + Send + 'static) {
        let Some(guard) = self.lifetime.register_procedure() else { return };
        let handle = self.clone();
        std::thread::spawn(move || {
            let _guard = guard;
            procedure(&handle);
        });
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
