export const SESSION = {
  "gate.locked": "This page is locked",
  "gate.lockedText":
    "Its address works only once, so that nobody can open it from the browser’s history. To open it again, run this in a terminal:",
  "gate.stopped": "Vesna has stopped",
  "gate.stoppedText":
    "Unfinished downloads will continue when you start it again. Then open this page with:",

  "error.not_initialized": "“{path}” has no Vesna identity. Create one with “vesna init”.",
  "error.exists": "“{path}” already has a Vesna identity.",
  "error.locked": "Vesna is already running in “{path}”.",
  "error.passphrase_required": "Enter the passphrase.",
  "error.wrong_passphrase": "The passphrase is wrong.",
  "error.unsupported_version": "“{path}” was written by a newer Vesna. Update the program.",
  "error.damaged": "“{path}” is damaged.",
  "error.not_encrypted": "“{path}” has no passphrase.",
  "error.empty_passphrase": "The passphrase is empty.",
  "error.missing":
    "“{path}” is missing. Restore it, or delete “{marker_path}” to go on without it.",
};
