"""The page and its player in a browser."""

import atexit
import json
import os
import subprocess
import tempfile
import time

from lib.nodes import ROOT, run_checked, wait_until


class Browser:
    """Headless Chromium, controlled through the DevTools protocol on descriptors 3 and 4."""

    def __init__(self):
        (command_reader, self.writer), (self.reader, reply_writer) = os.pipe(), os.pipe()
        self.process = subprocess.Popen(
            [
                "bash",
                "-c",
                f'exec "$@" 63<&{command_reader} 64>&{reply_writer} 3<&63 4>&64',
                "bash",
                "chromium",
                "--headless",
                "--no-sandbox",
                "--mute-audio",
                "--no-proxy-server",
                "--remote-debugging-pipe",
                "--autoplay-policy=no-user-gesture-required",
                f"--user-data-dir={tempfile.mkdtemp(dir=ROOT)}",
                "about:blank",
            ],
            pass_fds=(command_reader, reply_writer),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env=dict(os.environ, HOME=ROOT, TMPDIR="/tmp"),
        )
        atexit.register(self.close)
        self.buffer, self.message_id, self.session = b"", 0, {}
        target_id = self.send_command("Target.createTarget", url="about:blank")["targetId"]
        self.session = {
            "sessionId": self.send_command(
                "Target.attachToTarget", targetId=target_id, flatten=True
            )["sessionId"]
        }

    def close(self):
        if self.process.poll() is None:
            self.process.terminate()
            self.process.wait()

    def send_command(self, method, **parameters):
        self.message_id += 1
        os.write(
            self.writer,
            json.dumps(
                {"id": self.message_id, "method": method, "params": parameters} | self.session
            ).encode()
            + b"\0",
        )
        while True:
            while b"\0" not in self.buffer:
                self.buffer += os.read(self.reader, 1 << 16)
            message, self.buffer = self.buffer.split(b"\0", 1)
            if (reply := json.loads(message)).get("id") == self.message_id:
                return reply.get("result", {})

    def evaluate_script(self, script):
        return (
            self.send_command(
                "Runtime.evaluate",
                expression=script,
                awaitPromise=True,
                returnByValue=True,
                userGesture=True,
            )
            .get("result", {})
            .get("value")
        )

    def open_page(self, node):
        self.send_command(
            "Page.navigate",
            url=f"http://{node.api_file['address']}/#login={node.call('POST', 'login-codes', {})['code']}",
        )
        assert wait_until(
            lambda: self.evaluate_script("!!document.querySelector('section.player')"), 30
        ), "the page has no player after 30 s"

    def toggle_playback(self):
        self.evaluate_script("document.querySelector('.player .primary').click()")
        time.sleep(2)

    def continue_playback(self, node):
        self.open_page(node)
        self.click_button("Continue")
        assert wait_until(
            lambda: (
                self.get_media_state()["currentTime"] > 0 and self.get_media_state()["duration"]
            ),
            20,
        ), "the recording does not play"
        time.sleep(1)

    def click_button(self, label):
        script = (
            "(button => (button?.click(), !!button))([...document.querySelectorAll('button')]"
            f".find(own => own.offsetParent && (own.ariaLabel || own.textContent).trim().match(/^{label}/)))"
        )
        assert wait_until(lambda: self.evaluate_script(script), 20), (
            f"the page has no button {label!r}"
        )

    def get_media_state(self):
        return self.evaluate_script(
            "(({currentTime, duration, paused, ended}) => ({currentTime, duration, paused, ended}))"
            "(document.querySelector('video'))"
        )

    def seek_to(self, position_s):
        self.evaluate_script(
            f"(slider => {{ slider.value = {position_s}; slider.oninput(); slider.onchange(); }})"
            "(document.querySelector('.player input[type=range]'))"
        )

    def get_notice(self):
        return self.evaluate_script(
            "document.querySelector('.player [role=alert]').textContent.trim()"
        )

    def get_slider_range_s(self):
        return self.evaluate_script(
            "(slider => slider.max - slider.min)"
            "(document.querySelector('.player input[type=range]'))"
        )


def download_recording(holder, listener, position_s):
    """Downloads the holder's only recording, and puts it under "Continue listening"."""
    holder.add_share(accepts_flagged=True)
    file_hash = holder.get_library()[0]["hash"]
    run_checked(listener, "get", file_hash, "--wait")
    listener.call("PUT", f"playback/{file_hash}", {"position_s": position_s})


def start_playback(holder, listener, position_s):
    """Returns a browser that plays the holder's only recording from `position_s`."""
    download_recording(holder, listener, position_s)
    browser = Browser()
    browser.open_page(listener)
    browser.click_button("Continue")
    assert wait_until(
        lambda: browser.get_media_state()["currentTime"] > 0 or browser.get_notice(), 20
    ), "the recording does not play"
    time.sleep(2)
    return browser
