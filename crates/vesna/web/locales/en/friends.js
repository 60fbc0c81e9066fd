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
    "The invite has not been used yet. If your friend has already entered it, they cannot reach this computer: ask them to invite you too, or let Vesna open a port in Settings.",
  "friend.invite_expired":
    "The invite has expired. Remove it and make a new one, or check this computer’s clock.",
  "friend.inviter_unreachable":
    "No answer yet. Your friend’s Vesna may be off, they may have revoked the invite, or somebody else may have used it: ask them. Otherwise the routers may block the connection. Then both of you: remove this invite, copy the public IP address from your router’s status page into “My address for invites” in Settings, invite the other, and enter the other’s code under the same name. If that fails too, one of you lets Vesna open a port in Settings, clears that address, and makes a new invite.",
  "friend.host_not_found":
    "Your friend’s host name cannot be found. Ask them to check it, and check your internet connection. An onion name needs Tor as your proxy.",
  "friend.no_response":
    "Offline. Their computer or Vesna is probably off, or they have removed you. If both of your addresses have changed, ask for theirs and press “Enter address”. Otherwise both routers block the connection: one of you should let Vesna open a port in Settings.",
  "friend.network_unreachable":
    "No friend answers. They may all be offline, or this computer may have no internet connection. If your network blocks Vesna, ask a friend to let Vesna open a port, or enter a proxy in Settings.",
  "friend.stopped":
    "Offline: their monthly traffic limit is used up, they have shut Vesna down, or they have removed you.",
  "friend.one_way":
    "Their data reaches you, but yours does not reach them. Check the firewall on both computers.",
  "friend.filtered":
    "The connection looks filtered: it came up and froze or was reset within seconds, three times in a row. A very bad line does that too. Try a proxy for this friend, or another network.",
  "alert.filtered": "The connection keeps freezing, and looks filtered: {names}.",
  "friend.wrong_identity":
    "Either the invite was already used, or Vesna was set up anew on their computer. Ask them which, then remove this friend and exchange a new invite.",
  "friend.proxy_unreachable":
    "The proxy does not answer. Start it, or correct its address: beside this friend, or in Settings.",
  "friend.proxy_not_socks5":
    "The proxy answers, but not in SOCKS5. Enter its SOCKS5 port, and not its HTTP port: beside this friend, or in Settings.",
  "friend.proxy_needs_password":
    "The proxy asks for a user name and a password. Enter them beside its address.",
  "friend.proxy_rejects_password":
    "The proxy rejects the user name or the password. Enter them again.",
  "proxy.change": "Proxy for this friend",
  "proxy.use": "Connect through a proxy",
  "proxy.friendTitle": "Proxy for {name}",
  "proxy.nodeTitle": "Proxy for all friends",
  "proxy.friendHint":
    "Such as 127.0.0.1:1080. This friend is then never contacted directly, and needs an open port. Make a new backup afterwards. Clear all fields to stop using the proxy.",
  "proxy.username": "Proxy user",
  "proxy.password": "Proxy password",
  "proxy.setPassword": "Password…",
  "proxy.hasPassword":
    "A user and a password are stored. Saving replaces them, so enter them again.",
  "proxy.target": "Bridge address",
  "proxy.targetHint": "Only for obfs4: the address and port of your friend’s bridge.",
  "proxy.tag": "Through the proxy {address}",
  "proxy.restoreText":
    "A backup lacks any proxy that you set after making it. If you used one for this friend, enter it here, since a direct connection shows your network that you know each other.",
  "proxy.restoreDirect": "Connect directly: I used no proxy for this friend",
  "error.restore_needs_route": "Enter a proxy for “{name}”, or choose to connect directly.",
  "friend.friend_has_proxy":
    "Your friend connects only through a proxy, so Vesna waits for them, and your port must be open. If they have removed the proxy, enter their address.",
  "friend.proxy_refused": "The proxy refuses to connect to this friend’s address. Check its rules.",
  "friend.invite_without_address":
    "This invite has no address, as when its maker uses a proxy. Remove this friend, and send them an invite of yours.",
  "invite.noAddress":
    "This invite has no address, because you use a proxy. It connects only if you have a friend in common online. Otherwise ask for their invite.",
  "invite.localAddress":
    "This invite has only addresses of your local network. From elsewhere, it connects only through a friend in common. Otherwise let Vesna open a port in Settings, or ask for their invite.",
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
    "A friend sees your IP address, and when you are online. Add only people you trust.",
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
  "error.several_invites":
    "The text has more than one invite. Copy only the newest one from this friend.",
  "error.no_own_address":
    "The network is disconnected or has changed, so an invite would have no address. Reconnect it or your VPN, or wait until a friend is online.",
  "error.own_invite": "This is your own invite. Give it to your friend.",
  "friends.onlineRate": "Online, sends up to {rate}",
  "friends.notRelaying": "Online. They pass nothing on, so they cannot be your entry.",
  "friends.verified": "Verified",
  "friends.unverified": "Unverified",
  "friends.duplicated": "Ran on two computers at once",
  "friends.restore": "Connect again",
  "friends.removeEntryText":
    "The connection ends at once. This friend is an entry, and nobody takes their place until you choose somebody.",
  "friend.not_saved":
    "The new friend cannot be saved. Free some disk space, and Vesna will connect.",
  "friend.held":
    "From your backup, and not contacted yet. If you have removed this friend since, or no longer trust them, remove them now.",
  "friend.over_quota": "Disconnected, because this month’s traffic quota is used up.",
  "invite.trustEntry":
    "Your first two friends become your entries: with a modified program, they could see what you search for, download and share. Begin with the people you trust most. Every friend sees your IP address.",
  "invite.samePerson": "It is the same person: we are inviting each other",
  "safety.compare": "Compare the safety number",
  "safety.confirm": "The numbers match",
  "safety.later": "Later",
  "safety.entry":
    "{name} is your entry, and carries everything you search for and download. Make sure now that it is really them.",
  "safety.idleEntry":
    "{name} is one of your entries. They are not in use now, but may come to carry everything you search for and download. Make sure now that it is really them.",
  "safety.duplicated":
    "This identity has run on two computers at once, and a copy has the same safety number. Ask your friend in person. If it was not their doing, remove them.",
  "error.invite_open":
    "An invite named “{name}” is still open. Use another name, or remove that invite first.",
  "error.opposite_invite_open":
    "An invite named “{name}” is already open. Use another name, or confirm above that it is the same person.",
  "error.friend_never_connected": "“{name}” has never connected.",
  "error.safety_number_length": "A safety number has {digit_count} digits.",
  "error.safety_number_mismatch": "This is not the safety number of “{name}”.",
};
