//! The commands on friends and invites.

use crate::command::Command;
use crate::documents::Document;
use crate::{Friend, Handle, Invite, Reply};

impl Handle {
    /// Creates an invite for a friend to be listed as `name`, replacing an unredeemed one.
    pub fn create_invite(&self, name: String) -> Reply<Invite> {
        self.request(|responder| Command::CreateInvite(name, responder))
    }

    /// Stores the inviter as the friend `name` and starts dialling, without waiting for the link.
    pub fn accept_invite(&self, name: String, code: String) -> Reply<Friend> {
        self.call_and_save(Command::Friends, Document::Friends, move |friends, context| {
            friends.accept_invite(context, &name, &code)
        })
    }

    /// Returns the friends and the open invites, sorted by name.
    pub fn list_friends(&self) -> Reply<Vec<Friend>> {
        self.call(Command::Friends, |friends, context| Ok(friends.list_friends(context)))
    }

    /// Ends a friendship, or revokes an invite.
    pub fn remove_friend(&self, name: String) -> Reply<()> {
        self.call_and_save(Command::Friends, Document::Friends, move |friends, context| {
            friends.remove_friend(context, &name)
        })
    }
}
