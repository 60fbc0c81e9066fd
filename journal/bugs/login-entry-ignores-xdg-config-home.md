# The login entry could be in the wrong directory, or empty

**Found by** an independent test of the fixes of the operator's tools.

**Symptom.** With another `XDG_CONFIG_HOME`, the entry was reported as enabled and never read. A start on a full disk left it empty.

**Cause.** `auto-launch` always uses `~/.config`, and truncates the file before it writes it. Every start rewrote it.

**Fix.** On Linux, the node writes the entry itself, atomically, and only if it differs. An entry in the default directory is kept current,
and the wipe removes both.

**Cost.** 70 lines instead of a library call. A wipe without that variable does not find the entry.

**Test.** `settings::login_entry_is_in_the_desktops_directory_and_is_never_truncated`. Before, that directory had no entry.
