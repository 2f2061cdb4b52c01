"""A request's age includes its wait for the TLS handshake."""

import sys

from guests import API
from product import CORVANE
from test_native_edits import MUSIC, EditedPlant

# The mute is given between the client's hello and the end of the handshake, which goes out with the unmute.
UNMUTE_AROUND_A_MUTE = """
import socket, ssl, subprocess, sys, time
host, port = sys.argv[1].split(":")
context = ssl.create_default_context(cafile=sys.argv[2])
incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
tls, wire = context.wrap_bio(incoming, outgoing, server_hostname=host), socket.create_connection((host, int(port)))

def until_done(step):
    while True:
        try:
            return step()
        except ssl.SSLWantReadError:
            wire.sendall(outgoing.read())
            incoming.write(wire.recv(65536) or sys.exit("the controller hung up"))

until_done(tls.do_handshake)
time.sleep(0.2)
subprocess.run(sys.argv[3:], check=True, capture_output=True)
body = '{"edits": [{"receiver": "amp", "output": 1, "muted": false}]}'
tls.write(f"POST /api/v1/outputs?wait_ms=60000 HTTP/1.1\\r\\nhost: {sys.argv[1]}\\r\\ncontent-length: {len(body)}\\r\\n\\r\\n{body}".encode())
print(until_done(lambda: tls.read(65536)).decode())
"""

# The connection is ready before the mute is given, as a browser's or a pool's may be.
UNMUTE_ON_A_READY_CONNECTION = """
import http.client, ssl, subprocess, sys, time
client = http.client.HTTPSConnection(sys.argv[1], context=ssl.create_default_context(cafile=sys.argv[2]))
began = time.monotonic()
client.connect()
time.sleep(0.1)
subprocess.run(sys.argv[3:], check=True, capture_output=True)
time.sleep(time.monotonic() - began)  # however long the handshake took, that is then less than the mute's age
client.request("POST", "/api/v1/outputs?wait_ms=60000", '{"edits": [{"receiver": "amp", "output": 1, "muted": false}]}')
answer = client.getresponse()
print("HTTP/1.1", answer.status, answer.read())
"""


def unmute_by(script, hall):
    """The answer to the unmute, and whether the output is left muted."""
    plant = EditedPlant(hall, MUSIC, '{ stream = "music", to = "amp" }')
    control = plant.machines["control"]
    control.run(CORVANE, "key", "tls", API.partition(":")[0], cwd=hall.folder, check=True)
    plant.start_controller(None, "--tls-cert", hall.folder / "machine.crt", "--tls-key", hall.folder / "machine.key")
    plant.start_device("box")
    plant.start_device("amp").await_line("output 1 plays music")
    mute = CORVANE, "output", "mute", "amp:1", "--controller", API, "--wait", hall.pace.limit(30)
    done = control.run(sys.executable, "-c", script, API, hall.folder / "authority.crt", *mute)
    return done.stdout + done.stderr, plant.get("outputs?receiver=amp")["outputs"][0]["muted"]


def test_an_unmute_that_waited_for_its_handshake_does_not_lift_a_later_mute(hall):
    answer, is_muted = unmute_by(UNMUTE_AROUND_A_MUTE, hall)
    assert answer.startswith("HTTP/1.1 409") and is_muted, answer


def test_an_unmute_on_a_connection_that_lay_ready_lifts_an_earlier_mute(hall):
    answer, is_muted = unmute_by(UNMUTE_ON_A_READY_CONNECTION, hall)
    assert answer.startswith("HTTP/1.1 200") and not is_muted, answer
