"""Of the forms of a publisher's key with one wrong digit, about 1 in 16 is accepted if the key has
no checksum, as release 0.1.0 printed it.

CONTROL=1 keeps the checksum.
"""

import sys

from lib.nodes import IS_CONTROL, ApiError, Node, create_programme, log

PREFIX, DIGITS = "vesna-key-", "0123456789abcdef"


def is_accepted(key):
    try:
        listener.call("POST", "publishers/add", {"name": "Archive", "key": key})
    except ApiError:
        return False
    listener.call("POST", "publishers/remove", {"name": "Archive"})
    return True


publisher, listener = Node("publisher").start(), Node("listener").start()
create_programme(publisher, "1.mp3")
key = publisher.call("GET", "publishers")["own_key"]
if not IS_CONTROL:
    key = key[:-8]
assert is_accepted(key), "the right key is refused"
mistyped_keys = [
    key[:index] + digit + key[index + 1 :]
    for index in range(len(PREFIX), len(PREFIX) + 20)
    for digit in DIGITS
    if digit != key[index]
]
accepted_count = sum(map(is_accepted, mistyped_keys))
log(f"{accepted_count} of {len(mistyped_keys)} mistyped keys are accepted")
sys.exit(3 if accepted_count else 0)
