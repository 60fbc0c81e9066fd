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
  "startup.stop": "Stop Vesna",
  "startup.stopHint": "Closing this page does not stop it.",
  "recovery.locked": "Forgot the passphrase? It cannot be recovered, but these work without it.",
  "recovery.failed": "If Vesna’s own files are damaged:",
  "recovery.passphrase": "From now on, unlock Vesna with",
  "recovery.passphraseHint":
    "A new passphrase. If you leave this empty, Vesna will ask for the backup’s passphrase at every start.",
  "recovery.replace": "Replace my data",
  "recovery.replaceText":
    "This destroys the identity on this computer for good, with its shares, its mirror and any friends added after the backup. Your recordings stay on disk, and Vesna will no longer know of them.",
  "recovery.wipeText":
    "Recordings that you downloaded stay on disk: you will have to delete them yourself.",
  "settings.autosave": "Each change is saved at once.",
  "settings.notSaved": "This change is not in effect.",

  "error.page_locked": "This page is locked. Reload it, and enter the passphrase.",
  "error.already_set_up":
    "Vesna has already been set up, probably in another tab. What you entered here was not applied. Reload this page; the passphrase can be changed in Settings.",
  "error.invalid_config_file":
    "Vesna’s settings file cannot be used. Correct it, and try again. {detail}",
  "error.port_in_use":
    "Another program is using port {port}. Close it, or change the port in the line “listen” of config.toml in Vesna’s data folder.",
  "error.port_forbidden":
    "The system does not let Vesna use port {port}. Change the port in the line “listen” of config.toml in Vesna’s data folder.",
  "error.address_unavailable":
    "Vesna is set to use the address {ip}, which this computer does not have now. Connect that network or VPN, and try again.",
  "error.node_not_started": "Vesna has not started yet. Reload this page.",
};
