"""What someone with no key and no token cannot do: divert the nodes, reach the plant's etcd, or be sent a token."""

import http.server
import json
import os
import sys
import threading
from pathlib import Path

import pytest
from etcd_cluster import held_port, url_of
from live import eventually, running
from namespaces import LEGS, open_hall
from patching import show_file
from product import CORVANE, corvane, key_file

# Records one beacon at the address in its argument, and repeats it from there for ever.
REPLAY = """
import socket, sys, time
own, beacons = socket.inet_aton(sys.argv[1]), ("224.0.0.200", 5320)
port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
port.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, sys.argv[2].encode())
port.bind(("", 5320))
port.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton(beacons[0]) + own)
port.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, own)
recording = port.recv(2000)
print("recorded", flush=True)
while True:
    port.sendto(recording, beacons)
    time.sleep(0.05)
"""

# Prints what the first address sends to the controller on that interface, until it has been a few kinds of message.
RECORD = """
import socket, sys
tap = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
recording = []
while len(recording) < 12:
    packet, (source, _) = tap.recvfrom(2000)
    if source == sys.argv[1] and packet[16] < 224 and int.from_bytes(packet[22:24], "big") == 5320:
        recording.append(packet[28:].hex())
open(sys.argv[2], "w").write(" ".join(recording))
print("recorded", flush=True)
"""

PLAY = """
import socket, sys, time
port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
while True:
    for datagram in open(sys.argv[2]).read().split():
        port.sendto(bytes.fromhex(datagram), (sys.argv[1], 5320))
    time.sleep(0.05)
"""


def is_reconciled(control):
    done = control.run(CORVANE, "route", "list", "--json", "--controller", "127.0.0.1:8480")
    return done.returncode == 0 and "unconfirmed" not in [route["standing"] for route in json.loads(done.stdout)["routes"]]


def test_a_controller_that_hears_a_recording_of_a_node_first_still_reaches_that_node(tmp_path):
    show, key = show_file(tmp_path), key_file(tmp_path)
    with open_hall(tmp_path) as hall:
        hall.add_bridges()
        control, array, guest = (hall.add_machine(name, number) for number, name in enumerate(("control", "array", "guest"), 3))
        controller = control.start_node("controller", show, "--key", key, "--store", tmp_path / "control.db")
        device = array.start_node("device", show, "--key", key, "--disk", tmp_path / "array.disk")
        controller.await_that(lambda: is_reconciled(control))
        for leg in LEGS:
            control.start(sys.executable, "-c", RECORD, array.addresses[leg], tmp_path / leg).await_line("recorded")
        controller.interrupt()
        device.interrupt()

        for leg in LEGS:
            guest.start(sys.executable, "-c", PLAY, control.addresses[leg], tmp_path / leg)
        controller = control.start_node("controller", show, "--key", key, "--store", tmp_path / "control.db")
        controller.await_that(lambda: control.run(CORVANE, "route", "list", "--controller", "127.0.0.1:8480").returncode == 0)
        hall.pace.sleep(1)
        array.start_node("device", show, "--key", key, "--disk", tmp_path / "array.disk")
        controller.await_that(lambda: is_reconciled(control))


def test_a_node_that_hears_a_recorded_beacon_first_still_finds_its_controller(tmp_path):
    show, key = show_file(tmp_path), key_file(tmp_path)
    with open_hall(tmp_path) as hall:
        hall.add_bridges()
        control, array, guest = (hall.add_machine(name, number) for number, name in enumerate(("control", "array", "guest"), 3))
        options = "--key", key, "--store", tmp_path / "control.db"
        controller = control.start_node("controller", show, *options)
        for leg in LEGS:
            guest.start(sys.executable, "-c", REPLAY, guest.addresses[leg], leg).await_line("recorded")
        controller.interrupt()

        array.start_node("device", show, "--key", key, "--disk", tmp_path / "array.disk").await_line("it is array")
        hall.pace.sleep(0.5)
        controller = control.start_node("controller", show, *options)
        controller.await_that(lambda: is_reconciled(control))


@pytest.mark.rig
def test_the_plants_own_etcd_has_no_network_socket(tmp_path):
    with running("up", show_file(tmp_path, ("control-1", "control-2"))) as plant:
        eventually(lambda: plant.ask("route", "list").returncode == 0)
        launcher = plant.launcher.pid
        children = [Path("/proc", child) for child in Path(f"/proc/{launcher}/task/{launcher}/children").read_text().split()]
        members = [child for child in children if (child / "comm").read_text() == "etcd\n"]
        assert len(members) == 3
        tables = (Path("/proc/net", name) for name in ("tcp", "tcp6"))
        sockets = {f"socket:[{row.split()[9]}]" for table in tables if table.exists() for row in table.read_text().splitlines()[1:]}
        for member in members:
            assert not sockets & {Path(os.path.realpath(each)).name for each in (member / "fd").iterdir()}
            assert (member / "cwd").stat().st_mode & 0o777 == 0o700


def serve(answer):
    """`answer` is given each request, and returns a status, headers and a body."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            status, headers, body = answer(self)
            self.send_response(status)
            for name, value in {**headers, "connection": "close"}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        do_POST = do_GET

    server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


@pytest.mark.parametrize("named_by", ["nobody", "controller", "peers"])
def test_a_token_follows_a_redirection_only_to_a_controller_that_the_crew_named(named_by):
    tokens = []
    leader = serve(lambda request: tokens.append(request.headers["authorization"]) or (200, {}, {}))
    health = 200, {}, {"peers": [leader] if named_by == "peers" else []}
    standby = serve(lambda request: health if request.path.endswith("/health") else (307, {"location": leader + request.path}, {}))
    named = f"{standby},{leader}" if named_by == "controller" else standby
    wait = 0 if named_by == "nobody" else 120
    corvane("scene", "list", "--json", "--controller", named, "--token", "secret-0123456789", "--wait", wait)
    assert set(tokens) == (set() if named_by == "nobody" else {"Bearer secret-0123456789"})


def test_a_command_with_an_id_sends_no_copy_without_a_ticket():
    sent = []

    def answer(request):
        ticket = json.loads(request.rfile.read(int(request.headers["content-length"]))).get("ticket")
        sent.append((ticket, "may_have_ended=true" in request.path))
        status, outcome = (503, "unavailable") if ticket == "none" else (422, "refused")
        return status, {}, {"outcome": outcome, "error": outcome, "ticket": "7"}

    assert corvane("route", "add", "keys", "wedge-1", "--id", "mine", "--controller", serve(answer), "--wait", 120).returncode == 2
    assert set(sent) == {("none", True), ("7", True)}


def test_a_command_asks_every_controller_that_it_was_given_though_a_redirection_leads_nowhere():
    asked = []
    with held_port() as nowhere:
        standby = serve(lambda request: (307, {"location": url_of(nowhere) + request.path}, {}))
        leader = serve(lambda request: asked.append(request.path) or (200, {}, {}))
        corvane("scene", "list", "--json", "--controller", f"{standby},{leader}", "--wait", 20)
    assert asked


@pytest.mark.parametrize("circle", [1, 2])
def test_a_command_asks_every_controller_that_it_was_given_though_redirections_go_round_in_a_circle(circle):
    asked, standbys = [], []
    for n in range(circle):
        standbys.append(serve(lambda request, n=n: (307, {"location": standbys[(n + 1) % circle] + request.path}, {})))
    leader = serve(lambda request: asked.append(request.path) or (200, {}, {}))
    corvane("scene", "list", "--json", "--controller", f"{standbys[0]},{leader}", "--wait", 20)
    assert asked


def test_a_command_reaches_a_leader_by_two_redirections():
    asked = []
    leader = serve(lambda request: asked.append(request.path) or (200, {}, {}))
    former = serve(lambda request: (307, {"location": leader + request.path}, {}))
    standby = serve(lambda request: (307, {"location": former + request.path}, {}))
    corvane("scene", "list", "--json", "--controller", standby, "--wait", 0)
    assert asked
