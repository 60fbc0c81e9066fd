"""A Windows node under Wine and a Linux node: cases.py DIRECTORY_WITH_THE_BINARIES."""

import json
import os
import shutil
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

ROOT = Path(sys.argv[1])
TIMEOUT_S = 120
PASSPHRASE = "пять случайных слов через пробел"
APPROVED_KEY = r"HKCU\Software\Microsoft\Windows\CurrentVersion\Explorer\StartupApproved\Run"
RUN_KEY = r"HKCU\Software\Microsoft\Windows\CurrentVersion\Run"
CLASSES_KEY = r"HKCU\Software\Classes"
UNINSTALL_KEY = r"HKCU\Software\Microsoft\Windows\CurrentVersion\Uninstall"
CENSOR_RULES = "table inet censor { chain input { type filter hook input priority 0; meta l4proto udp drop; }; }"

# A device name, forbidden characters and Cyrillic.
LINUX_NAMES = ["con.mp3", 'эфир: "кто?" <1987>.mp3', "Интервью с Ёлкиной.mp3"]

os.environ.update(
    # Wine links the Windows user's Downloads to the home directory.
    HOME=str(ROOT / "home"),
    WINEPREFIX=str(ROOT / "prefix"),
    WINEDEBUG="-all",
    WINEDLLOVERRIDES="mscoree,mshtml,winemenubuilder.exe=",
    LC_ALL="C.UTF-8",
)


def run_command(*arguments):
    # Output goes through a file, since Wine's services would keep a pipe open.
    path = ROOT / "output"
    with path.open("w") as output:
        result = subprocess.run(
            arguments, stdin=subprocess.DEVNULL, stdout=output, timeout=TIMEOUT_S, check=False
        )
    assert result.returncode == 0, f"{arguments} ended with status {result.returncode}"
    return path.read_text(errors="replace")


def wait_until(is_done, description):
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.2)


def convert_path(path):
    return "Z:" + str(path).replace("/", "\\")


class Node:
    def __init__(self, *command):
        self.command = command

    def run(self, *arguments):
        output = run_command(*self.command, "--json", *arguments)
        return [json.loads(line) for line in output.splitlines()]

    def wait_for_transport(self, expected):
        wait_until(
            lambda: self.run("friend", "list")[0]["transport"] == expected,
            f"the link runs on {expected}",
        )


def send_request(data_directory, method, path, body=None):
    endpoint = json.loads((data_directory / "api.json").read_text())
    request = urllib.request.Request(
        f"http://{endpoint['address']}/api/{path}",
        json.dumps(body).encode() if body else None,
        {"Authorization": f"Bearer {endpoint['token']}"},
        method=method,
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(request, timeout=TIMEOUT_S) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        raise AssertionError(f"{method} {path}: {error.read().decode()}") from error


def double_click(expected_state, program=ROOT / "vesna.exe"):
    """Runs the program without arguments, and enters the passphrase as its page does."""
    opened_path = ROOT / "opened"
    opened_path.unlink(missing_ok=True)
    run_command("wine", program)
    wait_until(opened_path.exists, "a browser is opened")
    [directory] = (ROOT / "prefix").glob("drive_c/users/*/AppData/Local/vesna")
    assert send_request(directory, "GET", "startup")["state"] == expected_state
    send_request(directory, "POST", "startup", {"passphrase": PASSPHRASE})
    return directory


def write_recordings(directory, names):
    directory.mkdir()
    # A download requests chunks ahead, by other code, only once a file has several megabytes.
    contents = {name: os.urandom(20_000_000 if name == names[0] else 400_000) for name in names}
    for name, content in contents.items():
        (directory / name).write_bytes(content)
    return contents


def check_installer():
    shutil.copy(ROOT / "bcryptprimitives.dll", ROOT / "prefix/drive_c/windows/system32")
    run_command("wine", ROOT / "installer.exe", "/S")
    [program] = (ROOT / "prefix").glob("drive_c/users/*/AppData/Local/Programs/Vesna/vesna.exe")
    [shortcut] = (ROOT / "prefix").glob("drive_c/users/*/AppData/Roaming/**/Programs/Vesna.lnk")
    assert (program.parent / "manual/docs/box.ru.md").exists()
    assert "windows-registry" in (program.parent / "licenses.txt").read_text()
    assert 'vesna.exe" start -- "%1"' in run_command("wine", "reg", "query", CLASSES_KEY, "/s")
    assert "uninstall.exe" in run_command("wine", "reg", "query", UNINSTALL_KEY, "/s")

    # An upgrade and a removal each stop the running node, and keep its data.
    data_directory = double_click("new", program)
    run_command("wine", ROOT / "installer.exe", "/S")
    double_click("locked", program)
    send_request(data_directory, "PUT", "autostart", {"is_enabled": True})
    (program.parent / "manual/own.mp3").write_bytes(b"own")
    run_command("wine", program.parent / "uninstall.exe", "/S")
    # The uninstaller goes on in a copy of itself, and deletes its original last.
    wait_until(lambda: not (program.parent / "uninstall.exe").exists(), "the program is removed")
    assert sorted(path.name for path in program.parent.rglob("*")) == ["manual", "own.mp3"]
    assert not shortcut.exists() and not (data_directory / "api.json").exists()
    assert (data_directory / "identity.vesna").exists()
    for key in r"HKCU\Software\Microsoft\Windows\CurrentVersion", CLASSES_KEY:
        assert "vesna" not in run_command("wine", "reg", "query", key, "/s").lower(), key
    print("ok an installation, an upgrade and a removal", flush=True)


def main():
    (ROOT / "home").mkdir()
    run_command("ip", "link", "set", "lo", "up")
    run_command("wine", "wineboot", "--init")
    browser = ROOT / "browser"
    browser.write_text(f'#!/bin/sh\necho "$1" > {ROOT / "opened"}\n')
    browser.chmod(0o755)
    # Wine's own association uses DDE, which needs a display.
    for key, *value in [
        (r"HKCU\Software\Wine\WineBrowser", "/v", "Browsers", "/d", browser),
        (r"HKCR\.html", "/ve", "/d", "page"),
        (r"HKCR\page\shell\open\command", "/ve", "/d", 'winebrowser.exe "%1"'),
    ]:
        run_command("wine", "reg", "add", key, *value, "/f")

    windows = Node("wine", ROOT / "vesna.exe")
    linux = Node(ROOT / "vesna", "--data-dir", ROOT / "linux")
    data_directory = double_click("new")
    linux.run("init", "--listen", "127.0.0.1")
    subprocess.Popen([*linux.command, "run", "--log-level", "warn"])
    [invite] = linux.run("friend", "invite", "Борис")
    windows.run("friend", "accept", "Анна", invite["code"])
    windows.wait_for_transport("udp")
    print("ok set-up after a double click, and an invite", flush=True)

    originals = write_recordings(ROOT / "linux_share", LINUX_NAMES)
    linux.run("share", "add", ROOT / "linux_share")
    windows.run("get", *(file["hash"] for file in linux.run("share", "files")))
    saved = {
        path.name: path.read_bytes()
        for path in (ROOT / "prefix").glob("drive_c/users/*/Downloads/Vesna/**/*.mp3")
    }
    assert sorted(saved.values()) == sorted(originals.values()), list(saved)
    assert LINUX_NAMES[2] in saved and "con.mp3" not in saved, list(saved)
    assert not set("".join(saved)) & set('<>:"?'), list(saved)
    print("ok fetching from Linux:", ", ".join(saved), flush=True)

    [content] = write_recordings(ROOT / "Мои записи", ["Голос свободы.mp3"]).values()
    windows.run("share", "add", convert_path(ROOT / "Мои записи"))
    windows.run("stop")
    run_command("nft", CENSOR_RULES)
    double_click("locked")
    windows.wait_for_transport("tcp")
    [result] = linux.run("search", "голос")
    linux.run("get", result["hash"], "--output", ROOT / "copy")
    assert (result["name"], (ROOT / "copy").read_bytes()) == ("Голос свободы.mp3", content)
    print("ok a restart, and serving Linux over TCP", flush=True)

    send_request(data_directory, "PUT", "autostart", {"is_enabled": True})
    assert "start --at-login" in run_command("wine", "reg", "query", RUN_KEY)
    # Task Manager disables an entry with this value.
    words = run_command("wine", "reg", "query", RUN_KEY).split()
    name = next(word for word in words if word.startswith("vesna-"))
    value = ["/v", name, "/t", "REG_BINARY", "/d", "030000000100000000000000", "/f"]
    run_command("wine", "reg", "add", APPROVED_KEY, *value)
    windows.run("wipe", "--yes")
    for key in RUN_KEY, APPROVED_KEY:
        assert "vesna" not in run_command("wine", "reg", "query", key)
    assert not data_directory.exists(), list(data_directory.iterdir())
    print("ok the login entry, and a wipe", flush=True)
    check_installer()


if __name__ == "__main__":
    main()
