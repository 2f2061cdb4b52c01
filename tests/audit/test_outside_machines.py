"""The black-box audit's night on several machines, tried out on one host; and proof that its checker misses no death."""
import datetime
import pathlib
import subprocess
import sys

import pytest
from outside.run import Run
from outside.sound import judge_sound

sys.path.append(str(pathlib.Path(__file__).parents[1] / "blackbox"))
from pace import TETHER, open_pace, paces  # noqa: E402

pytestmark = pytest.mark.soak

# a has the controller. c has the crew, so it is left in peace.
MACHINES = "mtu = 60000\n" + "".join(
    f'[[machine]]\nname = "{name}"\nhost = "127.0.0.1"\nport = {7400 + i}\ncores = 2\n'
    + 'holds = "controller"\n' * (name == "a") for i, name in enumerate("abcd"))


class Fleet:
    def __init__(self, night, pace):
        self.night, self.pace, self.launchers = night, pace, {}
        (night / "machines.toml").write_text(MACHINES)

    def part(self, part, machine, *words):
        words = [part, "club", 1, self.night, "--seconds", 90, "--latency-ms", 300, "--machine", machine, *words,
                 "--machines", self.night / "machines.toml", "--listen", "127.0.0.1", "--controller", "127.0.0.1"]
        prefix = () if part == "judge" else self.pace.prefix
        return subprocess.Popen([*prefix, *TETHER, sys.executable, "-m", "outside.fleet", *map(str, words)],
                                cwd=pathlib.Path(__file__).parent)

    def record(self, deed, machine, detail):
        now = datetime.datetime.fromtimestamp(self.pace.time(), datetime.UTC).isoformat(timespec="milliseconds")
        with open(self.night / "faults.toml", "a") as file:
            file.write(f'[[event]]\nat = {now}\ndo = "{deed}"\nmachine = "{machine}"\n{detail}\n')

    def restart(self, machine, disk):
        """While it is away, an impostor asks for its place."""
        with self.pace.held():
            self.record("power-off", machine, f'disk = "{disk}"')
            self.launchers[machine].kill()
        impostor = self.part("play", machine, "--impostor")
        self.pace.sleep(3)
        impostor.kill()
        self.launchers[machine] = self.part("play", machine, "--disk", disk)

    def pause(self, machine):
        with self.pace.held():
            self.record("pause", machine, 'for = "3s"')
            self.pace.stop(3, self.launchers[machine].pid)


# The fake clock checks the content too. The audit's night has a length of its own, which a patient wait cannot stretch.
@pytest.fixture(scope="module", params=paces("deadlines", "realtime", group="outside-machines"))
def pace(request, tmp_path_factory):
    with open_pace(request.param, tmp_path_factory.mktemp("pace")) as opened:
        yield opened


@pytest.fixture(scope="module")
def fleet(tmp_path_factory, pace):
    fleet = Fleet(tmp_path_factory.mktemp("fleet"), pace)
    try:
        fleet.launchers.update({name: fleet.part("play", name) for name in "abcd"}, crew=fleet.part("crew", "c"))
        for wait, fault, *words in [(16, fleet.restart, "a", "kept"), (9, fleet.pause, "b"),
                                    (5, fleet.restart, "b", "empty"), (9, fleet.restart, "a", "older")]:
            pace.sleep(wait)
            fault(*words)
        for process in fleet.launchers.values():
            process.wait(pace.timeout(90))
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
