"""A publisher imports its own export to check the stick, and is told that an unknown key has signed
it.

CONTROL=1 first adds the own key as a known publisher.
"""

import os
import sys

from lib.nodes import (
    IS_CONTROL,
    ROOT,
    Node,
    create_programme,
    log,
    read_output,
    read_stdout,
    run_checked,
)

publisher = Node("publisher").start()
link = create_programme(publisher, "1.mp3")
os.makedirs(f"{ROOT}/stick")
export_directory = read_stdout(publisher, "collection", "export", link, f"{ROOT}/stick")
if IS_CONTROL:
    run_checked(publisher, "publisher", "add", "Evening", link)
output = read_output(publisher, "collection", "import", export_directory)
log(output)
sys.exit(3 if "unknown" in output else 0)
