// English messages. `stall.*`, `failure.*`, `friend.*` and `error.*` end in a code of the API.

export const ENGLISH = {
  "common.back": "Go back",
  "common.close": "Close",
  "common.done": "Done",
  "common.progress": "{done} of {total}",
  "unit.kbit": "{value}\u00a0kbit/s",
  "unit.mbit": "{value}\u00a0Mbit/s",

  "nav.search": "Search",
  "nav.downloads": "Downloads",
  "nav.library": "Library",
  "nav.friends": "Friends",
  "nav.settings": "Settings",
  "connection.online": "Friends online: {count} of {total}",

  "gate.locked": "This page is locked",
  "gate.lockedText":
    "Its address works only once, so that nobody can open it from the browser’s history. To open it again, run this in a terminal:",
  "gate.stopped": "Vesna has stopped",
  "gate.stoppedText":
    "Unfinished downloads will continue when you start it again. Then open this page with:",

  "pager.previous": "Previous page",
  "pager.next": "Next page",
  "pager.range": "{first}–{last} of {total}",

  "guide.title": "Getting started",
  "guide.friend": "Add a friend",
  "guide.friendText":
    "Vesna connects only to people you trust, and reaches everyone else through them. One of you makes an invite, and the other enters it.",
  "guide.share": "Share your recordings, if you like",
  "guide.shareText":
    "Choose a folder. Others can find and download its files without being told whose they are.",
  "guide.search": "Search and listen",
  "guide.searchText":
    "Type a few words above, but nothing personal: the words are not secret. A recording can be played once it is downloaded and verified.",

  "search.label": "Words or a vesna: link",
  "search.placeholder": "Title, speaker, year or a link",
  "search.submit": "Search",
  "search.intro": "Search the whole archive",
  "search.introText":
    "A search passes from friend to friend without your name or address. Others can work out its words, so put nothing personal in it. This page keeps no search history.",
  "search.offline": "No friend is online, so a search cannot leave this computer.",
  "search.offlineLink": "See why",
  "search.wait": "Searching. The first results take 5 to 10 seconds.",
  "search.more": "still searching",
  "search.found": { one: "{count} recording found", other: "{count} recordings found" },
  "search.none": "Nothing found",
  "search.noneHint":
    "Every word must match, so try fewer words. Whoever has the recording may be offline now: try again later.",
  "search.order": "Sort order",
  "search.order.arrival": "As they arrive",
  "search.order.sources": "Most sources",
  "search.order.name": "By name",
  "search.order.size": "Largest first",
  "search.sources": { one: "{count} source", other: "{count} sources" },
  "search.held": "you have it",
  "search.link": "From a link. Anyone can write any name into a link.",
  "search.download": "Download",
  "search.show": "Show",
  "search.state.running": "downloading, {percent}",
  "search.state.paused": "paused at {percent}",
  "search.state.completed": "downloaded",
  "search.state.failed": "the download failed",

  "file.unnamed": "Recording {hash}",
  "file.copyLink": "Copy link",
  "file.linkCopied": "Link copied. It names the recording, and says nothing about you.",

  "downloads.none": "No downloads yet",
  "downloads.noneHint": "Search for a recording, or paste a vesna: link into the search box.",
  "downloads.unfinished": "Unfinished: {count}",
  "downloads.completed": "Completed: {count}",
  "downloads.pauseAll": "Pause all",
  "downloads.resumeAll": "Resume all",
  "downloads.clear": "Clear list",
  "downloads.pause": "Pause",
  "downloads.resume": "Resume",
  "downloads.retry": "Try again",
  "downloads.cancel": "Cancel download",
  "downloads.cancelTitle": "Cancel “{name}”?",
  "downloads.cancelText":
    "The part that is already downloaded will be deleted. To keep it, pause the download instead.",
  "downloads.remove": "Remove from the list; the file stays",
  "downloads.paused": "Paused",
  "downloads.verified": "verified",
  "downloads.remaining": "{time} left",

  "stall.queued": "Waiting for other downloads to finish.",
  "stall.offline": "No friend is online. The download continues when one connects.",
  "stall.searching": "Looking for someone who has this recording…",
  "stall.connecting": "Connecting to a source…",
  "stall.disk_full": "The disk is full. Free some space, and the download will continue.",
  "stall.write_failed": "Cannot write to the disk. Check that it is connected and writable.",
  "stall.link_down":
    "A computer on the way went offline. Looking for another route; nothing is lost.",
  "stall.congested": "A connection on the way is overloaded. Vesna will try again shortly.",
  "stall.invalid_route":
    "A computer on the way was reset. Looking for another route; nothing is lost.",
  "stall.route_expired": "The route has expired. Looking for a new one; nothing is lost.",
  "stall.timeout": "The source stopped answering. Looking for another route; nothing is lost.",
  "stall.source_busy": "The source is busy with other listeners. Vesna will try again shortly.",
  "stall.source_unavailable": "The source no longer has this recording. Looking for another.",
  "stall.corrupt_data": "A source sent damaged data, which was discarded. Looking for another.",

  "failure.not_found": "Nobody who is online has this recording. Try again later.",
  "failure.corrupt_data": "Every copy that was found is damaged or altered, so nothing was saved.",
  "failure.save_failed": "The file cannot be saved. Check the download folder in Settings.",

  "player.title": "Player",
  "player.play": "Play",
  "player.pause": "Pause",
  "player.rewind": "Back 15 seconds",
  "player.forward": "Forward 15 seconds",
  "player.position": "Position",
  "player.speed": "Speed",
  "player.close": "Close the player",
  "player.error": "The browser cannot play this file, or it has been moved.",

  "library.none": "You share nothing yet",
  "library.noneHint":
    "Sharing is optional. Each extra copy keeps a recording available while its other holders are offline.",
  "library.filter": "Find in your library",
  "library.noMatch": "Type whole words from a file’s name or tags.",
  "library.files": { one: "{count} file", other: "{count} files" },

  "shares.add": "Share a folder",
  "shares.submit": "Share this folder",
  "shares.warning":
    "Anyone on the network can download every file in this folder and its subfolders, except hidden ones. File names and tags (title, artist, album, date) travel with the files: check that nothing in them points to you. The folder’s path stays private.",
  "shares.busy": "Reading files…",
  "shares.progress": "Reading files: {done} of {total}. You can close this window.",
  "shares.added": { one: "{count} file is now shared.", other: "{count} files are now shared." },
  "shares.skipped": { one: "{count} file was skipped.", other: "{count} files were skipped." },
  "shares.missing": "This folder cannot be found. Is its disk connected?",
  "shares.remove": "Stop sharing",
  "shares.removeTitle": "Stop sharing {path}?",
  "shares.removeText": "The files stay on your disk. Others will no longer find them here.",

  "picker.path": "Folder",
  "picker.up": "Up one level",
  "picker.contents": "Subfolders",
  "picker.empty": "No subfolders",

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
    "No answer yet. Check that your friend’s Vesna is running and that nobody else has used the invite. If so, their router blocks the connection: send them an invite of your own.",
  "friend.host_not_found":
    "Your friend’s host name cannot be found. Ask them to check it, and check your internet connection.",
  "friend.no_response":
    "Offline. Their computer or Vesna is probably off. If it is on, both routers block the connection: one of you should let Vesna open a port in Settings.",
  "friend.network_unreachable":
    "No friend answers. Check your internet connection. Some workplace, hotel and mobile networks block Vesna’s traffic (UDP): try another network.",
  "friend.stopped": "Offline: they have shut Vesna down. You will reconnect when they start it.",
  "friend.one_way":
    "Their data reaches you, but yours does not reach them. Check the firewall on both computers.",
  "friend.wrong_identity":
    "Either the invite was already used, or Vesna was set up anew on their computer. Ask them which, then remove this friend and exchange a new invite.",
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

  "settings.directory": "Download folder",
  "settings.browse": "Browse",
  "settings.choose": "Choose this folder",
  "settings.share": "Share what I download",
  "settings.shareHint": "More copies make a recording faster to get and harder to remove.",
  "settings.uploadLimit": "Upload limit, Mbit/s",
  "settings.downloadLimit": "Download limit, Mbit/s",
  "settings.noLimit": "No limit",
  "settings.limitHint":
    "The limits cover all of Vesna’s traffic, including what it passes on for others. A low upload limit slows your own searches too.",
  "settings.portMapping": "Open a port on my router (UPnP)",
  "settings.portMappingHint":
    "Try this when a friend cannot connect. It leaves an entry in the router that others on your local network can see.",
  "settings.mapping.pending": "Waiting for the router.",
  "settings.mapping.mapped": "The router has opened the port.",
  "settings.mapping.failed": "The router did not open the port. Turn on UPnP in its settings.",
  "settings.address": "My address for invites",
  "settings.automatic": "Automatic",
  "settings.addressHint":
    "Needed only if you have a permanent host name or have forwarded a port yourself.",
  "settings.addresses": "New invites contain: {addresses}.",
  "settings.save": "Save",
  "settings.saved": "Settings saved.",
  "settings.about": "Vesna {version} · UDP port {port}",

  "traffic.title": "Traffic",
  "traffic.graph": "Traffic in the last 2 minutes",
  "traffic.received": "In",
  "traffic.sent": "Out",
  "traffic.totals":
    "Since Vesna started: {received} in, {sent} out. This includes searches and downloads that you pass on for others.",

  "privacy.title": "What is protected",
  "privacy.ends":
    "Nobody is told who searches, who downloads or who has a file, and only your friends see your address. The words of a search are not secret.",
  "privacy.friends":
    "Your friends know your IP address. A friend who studies your traffic can often tell what you download or share, and almost always if your upload speed is low. Add only people whom you trust with that.",
  "privacy.seizure":
    "Whoever takes this computer finds your recordings, but no search history and no record of what you passed on. A passphrase, if you set one, protects your list of friends while Vesna is stopped; the command “vesna wipe” destroys it.",
  "privacy.limits":
    "Vesna does not protect you from someone who watches many connections at once, or from several friends who work together. It has had no outside audit.",
  "privacy.lock": "Lock this page",
  "privacy.lockHint": "Vesna keeps running.",

  "error.unknown": "That did not work.",
  "error.stopped": "Vesna does not answer. Check that it is running.",
  "error.busy": "Vesna is busy. Try again in a few seconds.",
  "error.io": "A file or folder cannot be read or written.",
  "error.invalid_link":
    "This is not a complete link to a recording. Copy it again. If it is an invite, enter it under Friends.",
  "error.invalid_limit": "A limit must be a number, such as 2 or 0.5, or empty.",
  "error.home_directory":
    "This would share your whole home folder, with your personal files. Open the folder that holds the recordings.",
  "error.search.invalid_input":
    "These words cannot be searched for. Use a few words of letters or digits.",
  "error.directory.not_found": "There is no such folder.",
  "error.directory.invalid_input": "This folder cannot be used.",
  "error.directory.conflict": "This folder, or a part of it, is already shared.",
  "error.invite.conflict": "You already have a friend with this name.",
  "error.invite.invalid_input": "An invite cannot be made with this name.",
  "error.accept.conflict": "You already have this friend, or one with this name.",
  "error.accept.invalid_input":
    "This invite cannot be used. Check that you pasted all of it, or ask for a new one.",
  "error.settings.invalid_input": "These settings cannot be used.",
};
