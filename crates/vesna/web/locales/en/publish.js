export const PUBLISH = {
  "publish.title": "Publish an episode",
  "publish.noFile": "There is no new recording. Copy one into “{path}”, and open this again.",
  "publish.beingWritten":
    "A recording is being written, or has just been. Open this again 10 seconds after that has ended.",
  "publish.file": "Recording",
  "publish.choose": "Choose a recording",
  "publish.time": "Time",
  "publish.timeHint":
    "For example 18:00, tomorrow 6pm, or 2027-01-31 18:00 UTC. Without a time, it is published now, or at its turn in your custodian's schedule.",
  "publish.zone": "Time zone: {zone}",
  "publish.submit": "Publish",
  "publish.review":
    "The file has metadata that is new to this programme, and every listener gets it. If you accept it, you are not asked about the same values again.",
  "publish.accept": "Accept and publish",
  "publish.now": "Listeners can get it now.",
  "publish.fromNode": "Listeners get it on {time}. Vesna must run on this computer then.",
  "publish.fromCustodian":
    "Listeners get it from your custodian on {time}, or when it has arrived there.",
  "publish.by": "Your programme's link lists it by {time}, after the files that wait before it.",
  "publish.afterBacklog":
    "Your programme's link lists it when your custodian has your whole library.",
  "publish.found": "A search finds it from {time}.",
  "publish.stayOnline": "Stay online until your custodian has it.",
  "publish.custodianAbsent": "Your custodian is taking no files now. Library shows why.",
  "publish.waiting": "waits for this computer",
  "publish.signed": "waits for the custodian",
  "publish.changed": "changed or missing: publish it again",
  "publish.overdue": "overdue: publish it again to see why",
  "publish.unconfirmed": "waits for a friend whose clock has reached that time",
  "publish.restored": "restored from a backup: publish it again",
  "publish.autoShare":
    "This folder shares new recordings by itself, so your next episode may be public before you give it a time. Turn that off in Library.",
  "publish.timed": "Files that wait for a time of their own instead: {count}",
  "publish.cancel": "Withdraw",
  "omission.scheduled": "Waits for its time",

  "error.publication_not_in_share":
    "“{path}” is not a recording in a shared folder. Copy it into the folder of its programme.",
  "error.publication_without_programme": "“{path}” is in no signed collection. Make one first.",
  "error.publication_changed":
    "“{path}” is empty, is being written or has changed. Try again when it is finished.",
  "error.publication_accepted":
    "“{path}” or a copy of it is shared already, and may be public. To give it a time, withdraw it first.",
  "error.publication_auto_accepted":
    "“{path}” is public already, or waits for your custodian's next release, since its folder shares new recordings by itself. Withdraw it, and turn that off.",
  "error.publication_clock_behind":
    "This computer's clock is behind your friends' clocks, so the episode could be public early. Correct the wrong clock, or give “now”.",
  "error.publication_clock_unchecked":
    "A later time needs an online friend, by whose clock this computer's is checked. Repeat when one is online.",
  "error.publication_key_changed":
    "“{title}” was signed with another key than this computer has now. Import that key again, or update the collection to give it a new link.",
  "error.publication_not_due":
    "“{path}” is not to be public yet. Wait for its time, or withdraw it.",
  "error.invalid_time": "“{text}” is not a time, such as 18:00 or tomorrow 6pm.",
  "error.ambiguous_time":
    "“{text}” has two readings, or is in an hour that the clocks skip. Give a date, a time and an offset, such as 2027-01-31 18:00 +03:00.",
  "error.unknown_time_zone":
    "Your time zone is unknown. Add one to “{text}”, such as UTC or +03:00.",
  "error.time_has_passed": "{time} has passed. Give a later day, or “now”.",
  "error.time_too_far": "{time} is more than a year ahead.",
};
