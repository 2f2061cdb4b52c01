"""Debian's PipeWire finds our streams by SAP and plays them, on whichever one network it is plugged into."""

import re

import numpy as np
import pytest
from guests import Plant
from product import CORVANE, as_file
from sound import read_so_far, write_noise

CONFIGURATION = """
context.properties = { core.daemon = true, core.name = pipewire-0, support.dbus = false }
context.spa-libs = { audio.convert.* = audioconvert/libspa-audioconvert, support.* = support/libspa-support }
context.modules = [
  { name = libpipewire-module-protocol-native }
  { name = libpipewire-module-access }
  { name = libpipewire-module-spa-node-factory }
  { name = libpipewire-module-client-node }
  { name = libpipewire-module-adapter }
  { name = libpipewire-module-link-factory }
  { name = libpipewire-module-rtp-source
    args = {
      local.ifname = LEG, sap.ip = 239.255.255.255, sess.latency.msec = 100
      stream.rules = [ { matches = [ { rtp.session = "music (LEG)" } ]
        actions = { create-stream = { node.name = music, adapter.auto-port-config = { mode = dsp } } } } ]
    } }
]
context.objects = [
  { factory = spa-node-factory, args = { factory.name = support.node.driver, node.name = timer, priority.driver = 1 } }
]
"""

ONE_RACK = """
name = "One rack"
latency = "100ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [{ name = "amp", kind = "amplifier", switch = "core", outputs = 2 }]
"""


@pytest.mark.parametrize("leg, other", [("red", "blue"), ("blue", "red")])
def test_pipewire_finds_our_stream_and_plays_it_from_one_network(hall, leg, other, monkeypatch):
    noise = write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.guest.ip(f"link delete dev {other}")
    monkeypatch.setenv("XDG_RUNTIME_DIR", str(hall.folder))
    server = plant.guest.start("pipewire", "-c", as_file(CONFIGURATION.replace("LEG", leg), hall.folder / "pipewire.conf"))
    plant.start()
    server.await_that(lambda: "music:" in plant.guest.run("pw-link", "--output").stdout)

    heard = hall.folder / "heard.wav"
    ports = "{ node.name = recorder, adapter.auto-port-config = { mode = dsp } }"
    recorder = plant.guest.start("pw-record", "--target", 0, "--format", "s24", "-P", ports, heard)

    def is_linked():
        plant.guest.run("timeout", "5", "pw-link", "music", "recorder")
        return "recorder:" in plant.guest.run("pw-link", "--links").stdout

    recorder.await_that(is_linked)

    def first_channel(sound):
        return np.pad(sound[:, 0], ((0, 0), (1, 0))).view("<i4")[:, 0] / 2**31

    def is_our_noise():
        """PipeWire resamples to its own clock, so the sound is alike and not equal."""
        piece = first_channel(read_so_far(heard)[-200:])
        likeness = np.correlate(first_channel(noise), piece) / (np.linalg.norm(piece) ** 2 + 1e-9) if len(piece) == 200 else 0
        return np.linalg.norm(piece) > 4 and np.max(likeness) > 0.7

    recorder.await_that(is_our_noise)


def test_a_device_follows_pipewire_to_another_rate(hall, monkeypatch):
    monkeypatch.setenv("XDG_RUNTIME_DIR", str(hall.folder))
    monkeypatch.setenv("DISABLE_RTKIT", "1")
    text = re.sub(r"rtp-source\n.*?\n    } }", "metadata }", CONFIGURATION, flags=re.DOTALL)
    server = hall.start("pipewire", "-c", as_file(text, hall.folder / "pipewire.conf"))
    server.await_that(lambda: (hall.folder / "pipewire-0").exists())
    show = as_file(hall.pace.show(ONE_RACK), hall.folder / "show.toml")
    amp = hall.add_machine("amp", 5).start("pw-jack", CORVANE, "device", "amp", "--show", show, "--red", "red", "--blue", "blue", "--jack")
    amp.await_line("at 48000 Hz")
    assert hall.run("pw-metadata", "-n", "settings", 0, "clock.force-rate", 44100).returncode == 0
    amp.await_line("at 44100 Hz")
