"""A native plant on kernel bridges that its show does not describe."""

import json

from guests import API
from namespaces import Machine
from product import CORVANE, as_file
from stock_clocks import start_ptp4l

SHOW = """
name = "Venue"
latency = "100ms"
grandmaster = [{ name = "gm-main", priority1 = 10 }, { name = "gm-backup", priority1 = 20 }]
controller = [{ name = "control" }]
device = [{ name = "box", kind = "stage-box" }, { name = ["amp-1", "amp-2"], kind = "amplifier", outputs = 4 }]
stream = [{ name = "music", from = "box" }]
route = [{ stream = "music", to = "amp-*" }]
"""
ROLES = {"gm-main": "grandmaster", "gm-backup": "grandmaster", "control": "controller"}
ROLES |= dict.fromkeys(("box", "amp-1", "amp-2"), "device")


class Venue:
    def __init__(self, hall, text=SHOW, *options):
        self.hall, self.show = hall, as_file(hall.pace.show(text), hall.folder / "show.toml")
        self.machines = {name: hall.add_machine(name, number) for number, name in enumerate(ROLES, 1)}
        self.nodes, self.options = {}, options
        for name in ROLES:
            self.start(name)

    def start(self, name, with_file=True):
        state = self.hall.folder / name
        keeping = ("--store", state, "--api", API) if ROLES[name] == "controller" else ("--disk", state)
        file = ("--show", self.show) if with_file else ()
        node = (ROLES[name], name, "--red", "red", "--blue", "blue", *file, *keeping, *self.options)
        self.nodes[name] = self.machines[name].start(CORVANE, *node)

    def ask(self, *command):
        return self.machines["control"].run(CORVANE, *command, "--controller", API)

    def health(self):
        return json.loads(self.ask("status", "--json").stdout)

    def alarms(self):
        return {alarm["key"]: alarm for alarm in self.health().get("alarms", [])}

    def await_quiet(self):
        quiet = lambda: (now := self.health()).get("verdict") == "protected" and not now["alarms"]
        self.hall.pace.wait_for(quiet, 30, self.health)

    def assert_stays_quiet(self):
        self.await_quiet()
        log = self.hall.folder / "control.jsonl"
        logged = len(log.read_text())
        self.hall.pace.sleep(6)
        assert '"alarm"' not in log.read_text()[logged:]


def make_switch_a_clock(hall, leg, machines, profile="st2059-2", **settings):
    """Takes all PTP from these machines' ports of a bridge, and gives it to one ptp4l."""
    clock = Machine(hall, f"clock-{leg}", (*hall.enter, "unshare", "--net"))
    # A copy is passed on, since the frame itself would get its sender a second stamp.
    divert = "filter add dev {} ingress protocol ip u32 match ip dst 224.0.1.129/32 action mirred egress mirror dev {} drop"
    ports = [f"port{number}" for number in range(len(machines))]
    for number, (port, name) in enumerate(zip(ports, machines), 1):
        cable, tap = f"{name}-{leg}", f"{port}-{leg}"
        hall.ip(f"link add name {tap} type veth peer name {port} netns {clock.id}", f"link set dev {tap} up")
        clock.ip(f"address add 10.9.0.{number}/32 dev {port}", f"link set dev {port} up")
        hall.tc(f"qdisc add dev {cable} ingress", f"qdisc add dev {tap} ingress", divert.format(cable, tap), divert.format(tap, cable))
    return start_ptp4l(clock, profile, ports, **settings)
