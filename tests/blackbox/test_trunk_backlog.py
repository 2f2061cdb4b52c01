"""A switch that was held up sends its backlog at the trunk's speed, which is far more than a device's port takes."""

from deployment import deployed, servers_in
from namespaces import LEGS, open_hall
from pace import at_paces
from product import as_file
from test_trunks import stop
from test_wake_grid import records

SHOW = """
name = "A wide desk"
latency = "100ms"
grandmaster = [{ name = "gm" }]
controller = [{ name = "control" }]
device = [{ name = "box", kind = "stage-box" }, { name = "desk", kind = "console", outputs = 512 }]
stream = [{ name = "in-{1..60}", from = "box", channels = 8 }]
route = [{ stream = "in-*", to = "desk" }]
"""
MACHINES = """
machine = [
  { name = "a", host = "10.9.0.1", cores = 8, bandwidth = "10G", holds = ["desk"] },
  { name = "b", host = "10.9.0.2", cores = 8, bandwidth = "10G", holds = ["gm", "control", "box"] },
]
"""


@at_paces("deadlines")
def test_a_stall_of_both_of_a_senders_switches_for_half_the_latency_costs_no_sound(tmp_path, pace):
    with open_hall(tmp_path, pace, own_mounts=True) as hall:
        a, b = servers_in(hall, deployed(tmp_path, as_file(SHOW, tmp_path / "show.toml"), MACHINES, "--test-signal"))
        with pace.held():
            a.install()
            b.install()
            pace.sleep(4)
            pace.stop(0.05, *(b.switches[leg].process.pid for leg in LEGS))
            pace.sleep(0.5)
        stop(pace, [a])
    assert records(tmp_path, "desk", "played") and not records(tmp_path, "desk", "gap")
