export const DEPOSITS = {
  "deposit.title": "Who sends your recordings",
  "deposit.risk":
    "Your own computer sends your recordings to strangers, and a friend with a modified program can confirm that in minutes.",
  "deposit.proposal": "It is safer to let an entry friend send them.",
  "deposit.noCandidate":
    "An entry friend who runs a mirror could send them instead, but none is online.",
  "deposit.servedByCustodian":
    "Your custodian will send these recordings. Your own computer answers no stranger.",
  "deposit.request": "Publish through a friend",
  "deposit.requestText":
    "This friend becomes your custodian: their computer stores your whole library and sends it, also while you are offline. Your own stops sending it now, so nobody can get it until the friend agrees. A test then points to the custodian, and you are one of their friends.",
  "deposit.change": "Change the custodian",
  "deposit.changeText":
    "Your current custodian deletes your recordings. Whoever finds both custodians may notice that you are their only common friend.",
  "deposit.friend": "Entry friend with a mirror",
  "deposit.ask": "Ask this friend",
  "deposit.askAgain": "Ask again",
  "deposit.details": "Details",
  "deposit.custodian": "Custodian: {name}.",
  "deposit.former": "{name} deletes your earlier deposit when you are both online.",
  "deposit.formerUnknown":
    "{name} keeps files of your earlier deposit that your library lacks, and sends them to nobody. Save or withdraw them under Deposited files.",
  "deposit.formerRemoved":
    "A friend whom you have removed keeps your earlier deposit until you are friends again.",
  "deposit.outdated":
    "{name} must upgrade Vesna. Until then, no recording or withdrawal passes between you.",

  "deposit.state.not_entry":
    "Your custodian is no longer a confirmed entry friend, and gets no new recordings. Choose who sends them.",
  "deposit.state.offline":
    "Your custodian is offline. If that lasts, choose another; your own computer does not take over.",
  "deposit.state.outdated":
    "Your custodian must upgrade Vesna. Until then it sends what it has, also what you withdraw.",
  "deposit.state.unanswered": "Your custodian has not answered yet.",
  "deposit.state.sending":
    "Your recordings are on their way, slowly, so that they do not fill your line.",
  "deposit.state.complete": "Your custodian has your whole library.",
  "deposit.state.no_mirror": "Your custodian runs no mirror, so nobody can get your recordings.",
  "deposit.state.not_accepted": "Your custodian has not agreed, so nobody can get your recordings.",
  "deposit.state.declined": "Your custodian has declined, so nobody can get your recordings.",
  "deposit.state.deleted":
    "Your custodian has deleted or lost your recordings, so nobody can get them.",
  "deposit.state.quota_exceeded":
    "Some of your recordings do not fit the space that your custodian gave you. Ask for more.",
  "deposit.state.disk_full": "Your custodian’s disk is full.",
  "deposit.state.disk_error": "Your custodian’s disk is absent or fails.",
  "deposit.state.invalid_request": "Your custodian’s program refuses your recordings.",

  "deposit.released": "Released: {count} ({size}), counting collections",
  "deposit.waiting": "With the custodian, not released yet: {count} ({size})",
  "deposit.queued": "Not with the custodian yet: {count} ({size}, {sent} sent)",
  "deposit.padding":
    "Cover traffic hides the end of the transfer for some hours. Leave Vesna running.",
  "deposit.backlog": "All are released together, once the custodian has them.",
  "deposit.nextRelease": "Next release: {time}. Files in it, at most: {count}.",
  "deposit.firstEdition": "The link of “{title}” opens nothing until {time}.",
  "deposit.nextEdition": "Next edition of “{title}”: {time}.",
  "deposit.notArrived":
    "Your changes have not reached the custodian. Until they do, it still sends what you have withdrawn, and releases a cancelled episode at its time. Keep Vesna running until this notice is gone.",
  "deposit.quota": "Space used: {used} of {quota}",
  "deposit.withdrawals": "Withdrawn, but not yet deleted by the custodian: {count}",
  "deposit.pendingChanges": "Not yet withheld, renamed or released by the custodian: {count}",
  "deposit.missing": "Gone from your library, but not withdrawn: {count} ({size})",
  "deposit.lost": "Lost, since the custodian has no intact copy either: {count} ({size})",
  "deposit.withheld": "Kept by the custodian and sent to nobody: {count} ({size})",
  "deposit.refused":
    "Withdrawn earlier, and not sent until you share each file by name: {count} ({size})",
  "deposit.catalogBlocked":
    "Your catalog waits, because it lists a missing or withdrawn file. Run the command vesna catalog remove {hash}.",
  "deposit.listLost":
    "The list of your deposited files is lost. The custodian restores it when it is online and has its disk.",
  "deposit.withdrawalNotice":
    "Your custodian sends its copies until you are both online, and then deletes them. It keeps, unsent, a file of which you have no copy.",
  "deposit.files": "Deposited files",
  "deposit.file.withdrawn": "withdrawn earlier",
  "deposit.file.queued": "not with the custodian",
  "deposit.file.waiting": "waits for its release",
  "deposit.file.withheld": "kept, and sent to nobody",
  "deposit.file.released": "released",
  "deposit.file.missing": "gone from your library",
  "deposit.file.pinned": "pinned",
  "deposit.file.pin": "Pin",
  "deposit.file.pinText":
    "The custodian sends this file even while it is gone from your library. Deleting or editing your copy will not take it back.",
  "deposit.file.unpin": "Unpin",
  "deposit.file.recover": "Save a copy",
  "deposit.file.withdraw": "Withdraw",
  "deposit.file.withdrawText": "The custodian deletes this file. That may be its only copy.",

  "deposit.release": "Release now",
  "deposit.releaseText":
    "This shows that you are online now. After a few such releases, a friend can tell that the recordings are yours.",
  "deposit.withdraw": "Withdraw the missing files",
  "deposit.withdrawText":
    "The custodian deletes the files that are gone from your library. Those may be their only copies.",
  "deposit.stop": "Send them myself",
  "deposit.stopText":
    "The custodian deletes your recordings, and your own computer sends them again. A friend with a modified program can confirm that in minutes.",
  "deposit.schedule": "Release times",
  "deposit.daily": "Release every day",
  "deposit.dailyHint":
    "Only if you add recordings several days ahead: a gap shows when you were offline. Otherwise they are released on Mondays.",
  "deposit.time": "Time of day",
  "deposit.count": "Files in one release, at most",
  "deposit.countHint": "Choose a number that you can always fill.",
  "deposit.saveSchedule": "Save",

  "custody.title": "Stored for friends",
  "custody.alert": "A friend asks you to store and send their recordings.",
  "custody.offAlert":
    "A friend’s recordings are not sent: their disk is absent, or yours cannot be written.",
  "custody.request": "{name} asks you to store and send their recordings",
  "custody.accept": "Consider the request",
  "custody.decline": "Decline",
  "custody.declined": "You store nothing for {name}",
  "custody.restart": "Store them after all",
  "custody.risk":
    "You take this friend’s risk. Others can confirm that your computer sends these recordings, and that it had them first. You will not see their names, and they may be illegal where you live.",
  "custody.quotaHint": "A part of your mirror’s space. Lowering it deletes nothing.",
  "custody.unnamed": "Deposit {id}, whose owner has not connected",
  "custody.usage": "Files: {count}, in {used} of {quota}",
  "custody.off":
    "Their disk is absent, or the data directory cannot be written. If that disk is lost, confirm the space again, and your friend sends the recordings anew.",
  "custody.paused": "Nothing more is released until your friend has upgraded Vesna and connected.",
  "custody.resume": "Release without waiting",
  "custody.resumeText":
    "The waiting recordings are released on their schedule, also any that your friend has withdrawn since your upgrade.",
  "custody.change": "Change the space",
  "custody.delete": "Delete the recordings",
  "custody.deleteText":
    "All recordings that you store for this friend are deleted. They may be the only copies.",

  "error.custodian_not_entry":
    "{name} is not an entry friend whom you have verified or chosen, and only one of those can be your custodian.",
  "error.no_custodian": "You have no custodian.",
  "error.custodian_unavailable": "Your custodian is offline, or takes no recordings now.",
  "error.invalid_schedule": "A release needs a time of day and at least one file.",
  "error.deposit_has_missing_files":
    "Your custodian would delete files that are gone from your library ({count}). Put them back or withdraw them first.",
  "error.removal_needs_manifest":
    "Nothing was removed, and your custodian may still serve “{path}”. Try again when it has connected and returned the list of your files.",
  "error.deposit_list_lost":
    "The list of your deposited files is lost, so your custodian might delete their only copies. Wait until the custodian connects and has its disk, or withdraw the missing files first.",
  "error.deposit_has_withheld_edition":
    "Your node would publish “{name}”, which names a file that you took back. Make that collection again, or remove it. If it is a catalog, remove that file from it.",
  "error.release_needs_scan":
    "Nothing was released: a waiting file may have changed, and has not been read yet. Close it in other programs, and try again later.",
  "error.deposit_needs_scan":
    "Nothing was withdrawn: your shares are still being scanned, so it is unknown which files are gone. Try again later.",
  "error.deposit_has_withdrawn_file":
    "Your node would publish a file that you have withdrawn ({hash}). Withdraw it again, or share it by name.",
  "error.file_excluded":
    "This file is withdrawn, or shows a directory name that you have hidden, so it cannot be pinned.",
  "error.withdrawal_needs_upgrade":
    "The withdrawal is saved, but {name} runs an older Vesna and still sends your recordings. Ask that friend to upgrade, or to delete them.",
  "error.deposit_has_missing_edition":
    "Only your custodian has a released edition whose successor still waits. Change the custodian after that release, or give the edition up with the command vesna deposit withdraw {hash}.",
  "error.missing_files_changed":
    "More files have gone missing since this dialog opened, so nothing was withdrawn. Close it, and check your disks and the deposited files.",
  "error.file_not_missing": "This is not a deposited file that is gone from your library.",
  "error.withdrawal_not_saved":
    "The withdrawal cannot be saved, because your disk is full or fails. A restart may undo it.",
  "error.file_not_deposited": "Your custodian does not have this file.",
  "error.custodian_outdated":
    "Your custodian keeps this file, and must upgrade Vesna before you can get it back.",
  "error.deposited_copy_damaged": "Your custodian cannot read its copy of this file.",
  "error.deposit_not_requested": "{name} has not asked for this since Vesna started.",
  "error.deposit_needs_mirror":
    "Set up a mirror in Settings first. A friend’s recordings are a part of it.",
  "error.invalid_deposit_quota":
    "The space must be above 0, and at most your mirror’s {max_gigabytes} GB.",
  "error.unknown_deposit": "These recordings are no longer stored.",
  "error.mirror_has_deposits":
    "The mirror stores friends’ recordings, which may be the only copies. Delete them in Library first.",
};
