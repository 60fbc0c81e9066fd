"""A home router at 192.168.1.1, in a network namespace of its own."""

import atexit
import ctypes
import os
import socket
import subprocess
import threading

from lib.nodes import run_shell, wait_until


class Router:
    """Creating it gives the script's namespace the address 192.168.1.20 and a default route."""

    def __init__(self):
        process = subprocess.Popen(["unshare", "--net", "sleep", "600"])
        atexit.register(process.kill)
        self.namespace_path = f"/proc/{process.pid}/ns/net"
        assert wait_until(
            lambda: os.readlink(self.namespace_path) != os.readlink("/proc/self/ns/net"), 5
        )
        run_shell(
            f"ip link add wlan0 type veth peer name lan0 netns {process.pid}; "
            "ip addr add 192.168.1.20/24 dev wlan0; ip link set wlan0 up"
        )
        self.run_shell(
            "ip link set lan0 address 02:00:00:00:00:01; "
            "ip addr add 192.168.1.1/24 dev lan0; ip link set lan0 up"
        )
        run_shell("ip route add default via 192.168.1.1")

    def run_shell(self, command):
        run_shell(f"nsenter --net={self.namespace_path} sh -c '{command}'")

    def open_socket(self, kind):
        """Returns an IPv4 socket of `kind` in the router's network namespace."""
        sockets = []

        def create_socket():
            assert ctypes.CDLL(None).setns(os.open(self.namespace_path, os.O_RDONLY), 0) == 0
            sockets.append(socket.socket(socket.AF_INET, kind))

        thread = threading.Thread(target=create_socket)
        thread.start()
        thread.join()
        return sockets[0]
