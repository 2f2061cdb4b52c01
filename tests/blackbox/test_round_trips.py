"""Two cables are swapped for longer ones while their device is off, and the crew accepts one by the alarm's command."""

from live import eventually, rig_module, running, sleep
from product import CLUB

pytestmark = rig_module("round-trips")


def test_one_command_accepts_a_longer_cable_and_the_device_locks_again():
    with running("up", CLUB) as plant:

        def says(state):
            lines = [line.split() for line in plant.ask("status").stdout.splitlines()]
            return ["field-array", state] in (line[:2] for line in lines)

        eventually(lambda: says("locked"))
        sleep(2)  # for the round trips to settle
        plant.fault("power-off", "node=field-array", "for=2s")
        plant.fault("delay", "node=field-array", "traffic=timing", "by=3us")
        eventually(lambda: says("holdover"))

        done = plant.ask("order", "accept-cable", "field-array", "--port", "1", "--wait", "300")
        assert done.returncode == 0, done.stdout + done.stderr
        eventually(lambda: says("locked"))
