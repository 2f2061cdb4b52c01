"""The controller finds an NMOS registry by itself, in a network namespace."""

import sys

import nmos
from pace import at_real_limits
from patching import show_file
from product import CORVANE, key_file


# The controller listens for answers for a fixed time, so on the real clock a stall could decide the result.
@at_real_limits
def test_mdns_finds_the_best_registry_that_suits(hall):
    hall.ip("link set lo multicast on")
    registries = hall.start(sys.executable, nmos.__file__)
    plant = hall.start(CORVANE, "up", show_file(hall.folder), "--key", key_file(hall.folder), "--nmos", "mdns:lo")
    registries.await_line("it chose")
    plant.interrupt()
    assert "it chose the better one" in registries.log.read_text()
