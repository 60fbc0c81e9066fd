"""A node that restores a backup over its own state."""

import json

from cases import list_invite_addresses, make_friends
from network import PORT, Host, Network, wait_until

PASSPHRASE = "five words for the backup"


def restore_own_backup(host: Host) -> None:
    """Saves a backup of the running `host`, and restores it as the page does."""
    backup_path, passphrase_path = (
        host.network.directory / name for name in ("backup", "passphrase")
    )
    passphrase_path.write_text(PASSPHRASE)
    host.run_vesna("backup", "export", backup_path, "--backup-passphrase-file", passphrase_path)
    backup = {"name": "backup", "content": backup_path.read_bytes().hex(), "replace_identity": True}
    endpoint = json.loads((host.directory / "api.json").read_text())
    options = ["--fail", "--noproxy", "*", "--oauth2-bearer", endpoint["token"], "--json", "@-"]
    body = json.dumps({"passphrase": PASSPHRASE, "backup": backup})
    host.run("curl", *options, f"http://{endpoint['address']}/api/startup", stdin_text=body)


def test_invite_after_a_restore_without_the_vpn_omits_the_hidden_interface(
    network: Network,
) -> None:
    anna, vera = network.add_home_host("anna"), network.add_public_host("vera")
    # `eth0` is the VPN. No packet passes `eth1`, as under a kill switch.
    anna.configure(
        "tuntap add eth1 mode tun",
        "link set eth1 up",
        "address add 192.0.2.77/24 dev eth1",
        "address add 10.1.0.2/24 dev eth1",
    )
    anna.start()
    vera.start()
    make_friends(vera, anna)
    wait_until(lambda: anna.has_stored_text("eth0"), "the interface is stored")
    anna.configure("route replace default dev eth1")
    restore_own_backup(anna)
    assert list_invite_addresses(anna, "boris") == [f"10.1.0.2:{PORT}"]
