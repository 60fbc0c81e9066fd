# The import tests keep the expected state in a file

`import_survives_kills_and_power_loss` and `import_waits_for_a_writable_disk` compared a variable with a file, through a process substitution that
[could hang Bash](../bugs/disk-suite-hung-in-bash.md). They now compare two files. The faults, their number, the timeouts and the compared text are the same. A command that fails while the
expected state is taken now fails the test; the subshell had ignored it.
