"""Counts what the media threads of real nodes do, with tests/probe/turn_probe.cpp."""

import contextlib
import os
import re
import struct
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path
from unittest.mock import patch

from live import WALL_CLOCK
from product import CORVANE

LIBRARY = Path(CORVANE).with_name("libturn_probe.so")
SITE = struct.Struct("4Qq4q55Q")
FUTEX_WAIT, FUTEX_WAKE, CONTENDED_MUTEX = 0, 1, 2
BLOCKING = """nanosleep clock_nanosleep pause poll ppoll select pselect6 epoll_wait epoll_pwait connect accept accept4 wait4 flock
open openat pread64 pwrite64 rename unlink fsync fdatasync sync syncfs sync_file_range msync""".split()


@dataclass
class Site:
    """One place from which one process made one call."""

    node: str
    command: str  # such as device or controller
    count: int
    first: int  # serial numbers, among all the calls of the process
    last: int
    call: str  # the name of a system call, "allocate" or "read_clock"
    arguments: tuple
    stack: list  # "FUNCTION at FILE:LINE", innermost first, inlined functions included

    def is_under(self, pattern):
        return any(re.search(pattern, frame) for frame in self.stack)

    def blocks(self):
        """A mutex does not count, because a controller's and a gateway's are held only to pass a message."""
        if self.call != "futex":
            return self.call in BLOCKING
        operation, value = self.arguments[1] & 0x7F, self.arguments[2]
        return operation != FUTEX_WAKE and (operation, value) != (FUTEX_WAIT, CONTENDED_MUTEX)

    def awaits_own_work(self):
        """A controller hands a long computation to a thread, and sleeps until that ends or a mute comes.
        The probe ends the process if that thread syncs a file or sleeps."""
        return self.call == "futex" and re.match(r".*WakeEvent::sleep_until.*\n.*LongWork::run", "\n".join(self.stack)) is not None

    def __str__(self):
        return "\n    ".join([f"{self.node}: {self.call} {self.count} times, in", *self.stack])


@dataclass
class Rules:
    """What the turns of one loop may do. Each pattern is matched against the frames of a call's stack."""

    wait: str  # the one call that may block
    calls: dict  # the system calls, and the innermost frame that may make each
    may_allocate: str  # None to forbid only the calls that block, which is also all that is asked of a controller
    for_devices: "Rules" = None  # if theirs differ

    def allow(self, site):
        if self.for_devices and site.command == "device":
            return self.for_devices.allow(site)
        if self.may_allocate is None or site.command == "controller":
            return not site.blocks() or self.is_listed(site) or site.awaits_own_work()
        if site.call in ("allocate", "brk"):
            return site.is_under(self.may_allocate) and not site.is_under(MEDIA)
        is_wake = site.call == "futex" and site.arguments[1] & 0x7F == FUTEX_WAKE
        return is_wake or self.is_listed(site)

    def is_wait(self, site):
        is_devices_sleep = self.for_devices and site.call == "futex" and site.blocks() and self.for_devices.is_listed(site)
        return is_devices_sleep or (site.call == self.wait and self.is_listed(site))

    def is_listed(self, site):
        callers = [frame for frame in site.stack if "rig/futex.hpp" not in frame]
        return site.call in self.calls and self.calls[site.call] in "".join(callers[:1])


# Control runs on the media thread, and may allocate. Nothing that a media packet sets off may.
CONTROL = r"src/(control|timing|show)/|src/platform/joins|src/fabric/(multicast|querier|subscriber|stations|transparent_clock|igmp_link|egress_queue|port_guard)|lab/scenario/|src/nodes/(status_reporter|route_|announcer|timekeeper|link_store|shared_disk|address_book)|ManagedHost::(follow|on_beacon)"
CONTROL += r"|src/media/receiver|Device::(follow_|publish_senders|run_herald)"
CONTROL += r"|src/nodes/(notice|latest_state_|file_place_check)|ManagedHost::(on_notice|keep_latest_states|tell)"
MEDIA = r"Player::(on_datagram|run)|MediaEngine::(run|play)|Switch::forward_multicast"

# A modelled port's queue grows to hold a backlog, and its list of flows to hold them all.
# The frame pool may grow only for a long delay or a long freeze.
QUEUES = r"src/fabric/timed_queue|lab/physics/arrivals"
FAULT_MODELS = r"lab/physics/(cable.cpp|link_faults)|src/fabric/frame_pool|Chassis::obey"

RIG = Rules(
    wait="futex",
    calls={"futex": "rig/lockstep.cpp", "getsockopt": "rig/socket_cables.cpp", "sched_yield": "rig/node_process.cpp"},
    may_allocate=f"{CONTROL}|{QUEUES}|{FAULT_MODELS}",
)
RIG_WITHOUT_FAULTS = replace(RIG, may_allocate=f"{CONTROL}|{QUEUES}")
ON_THE_WALL_CLOCK = Rules(wait="clock_nanosleep", calls={"clock_nanosleep": "rig/rig_clock.hpp"}, may_allocate=None)

# An installed device's own thread runs only its media engine. It wakes control, and is woken, by a WakeEvent.
NATIVE_DEVICE = Rules(
    wait="ppoll",
    calls=dict.fromkeys("ppoll read_clock recvmmsg sendmmsg getsockopt".split(), "/native/") | dict.fromkeys(("read", "write", "futex"), "/wake_event"),
    may_allocate="(?!)",
)
NATIVE = Rules(
    wait="ppoll",
    calls=dict.fromkeys("ppoll read_clock ioctl recvmmsg sendmsg socket bind getsockopt setsockopt".split(), "/native/"),
    may_allocate=CONTROL + r"|KernelLeg::socket_for",
    for_devices=NATIVE_DEVICE,
)


@contextlib.contextmanager
def clean_turns(folder, rules=RIG):
    """Fails if a node that starts meanwhile breaks `rules`, at any time between its first wait and its last.
    Yields a set that will hold their names.

    On the wall clock it does nothing, since the probe would slow the nodes."""
    if WALL_CLOCK or not LIBRARY.exists():
        yield
        return
    records, probed = folder / "calls", set()
    records.mkdir()
    with patch.dict(os.environ, LD_PRELOAD=str(LIBRARY), TURN_PROBE_FOLDER=str(records)):
        yield probed
    processes, forbidden = read_calls(records), {}
    probed |= {sites[0].node for sites in processes}
    assert processes, "no node was probed"
    for sites in processes:
        waits = [site for site in sites if rules.is_wait(site)]
        assert waits, f"{sites[0].node} was never seen to wait"
        began, ended = min(site.first for site in waits), max(site.last for site in waits)
        in_turns = [site for site in sites if site.last > began and site.first < ended]
        forbidden |= {(site.call, *site.stack): site for site in in_turns if not rules.allow(site)}
    assert not forbidden, "a turn broke the rules of turn_probe.py:\n" + "\n".join(map(str, forbidden.values()))


@contextlib.contextmanager
def counting_instructions(folder, only=()):
    """Yields a dictionary that will hold, for each node that runs meanwhile, the instructions of its last boot's loop.

    Those are the nodes that carry media, or `only` the named ones. On the wall clock it stays empty."""
    records, counts = folder / "instructions", {}
    records.mkdir(parents=True)
    chosen = {"TURN_PROBE_ONLY": f" {' '.join(only)} "} if only else {}
    options = "--zero-before=*wake_promptly*"
    probed = {"LD_PRELOAD": str(LIBRARY), "TURN_PROBE_CALLGRIND": str(records), "VALGRIND_OPTS": options, **chosen}
    with patch.dict(os.environ, {} if WALL_CLOCK or not LIBRARY.exists() else probed):
        yield counts
    counts |= {file.name: instructions_in(file) for file in records.iterdir()}


def instructions_in(callgrind_file):
    return int(re.search(r"^totals: (\d+)", callgrind_file.read_text(), re.M)[1])


def read_calls(folder):
    """A list of sites for each process."""
    records = {file: [site for site in SITE.iter_unpack(file.read_bytes()) if site[1]] for file in folder.iterdir()}
    frames = frames_at(sorted({address for sites in records.values() for site in sites for address in site[9:] if address}))
    macros = subprocess.check_output(["cpp", "-dM", "-include", "sys/syscall.h", "/dev/null"], text=True)
    names = {-1: "allocate", -2: "read_clock"} | {int(number): name for name, number in re.findall(r"__NR_(\w+) (\d+)", macros)}

    def parse(file, site):
        stack = [frame for address in site[9:] if address for frame in frames[address]]
        return Site(file.stem, file.suffix[1:].partition("-")[0], *site[1:4], names[site[4]], site[5:9], stack)

    return [[parse(file, site) for site in sites] for file, sites in records.items()]


def frames_at(return_addresses):
    """The functions of src/ and lab/ that hold each address."""
    asked = "\n".join(hex(address - 1) for address in return_addresses)
    answer = subprocess.check_output(["addr2line", "-afiC", "-e", CORVANE], input=asked, text=True)
    blocks = [re.findall(r"(.*)\n(?:.*/)?((?:src|lab)/\S+)", block) for block in re.split(r"^0x.*", answer, flags=re.M)[1:]]
    return {at: [f"{name[:120]} at {place}" for name, place in block] for at, block in zip(return_addresses, blocks)}
