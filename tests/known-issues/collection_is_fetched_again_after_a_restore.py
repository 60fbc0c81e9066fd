"""After the restore of a backup from before a collection's download, `get` of its link saves a
second copy in `Evening (2)`.

CONTROL=1 saves the backup after the download.
"""

import os
import sys

from lib.nodes import (
    IS_CONTROL,
    Node,
    connect_line,
    create_programme,
    log,
    read_stdout,
    restore_on_empty_disk,
    save_backup,
)

publisher, listener = Node("publisher").start(), Node("listener", passphrase=True).start()
connect_line(publisher, listener)
link = create_programme(publisher, "1.mp3", "2.mp3")
if not IS_CONTROL:
    save_backup(listener)
first_directory = read_stdout(listener, "get", link, "--wait")
if IS_CONTROL:
    save_backup(listener)
restore_on_empty_disk(listener, publisher)
second_directory = read_stdout(listener, "get", link, "--wait")
log(os.listdir(listener.output))
sys.exit(0 if second_directory == first_directory else 3)
