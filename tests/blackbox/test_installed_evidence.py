"""What no event has caused must not pass for a fault of the scenario in `rehearse --installed`."""

import ctypes
import os
import socket
import stat
from pathlib import Path

import pytest
from live import PATIENCE_S
from pace import CONTENT
from product import as_file
from test_installed_rehearsal import SHOW, installed_plant, wait_until_it_plays

PIDFD_GETFD = 438


def hang_up(process):
    """Shuts every connection of the process's memory ports, as if it had closed them. It then plugs in again."""
    handle = os.pidfd_open(process)
    for file in Path(f"/proc/{process}/fd").iterdir():
        if not stat.S_ISSOCK(file.stat().st_mode):
            continue
        copy = ctypes.CDLL(None).syscall(PIDFD_GETFD, handle, int(file.name), 0)
        if copy < 0:
            pytest.skip("this machine does not let a test have a descriptor of its child")
        with socket.socket(fileno=copy) as connection:
            if connection.family == socket.AF_UNIX and connection.getpeername():
                connection.shutdown(socket.SHUT_RDWR)
    os.close(handle)


def gaps_after_playing(plant, packets):
    """The array's count of gaps, once it has played so many more packets."""
    goal = plant.route_to("array")["played"] + packets
    CONTENT.wait_for(lambda: plant.route_to("array")["played"] >= goal, PATIENCE_S)
    return plant.route_to("array")["gaps"]


def test_packets_that_a_node_loses_by_unplugging_itself_are_owed(tmp_path):
    night = 'duration = "1h"\nevent = [{ at = "0s", do = "cut", link = "array.blue", traffic = "media" }]'
    files = as_file(SHOW, tmp_path / "show.toml"), as_file(night, tmp_path / "night.toml")
    with installed_plant("rehearse", *files, "--out", tmp_path / "out") as plant:
        wait_until_it_plays(plant, "array")
        # A sender that gets show time after its receiver leaves a gap, which the first power-up excuses.
        excused = gaps_after_playing(plant, 3000)
        lost = 0
        for _ in range(10):  # it may plug in again between two packets
            hang_up(plant.node("array")["process"])
            if lost := gaps_after_playing(plant, CONTENT.latency_ms + 1000) - excused:
                break
        report = plant.interrupt_and_check(tmp_path / "out").report
    assert report["avoidable_gaps"] >= lost > 0 and report["promises"]["play"] == "broken"
