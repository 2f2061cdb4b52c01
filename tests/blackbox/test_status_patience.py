"""Commands against a stand-in for a controller that is slow to answer."""

import http.server
import json
import socket
import subprocess
import threading
import time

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


def test_a_long_list_is_asked_for_once_while_its_controller_lives():
    lists, signs = [], threading.Semaphore(0)

    class Controller(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            is_list = self.path.startswith("/api/v1/outputs")
            if is_list:
                lists.append(self.path)
                # Each sign of life is asked for 0.2 s after the last, so this is far longer than a first try's patience.
                assert all(signs.acquire(timeout=PATIENCE_S) for _ in range(8))
            signs.release()
            body = b'{"outputs": [], "total": 0}' if is_list else b"{}"
            self.wfile.write(b"HTTP/1.1 %d X\r\nconnection: close\r\ncontent-length: %d\r\n\r\n%s" % (200 if is_list else 404, len(body), body))

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Controller) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        subprocess.run((CORVANE, "output", "list", "--json", "--wait", "60", "--controller", "{}:{}".format(*server.server_address)), check=True)
        server.shutdown()
    assert len(lists) == 1


def test_a_relative_time_counts_from_the_command_though_the_controller_is_slow_to_give_the_time():
    asked, began = [], []

    class Slow(http.server.BaseHTTPRequestHandler):
        def answer(self, status, body):
            self.send_response(status)
            self.send_header("Content-Length", len(text := json.dumps(body).encode()))
            self.end_headers()
            self.wfile.write(text)

        def do_GET(self):
            began.append(time.monotonic())
            if time.monotonic() < began[0] + 2:
                return self.answer(503, {"error": "no controller leads"})
            self.answer(200, {"time": "2027-01-15T08:00:00.000000000Z"})

        def do_POST(self):
            asked.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.answer(400, {"error": "no more"})

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Slow) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        address = f"127.0.0.1:{server.server_port}"
        subprocess.run([CORVANE, "route", "remove", "amp", "--at", "+1h", "--controller", address, "--wait", str(PATIENCE_S)], check=False)
        server.shutdown()
    assert "2027-01-15T08:50" < asked[0]["at"] < "2027-01-15T08:59:58.1"
