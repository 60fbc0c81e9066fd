//! The commands on friends, invites and entries.

use crate::command::Command;
use crate::context::Context;
use crate::documents::Document;
use crate::friends::Friends;
use crate::{EntryList, Error, Friend, FriendName, Handle, Invite, Proxy, Reply, StableLink};

impl Handle {
    /// Creates an invite for a friend to be listed as `name`.
    pub fn create_invite(&self, name: FriendName) -> Reply<Invite> {
        self.request(|responder| Command::CreateInvite(name, responder))
    }

    /// Stores the inviter as the friend `name` and starts dialling, without waiting for the link.
    /// A catalog that the code suggests is recorded, and not looked up until the user confirms it.
    pub fn accept_invite(&self, name: FriendName, code: String) -> Reply<Friend> {
        let invite = code.parse::<vesna_link::Invite>().ok();
        let reply = self
            .change_friends(move |friends, context| friends.accept_invite(context, &name, &code));
        let Some(link) = invite.and_then(|it| StableLink::from_bytes(&it.suggestion)) else {
            return reply;
        };
        self.run_procedure(move |handle| {
            let friend = reply.wait()?;
            // The friend is stored, so the command has succeeded.
            if let Err(error) = handle.get_catalogs()?.save_catalog(&link, false) {
                tracing::warn!(cause = ?error.kind(), "cannot store the catalog that an invite suggests");
            }
            Ok(friend)
        })
    }

    /// Returns the friends and the open invites, sorted by name.
    pub fn list_friends(&self) -> Reply<Vec<Friend>> {
        self.call(Command::Friends, |friends, context| Ok(friends.list_friends(context)))
    }

    /// Ends a friendship, or revokes an invite. No other friend becomes an entry in its place.
    pub fn remove_friend(&self, name: String) -> Reply<()> {
        self.revoke_trust(move |friends, context| friends.remove_friend(context, &name))
    }

    /// Marks a friend as verified, if `safety_number` has the digits of its safety number.
    /// `is_entry` adds that friend to the entries or removes it, and `None` changes no entry.
    pub fn verify_friend(
        &self,
        name: String,
        safety_number: String,
        is_entry: Option<bool>,
    ) -> Reply<Friend> {
        self.change_friends(move |friends, context| {
            friends.verify_friend(context, &name, &safety_number, is_entry)
        })
    }

    /// Dials the friend `name` at `address` too, in place of the last one that was given. Without a
    /// port, it has the friend's. An empty `address` only erases the last one.
    pub fn set_friend_address(&self, name: String, address: String) -> Reply<Friend> {
        self.change_friends(move |friends, context| friends.set_address(context, &name, &address))
    }

    /// Starts dialling a friend that was imported from a backup, through `proxy` or a stored one.
    /// Without any, it fails unless `may_dial_directly`.
    pub fn restore_friend(
        &self,
        name: String,
        proxy: Option<Proxy>,
        may_dial_directly: bool,
    ) -> Reply<Friend> {
        self.change_friends(move |friends, context| {
            friends.restore_friend(context, &name, proxy, may_dial_directly)
        })
    }

    /// Sets or removes the proxy outside of which the friend `name` is never contacted.
    pub fn set_friend_proxy(&self, name: String, proxy: Option<Proxy>) -> Reply<Friend> {
        self.change_friends(move |friends, context| friends.set_friend_proxy(context, &name, proxy))
    }

    /// Stores the credentials of `proxy`, whose address `Config::proxy` already has.
    pub fn set_proxy_credentials(&self, proxy: Proxy) -> Reply<()> {
        self.change_friends(move |friends, context| {
            friends.set_node_credentials(context, proxy);
            Ok(())
        })
    }

    /// Returns the entries, and perhaps a faster friend.
    pub fn list_entries(&self) -> Reply<EntryList> {
        self.call(Command::Friends, |friends, context| Ok(friends.list_entries(context)))
    }

    /// Lets a friend carry this node's own searches, hits and circuits.
    pub fn add_entry(&self, name: String) -> Reply<Friend> {
        self.change_friends(move |friends, context| friends.add_entry(context, &name))
    }

    /// Makes an entry an ordinary friend.
    pub fn remove_entry(&self, name: String) -> Reply<Friend> {
        self.revoke_trust(move |friends, context| friends.remove_entry(context, &name))
    }

    /// Like [`Self::change_friends`], but a refusal waits for the save too. An earlier removal whose
    /// save failed is in effect, and "no such friend" would confirm it.
    fn revoke_trust<T: Send>(
        &self,
        method: impl FnOnce(&mut Friends, &mut Context) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        self.request(|responder| {
            Command::Friends(Box::new(move |friends, context| {
                let result = method(friends, context);
                let reply =
                    |write_result: Result<(), Error>| responder.send(write_result.and(result));
                context.documents.run_after_save(context.now, Document::Friends, reply);
            }))
        })
    }

    fn change_friends<T: Send>(
        &self,
        method: impl FnOnce(&mut Friends, &mut Context) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        self.call_and_save(Command::Friends, Document::Friends, method)
    }
}
