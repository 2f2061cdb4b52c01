"""No request's work grows faster than the plant, and none grows where mutes are read. It is counted, and never timed."""

import collections
import concurrent.futures
import json
import re
import subprocess

import pytest
import turn_probe

PROBE = turn_probe.LIBRARY.with_name("request_work")
RACKS, DEVICES_OF_A_SITE = 100, 125
MOST_GROWTH = 4.5  # maps add a logarithm
# Instructions for each device that is added. The first allows only a look through the names, as for a guest's zones.
MOST_IN_FRONT = 150
MOST_IN_FRONT_FOR_ITS_RACKS = 25_000  # where the request or its answer names them all
MOST_IN_A_TURN = 25_000  # between two chances to send a mute: some 30 ms at ten sites
TOKENS = "operator anna anna-0123456789abcdef\noperator guy guy-0123456789abcdef zone=site-1\n"
ALL_OFF = {"switched_off": ["*"]}
SITE = """
[[switch]]
name = "site-{n}"
uplink = "hub"
zone = "site-{n}"
link = {{ rate = "100G" }}
[[switch]]
name = "site-{n}-edge-{{1..10}}"
uplink = "site-{n}"
zone = "site-{n}"
[[device]]
name = "site-{n}-rack-{{1..{racks}}}"
kind = "amplifier"
outputs = 4
switch = "site-{n}-edge-*"
zone = "site-{n}"
[[device]]
name = "site-{n}-box-{{1..25}}"
kind = "stage-box"
switch = "site-{n}-edge-*"
[[stream]]
name = "site-{n}-mic-{{1..25}}"
from = "site-{n}-box-*"
[[route]]
stream = "site-{n}-mic-1"
to = "site-{n}-rack-*"
"""
HUB = """
name = "Sites"
latency = "{latency}"
[[switch]]
name = "hub"
[[grandmaster]]
name = "gm"
switch = "hub"
[[controller]]
name = "control"
switch = "hub"
"""
# A rehearsal's faults are no part of a plant. The steps of a file go by the wall clock, but their plan is the preview's.
NOT_COUNTED = {("POST", "/api/v1/faults"), ("POST", "/api/v1/restore"), ("POST", "/api/v1/sheet")}


def show_of(sites, latency="4ms"):
    return HUB.format(latency=latency) + "".join(SITE.format(n=n, racks=RACKS) for n in range(1, sites + 1))


def sdp_of(number):
    group = f"239.69.{number // 250}.{number % 250 + 1}"
    return f"v=0\no=- 1 0 IN IP4 10.1.0.9\ns=x\nt=0 0\nm=audio 5004 RTP/AVP 96\nc=IN IP4 {group}\na=rtpmap:96 L24/48000/1\n"


class Probe:
    def __init__(self, process):
        self.process, self.asked, self.statuses = process, set(), {}

    def tell(self, request):
        print(json.dumps(request), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def ask(self, method, path, body=None, query="", name="", who="anna", **parts):
        path = path if path.startswith(("/metrics", "/x-nmos", "/api/v1")) else "/api/v1" + path
        name = f"{method} {path} {name}".strip()
        answer = self.tell({
            "name": name, "method": method, "target": f"{path.format(**parts)}?wait_ms=0&unconfirmed=true&{query}",
            "token": f"{who}-0123456789abcdef", "body": json.dumps(body) if body is not None else "",
        })
        self.asked.add((method, path))
        self.statuses[name] = answer["status"]
        return answer["body"]


def make_requests(probe, sites):
    ask, rack, show = probe.ask, "site-1-rack-1", show_of(sites)
    endpoints = {(it["method"], it["path"]) for it in json.loads(ask("GET", "/api/v1"))["endpoints"]}
    ask("POST", "/show/reset", {"text": show, "may_remove": ["*"], **ALL_OFF})
    probe.tell({"name": "survey"})

    racks = [f"site-{site}-rack-{each}" for site in range(1, sites + 1) for each in range(1, RACKS + 1)]
    labels = [{"name": it, "number": 1, "text": "Left"} for it in racks]
    ask("POST", "/labels", {"labels": [{"name": rack, "number": 2, "text": "Right"}], **ALL_OFF})
    ask("POST", "/labels", {"labels": labels, **ALL_OFF}, name="of every rack")
    ask("PUT", "/show", {"text": show_of(sites, "6ms"), **ALL_OFF})
    ask("POST", "/show/diff", {"text": show})
    ask("POST", "/show/keep", ALL_OFF)
    ask("PUT", "/streams/{stream}", {"from": "site-1-box-1", **ALL_OFF}, stream="added")
    ask("PUT", "/streams/{stream}/sender", {"red": "10.1.0.99", **ALL_OFF}, stream="added")
    ask("DELETE", "/streams/{stream}", ALL_OFF, stream="added")
    ask("POST", "/transport", {"do": "start-take", **ALL_OFF})
    ask("POST", "/boxes/{box}/adopt", {"kind": "amplifier", "switch": "hub", **ALL_OFF}, box="spare")
    ask("POST", "/boxes/{box}/replace", {"node": rack, **ALL_OFF}, box="spare")

    mute = {"edits": [{"receiver": rack, "muted": True}]}
    ask("POST", "/outputs", mute)
    ask("POST", "/outputs", mute, name="by a guest", who="guy")
    ask("POST", "/outputs", {"edits": [{"receiver": "*", "muted": True}]}, name="of every rack")
    ask("POST", "/outputs", {"edits": [{"receiver": it, "gain_db": -1} for it in racks[:RACKS]]}, name="a guest's list", who="guy")
    ask("POST", "/outputs", {"edits": [{"receiver": "no-such-rack", "muted": True}]}, name="of an unknown rack")
    ask("POST", "/outputs/tone", {"receiver": rack, "output": 1})
    edit = {"action": "add", "receiver": rack, "output": 2, "stream": "site-1-mic-2"}
    patch = json.loads(ask("POST", "/routes", {"edits": [edit]}))["id"]
    ask("POST", "/routes", {"edits": [{**edit, "receiver": it, "stream": it[:6] + "-mic-3"} for it in racks]}, name="of every rack")
    foreign = [{**edit, "stream": "foreign", "sdp": sdp_of(each)} for each in range(2100 * sites)]
    ask("POST", "/routes", {"edits": foreign}, name="with SDPs for every rack", who="guy")
    ask("PUT", "/scenes/{scene}", {}, name="of every rack", scene="act")
    ask("POST", "/scenes/{scene}/recall", {}, scene="act")
    ask("GET", "/scenes/{scene}", scene="act")
    ask("DELETE", "/armed/{request}", request=patch)
    ask("GET", "/requests/{id}", id=patch)
    ask("POST", "/orders", {"order": "accept-cable", "node": rack})
    ask("PUT", "/shelf/{key}", {}, key="store")
    ask("DELETE", "/shelf/{key}", {}, key="store")
    ask("POST", "/controller/lead", {})

    ask("GET", "/devices/{device}", device=rack)
    ask("GET", "/devices/{device}/meters", device=rack)
    ask("GET", "/streams/{stream}/sdp", stream="site-1-mic-1")
    ask("GET", "/what-if", query="event=kill+node%3Dsite-1-red")
    ask("GET", "/routes", query="receiver=" + "*" * 60, name="by a pattern")
    ask("GET", "/metrics")
    ask("GET", "/x-nmos/node/v1.3/receivers")
    ask("POST", "/restore/preview", {"text": ask("GET", "/backup")})
    ask("POST", "/sheet/preview", {"text": ask("GET", "/sheet")})
    for method, path in sorted(endpoints - probe.asked):
        if method == "GET" and "{" not in path:
            ask(method, path)
    ask("DELETE", "/scenes/{scene}", name="of every rack", scene="act")

    def shape(endpoint):
        return endpoint[0], re.sub(r"{\w+}", "{}", endpoint[1])

    assert set(map(shape, endpoints - NOT_COUNTED)) - set(map(shape, probe.asked)) == set()


def count_work(folder, sites):
    """The instructions of each request by where they ran, and the longest stretch there; and the answers' statuses."""
    folder.mkdir()
    (folder / "show.toml").write_text(show_of(sites))
    (folder / "tokens").write_text(TOKENS)
    callgrind = "valgrind", "--tool=callgrind", "--quiet", "--combine-dumps=yes", "--compress-strings=no", "--callgrind-out-file=counts"
    # The allocator is left out, as it tidies up after one request in the course of another.
    allocator = [f"--toggle-collect={name}" for name in ("malloc", "calloc", "realloc", "free")]
    command = [*callgrind, *allocator, "--collect-atstart=yes", PROBE, "show.toml", "tokens", "log"]
    with subprocess.Popen(command, cwd=folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        probe = Probe(process)
        make_requests(probe, sites)
    assert process.returncode == 0
    totals, longest = collections.Counter(), collections.Counter()
    for place, name, count in re.findall(r"Client Request: (\w+) (.*?)$.*?^totals: (\d+)", (folder / "counts").read_text(), re.M | re.S):
        totals[name] += int(count)
        totals[place, name] += int(count)
        longest[place, name] = max(longest[place, name], int(count))
    return totals, longest, probe.statuses


@pytest.mark.skipif(not turn_probe.LIBRARY.exists(), reason="callgrind needs a build with no sanitizer")
def test_no_request_costs_more_than_its_share_of_a_larger_plant(tmp_path):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        (one, longest_of_one, answers), (four, longest, more_answers) = pool.map(lambda n: count_work(tmp_path / str(n), n), (1, 4))
    assert answers == more_answers and answers["POST /api/v1/labels"] == answers["PUT /api/v1/show"] == 202
    added = 3 * DEVICES_OF_A_SITE
    faults = []
    for name in ["survey", *answers]:
        front = (four["front", name] - one["front", name]) // added
        turn = (longest["controller", name] - longest_of_one["controller", name]) // added
        print(f"{name:48} {four[name] / one[name]:.1f} times {one[name]:10}; for each device {front:6} in front, {turn:6} in a turn")
        if four[name] > MOST_GROWTH * one[name]:
            faults.append(f"{name} grows faster than the plant")
        if front > (MOST_IN_FRONT_FOR_ITS_RACKS if "every rack" in name else MOST_IN_FRONT):
            faults.append(f"{name} grows where mutes are read")
        if turn > MOST_IN_A_TURN and name != "POST /api/v1/outputs of every rack":
            faults.append(f"{name} keeps the controller from mutes")
    assert not faults
