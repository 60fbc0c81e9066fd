//! What a [`crate::Handle`] asks of the loop.

use std::sync::{Arc, Weak};

use vesna_store::EventQueue;

use crate::channel::{Responder, SubscriptionSender};
use crate::context::Context;
use crate::deposits::DepositCall;
use crate::downloads::DownloadDriver;
use crate::editions::Editions;
use crate::friends::Friends;
use crate::library::Library;
use crate::mirror::Mirror;
use crate::searches::Searches;
use crate::{Config, Download, Event, FriendName, Invite, NewRequest, Status, TrafficSample};

/// Queues commands. Once the loop has ended, it drops them, which fails their replies.
#[derive(Clone)]
pub(crate) struct CommandSender(Weak<EventQueue<Command>>);

impl CommandSender {
    pub(crate) fn new(commands: &Arc<EventQueue<Command>>) -> Self {
        Self(Arc::downgrade(commands))
    }

    pub(crate) fn send(&self, command: Command) {
        if let Some(commands) = self.0.upgrade() {
            commands.push(command);
        }
    }
}

/// A method call on the component `C`, which can reach no other component.
pub(crate) type Call<C> = Box<dyn FnOnce(&mut C, &mut Context) + Send>;

/// A call on one component, or else an operation for which the loop combines several.
pub(crate) enum Command {
    Friends(Call<Friends>),
    Library(Call<Library>),
    Mirror(Call<Mirror>),
    Searches(Call<Searches>),
    Deposits(DepositCall),
    Downloads(Call<DownloadDriver>),
    Editions(Call<Editions>),
    Devices(Call<serde_json::Value>),
    CreateInvite(FriendName, Responder<Invite>),
    StartDownloads(Vec<NewRequest>, Responder<Vec<Download>>),
    GetStatus(Responder<Status>),
    GetTraffic(Responder<Vec<TrafficSample>>),
    GetConfig(Responder<Config>),
    CheckConfig(Config, Responder<()>),
    SetConfig(Config, Responder<()>),
    /// The second half of `SetConfig`, after the checks that read the disk.
    ApplyConfig(Config, Responder<()>),
    RotateKey(Responder<()>),
    Subscribe(SubscriptionSender<Event>),
    ShutDown,
    Drain,
}
