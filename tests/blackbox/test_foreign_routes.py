"""Routes from other people's streams, as the checker and the show file see them."""

import json
import re
import sys

import pytest
from forgery import Forgery
from guests import API, GEAR, sdp_by_hand
from namespaces import open_hall
from pace import open_pace, paces
from product import CORVANE, as_file, corvane, rehearse

SHOW = GEAR.replace("outputs = 8", "outputs = 8, first_display = 8, displays = 1") + """
wall = [{ name = "guest", switch = "core" }]
stream = [{ name = "music", from = "box", group = "239.1.0.1" }]

[[route]]
stream = "music"
to = "amp"
"""
TWINS = sdp_by_hand("audio", "L16/48000/2", "239.69.0.1", "239.2.69.1")
ON_OUR_CLOCK = "a=ts-refclk:ptp=IEEE1588-2008:traceable\na=mediaclk:direct=77\n"
PICTURES = "a=fmtp:96 sampling=YCbCr-4:2:2; width=64; height=36; depth=8; exactframerate=30000/1001\n"

# It leaves out ten packets in each thousand, from both legs.
SPEAK = """
import itertools, socket, struct, time
mouth, began = socket.socket(2, 2), time.monotonic()
for n in itertools.count():
    time.sleep(max(0, began + n / 1000 - time.monotonic()))
    for group in ("239.69.0.1", "239.2.69.1") if n % 1000 < 990 else ():
        mouth.sendto(struct.pack("!BBHII", 128, 96, n % 65_536, 48 * n, 1) + bytes(192), (group, 5004))
"""


def foreign_route(name, sdp):
    return f'[[route]]\nstream = "{name}"\nto = "amp"\nsdp = """\n{sdp}"""\n'


@pytest.fixture(scope="module", params=paces(group="foreign-routes"))
def night(request, tmp_path_factory):
    """A rig whose crew patches four foreign streams, of which one is really sent. Returns the run, and its export."""
    folder = tmp_path_factory.mktemp("night")
    with open_pace(request.param, folder) as pace, open_hall(folder, pace) as hall:
        plant = hall.start(CORVANE, "up", as_file(pace.show(SHOW), folder / "show.toml"), "--out", folder / "out", "--api", API)
        plant.await_line("is up")
        guest = hall.add_machine("guest", 99)
        guest.ip("route add 224.0.0.0/4 dev red", "route add 239.2.0.0/16 dev blue")
        guest.start(sys.executable, "-c", SPEAK)

        def route(*words):
            return hall.run(CORVANE, "route", *words, "--controller", API)

        def patch(verb, name, output, sdp, *more):
            return route(verb, name, output, "--sdp", as_file(sdp, folder / "guest.sdp"), *more)

        wait = () if pace.strict else ("--wait", pace.limit(30))
        added = patch("add", "dj", "amp:3", TWINS, "--delay", "480", "--wait", pace.limit(30))
        for done in (added, patch("swap", "dj", "amp:1", TWINS, *wait)):
            assert done.returncode == 0, done.stdout + done.stderr
        patch("add", "absent", "amp:5", sdp_by_hand("audio", "L24/48000/1", "239.69.0.2", more=ON_OUR_CLOCK), "--wait", "0")
        patch("add", "film", "amp:8", sdp_by_hand("video", "raw/90000", "239.69.0.3", more=PICTURES), "--wait", "0")
        pace.sleep(3)
        assert route("swap", "music", "amp:1", *wait).returncode == 0
        exported, listed = route("export").stdout, json.loads(route("list", "--json").stdout)["routes"]
        pace.sleep(0.9 + pace.latency_ms / 1000)
        return plant.end_the_night(folder / "out"), exported, listed


def test_a_run_with_foreign_streams_holds_and_their_gaps_are_all_reported(night):
    run = night[0]
    assert all(run.report["promises"][name] == "held" for name in ("play", "gaps", "ack")), run.stdout
    assert run.report["gaps_true"] == run.report["gaps_reported"] > 0 == run.report["avoidable_gaps"]


@pytest.mark.parametrize("promise", ["gaps", "play"])
def test_a_foreign_gap_that_is_kept_quiet_or_a_foreign_block_that_fires_late_is_caught(night, tmp_path, promise):
    forgery = Forgery(night[0], tmp_path)
    if promise == "gaps":
        forgery.remove("amp", [gap for gap in forgery.find("amp", "gap") if gap[2] == 2][:1])
    else:
        next(played for played in forgery.find("amp", "played") if played[6] == "foreign")[10] += 1
    assert forgery.check().report["promises"][promise] == "broken"


def test_an_exported_show_has_the_very_same_foreign_routes(night, tmp_path):
    run, exported, listed = night
    assert [route["stream"] for route in listed] == ["music", "dj", "absent", "film"]
    again = rehearse(tmp_path, exported, 'duration = "6s"', "--sim")
    again.assert_holds("play", "gaps")

    # A foreign stream's id is a digest of all that is known of it.
    def last_started(it, folder):
        return {record[2]: record[3:7] for record in Forgery(it, tmp_path / folder).find("amp", "started")}

    assert last_started(again, "after") == last_started(run, "before")


@pytest.mark.parametrize(
    "name, sdp, words",
    [
        ("dj", TWINS.replace("48000", "44100"), "must be sampled at 48000"),
        ("dj", TWINS.replace("239.69.0.1", "224.0.1.129"), "is not for media"),
        ("dj", TWINS.replace("239.69.0.1", "239.1.0.1"), "a group of the show's own"),
        ("music", TWINS, "the name or a group"),
    ],
)
def test_a_bad_foreign_route_in_a_show_file_is_refused_with_its_line(tmp_path, name, sdp, words):
    done = corvane("plan", as_file(SHOW + foreign_route(name, sdp), tmp_path / "show.toml"))
    assert done.returncode == 2 and words in done.stderr, done.stderr
    line = int(re.search(r"show.toml:(\d+)", done.stderr)[1])
    assert 1 <= line - SHOW.count("\n") <= 4, done.stderr
