"""What NMOS answers about another maker's sender that reaches only one network, on installed nodes."""

import json
import sys

import pytest
from guests import API, sdp_by_hand
from test_native_edits import MUSIC, EditedPlant

SENDER_ON_RED = """
import socket, struct, time
mouth, began = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.monotonic()
for count in range(10**9):
    for group in range(1, 7):
        mouth.sendto(struct.pack("!BBHII", 128, 96, count % 2**16, 48 * count % 2**32, group) + bytes(144), (f"239.69.0.{group}", 5004))
    time.sleep(max(0, began + count / 1000 - time.monotonic()))
"""


@pytest.mark.parametrize("rtpmap", ["L24/48000/1", "L16/48000/1"], ids=["as described", "in another format"])
def test_an_activation_is_no_success_while_a_foreign_sender_reaches_only_red(hall, rtpmap):
    plant = EditedPlant(hall, MUSIC, '{ stream = "music", to = "amp" }')
    plant.start_controller(None, "--nmos", "serve")
    plant.start_device("box")
    amp = plant.start_device("amp")
    amp.await_that(lambda: plant.ask("route", "add", "music", "amp:1").returncode == 0)
    guest = hall.add_machine("guest", 99)
    guest.ip("route add 224.0.0.0/4 dev red")
    guest.start(sys.executable, "-c", SENDER_ON_RED)

    def nmos(path, *options):
        return json.loads(plant.machines["control"].run("curl", "-s", *options, f"http://{API}/x-nmos/{path}").stdout)

    def activate(group):
        receiver = next(each["id"] for each in nmos("node/v1.3/receivers") if each["label"].startswith(f"amp:{group + 2}"))
        file = {"type": "application/sdp", "data": sdp_by_hand("audio", rtpmap, f"239.69.0.{group}", f"239.2.69.{group}", more="a=ptime:1\n")}
        patch = {"master_enable": True, "transport_file": file, "activation": {"mode": "activate_immediate"}}
        options = "-X", "PATCH", "-H", "content-type: application/json", "-d", json.dumps(patch)
        return nmos(f"connection/v1.1/single/receivers/{receiver}/staged", *options).get("error", "")

    # A sender that the host holds up counts as off, so one answer is enough.
    errors = (activate(group) for group in range(1, 7))
    assert any("not proved on both networks" in error for error in errors), plant.ask("route", "list").stdout + plant.ask("log").stdout
