"""A native plant with a guest's machine beside it, and the sound that they pass to each other."""

import json
import time
import wave

import numpy as np
from product import CORVANE, as_file

# Addresses follow the order of the nodes, after the two switches.
HOSTS = {"gm": 3, "control": 4, "box": 5, "amp": 6}
API = "127.0.0.1:8000"

SHOW = """
name = "Guests"
latency = "100ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core" },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 8 },
]
stream = [{ from = "box", STREAM }]
"""
MUSIC = 'name = "music", wav = "music.wav"'


def sdp_by_hand(media, rtpmap, *groups, more=""):
    """GStreamer writes none. With two groups it is red and then blue."""
    text = "v=0\no=- 1 0 IN IP4 10.1.0.99\ns=guest\nt=0 0\n" + ("a=group:DUP a b\n" if len(groups) == 2 else "")
    for mid, group in zip("ab", groups):
        text += f"m={media} 5004 RTP/AVP 96\nc=IN IP4 {group}/32\na=rtpmap:96 {rtpmap}\n{more}a=mid:{mid}\n"
    return text


class Plant:
    def __init__(self, hall, stream=MUSIC):
        self.hall, self.folder = hall, hall.folder
        self.show = as_file(SHOW.replace("STREAM", stream), hall.folder / "show.toml")
        self.machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
        self.guest = self.add_guest("guest", 99)

    def add_guest(self, name, host_number):
        guest = self.hall.add_machine(name, host_number)
        guest.ip("route add 224.0.0.0/4 dev red", "route add 239.2.0.0/16 dev blue")
        return guest

    def start(self):
        self.machines["gm"].start_node("grandmaster", self.show)
        store = ("--store", self.folder / "control.db", "--api", API)
        self.controller = self.machines["control"].start_node("controller", self.show, *store)
        self.machines["box"].start_node("device", self.show)
        self.start_amp()

    def start_amp(self):
        keeping = ("--listen", self.folder, "--disk", self.folder / "amp.disk")
        self.amp = self.machines["amp"].start_node("device", self.show, *keeping)
        self.amp.await_line("grandmaster gm")

    def ask(self, *command):
        return self.machines["control"].run(CORVANE, *command, "--controller", API)

    def patch(self, *arguments, outcome="unprotected"):
        done = self.ask("route", "add", *arguments, "--wait", "30", "--json")
        assert json.loads(done.stdout).get("outcome") == outcome, done.stdout + done.stderr

    def save_sdp(self, stream, *options):
        return as_file(self.ask("stream", "sdp", stream, *options).stdout, self.folder / f"{stream}{''.join(options)}.sdp")

    def await_streams(self, ready):
        deadline = time.monotonic() + 30
        while not ready(listed := json.loads(self.ask("stream", "list", "--json").stdout)):
            assert time.monotonic() < deadline, listed
            time.sleep(0.1)
        return listed

    def heard(self):
        """Stops the amplifier. A row for each frame, a column for each output, and three bytes in each."""
        self.amp.interrupt()
        with wave.open(str(self.folder / "amp.wav")) as played:
            return np.frombuffer(played.readframes(played.getnframes()), np.uint8).reshape(-1, 8, 3)

    def shown(self, display):
        return [file.read_bytes() for file in sorted((self.folder / "amp").glob(f"display{display}-*.uyvp"))]


def write_noise(file, channels=2, width=3, frames=48_013):
    """Never silent. Returns it as a 24-bit output would play it: frames, channels, three bytes."""
    noise = np.random.default_rng().integers(1, 256, (frames, channels, width), dtype=np.uint8)
    with wave.open(str(file), "wb") as out:
        out.setparams((channels, width, 48_000, 0, "NONE", ""))
        out.writeframes(noise.tobytes())
    return np.pad(noise, ((0, 0), (0, 0), (3 - width, 0)))


def assert_unbroken(heard, noise, seconds):
    """From its first sound to its very end, it is `noise` on a loop."""
    heard = heard.reshape(len(heard), -1)
    noise = noise.reshape(len(noise), -1)
    heard = heard[heard.any(axis=1).argmax() :]
    assert len(heard) >= seconds * 48_000
    start = (noise == heard[0]).all(axis=1).argmax()
    wrong = (heard != noise[(start + np.arange(len(heard))) % len(noise)]).any(axis=1)
    assert not wrong.any(), f"{wrong.sum()} samples differ, from {wrong.argmax() / 48_000:.3f} s on"
