"""The outside audit's night on several machines, tried out on one host; and proof that its checker misses no death."""
import datetime
import os
import pathlib
import signal
import subprocess
import sys
import time

import pytest
from outside.run import Run
from outside.sound import judge_sound

pytestmark = [pytest.mark.soak, pytest.mark.realtime]

# a has the controller. c has the crew, so it is left in peace.
MACHINES = "mtu = 60000\n" + "".join(
    f'[[machine]]\nname = "{name}"\nhost = "127.0.0.1"\nport = {7400 + i}\ncores = 2\n'
    + 'holds = "controller"\n' * (name == "a") for i, name in enumerate("abcd"))


class Fleet:
    def __init__(self, night):
        self.night, self.launchers = night, {}
        (night / "machines.toml").write_text(MACHINES)

    def part(self, part, machine, *words):
        words = [part, "club", 1, self.night, "--seconds", 90, "--latency-ms", 300, "--machine", machine, *words,
                 "--machines", self.night / "machines.toml", "--listen", "127.0.0.1", "--controller", "127.0.0.1"]
        return subprocess.Popen([sys.executable, "-m", "outside.fleet", *map(str, words)],
                                cwd=pathlib.Path(__file__).parent)

    def record(self, deed, machine, detail):
        now = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")
        with open(self.night / "faults.toml", "a") as file:
            file.write(f'[[event]]\nat = {now}\ndo = "{deed}"\nmachine = "{machine}"\n{detail}\n')

    def restart(self, machine, disk):
        """While it is away, an impostor asks for its place."""
        self.record("power-off", machine, f'disk = "{disk}"')
        self.launchers[machine].kill()
        impostor = self.part("play", machine, "--impostor")
        time.sleep(3)
        impostor.kill()
        self.launchers[machine] = self.part("play", machine, "--disk", disk)

    def pause(self, machine):
        self.record("pause", machine, 'for = "3s"')
        launcher = self.launchers[machine].pid
        os.kill(launcher, signal.SIGSTOP)
        nodes = subprocess.run(["ps", "-o", "pid=,state=", "--ppid", str(launcher)], capture_output=True, text=True)
        awake = [int(line.split()[0]) for line in nodes.stdout.splitlines() if "T" not in line]
        for pid in awake:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(3)
        for pid in (*awake, launcher):
            os.kill(pid, signal.SIGCONT)


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    fleet = Fleet(tmp_path_factory.mktemp("fleet"))
    try:
        fleet.launchers.update({name: fleet.part("play", name) for name in "abcd"}, crew=fleet.part("crew", "c"))
        for wait, fault, *words in [(16, fleet.restart, "a", "kept"), (9, fleet.pause, "b"),
                                    (5, fleet.restart, "b", "empty"), (9, fleet.restart, "a", "older")]:
            time.sleep(wait)
            fault(*words)
        for process in fleet.launchers.values():
            process.wait(90)
    finally:
        for process in fleet.launchers.values():
            process.kill()
    return fleet


def test_machines_that_die_and_pause_keep_every_promise_to_their_clients(fleet):
    assert fleet.part("judge", "c").wait() == 0


@pytest.mark.parametrize("promise, deed", [("evidence", "power-off"), ("play", "pause")])
def test_a_fault_that_is_not_in_the_record_excuses_nothing(fleet, tmp_path, promise, deed):
    (tmp_path / "machines").symlink_to(fleet.night / "machines")
    events = (fleet.night / "faults.toml").read_text().split("[[event]]")
    (tmp_path / "faults.toml").write_text("[[event]]".join(each for each in events if deed not in each))
    run = Run(tmp_path)
    if promise == "play":
        judge_sound(run)
    assert run.violations[promise]
