"""On trunks and at a long latency, a machine's devices wake together and send in bursts. That must cost no sound."""

import gzip

from deployment import crew_command, deployed, servers_in
from namespaces import LEGS, open_hall
from pace import at_paces
from product import as_file
from sound import assert_unbroken, read_so_far, write_noise
from test_deploy_upgrade import await_success
from test_trunks import await_all, stop

SHOW = """
name = "Two machines"
latency = "100ms"
grandmaster = [{ name = "gm" }]
controller = [{ name = "control" }]
device = [{ name = "box", kind = "stage-box" }, { name = "amp-a", kind = "amplifier", outputs = 2 }, { name = "desk", kind = "console", outputs = 512 }]
stream = [{ name = "music", from = "box", wav = "music.wav" }]
route = [{ stream = "music", to = "amp-a" }]
"""
MACHINES = """
machine = [
  { name = "a", host = "10.9.0.1", cores = 8, holds = ["gm", "control"] },
  { name = "b", host = "10.9.0.2", cores = 8, holds = ["box", "amp-a", "desk"] },
]
"""


def start(hall, show, machines=MACHINES):
    servers = servers_in(hall, deployed(hall.folder, as_file(show, hall.folder / "show.toml"), machines, "--test-signal"))
    with hall.pace.held():
        for server in servers:
            server.install()
    await_all(hall.pace, hall.folder, [("a", "a")], 10)
    return servers


def records(folder, node, wanted):
    lines = (line.split() for file in (folder / node).glob("*.evidence/*.txt.gz") for line in gzip.decompress(file.read_bytes()).decode().splitlines())
    return [fields for _, word, *fields in lines if word == wanted]


@at_paces("deadlines")
def test_a_burst_that_is_larger_than_a_ports_usual_buffer_arrives_whole(tmp_path, pace):
    noise = write_noise(tmp_path / "music.wav")
    show = SHOW.replace("stream = [{", 'stream = [{ name = "in-{1..60}", from = "box", channels = 8 }, {')
    with open_hall(tmp_path, pace, own_mounts=True) as hall:
        servers = start(hall, show.replace("route = [{", 'route = [{ stream = "in-*", to = "desk" }, {'))
        pace.sleep(3)
        stop(pace, servers[::-1])
    assert not any("buffer full" in text or "went round" in text for text in (servers[1].switches[leg].log.read_text() for leg in LEGS))
    assert_unbroken(read_so_far(tmp_path / "heard/amp-a.wav")[:-9600], noise, 2.5)
    assert not records(tmp_path, "desk", "gap")


@at_paces("deadlines")
def test_packets_wait_only_while_every_receiver_has_the_long_latency(tmp_path, pace):
    write_noise(tmp_path / "music.wav")
    with open_hall(tmp_path, pace, own_mounts=True) as hall:
        servers = start(hall, SHOW)
        for show in SHOW.replace("outputs = 2", 'outputs = 2, latency = "5ms"'), SHOW, SHOW.replace("100ms", "5ms"), SHOW:
            pace.sleep(3)
            await_success(servers[0], "show", "apply", as_file(show, tmp_path / "show.toml"))
        pace.sleep(3)
        stop(pace, servers[::-1])
    assert len(records(tmp_path, "amp-a", "latency")) == 4
    assert not records(tmp_path, "amp-a", "gap")
    assert 14e6 < max(int(ready) for ready, _ in records(tmp_path, "amp-a", "ready")) < 20e6, "a sender's wait and a receiver's"


@at_paces("deadlines")
def test_a_patch_is_acknowledged_though_reds_bursts_take_a_longer_path_than_blues(tmp_path, pace):
    write_noise(tmp_path / "music.wav")
    machines = MACHINES.replace(', "amp-a", "desk"] },', '] },\n  { name = "c", host = "10.9.0.3", cores = 8, holds = ["amp-a", "desk"] },')
    with open_hall(tmp_path, pace, own_mounts=True) as hall:
        servers = start(hall, SHOW, machines)
        pace.sleep(3)
        for output in 1, 3, 5:
            done = servers[0].run(*crew_command(tmp_path, "route", "add", "music", f"desk:{output}", "--wait", 1))
            assert done.returncode == 0 and done.stdout.startswith("acknowledged"), done.stdout + done.stderr
