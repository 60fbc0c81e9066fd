export const STARTUP = {
  "startup.new": "Set up Vesna",
  "startup.newText":
    "A passphrase protects your list of friends if this computer is taken. Vesna asks for it at every start, and a forgotten one cannot be recovered. To go without one, leave both fields empty.",
  "startup.locked": "Unlock Vesna",
  "startup.lockedText": "Vesna connects to your friends once you have entered the passphrase.",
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

  "error.node_not_started": "Vesna has not started yet. Reload this page.",
};
