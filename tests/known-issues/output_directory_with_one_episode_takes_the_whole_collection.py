"""The user moves a programme's oldest episode into a directory of favourites, and runs `get LINK
--output` with that directory. The node takes that directory for the programme's, and saves the
other episodes among the favourites.

CONTROL=1 leaves the episode where it is.
"""

import shutil
import sys

from lib.nodes import (
    IS_CONTROL,
    Node,
    connect_line,
    create_programme,
    list_files,
    log,
    read_stdout,
    run_checked,
    write_file,
)

publisher, listener = Node("publisher").start(), Node("listener").start()
connect_line(publisher, listener)
link = create_programme(publisher, "01.mp3", "02.mp3", "03.mp3")
run_checked(listener, "get", link, "--wait", "--only", "01.mp3")
directory = read_stdout(listener, "get", link, "--wait", "--all")
favourites = f"{listener.base}/favourites"
write_file(f"{favourites}/song.mp3", 1000)
if not IS_CONTROL:
    shutil.move(f"{directory}/01.mp3", favourites)
result = listener.run_cli("get", link, "--wait", "--output", favourites)
log(
    f"exit status {result.returncode}, output {result.stdout.strip()}:",
    list_files(favourites),
    list_files(directory),
)
sys.exit(3 if result.stdout.strip() == favourites else 0)
