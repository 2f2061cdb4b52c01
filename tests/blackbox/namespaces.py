"""Machines made of network namespaces, which need no root, reach nothing outside, and end with the test."""

import contextlib
import ctypes
import os
import signal
import subprocess
from pathlib import Path

import pytest
from pace import CONTENT, TETHER
from product import CORVANE, Run

# No stranger can reach these machines, so a bench gives its nodes keys only to measure them.
os.environ["CORVANE_INSECURE"] = "1"

LEGS = ("red", "blue")
UNSHARE = ("unshare", "--user", "--map-root-user", "--net")


class Program:
    """Runs in the background, with all that it prints kept in a file."""

    def __init__(self, command, log, pace):
        self.log, self.pace = log, pace
        with log.open("w") as output:
            self.process = subprocess.Popen(command, stdout=output, stderr=subprocess.STDOUT)

    def await_that(self, holds, seconds=30):
        def holds_while_running():
            ended = self.process.poll() is not None
            assert (answer := holds()) or not ended, self.log.read_text()
            return answer

        return self.pace.wait_for(holds_while_running, seconds, self.log.read_text)

    def await_line(self, text, times=1, seconds=30):
        self.await_that(lambda: self.log.read_text().count(text) >= times, seconds)

    def thread_named(self, name):
        tasks = Path(f"/proc/{self.process.pid}/task").iterdir()
        return next(int(task.name) for task in tasks if (task / "comm").read_text().strip() == name)

    def stall(self, thread):
        """For 300 ms of the fake clock."""
        assert ctypes.CDLL(None).tgkill(self.process.pid, thread, signal.SIGRTMAX) == 0

    def wait(self, seconds=30):
        return self.process.wait(timeout=self.pace.timeout(seconds))

    def interrupt(self):
        self.process.send_signal(signal.SIGINT)
        assert self.wait() == 0, self.log.read_text()

    def end_the_night(self, out):
        """For `corvane up --out`: no promise may have broken."""
        self.process.send_signal(signal.SIGINT)
        run = Run(out, self.wait(), self.log.read_text(), "")
        self.pace.assert_holds(run)
        return run


class Machine:
    def __init__(self, hall, name, unshare):
        self.hall, self.name = hall, name
        # `cat` holds the namespace for as long as its pipe is open.
        holder = subprocess.Popen([*unshare, "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        hall.cleanup.enter_context(holder)
        assert holder.stdout.readline(), "the namespace was not made"
        self.id = holder.pid
        self.enter = ("nsenter", "--target", str(self.id), *hall.spaces, "--preserve-credentials", *TETHER)
        self.ip("link set lo up")

    def run(self, *command, **options):
        command = [*self.hall.pace.prefix, *self.enter, *map(str, command)]
        return subprocess.run(command, capture_output=True, text=True, timeout=self.hall.pace.timeout(60), **options)

    def ip(self, *lines):
        done = self.run("ip", "-batch", "-", input="\n".join(lines))
        assert done.returncode == 0, done.stderr

    def tc(self, *lines):
        done = self.run("/usr/sbin/tc", "-batch", "-", input="\n".join(lines))
        assert done.returncode == 0, done.stderr

    def start(self, *command, keeps_time=True):
        """A program that never sleeps must not keep time, since the fake clock would wait for it for ever."""
        self.hall.programs += 1
        log = self.hall.folder / f"{self.name}-{self.hall.programs}.log"
        prefix = self.hall.pace.prefix if keeps_time else ()
        program = Program([*prefix, *self.enter, *map(str, command)], log, self.hall.pace)
        self.hall.cleanup.callback(lambda: (program.process.kill(), program.process.wait()))
        return program

    def start_node(self, role, show, *options):
        """The show's node of this machine's name, on its interfaces "red" and "blue"."""
        return self.start(CORVANE, role, self.name, "--show", show, "--red", "red", "--blue", "blue", *options)


class Hall(Machine):
    """The namespace that holds the near end of every machine's cables, each named MACHINE-LEG."""

    def __init__(self, folder, cleanup, pace, own_mounts):
        self.folder, self.cleanup, self.pace, self.programs = folder, cleanup, pace, 0
        self.bridged = False
        mounts = ("--mount",) if own_mounts else ()
        self.spaces = ("--user", "--net", *mounts)
        super().__init__(self, "hall", (*UNSHARE, *mounts))

    def add_bridges(self):
        """They snoop and query, so a stream reaches only the machines whose joins have really worked."""
        self.bridged = True
        snooping = "mcast_igmp_version 3 mcast_query_response_interval 10 mcast_querier 1"
        for leg in LEGS:
            self.ip(f"link add name {leg} type bridge {snooping}", f"link set dev {leg} up")

    def add_machine(self, name, host_number):
        """`host_number` is the last byte of its two addresses."""
        machine = Machine(self, name, (*self.enter, "unshare", "--net"))
        machine.addresses = {leg: f"10.{index + 1}.0.{host_number}" for index, leg in enumerate(LEGS)}
        for leg in LEGS:
            self.plug_in(machine, leg)
        return machine

    def plug_in(self, machine, leg):
        cable = f"{machine.name}-{leg}"
        self.ip(f"link add name {cable} type veth peer name far netns {machine.id}")
        machine.ip(
            f"link set dev far name {leg}", f"address add {machine.addresses[leg]}/16 dev {leg}", f"link set dev {leg} up"
        )
        self.ip(f"link set dev {cable} {f'master {leg}' if self.bridged else ''} up")


@contextlib.contextmanager
def open_hall(folder, pace=CONTENT, own_mounts=False):
    probe = subprocess.run([*UNSHARE, "ip", "link", "add", "type", "veth"], capture_output=True, text=True)
    if probe.returncode != 0:
        pytest.skip(f"this machine gives no network namespaces: {probe.stderr.strip()}")
    with contextlib.ExitStack() as cleanup:
        yield Hall(folder, cleanup, pace, own_mounts)
