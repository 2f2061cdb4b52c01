"""A scene is recalled just as the leading controller loses its power."""

from product import rehearse

AMPLIFIERS = 120
SHOW = """name = "Failover"
latency = "4ms"
switch = [{ name = "core" }]
grandmaster = [{ name = ["gm-1", "gm-2"], switch = "core" }]
controller = [{ name = ["control", "standby"], switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" },
          { name = "amp-{1..%d}", kind = "amplifier", switch = "core", outputs = 4 }]
stream = [{ name = ["mix", "click", "talk"], from = "desk", channels = 1 }]
route = [{ stream = "mix", to = "amp-*" }]
""" % AMPLIFIERS
NIGHT = """duration = "8s"
event = [{ at = "3s", do = "save-scene", scene = "next", changes = 1.0 },
         { at = "4s", do = "recall-scene", scene = "next" }%s]"""


def records(run, node, word):
    lines = (run.out / "evidence" / "nodes" / f"{node}.txt").read_text().splitlines()
    return [fields for fields in map(str.split, lines) if fields[1] == word]


def test_a_scene_switches_on_one_sample_whenever_the_leader_dies(tmp_path):
    def night(name, more):
        (tmp_path / name).mkdir()
        return rehearse(tmp_path / name, SHOW, NIGHT % more, "--sim")

    leader = "control" if records(night("quiet", ""), "control", "request") else "standby"
    for microseconds in range(4100, 4500, 100):
        run = night(str(microseconds), f', {{ at = "{4_000_000 + microseconds}us", do = "power-off", node = "{leader}" }}')
        samples = {fields[3] for amp in range(1, AMPLIFIERS + 1) for fields in records(run, f"amp-{amp}", "stopped")}
        assert len(samples) == 1, f"with the leader dead after {microseconds} us"
