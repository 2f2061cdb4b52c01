"""`corvane status` against a stand-in for a controller that misses the first question."""

import socket
import subprocess

from pace import PATIENCE_S
from product import CORVANE


def test_status_outwaits_a_controller_that_is_held_up():
    health = b'{"verdict": "protected", "controller": {"leading": true}}'
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(PATIENCE_S)
        status = subprocess.Popen((CORVANE, "status", "--json", "--controller", "{}:{}".format(*listener.getsockname())))
        with listener.accept()[0], listener.accept()[0] as second:
            second.recv(4096)
            second.sendall(b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n%s" % (len(health), health))
            assert status.wait() == 0
