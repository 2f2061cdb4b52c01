"""Three of Debian's etcd with their stock timers, and a relay in every connection so that any party can be cut off."""

import contextlib
import json
import signal
import socket
import subprocess
import threading
import time
import urllib.request

from live import eventually

NAMES = ("etcd-1", "etcd-2", "etcd-3")


def held_port():
    """Bound but not listening: a server can join it, and nobody else is given it."""
    holder = socket.socket()
    holder.bind(("127.0.0.1", 0))
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return holder


def url_of(holder):
    return "http://{}:{}".format(*holder.getsockname())


class Relay:
    """Holds, and never drops, the traffic of a party that is cut off: it all arrives late when the cut ends."""

    def __init__(self, cluster, member):
        self.cluster, self.member = cluster, member
        self.front, self.back = socket.create_server(("127.0.0.1", 0)), held_port()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.join, args=(self.front.accept()[0],), daemon=True).start()

    def join(self, caller):
        with contextlib.suppress(OSError), caller, socket.create_connection(self.back.getsockname()) as callee:
            parties = {self.member, self.cluster.caller_in(caller.recv(4096, socket.MSG_PEEK))}
            threading.Thread(target=self.pump, args=(caller, callee, parties, 1), daemon=True).start()
            self.pump(callee, caller, parties, 0)

    def pump(self, source, sink, parties, linger):
        """etcd abandons a request whose client has gone, so that news is kept from it for `linger` seconds."""
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                while parties & self.cluster.cut or self.cluster.delays(parties, data):
                    time.sleep(0.01)
                # etcd 3.5 gives its reason only as "message", so nothing may depend on 3.4's copy of it.
                sink.sendall(data.replace(b'{"error":"', b'{"other":"'))
        time.sleep(linger)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Cluster:
    def __init__(self, folder):
        self.folder = folder
        self.cut = set()
        self.delays = lambda parties, data: False
        self.clients = {name: Relay(self, name) for name in NAMES}
        self.peers = {name: Relay(self, name) for name in NAMES}
        self.url = "etcd://" + ",".join(url_of(relay.front).removeprefix("http://") for relay in self.clients.values())
        self.processes = {}

    def __enter__(self):
        for name in NAMES:
            self.start(name)
        return self

    def __exit__(self, *_):
        self.cut.clear()
        for name in NAMES:
            self.kill(name)

    def caller_in(self, head):
        """Members and controllers both name themselves in their headers."""
        text = head.decode(errors="replace").lower()
        for name, relay in self.peers.items():
            if f"x-peerurls: {url_of(relay.front)}\r" in text:
                return name
        return text.partition("user-agent: corvane/")[2].partition("\r")[0]

    def start(self, name):
        options = {
            "name": name,
            "pre-vote": "true",  # As docs/reference/api.md requires.
            "data-dir": self.folder / name,
            "listen-client-urls": url_of(self.clients[name].back),
            "advertise-client-urls": url_of(self.clients[name].front),
            "listen-peer-urls": url_of(self.peers[name].back),
            "initial-advertise-peer-urls": url_of(self.peers[name].front),
            "initial-cluster": ",".join(f"{each}={url_of(self.peers[each].front)}" for each in NAMES),
        }
        command = ["setpriv", "--pdeathsig", "KILL", "etcd", *(f"--{key}={value}" for key, value in options.items())]
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, name):
        self.processes[name].kill()
        self.processes[name].wait()

    def pause(self, name):
        self.processes[name].send_signal(signal.SIGSTOP)

    def resume(self, name):
        self.processes[name].send_signal(signal.SIGCONT)

    def call(self, name, method, request):
        """Past the relays. None if that member does not answer."""
        with contextlib.suppress(OSError):
            url = f"{url_of(self.clients[name].back)}/v3/{method}"
            with urllib.request.urlopen(url, json.dumps(request).encode(), timeout=1) as response:
                return json.load(response)

    def ask(self, name, method, request):
        """Until it answers, which it does not while the members elect a leader. The request may be made twice."""
        return eventually(lambda: self.call(name, method, request), seconds=30)

    def leader(self):
        """Waits until all three agree."""

        def agreed():
            states = {name: self.call(name, "maintenance/status", {}) for name in NAMES}
            if all(states.values()) and len({state.get("leader") for state in states.values()}) == 1:
                return next((n for n, s in states.items() if s["header"]["member_id"] == s.get("leader")), None)

        return eventually(agreed, seconds=30)
