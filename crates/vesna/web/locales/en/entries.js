export const ENTRIES = {
  "entries.title": "Entry friends",
  "entries.learns":
    "Everything you search for, download and share passes through one entry friend. Vesna shows them none of it, but with a modified program they could see all of it. Your other friends are not told who your entries are, but your entry’s friends can sometimes guess what you do.",
  "entries.rules":
    "Make every friend whom you trust completely an entry, and nobody else. The fastest one that is online is used, and without one you wait. Your first two friends are entries until you decide.",
  "entries.suggestion":
    "{name} has a much faster line ({rate}). If you trust them completely, they would speed up your downloads.",
  "entries.active": "Entry, in use",
  "entries.standby": "Entry, in reserve",
  "entries.fallback": "Entry by default, only while no confirmed one is online",
  "entries.question": "May {name} know what you listen to and share?",
  "entries.questionText":
    "If so, this friend becomes an entry, and can carry your searches and downloads. Those work only while an entry is online, so most people need four or five.",
  "entries.yes": "Yes, use as entry",
  "entries.no": "No, just a friend",
  "friends.onlineShare": "Online {percent}% of the time that you are",
  "advice.title": "Make the network faster",
  "advice.fastFriends":
    "Your line is fast, but few of your friends online have a fast one: {count}. Invite two more people whom you know and trust, and who have fiber. If everybody with a fast line does, evening downloads can become two to three times faster for all. Never add a stranger for speed.",
  "advice.stayOnline":
    "Your mirror serves its recordings only while Vesna runs. If it is safe for you, leave this computer on, above all in the evening.",
  "advice.startAtLogin": "Start at login",
  "alert.partition":
    "Far fewer searches than usual reach your entries. Unless this is a quiet hour, you are cut off from most of the network and will find less. Ask more friends to come online.",
  "entries.add": "Use as entry",
  "entries.addTitle": "Use {name} as an entry?",
  "entries.addText":
    "With a modified program, {name} could see what you search for, download and share. So could anyone who takes over their computer.",
  "entries.verifyAndAdd": "The numbers match: use as entry",
  "entries.remove": "Stop using as entry",
  "entries.removeTitle": "Stop using {name} as an entry?",
  "entries.removeText":
    "You stay friends. Nobody takes their place: without an entry online, your searches and downloads wait.",
  "alert.noEntry": "No entry friend is online, so your searches and downloads wait.",
  "alert.addEntry": "Add an entry",
  "alert.unverified":
    "You have not compared the safety number with your entry: {names}. Confirm it, or stop using that friend as an entry.",
  "alert.compare": "Compare it now",
  "alert.duplicated":
    "The identity of {name} has run on two computers at once. Somebody may have a copy of it.",
  "alert.held": "Friends from your backup are not contacted until you confirm each of them.",
  "alert.review": "See your friends",
  "alert.changeQuota": "Change the quota",
  "error.not_an_entry": "“{name}” is not an entry.",
  "alert.clock":
    "This computer’s clock differs from your friends’ clocks, or has gone back. Check its date and time.",
  "alert.damage": "Vesna’s database was damaged, and is repaired. Check this computer’s disk.",
  "alert.damage.nothing_lost": "Nothing is lost.",
  "alert.damage.rows_lost":
    "Some of your choices may be lost, so check what you share, follow and download.",
  "alert.damage.auto_ended":
    "Some of your choices may be lost, so new recordings are no longer shared automatically. Check what you share, follow and download.",
  "alert.damage.library_pending":
    "Vesna may have forgotten a file that you withdrew or scheduled, so every file waits until you accept it again. Leave such files out, and check what you follow and download.",
  "alert.damage.end": "To end this warning, delete {path} and restart Vesna.",
  "alert.keySave":
    "Vesna cannot write to its data folder, so old keys stay on the disk. Check whether the disk is full or read-only.",
};
