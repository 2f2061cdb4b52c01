"""The ways in which bench/take-cores and bench/disturbed take cores away from a command."""

import itertools
import multiprocessing
import os
import random
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

WAYS = ("turns", "devices", "switches", "half")
PRIORITY = 90

TURN_EVERY_S, TURN_S = 0.1, 0.025
START_S = 8  # by when a plant plays, and its clocks have settled
ONE_EVERY_S, ONE_S = 2, 0.5
HALF_S, SLICES_S = 20, (0.005, 0.025)


class Taking(NamedTuple):
    core: int | None  # None for all
    from_unix_s: float
    until_unix_s: float


def hold(seconds: float) -> None:
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        pass


def runs_on(command: subprocess.Popen[bytes], seconds: float) -> bool:
    """Waits so long, unless the command ends."""
    with suppress(subprocess.TimeoutExpired):
        command.wait(seconds)
    return command.returncode is None


def cores_of(command: subprocess.Popen[bytes], role: bytes) -> list[int]:
    """Those to which the command's processes of `corvane ROLE` keep their first threads."""
    family, cores = [command.pid], set()
    for process in family:
        with suppress(OSError):
            for children in Path(f"/proc/{process}/task").glob("*/children"):
                family += map(int, children.read_text().split())
            if role in Path(f"/proc/{process}/cmdline").read_bytes().split(b"\0") and len(own := os.sched_getaffinity(process)) == 1:
                cores |= own
    return list(cores)


def take_in_turns(command: subprocess.Popen[bytes]) -> None:
    cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
    while command.poll() is None:
        os.sched_setaffinity(0, {next(cores)})
        time.sleep(TURN_EVERY_S - TURN_S + random.uniform(-0.0005, 0.0005))  # often in the middle of a node's turn
        hold(TURN_S)


def take_each(command: subprocess.Popen[bytes], cores: list[int]) -> list[Taking]:
    takings = []
    for core in random.sample(cores, len(cores)):
        os.sched_setaffinity(0, {core})
        if not runs_on(command, ONE_EVERY_S - ONE_S):
            break
        began = time.time()
        hold(ONE_S)
        takings.append(Taking(core, began, time.time()))
    return takings


def take_half_of(core: int, until: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(PRIORITY))
    while (left := until - time.monotonic()) > 0:
        seconds = min(random.uniform(*SLICES_S), left / 2)
        time.sleep(seconds)
        hold(seconds)


def take_half() -> list[Taking]:
    began, until = time.time(), time.monotonic() + HALF_S
    loops = [multiprocessing.Process(target=take_half_of, args=(core, until)) for core in os.sched_getaffinity(0)]
    for loop in loops:
        loop.start()
    for loop in loops:
        loop.join()
    return [Taking(None, began, began + HALF_S)]


def take(way: str, command: subprocess.Popen[bytes]) -> list[Taking]:
    """Returns what it took, except for the turns, which go on until the command ends."""
    allowed = os.sched_getaffinity(0)
    if way != "turns" and not runs_on(command, START_S):
        return []
    cores = cores_of(command, b"device" if way == "devices" else b"switch") if way in ("devices", "switches") else []
    os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(PRIORITY))
    try:
        if way == "turns":
            take_in_turns(command)
        return take_half() if way == "half" else take_each(command, cores)
    finally:
        os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
        os.sched_setaffinity(0, allowed)
