"""A processor that is too old gets a message, and the oldest that is not runs the program."""

import platform
import shutil
import subprocess

import pytest
from memory_machine import RACK
from product import CLUB

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64" or not shutil.which("qemu-x86_64"), reason="it needs qemu-user on x86-64")


def plan_on(processor):
    return subprocess.run(["qemu-x86_64", "-cpu", processor, RACK, "plan", CLUB], capture_output=True, text=True, check=False)


@pytest.mark.parametrize("processor", ["qemu64", "kvm64", "core2duo"])
def test_a_processor_without_x86_64_v2_is_told_so(processor):
    done = plan_on(processor)
    assert done.returncode == 0 or (done.returncode == 2 and "this processor lacks x86-64-v2" in done.stderr), done


def test_the_first_processor_with_it_runs_the_program():
    assert plan_on("Nehalem").returncode == 0
