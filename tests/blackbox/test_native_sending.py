"""The ways in which an installed device sends reach every kind of listener, whole."""

import re
import sys

import pytest
from namespaces import open_hall
from product import as_file

SHOW = """
latency = "100ms"
switch = [{{ name = "core", ptp = "unaware" }}]
grandmaster = [{{ name = "gm", switch = "core" }}]
device = [{{ name = "box", kind = "{}", switch = "core" }}, {{ name = "far", kind = "{}", switch = "core" }}]
stream = [{{ name = "s", from = "box", {} }}]
route = [{{ stream = "s", to = "far" }}]
"""
LISTENER = """
import socket
ear = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
ear.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
ear.bind(("239.1.0.1", 5004))
ear.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.1.0.1") + socket.inet_aton("10.1.0.4"))
print("heard", ear.recvfrom(2000)[1][0], flush=True)
"""


def start(hall, text, *far_options):
    hall.add_bridges()
    show = as_file(text, hall.folder / "show.toml")
    hall.add_machine("gm", 3).start_node("grandmaster", show)
    box = hall.add_machine("box", 4)
    box.start_node("device", show)
    far = hall.add_machine("far", 5).start_node("device", show, "--verbose", *far_options)
    far.await_line("output 1 plays")
    return box, far


@pytest.mark.parametrize("options", [(), ("--sockets",)], ids=["rings", "sockets"])
def test_a_picture_that_goes_in_bursts_is_shown_intact_though_no_card_has_cut_them_up(tmp_path, options):
    with open_hall(tmp_path) as hall:
        _, far = start(hall, SHOW.format("camera", "led-processor", 'picture = "960x600"'), *options)

        def tally():
            return [int(it) for it in [(0, 0), *re.findall(r"displays: (\d+) packets shown, (\d+) wrong", far.log.read_text())][-1]]

        far.await_that(lambda: tally()[0] > 20_000)
        assert tally()[1] == 0


def test_a_program_on_the_senders_own_machine_hears_a_stream_that_it_joins(tmp_path):
    with open_hall(tmp_path) as hall:
        box, _ = start(hall, SHOW.format("stage-box", "amplifier", 'group = "239.1.0.1"'))
        box.start(sys.executable, "-c", LISTENER, keeps_time=False).await_line("heard 10.1.0.4")
