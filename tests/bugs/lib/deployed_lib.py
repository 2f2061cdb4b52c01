"""A deployed plant with two controllers and etcd, for the cases about changing its machines."""

from trunks_lib import wait_for

SHOW = """name = "Tour"
latency = "500ms"
grandmaster = [{ name = "gm-a" }]
controller = [{ name = "control-{a,b}" }]
device = [{ name = "box-a", kind = "stage-box" }, { name = "amp-a", kind = "amplifier" }]
stream = [{ name = "mix", from = "box-a", wav = "music.wav" }]
route = [{ stream = "mix", to = "amp-a" }]
"""


def listing(names, host=2):
    holds = {name: f', holds = ["*-{name}"]' for name in "ab"}
    lines = [f'{{ name = "{it}", host = "10.9.{ord(it) - 96}.{host}", cores = 2{holds.get(it, "")} }},\n' for it in names]
    return "machine = [\n" + "".join(lines) + "]\n"


def can_patch(plant, gain, seconds, what=None):
    def works():
        for machine in plant.machines.values():  # as systemd would: a controller ends if etcd is not up yet
            for name in [name for name, it in machine.running.items() if it.poll() is not None]:
                machine.start(name)
        return plant.crew("output", "gain", "amp-a", gain, "--wait", "3").returncode == 0

    return wait_for(works, seconds, what)
