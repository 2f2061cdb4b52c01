"""A plant that runs in the background, and the processes that it is made of."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from host import HOST, LATENCY_MS
from product import CORVANE, corvane

# Declared beforehand for every real-time test, because they share a noisy machine. The sim tests exact timing.
LATENCY = ("--latency-ms", str(LATENCY_MS))


def eventually(probe, seconds=20):
    """The first true answer of `probe`."""
    deadline = time.monotonic() + seconds
    while not (answer := probe()):
        assert time.monotonic() < deadline, f"still false after {seconds} s"
        time.sleep(0.1)
    return answer


def process_state(process):
    """The kernel's letter, such as T for stopped. None when it has ended, whether or not it has been reaped."""
    try:
        state = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if state in "ZX" else state


class Plant:
    def __init__(self, launcher):
        self.launcher = launcher

    def ask(self, *arguments):
        return corvane(*arguments, "--plant", self.launcher.pid)

    def status(self):
        done = self.ask("status", "--json")
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)

    def fault(self, *words):
        done = self.ask("fault", "--json", *words)
        assert done.returncode == 0, done.stdout + done.stderr
        return json.loads(done.stdout)

    def node(self, name):
        return next(node for node in self.status()["nodes"] if node["name"] == name)

    def route_to(self, receiver):
        return next((route for route in self.status()["routes"] if route["receiver"] == receiver), None)

    def harmed(self, receiver=None):
        """The routes that have had a gap, unless the machine could have made them all.

        Counters do not date each gap, so a test that asks this must also end with `assert_holds` on the evidence.
        """
        status = self.status()
        routes = [route for route in status["routes"] if route["gaps"] and receiver in (None, route["receiver"])]
        return [route for route in routes if not HOST.made_all_gaps(route, status["running_s"])]

    def processes(self):
        return [node["process"] for node in self.status()["nodes"] if node["process"]]

    def is_playing(self):
        status = self.status()
        locked = all(node["clock"]["state"] == "locked" for node in status["nodes"] if node["role"] == "device")
        return locked and status["routes"] and all(route["played"] > 0 for route in status["routes"])

    def interrupt(self):
        """As a terminal does it: to every process of the group."""
        os.killpg(self.launcher.pid, signal.SIGINT)
        return self.wait()

    def wait(self):
        """Returns the exit code and all that it printed."""
        output, _ = self.launcher.communicate(timeout=300)
        return self.launcher.returncode, output


@contextlib.contextmanager
def running(*arguments, under=()):
    """Starts `corvane up` or `corvane rehearse`, and yields it once every node has power. `under` is a command to wrap it in."""
    command = [*under, CORVANE, *map(str, arguments), *LATENCY]
    launcher = subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True
    )
    plant = Plant(launcher)
    try:
        eventually(lambda: launcher.poll() is not None or plant.ask("status").returncode == 0)
        assert launcher.poll() is None, plant.wait()
        eventually(lambda: all(node["power"] == "on" for node in plant.status()["nodes"]))
        yield plant
    finally:
        launcher.kill()
        launcher.communicate()
