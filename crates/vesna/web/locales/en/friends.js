export const FRIENDS = {
  "friends.none": "No friends yet",
  "friends.online": "Online",
  "friends.advice":
    "With 6 to 12 friends, downloads are faster and you stay connected when some are offline. Add only people you trust.",
  "friends.remove": "Remove friend",
  "friends.removeTitle": "Remove {name}?",
  "friends.removeText":
    "The connection ends at once. To connect again, you will need a new invite.",
  "friends.revokeText": "The invite will stop working.",

  "friend.connecting": "Connecting…",
  "friend.invite_pending":
    "The invite has not been used yet. If your friend has already entered it, they cannot reach this computer: ask them to invite you instead, or let Vesna open a port in Settings.",
  "friend.invite_expired": "The invite has expired. Remove it and make a new one.",
  "friend.inviter_unreachable":
    "No answer yet. Check that your friend’s Vesna is running and that nobody else has used the invite. If so, the routers block the connection. Both of you: remove this invite, copy the public IP address from your router’s status page into “My address for invites” in Settings, invite the other, and enter the other’s code under the same name. If that fails too, one of you lets Vesna open a port in Settings, clears that address, and makes a new invite.",
  "friend.host_not_found":
    "Your friend’s host name cannot be found. Ask them to check it, and check your internet connection.",
  "friend.no_response":
    "Offline. Their computer or Vesna is probably off. If it is on, both routers block the connection: one of you should let Vesna open a port in Settings.",
  "friend.network_unreachable":
    "No friend answers. Check your internet connection. If your network blocks Vesna, ask a friend to let Vesna open a port, or enter a proxy in Settings.",
  "friend.stopped": "Offline: they have shut Vesna down. You will reconnect when they start it.",
  "friend.one_way":
    "Their data reaches you, but yours does not reach them. Check the firewall on both computers.",
  "friend.wrong_identity":
    "Either the invite was already used, or Vesna was set up anew on their computer. Ask them which, then remove this friend and exchange a new invite.",
  "friend.proxy_unreachable":
    "The proxy does not answer. Start it, or correct its address in Settings.",
  "friend.friend_outdated":
    "They have not upgraded Vesna yet. You will reconnect once they have, without a new invite.",
  "friend.node_outdated":
    "They have a newer version of Vesna. Upgrade yours, and you will reconnect without a new invite.",
  "friend.protocol_violation":
    "Their computer sent data that Vesna does not understand. Check that you both have the same version.",

  "invite.make": "Invite a friend",
  "invite.accept": "Enter an invite",
  "invite.name": "Friend’s name",
  "invite.nameHint": "It stays on this computer. A nickname is safer than a real name.",
  "invite.trust":
    "A friend sees your IP address, and could watch your traffic for hints of what you do. Add only people you trust.",
  "invite.create": "Make the invite",
  "invite.instructions":
    "Give this code to your friend, who enters it under Friends. It works once, until {date}, and is shown only now.",
  "invite.secret":
    "The code contains your IP address, and whoever uses it first becomes your friend. Show it in person, or send it in an end-to-end encrypted chat.",
  "invite.qr": "The invite as a QR code",
  "invite.copy": "Copy the code",
  "invite.copied": "Copied",
  "invite.waiting": "Waiting for your friend. You can close this window.",
  "invite.code": "Invite code",
  "invite.codeHint": "Paste all of it. Spaces and line breaks do not matter.",
  "invite.connect": "Connect",
  "invite.background": "You can close this window. Vesna keeps trying.",

  "safety.title": "Safety number",
  "safety.online": "{name} is connected",
  "safety.offline": "{name} is offline",
  "safety.instructions":
    "Compare this safety number with your friend’s, in person or on a call. If it is the same, you are connected to each other and to nobody else.",
  "safety.mismatch":
    "If it differs, someone intercepted the invite. Remove this friend, and pass a new invite another way.",

  "error.invalid_friend_name": "A name must be one line of 1 to {max_length} characters.",
  "error.friend_name_taken": "You already have a friend named “{name}”.",
  "error.unknown_friend": "You have no friend named “{name}”.",
  "error.too_many_friends":
    "You have the most friends and invites possible ({max_count}). Remove one first.",
  "error.invite_from_friend":
    "This invite is from “{name}”, who is already your friend. Remove that friend to use it.",
  "error.not_an_invite": "There is no invite code in this text.",
  "error.invite_corrupt": "The invite is incomplete or mistyped. Copy all of it again.",
  "error.invite_version":
    "The invite was made by another version of Vesna. Both of you need the latest one.",
  "error.invite_expired":
    "The invite has expired. Ask for a new one, or check this computer’s clock.",
  "error.own_invite": "This is your own invite. Give it to your friend.",
};
