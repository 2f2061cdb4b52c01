"""Other people's names and SDP as the crew meets them, and the versions of ours."""

import json
import sys

from guests import Plant, sdp_by_hand
from pace import at_paces
from sound import write_noise

ANNOUNCE = """
import socket, sys
for number, sdp in enumerate(sys.argv[1:], 1):
    socket.socket(2, 2).sendto(bytes([32, 0, 0, number, 10, 1, 0, 99]) + sdp.encode(), ("239.255.255.255", 9875))
"""


def started(hall):
    write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.start()
    plant.patch("music", "amp:7", outcome="acknowledged")
    return plant


@at_paces("deadlines")
def test_every_name_that_is_listed_can_be_routed_whole_or_by_channel(hall):
    plant = started(hall)
    names = ["WALLBOX : 2", "desk", "desk:2", "舞台", "客席", 'FOH L/R 100% "a?b#c"']
    sdps = [sdp_by_hand("audio", "L24/48000/2", f"239.69.0.{n}").replace("guest", name) for n, name in enumerate(names, 1)]
    plant.guest.run(sys.executable, "-c", ANNOUNCE, *sdps, check=True)
    plant.await_streams(lambda listed: {stream["name"] for stream in listed["streams"]} == {"music", *names})
    for typed, name, channels in [*((name, name, 2) for name in names), ("WALLBOX : 2:2", names[0], 1), ("desk:2-2", "desk", 1)]:
        plant.ask("route", "add", typed, "amp:1", "--sap", "--wait", 0)

        def routes():
            listed = json.loads(plant.ask("route", "list", "--json").stdout)["routes"]
            return [(route["stream"], route["channels"]) for route in listed if route["output"] == 1]

        hall.pace.wait_for(lambda: (name, channels) in routes(), 30, routes)


@at_paces("deadlines")
def test_our_sdp_names_its_sender_and_has_a_new_version_only_when_it_changes(hall):
    plant = started(hall)

    def origin(name="music"):
        return plant.ask("stream", "sdp", name).stdout.splitlines()[1].split()

    hall.pace.wait_for(lambda: origin()[5] == "10.1.0.5", 30, origin)
    before = origin()
    hall.pace.sleep(0.1)
    assert origin() == before
    plant.show.write_text(plant.show.read_text().replace('name = "music"', 'name = "band", was = "music"'))
    assert plant.ask("show", "apply", plant.show, "--wait", 30).returncode == 0
    assert int(origin("band")[2]) > int(before[2])
