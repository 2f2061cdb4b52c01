"""An apply reaches running switches, or says that they must restart."""

import contextlib
import re

import pytest
from deployment import crew_command, deployed, servers_in
from memory_machine import Machine
from namespaces import LEGS, open_hall
from pace import CONTENT, at_paces
from product import as_file
from sound import await_sound, write_noise
from test_deploy_upgrade import await_success

SHOW = """
name = "Gig"
latency = "100ms"
switch = [{ name = "core", ptp = "KIND" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "box", kind = "stage-box", switch = "core" }, { name = "amp", kind = "amplifier", switch = "core", outputs = 2 }]
stream = [{ name = "music", from = "box", wav = "music.wav" }]
route = [{ stream = "music", to = "amp" }]
"""


@at_paces("content")
@pytest.mark.parametrize("kind", ["boundary", "transparent"])
def test_a_new_node_is_said_to_need_a_restart_and_a_renamed_rack_keeps_its_ports_through_it(tmp_path, pace, kind):
    with contextlib.ExitStack() as cleanup:
        machine = Machine(tmp_path, pace, cleanup, SHOW.replace("KIND", kind), ["gm", "box", "amp", "core-red", "core-blue"])
        switches = {leg: machine.start_switch(leg) for leg in LEGS}
        machine.start_node("grandmaster", "gm")
        machine.start_node("controller", "control", "--store", tmp_path / "store.db", "--api", machine.api, key="show")
        machine.start_node("device", "box", "--disk", tmp_path / "box.disk")
        amp = machine.start_node("device", "amp", "--disk", tmp_path / "amp.disk")
        amp.await_line("plays music")

        def ask(*words):
            return machine.ask(*words, "--controller", machine.api)

        def apply(text):
            as_file(text, machine.show)
            pace.wait_for(lambda: ask("show", "apply", machine.show).returncode == 0, 60)

        renamed = machine.show.read_text().replace('name = "amp"', 'name = "left", was = "amp"').replace('to = "amp"', 'to = "left"')
        renamed = renamed.replace('"core"', '"hub"').replace('{ name = "hub"', '{ name = "hub", was = "core"')
        apply(renamed.replace("device = [", 'wall = [{ name = "guest", switch = "hub" }]\ndevice = ['))
        pace.wait_for(lambda: "hub-red has no port for guest" in ask("status").stdout, 30, lambda: ask("status"))
        pace.wait_for(lambda: "restart red's switches with this show" in ask("label", "left:1", "low").stdout, 30)

        for leg in LEGS:
            switches[leg].interrupt()
            machine.start_switch(leg).await_line(f"left.{leg} is up")
        pace.wait_for(lambda: "restart" not in (said := ask("status").stdout) and "routes" in said, 30, lambda: ask("status"))


@at_paces("content")
def test_a_switch_with_no_key_follows_an_apply_too(tmp_path, pace):
    with contextlib.ExitStack() as cleanup:
        machine = Machine(tmp_path, pace, cleanup, SHOW.replace("KIND", "boundary"), ["gm"])
        jacks = tmp_path / "jacks"
        red = machine.start("switch", "--network", "red", "--sockets", jacks, "--insecure")
        for role, name, *options in (("grandmaster", "gm"), ("controller", "control", "--store", tmp_path / "store.db", "--api", machine.api),
                                     *(("device", name, "--disk", tmp_path / f"{name}.disk") for name in ("box", "amp"))):
            machine.start(role, name, "--red", jacks / f"{name}.red", "--blue", jacks / f"{name}.blue", "--insecure", *options)
        shorter = as_file(re.sub(r'latency = ".*"', 'latency = "8ms"', machine.show.read_text()), tmp_path / "shorter.toml")

        def has_followed():
            machine.ask("show", "apply", shorter, "--controller", machine.api)
            return "the tick is now 200 µs" in red.log.read_text()

        pace.wait_for(has_followed, 60, red.log.read_text)


@at_paces("content")
@pytest.mark.parametrize("kind, tick", [("boundary", 2000), ("transparent", 500)])
def test_a_transparent_switch_takes_no_tick_that_would_hold_ptp_for_longer_than_it_can_vouch(tmp_path, pace, kind, tick):
    with contextlib.ExitStack() as cleanup:
        machine = Machine(tmp_path, pace, cleanup, SHOW.replace("KIND", kind), ["core-red"])
        red = machine.start("switch", "core-red", "--sockets", tmp_path / "jacks", "--key", tmp_path, "--tick-us", 2000)
        red.await_line(f"running, with a tick of {tick} µs")


@at_paces("content")
def test_a_switch_gives_up_the_later_version_that_its_disk_has_of_an_earlier_run(tmp_path, pace):
    with contextlib.ExitStack() as cleanup:
        machine = Machine(tmp_path, pace, cleanup, SHOW.replace("KIND", "boundary"), ["gm", "box", "amp", "core-red"])

        def start(run):
            red = machine.start("switch", "core-red", "--sockets", tmp_path / "jacks", "--key", tmp_path, "--disks", tmp_path)
            control = machine.start_node("controller", "control", "--store", tmp_path / f"{run}.db", "--api", machine.api, key="show")
            devices = [machine.start_node("device", name, "--disk", tmp_path / f"{name}-{run}.disk") for name in ("box", "amp")]
            return red, control, machine.start_node("grandmaster", "gm"), *devices

        first = start("first")
        shorter = as_file(re.sub(r'latency = ".*"', 'latency = "8ms"', machine.show.read_text()), tmp_path / "shorter.toml")

        def is_saved():
            done = machine.ask("show", "apply", shorter, "--controller", machine.api)
            return done.returncode == 0 and "the tick is now 200 µs" in first[0].log.read_text()

        pace.wait_for(is_saved, 60, first[0].log.read_text)
        for program in first:
            program.interrupt()
        red, *_ = start("second")
        red.await_line("200 µs")
        pace.wait_for(lambda: "the tick is now 500 µs" in red.log.read_text(), 60, red.log.read_text)


DEPLOYED = """
name = "Three machines"
latency = "2s"
grandmaster = [{ name = "gm-a" }]
controller = [{ name = "control-b" }]
device = [{ name = "box-a", kind = "stage-box" }, { name = "amp-c", kind = "amplifier", outputs = 8 }]
stream = [{ name = "s", count = 4, from = "box-a", wav = "music.wav" }]
route = [{ stream = "s-1", to = "amp-c" }]
"""
MACHINES = """
machine = [
  { name = "a", host = "10.9.0.1", cores = 2, holds = ["*-a"] },
  { name = "b", host = "10.9.0.2", cores = 2, holds = ["*-b"] },
  { name = "c", host = "10.9.0.3", cores = 2, holds = ["*-c"], bandwidth = "22M" },
]
"""


def test_a_deployed_plant_refuses_what_its_trunks_cannot_carry_and_names_a_node_that_has_no_port(tmp_path):
    write_noise(tmp_path / "music.wav")
    show = as_file(DEPLOYED, tmp_path / "show.toml")
    with open_hall(tmp_path, own_mounts=True) as hall:
        a, *_ = (server.install() for server in servers_in(hall, deployed(tmp_path, show, MACHINES)))
        await_sound(CONTENT, tmp_path / "heard/amp-c.wav", 0.2)

        def said(*words):
            done = a.run(*crew_command(tmp_path, *words))
            return done.stdout + done.stderr

        # The alarm shows that every switch has been heard.
        as_file(DEPLOYED.replace("device = [", 'device = [{ name = "new", kind = "amplifier" }, '), show)
        CONTENT.wait_for(lambda: re.search("acknowledged|pending", said("show", "apply", show)), 30)
        CONTENT.wait_for(lambda: "switch has a port for new" in said("status"), 30, lambda: said("status"))

        await_success(a, "route", "add", "s-2", "amp-c:3")
        CONTENT.wait_for(lambda: "the trunks of c would carry" in said("route", "add", "s-3", "amp-c:5"), 30)
        await_success(a, "route", "remove", "amp-c:3")
        await_success(a, "route", "add", "s-3", "amp-c:5")

        # Packets of 24 samples would fit at the longer latency.
        for samples, latency in (6, "2s"), (24, "4ms"):
            heavier = show.read_text().replace("count = 4", f"count = 4, packet_samples = {samples}").replace("2s", latency)
            heavier = as_file(heavier, tmp_path / "heavier.toml")
            CONTENT.wait_for(lambda: "the trunks of c would carry" in said("show", "apply", heavier), 30, lambda: said("show", "apply", heavier))


def test_a_machine_that_is_off_lifts_no_limit_of_anothers_trunks(tmp_path):
    write_noise(tmp_path / "music.wav")
    show = as_file(DEPLOYED.replace("device = [", 'device = [{ name = "spare-d", kind = "amplifier" }, '), tmp_path / "show.toml")
    machines = MACHINES.replace("\n]", '\n  { name = "d", host = "10.9.0.4", cores = 2, holds = ["*-d"] },\n]')
    with open_hall(tmp_path, own_mounts=True) as hall:
        a, *_ = [server.install() for server in servers_in(hall, deployed(tmp_path, show, machines))[:3]]
        await_sound(CONTENT, tmp_path / "heard/amp-c.wav", 0.2)
        await_success(a, "route", "add", "s-2", "amp-c:3")

        # A patch that comes before the switches' first reports is let through.
        def is_refused():
            done = a.run(*crew_command(tmp_path, "route", "add", "s-3", "amp-c:5"))
            if done.returncode in (0, 3):
                await_success(a, "route", "remove", "amp-c:5")
            return "the trunks of c would carry" in done.stdout + done.stderr

        CONTENT.wait_for(is_refused, 60)
