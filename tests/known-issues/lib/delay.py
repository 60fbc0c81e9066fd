"""Links with latency. Node `index` listens on 10.1.0.index, and is reached at 10.2.0.index."""

import collections
import fcntl
import os
import select
import struct
import threading
import time

from lib.nodes import Node, run_shell

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def forward_packets(tun, one_way_delay_s, delayed_indexes):
    """Returns each packet from 10.1.0.a to 10.2.0.b as one from 10.2.0.a to 10.1.0.b.

    The checksums stay valid, since the sum of the addresses is the same.
    """
    queue = collections.deque()
    while True:
        if select.select([tun], [], [], max(0, queue[0][0] - time.time()) if queue else 1)[0]:
            packet = bytearray(os.read(tun, 2048))
            if packet[0] >> 4 == 4 and (packet[13], packet[17]) == (1, 2):
                packet[13], packet[17] = 2, 1
                if delayed_indexes in (None, {packet[15], packet[19]}):
                    queue.append((time.time() + one_way_delay_s, packet))
                else:
                    os.write(tun, packet)
        while queue and queue[0][0] <= time.time():
            os.write(tun, queue.popleft()[1])


def start_delay_line(one_way_delay_s, delayed_indexes=None):
    """Delays the link between the two nodes in the set `delayed_indexes`, or else every link."""
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN | IFF_NO_PI))
    run_shell(
        "ip link set delay up txqueuelen 10000; ip route add 10.2.0.0/16 dev delay; "
        "nft add table inet direct; "
        "nft 'add chain inet direct output { type filter hook output priority 0; }'; "
        "nft add rule inet direct output ip daddr 10.1.0.0/16 drop"
    )
    threading.Thread(
        target=forward_packets, args=(tun, one_way_delay_s, delayed_indexes), daemon=True
    ).start()


def start_delayed_node(index, upload_limit_kbit):
    run_shell(f"ip address add 10.1.0.{index}/32 dev lo")
    return Node(
        f"node{index}",
        listen=f"10.1.0.{index}:7000",
        advertised_addresses=[f"10.2.0.{index}:7000"],
        upload_limit_kbit=upload_limit_kbit,
    ).start()
