export const ENTRIES = {
  "entries.title": "Entry friends",
  "entries.learns":
    "Everything you search for, download and share passes through one entry friend. Vesna shows them none of it, but with a modified program they could see all of it. Your other friends carry none of your own traffic, and are not told who your entries are.",
  "entries.rules":
    "Your first two friends are your entries, and only you change that. The fastest one that is online is used. Choose people you trust completely; speed comes second.",
  "entries.suggestion":
    "{name} reports a much faster line ({rate}). If you trust them completely, they would speed up your downloads.",
  "entries.active": "Entry, in use",
  "entries.standby": "Entry, in reserve",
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
  "alert.unverified": "You have not compared the safety number with your entry: {names}.",
  "alert.compare": "Compare it now",
  "alert.duplicated":
    "The identity of {name} has run on two computers at once. Somebody may have a copy of it.",
  "alert.held": "Friends from your backup are not contacted until you confirm each of them.",
  "alert.review": "See your friends",
  "alert.changeQuota": "Change the quota",
  "error.not_an_entry": "“{name}” is not an entry.",
  "alert.keySave":
    "Vesna cannot write to its data folder, so old keys stay on the disk. Check whether the disk is full or read-only.",
};
