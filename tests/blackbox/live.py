"""A plant that runs in the background, and the processes that it is made of."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from product import CORVANE, Run, corvane

# A test marked `rig` runs in lockstep at the plant's own latency, and under `make realtime` on the wall clock.
WALL_CLOCK = bool(os.environ.get("WALL_CLOCK"))
ON_THE_WALL_CLOCK = ("--latency-ms", "100")
IN_LOCKSTEP = ("--lockstep", "--latency-ms", "4")
RIG = ON_THE_WALL_CLOCK if WALL_CLOCK else IN_LOCKSTEP

# For waits that rig time cannot measure, because no plant is running.
PATIENCE_S = 120

INTERRUPTED = 128 + signal.SIGINT

plants = []  # that are running, the newest last


def rig_module(name):
    """The marks of a module whose tests share one plant, and so must run in order in one worker."""
    return [pytest.mark.rig, pytest.mark.xdist_group(name)]


def now():
    """In the seconds of the newest plant, which in lockstep pass no faster than real ones. None if it has ended."""
    if WALL_CLOCK:
        return time.monotonic()
    done = plants[-1].ask("status", "--json") if plants else None
    return json.loads(done.stdout)["running_s"] if done and done.returncode == 0 else None


class Deadline:
    def __init__(self, seconds):
        self.seconds, self.began, self.began_really = seconds, now(), time.monotonic()

    def has_passed(self):
        real = time.monotonic() - self.began_really
        if real < self.seconds:
            return False
        present = now()
        return real > PATIENCE_S if None in (present, self.began) else present - self.began >= self.seconds


def sleep(seconds):
    """In the plant's time."""
    deadline = Deadline(seconds)
    while not deadline.has_passed():
        time.sleep(0.02)


def eventually(probe, seconds=20, every=0.1, explain=lambda: ""):
    """The first true answer of `probe`, which is due within `seconds` of the plant's time."""
    deadline, overdue = Deadline(seconds), False
    while not (answer := probe()):
        assert not overdue, f"still false after {seconds} s\n{explain()}"
        time.sleep(every)
        overdue = deadline.has_passed()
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
        if not WALL_CLOCK and arguments[0] in ("route", "scene") and "--wait" not in arguments:
            return self.ask_in_rig_time(*arguments)
        return corvane(*arguments, "--plant", self.launcher.pid)

    def ask_in_rig_time(self, *arguments):
        """A command waits 10 s of real time for its outcome. Here that limit is in the plant's time."""
        deadline = Deadline(10)
        done = self.ask(*arguments, "--wait", PATIENCE_S)
        assert not deadline.has_passed(), done.stdout + done.stderr
        return done

    def status(self):
        """In lockstep the launcher does not answer while it waits for stalled nodes, and a command waits only 10 s.
        The launcher waits 1 s for a stalled command, so no stall explains a request that fails sooner than that."""
        ends = time.monotonic() + PATIENCE_S * (not WALL_CLOCK)
        while True:
            asked, done = time.monotonic(), self.ask("status", "--json")
            if "did not answer" not in done.stderr or not asked + 1 <= time.monotonic() < ends:
                break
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
        """The routes that have had a gap. A replaced route's counters are gone, so end with `assert_holds` too."""
        return [route for route in self.status()["routes"] if route["gaps"] and receiver in (None, route["receiver"])]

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

    def interrupt_and_check(self, out):
        """For a rehearsal, whose own exit code then says only that it was cut short."""
        code, output = self.interrupt()
        assert code in (1, INTERRUPTED), output
        done = corvane("check", out)
        return Run(out, done.returncode, done.stdout, done.stderr)

    def wait(self):
        """Returns the exit code and all that it printed."""
        output, _ = self.launcher.communicate(timeout=3600)
        return self.launcher.returncode, output


@contextlib.contextmanager
def running(*arguments, under=(), rig=RIG, program=CORVANE):
    """Starts `corvane up` or `corvane rehearse`, and yields it once every node has power. `under` is a command to wrap it in."""
    command = [*under, program, *map(str, arguments), *rig]
    launcher = subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True
    )
    plant = Plant(launcher)
    try:
        eventually(lambda: launcher.poll() is not None or plant.ask("status", "--json").returncode == 0)
        assert launcher.poll() is None, plant.wait()
        plants.append(plant)
        eventually(lambda: all(node["power"] == "on" for node in plant.status()["nodes"]))
        yield plant
    finally:
        plants[:] = [each for each in plants if each is not plant]
        launcher.kill()
        launcher.communicate()
