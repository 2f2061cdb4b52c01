"""A native plant with a guest's machine beside it, and the sound that they pass to each other."""

import json

from product import CORVANE, as_file
from sound import await_more_sound, read_sound

# Addresses follow the order of the nodes, after the two switches.
HOSTS = {"gm": 3, "control": 4, "box": 5, "amp": 6}
API = "127.0.0.1:8000"  # inside the controller's own namespace

GEAR = """
name = "Guests"
voters = "devices"
latency = "100ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core" },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 8 },
]
"""
MUSIC = 'name = "music", group = "239.1.0.1", wav = "music.wav"'


def sdp_by_hand(media, rtpmap, *groups, more=""):
    """GStreamer writes none. With two groups it is red and then blue."""
    text = "v=0\no=- 1 0 IN IP4 10.1.0.99\ns=guest\nt=0 0\n" + ("a=group:DUP a b\n" if len(groups) == 2 else "")
    for mid, group in zip("ab", groups):
        text += f"m={media} 5004 RTP/AVP 96\nc=IN IP4 {group}/32\na=rtpmap:96 {rtpmap}\n{more}a=mid:{mid}\n"
    return text


class Plant:
    def __init__(self, hall, stream=MUSIC, displays=range(0), keys=False):
        self.hall, self.folder, self.pace = hall, hall.folder, hall.pace
        gear = GEAR.replace("outputs = 8", f"outputs = 8, first_display = {displays.start or 1}, displays = {len(displays)}")
        self.show = as_file(self.pace.show(gear) + f'stream = [{{ from = "box", {stream} }}]', hall.folder / "show.toml")
        self.machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
        self.guest = self.add_guest("guest", 99)
        self.key = ("--key", self.folder / "show.key") if keys else ()
        if keys:
            hall.run(CORVANE, "key", "new", self.key[1], check=True)

    def add_guest(self, name, host_number):
        guest = self.hall.add_machine(name, host_number)
        guest.ip("route add 224.0.0.0/4 dev red", "route add 239.2.0.0/16 dev blue")
        return guest

    def start(self, *device_options, keeps_disks=False):
        def disk(name):
            return ("--disk", self.folder / f"{name}.disk") if keeps_disks else ()

        self.grandmaster = self.machines["gm"].start_node("grandmaster", self.show, *self.key, *disk("gm"))
        store = ("--store", self.folder / "control.db", "--api", API)
        self.controller = self.machines["control"].start_node("controller", self.show, *store, *self.key)
        self.box = self.machines["box"].start_node("device", self.show, *self.key, *disk("box"), *device_options)
        self.start_amp(*device_options)
        self.controller.await_that(lambda: self.ask("route", "list").returncode == 0)

    def start_amp(self, *options):
        keeping = ("--listen", self.folder, "--disk", self.folder / "amp.disk")
        self.amp = self.machines["amp"].start_node("device", self.show, *keeping, *self.key, *options)
        self.amp.await_line("grandmaster gm")

    def ask(self, *command):
        return self.machines["control"].run(CORVANE, *command, "--controller", API)

    def patch(self, *arguments, outcome="unprotected"):
        done = self.ask("route", "add", *arguments, "--wait", self.pace.limit(30), "--json")
        assert json.loads(done.stdout).get("outcome") == outcome, done.stdout + done.stderr

    def save_sdp(self, stream, *options):
        return as_file(self.ask("stream", "sdp", stream, *options).stdout, self.folder / f"{stream}{''.join(options)}.sdp")

    def await_streams(self, ready):
        def listing():
            return json.loads(self.ask("stream", "list", "--json").stdout)

        return self.pace.wait_for(lambda: ready(listed := listing()) and listed, 30, listing)

    def heard(self):
        """Stops the amplifier, and returns its sound."""
        await_more_sound(self.pace, self.folder / "amp.wav")
        self.amp.interrupt()
        return read_sound(self.folder / "amp.wav")

    def shown(self, display):
        return [file.read_bytes() for file in sorted((self.folder / "amp").glob(f"display{display}-*.uyvp"))]
