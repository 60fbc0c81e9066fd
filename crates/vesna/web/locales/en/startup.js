export const STARTUP = {
  "startup.new": "Set up Vesna",
  "startup.newText":
    "A passphrase protects your list of friends if this computer is taken. Vesna asks for it at every start, and a forgotten one cannot be recovered. To go without one, leave both fields empty.",
  "startup.locked": "Unlock Vesna",
  "startup.lockedText": "Enter your passphrase to go on.",
  "startup.failed": "Vesna could not start",
  "startup.failedText": "Remove the cause, and try again.",
  "startup.passphrase": "Passphrase",
  "startup.start": "Start",
  "startup.title": "Starting and stopping",
  "startup.atLogin": "Start Vesna when I log in",
  "startup.atLoginHint":
    "Your friends depend on your being online. If you have a passphrase, this page opens to ask for it.",
  "startup.service":
    "Vesna is installed as a service, and starts with this computer. “vesna service remove” ends that.",
  "error.node_replaced":
    "Nothing was sent: Vesna has restarted, or another program answers at this address. Get a new address with “vesna web”.",
  "startup.stop": "Stop Vesna",
  "startup.stopHint": "Closing this page does not stop it.",
  "recovery.locked": "Forgot the passphrase? It cannot be recovered, but these work without it.",
  "recovery.failed": "If Vesna’s own files are damaged:",
  "recovery.passphrase": "From now on, unlock Vesna with",
  "recovery.passphraseHint":
    "A new passphrase. If you leave this empty, Vesna will ask for the backup’s passphrase at every start.",
  "recovery.mirror": "If the backup has a mirror, run it again",
  "recovery.mirrorHint":
    "It will store and serve other people’s recordings and your friends’ deposits. The backup has none of these files: the mirror has only what is left on this computer, and what others still have.",
  "recovery.replace": "Replace my data",
  "recovery.replaceText":
    "This replaces the identity on this computer, and ends its shares, collections, followed links and unfinished downloads. Your recordings, the mirror’s copies and your friends’ deposits stay on disk. If Vesna can read the present data and the backup is your own, it keeps your newer keys, friends and withdrawals. If it cannot, that data stays encrypted in a subfolder of Vesna’s data folder, in case you remember the passphrase.",
  "recovery.wipeText":
    "Recordings that you downloaded stay on disk: you will have to delete them yourself.",
  "settings.autosave": "Each change is saved at once.",
  "settings.notSaved": "This change is not in effect.",

  "error.page_locked": "This page is locked. Reload it, and enter the passphrase.",
  "error.already_set_up":
    "Vesna has already been set up, probably in another tab. What you entered here was not applied. Reload this page; the passphrase can be changed in Settings.",
  "error.restore_destroys_deposits":
    "Nothing was restored: the backup is of another identity, and this computer stores your friends’ deposits, which may be their only copies. Delete them in Library or with “vesna deposit delete”. Or, if you accept the loss, run “vesna wipe”, start Vesna again, and restore then.",
  "error.restore_destroys_key":
    "Nothing was restored: that would destroy your publishing key, which is not in this backup and was never exported. Unlock Vesna, and export it with “vesna publisher export”. If you have lost the passphrase and accept the loss, run “vesna wipe”, start Vesna again, and restore then.",
  "error.restore_needs_running_node":
    "Nothing was restored: the files of an earlier version of Vesna may have your friends’ deposits or a publishing key. Start Vesna first. If you cannot, and accept the loss, run “vesna wipe”, start Vesna again, and restore then.",
  "error.restore_port_in_use":
    "Nothing was restored: your friends know the backup’s port {port}, and another program uses it, perhaps your old Vesna. Stop that program and try again, or choose a port with “vesna backup import FILE --listen PORT”.",
  "error.not_backup": "“{path}” is not a backup of Vesna. Choose another file.",
  "error.backup_too_large":
    "This file is too large for the page. If it is a backup, restore it with “vesna backup import FILE”.",
  "error.missing_config_file":
    "The file config.toml in Vesna’s data folder is missing or empty. Restore it, or write “version = 2” in it for the default settings.",
  "error.inaccessible_config_file":
    "The file config.toml in Vesna’s data folder cannot be read or written. Check its permissions and the free space on the disk.",
  "error.invalid_config_encoding":
    "Save the file config.toml in Vesna’s data folder in the encoding UTF-8.",
  "error.missing_config_mirror_quota":
    "The file config.toml in Vesna’s data folder has lost the mirror’s space. Add a line such as mirror_quota_gb = 100, or mirror_quota_gb = 0 to delete the mirror’s copies.",
  "error.missing_config_proxy":
    "The file config.toml in Vesna’s data folder has lost its line “proxy”. Restore it, or write proxy = '' to connect directly.",
  "error.invalid_config_syntax":
    "Line {line_number} of config.toml in Vesna’s data folder ({line}) cannot be read. Write each setting once, as name = value, with text in quotes.",
  "error.invalid_config_escape":
    "Line {line_number} of config.toml in Vesna’s data folder ({line}) cannot be read. Put a path with backslashes in single quotes, as in 'D:\\radio'.",
  "error.unknown_config_key":
    "Line {line_number} of config.toml in Vesna’s data folder ({line}) names an unknown setting. Correct or delete it.",
  "error.invalid_config_value":
    "Line {line_number} of config.toml in Vesna’s data folder ({line}) has an invalid value. Correct it, and try again.",
  "error.unknown_config_version":
    "The file config.toml in Vesna’s data folder has version {version}, which this program cannot read. Update Vesna.",
  "error.config_directory_empty":
    "Name a folder in the line “download_directory” of config.toml in Vesna’s data folder.",
  "error.config_directory_has_escape":
    "The line “download_directory” of config.toml in Vesna’s data folder has control characters. Put a path with backslashes in single quotes, as in 'D:\\radio'.",
  "error.config_directory_has_variable":
    "Variables do not work in the line “download_directory” of config.toml in Vesna’s data folder ({directory}). Write ~ for the home folder.",
  "error.port_in_use":
    "Another program is using port {port}. Close it, or change the port in the line “listen” of config.toml in Vesna’s data folder.",
  "error.port_forbidden":
    "The system does not let Vesna use port {port}. Change the port in the line “listen” of config.toml in Vesna’s data folder.",
  "error.address_unavailable":
    "Vesna is set to use the address {ip}, which this computer does not have now. Connect that network or VPN, and try again.",
  "error.node_not_started": "Vesna has not started yet. Reload this page.",
};
