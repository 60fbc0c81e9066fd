"""Two people have a common friend online. One is behind a NAT that gives each flow a random port,
and the other behind an ordinary one without a mapped port. Their invite never connects.

CONTROL=1 has two ordinary NATs.
"""

import importlib
import sys
from pathlib import Path

from lib.nodes import IS_CONTROL, log, wait_until

sys.path.append(str(Path(__file__).parent.parent / "nat"))
cases = importlib.import_module("cases")
with cases.Network(0) as network:
    anna, boris, _ = cases.start_triangle(network, is_anna_symmetric=not IS_CONTROL)
    anna.accept_invite(boris, boris.create_invite(anna))
    is_online = wait_until(lambda: anna.get_friend(boris)["online"], 90, 1)
    log(f"online {is_online}, problem {anna.get_friend(boris)['problem']}")
sys.exit(0 if is_online else 3)
