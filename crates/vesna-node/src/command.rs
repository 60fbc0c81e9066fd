//! What a [`crate::Handle`] asks of the loop.

use crate::channel::{Publisher, Responder};
use crate::context::Context;
use crate::downloads::Downloads;
use crate::editions::Editions;
use crate::friends::Friends;
use crate::inbox::InboxSender;
use crate::library::Library;
use crate::searches::Searches;
use crate::{Config, Download, Event, FriendName, Invite, NewRequest, Status, TrafficSample};

pub(crate) type CommandSender = InboxSender<Command>;

/// A method call on the component `C`, which can reach no other component.
pub(crate) type Call<C> = Box<dyn FnOnce(&mut C, &mut Context) + Send>;

/// A call on one component, or else an operation for which the loop combines several.
pub(crate) enum Command {
    Friends(Call<Friends>),
    Library(Call<Library>),
    Searches(Call<Searches>),
    Downloads(Call<Downloads>),
    Editions(Call<Editions>),
    CreateInvite(FriendName, Responder<Invite>),
    StartDownloads(Vec<NewRequest>, Responder<Vec<Download>>),
    GetStatus(Responder<Status>),
    GetTraffic(Responder<Vec<TrafficSample>>),
    GetConfig(Responder<Config>),
    SetConfig(Config, Responder<()>),
    RotateKey(Responder<()>),
    Subscribe(Publisher<Event>),
    ShutDown,
    Drain,
}
