"""What bench/sound-cards and bench/sending share: a network for root, dummy sound cards, the meter, and the summary."""

import argparse
import contextlib
import os
import re
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "blackbox"))
from namespaces import LEGS, Hall, Machine, Program
from pace import Pace
from product import CORVANE, REPOSITORY

TOOLS = REPOSITORY / "build" / "bench"
RATE = 48_000
AS_A_SERVICE = ("chrt", "--fifo", "--reset-on-fork", "50")
Figures = dict[str, float]


class RootHall(Hall):
    """Without a user namespace, in which nothing may have real-time priority. No program in it may set the clock."""

    cuts_bursts = False

    def __init__(self, folder: Path, cleanup: contextlib.ExitStack) -> None:
        self.folder, self.cleanup, self.programs, self.spaces = folder, cleanup, 0, ("--net",)
        self.pace = Pace(100, strict=True)
        self.pace.prefix = ("setpriv", "--bounding-set", "-sys_time")
        Machine.__init__(self, self, "hall", ("unshare", "--net"))
        self.run("sysctl", "-qe", "net.bridge.bridge-nf-call-iptables=0")
        self.add_bridges()
        self.ip(*(f"link set dev {leg} type bridge mcast_querier {on}" for leg in LEGS for on in (0, 1)))

    def add_machine(self, name: str, number: int) -> Machine:  # type: ignore[override]
        machine = super().add_machine(name, number)
        if self.cuts_bursts:
            machine.ip(*(f"link set dev {leg} gso_max_segs 1" for leg in LEGS))
        return machine

    def profile(self, file: str | None, programs: list[Program], seconds: float) -> None:
        if file:
            self.start("perf", "record", "-qg", "-e", "cpu-clock", "-p", ",".join(str(it.process.pid) for it in programs), "-o", file, "sleep", seconds)

    def keep_cores_awake(self) -> None:
        """A core that halts wakes late, which a dummy card would show as xruns."""
        for core in os.sched_getaffinity(0):
            self.start("taskset", "-c", core, "chrt", "--idle", 0, "sh", "-c", "while :; do :; done")

    def start_card(self, name: str, period: int, *prefix: object) -> Program:
        options = ("--sync", "--timeout", 2000, "--port-max", 4096, "-P", 70, "-d", "dummy", "-r", RATE, "-p", period)
        server = self.start(*prefix, "jackd", "-n", name, *options)
        self.run("jack_wait", "-s", name, "--wait", "--timeout", 20, check=True)
        return server


@contextlib.contextmanager
def open_hall(logs: Path | None = None) -> Iterator[RootHall]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, contextlib.ExitStack() as cleanup:
        if logs:
            cleanup.callback(shutil.copytree, folder, logs, ignore=shutil.ignore_patterns("*.key", "*.wav"), dirs_exist_ok=True)
        yield RootHall(Path(folder), cleanup)


def begin(parser: argparse.ArgumentParser) -> tuple[argparse.Namespace, dict[str, str]]:
    """The options, and each build's program by its name. From here on the script has a /dev/shm of its own, for JACK."""
    parser.add_argument("--against", metavar="PROGRAM", help="another build, which is called `other`")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=10, help="of each measurement")
    parser.add_argument("--logs", type=Path, metavar="FOLDER", help="keep the last run's logs there")
    parser.add_argument("--threads", action="store_true", help="print each thread's share of a core, and its wake-ups a second")
    parser.add_argument("--cut", action="store_true", help="the kernel cuts each burst into packets, as for a card with no UDP segmentation")
    parser.add_argument("--perf", metavar="FILE", help="record a profile there")
    options = parser.parse_args()
    RootHall.cuts_bursts = options.cut
    if os.geteuid() != 0:
        parser.error("it needs root, for real-time priority")
    if not os.environ.get("HAS_OWN_SHM"):
        script = 'mount -t tmpfs bench /dev/shm && exec "$@"'
        os.execvpe("unshare", ["unshare", "--mount", "sh", "-c", script, "sh", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_SHM": "1"})
    os.environ.update(JACK_NO_START_SERVER="1", JACK_NO_AUDIO_RESERVATION="1", XDG_RUNTIME_DIR="/dev/shm")
    builds = {"ours": CORVANE, "other": options.against}
    return options, {name: os.path.abspath(program) for name, program in builds.items() if program}


def on_card(name: str) -> tuple[str, str]:
    return "env", f"JACK_DEFAULT_SERVER={name}"


def xruns(card: Program) -> int:
    return int(card.log.read_text().count("XRun ="))


def meter_command(name: str, channels: int, source: tuple[str, str], sink: tuple[str, str], start: float, seconds: int, phases: int = 1) -> tuple:
    """`source` and `sink` are each a server and a pattern for its ports. See jack_meter.cpp."""
    return TOOLS / "jack_meter", name, channels, *source, *sink, int(start * 1e9), seconds, phases


def read_meter(meter: Program) -> list[Figures]:
    meter.wait()
    lines = [line.split() for line in re.findall("^delay .*", meter.log.read_text(), re.MULTILINE)]
    assert lines, meter.log.read_text()
    return [dict(zip(words[::2], map(float, words[1::2]))) for words in lines]


def seconds_run(program: Program) -> float:
    assert program.process.poll() is None, program.log.read_text()[-500:]
    return sum(int(file.read_text().split()[0]) for file in Path(f"/proc/{program.process.pid}/task").glob("*/schedstat")) / 1e9


def thread_counts(program: Program) -> dict[str, tuple[float, int]]:
    """Seconds run and times woken, for each kind of thread. A device's main thread is its first lane."""
    counts: dict[str, tuple[float, int]] = {}
    for task in Path(f"/proc/{program.process.pid}/task").iterdir():
        ran, _, slices = map(int, (task / "schedstat").read_text().split())
        is_main = int(task.name) == program.process.pid
        name = "main" if is_main else (task / "comm").read_text().strip()
        if name not in ("main", "standby", "control"):
            name = "card" if os.sched_getparam(int(task.name)).sched_priority >= 60 else "rest"
        before = counts.get(name, (0, 0))
        counts[name] = before[0] + ran / 1e9, before[1] + slices
    return counts


def thread_shares(before: dict[str, tuple[float, int]], program: Program, seconds: float) -> str:
    """Such as `main 3.1/750`: % of a core, and wake-ups a second."""
    now = thread_counts(program)
    return " ".join(f"{name} {(now[name][0] - ran) / seconds * 100:.1f}/{(now[name][1] - woken) / seconds:.0f}" for name, (ran, woken) in before.items())


def seconds_withheld() -> float:
    """For which the host has kept this script's cores waiting."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[8]) for row in rows if row[0][3:].isdigit() and int(row[0][3:]) in os.sched_getaffinity(0)) / 100


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.monotonic()))


class Summary:
    """Prints each run as it ends, and at last a line for each row with the figures of all its runs."""

    def __init__(self) -> None:
        self.rows: dict[str, dict[str, list[str]]] = {}
        self.withheld = seconds_withheld()

    def add(self, row: str, detail: str = "", **figures: str) -> None:
        print(f"  {row}:", *(f"{name} {figure}" for name, figure in figures.items()), detail, flush=True)
        for name, figure in figures.items():
            self.rows.setdefault(row, {}).setdefault(name, []).append(figure)

    def print(self) -> None:
        print(f"Summary. No real card was used. The host withheld {seconds_withheld() - self.withheld:.1f} s.")
        for row, figures in self.rows.items():
            print(f"{row}:", *(f"{name} {','.join(runs)}" for name, runs in figures.items()))
