"""A client of the controller's NMOS APIs, and a registry that keeps a record of what it is sent."""

import contextlib
import json
import socket
import struct
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

NODE, CONNECTION = "/x-nmos/node/v1.3", "/x-nmos/connection/v1.1"
NOW = {"mode": "activate_immediate"}


class Client:
    def __init__(self, api):
        self.api = api

    def send(self, method, path, body=None):
        """Returns the response, with its body in `json` or `text`."""
        with contextlib.closing(self.api.connect()) as connection:
            text = body if body is None or isinstance(body, str) else json.dumps(body)
            connection.request(method, path, text, self.api.headers)
            response = connection.getresponse()
            response.text = response.read().decode()
        response.json = json.loads(response.text) if "json" in response.headers.get("content-type", "") else None
        return response

    def get(self, path):
        response = self.send("GET", path)
        assert response.status == 200, response.text
        return response.text if response.json is None else response.json

    def resource(self, kind, label):
        return next(each for each in self.get(f"{NODE}/{kind}") if each["label"] == label)

    def path(self, kind, label):
        return f"{CONNECTION}/single/{kind}/{self.resource(kind, label)['id']}"

    def connection_to(self, stream, activation=NOW):
        return {
            "sender_id": self.resource("senders", stream)["id"],
            "master_enable": True,
            "activation": activation,
            "transport_file": {"type": "application/sdp", "data": self.get(self.path("senders", stream) + "/transportfile")},
        }

    def patch(self, receiver, body):
        return self.send("PATCH", self.path("receivers", receiver) + "/staged", body)

    def active(self, receiver):
        return self.get(self.path("receivers", receiver) + "/active")

    def monitor(self, receiver):
        return self.get(f"/x-manufacturer/monitors/receivers/{self.resource('receivers', receiver)['id']}")


class Registry(ThreadingHTTPServer):
    """It answers on loopback from the moment that it is made."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            registry, body = self.server, self.rfile.read(int(self.headers["content-length"]))
            if registry.failing:
                status = 500
            elif body:
                posted = json.loads(body)
                known = registry.resources.get(posted["data"]["id"])
                status = 201 if not known else 200 if known["data"].get("device_id") == posted["data"].get("device_id") else 400
                registry.resources[posted["data"]["id"]] = known if status == 400 else posted
            else:
                status = 200 if self.path.rpartition("/")[2] in registry.resources else 404
                registry.heartbeats.append(status)
            self.send_response(status)
            self.end_headers()

        def do_DELETE(self):
            if "/nodes/" in self.path:
                self.server.resources.clear()
            self.server.resources.pop(self.path.rpartition("/")[2], None)
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.resources, self.heartbeats, self.failing = {}, [], False
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        """Or its thread would spin on a closed socket, and hold back the fake clock of a later test."""
        self.shutdown()
        self.server_close()


def answer_mdns(registries):
    """Each is (port, its TXT record). Truncated copies come before each true answer."""

    def counted(*texts):
        return b"".join(bytes([len(text)]) + text.encode() for text in texts)

    def record(name, kind, data):
        return counted(*name, "") + struct.pack("!HHIH", kind, 1, 10, len(data)) + data

    service, host = ("_nmos-register", "_tcp", "local"), ("registry", "local")
    records = [record(host, 1, socket.inet_aton("127.0.0.1"))]
    for port, text in registries:
        instance = (f"at-{port}", *service)
        records.append(record(service, 12, counted(*instance, "")))
        records.append(record(instance, 33, struct.pack("!HHH", 0, 0, port) + counted(*host, "")))
        records.append(record(instance, 16, counted(*text.split())))
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.bind(("224.0.0.251", 5353))
    link.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("224.0.0.251") + socket.inet_aton("127.0.0.1"))
    while True:
        query, asker = link.recvfrom(9000)
        answer = query[:2] + struct.pack("!5H", 0x8400, 0, len(records), 0, 0) + b"".join(records)
        for length in [*range(0, len(answer), 17), len(answer)]:
            link.sendto(answer[:length], asker)


def advertise_registries():
    """Run it only in a network namespace. Prints the name of the first registry that has a heartbeat."""
    texts = {
        "old": "api_ver=v1.2 api_proto=http api_auth=false pri=0",
        "worse": "api_ver=v1.3 api_proto=http api_auth=false pri=20",
        "better": "api_ver=v1.2,v1.3 api_proto=http api_auth=false pri=3",
    }
    registries = {name: Registry() for name in texts}
    adverts = [(registries[name].server_port, text) for name, text in texts.items()]
    threading.Thread(target=answer_mdns, args=(adverts,), daemon=True).start()
    while not threading.Event().wait(0.05):
        for name, registry in registries.items():
            if registry.heartbeats:
                sys.exit(f"it chose the {name} one")


if __name__ == "__main__":
    advertise_registries()
