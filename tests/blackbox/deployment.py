"""Runs what `corvane deploy` writes, on machines that are namespaces, joined by a network with no multicast."""

import json
import re
import subprocess

from namespaces import LEGS, Machine
from pace import CONTENT
from product import CORVANE, as_file

SHOW = """
name = "Four machines"
latency = "2s"
switch = [{ name = "core", ptp = "unaware" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control-{1..2}", switch = "core" }]
device = [{ name = "box", kind = "stage-box", switch = "core" }, { name = "amp-{1..2}", kind = "amplifier", switch = "core", outputs = 2 }]
stream = [{ name = "music", from = "box", wav = "music.wav" }]
route = [{ stream = "music", to = "amp-1" }]
"""
MACHINES = """
machine = [
  { name = "a", host = "10.9.0.1", cores = 2, holds = ["control-1"] },
  { name = "b", host = "10.9.0.2", cores = 2, holds = ["control-2"] },
  { name = "c", host = "10.9.0.3", cores = 2, holds = ["box", "gm", "amp-1"] },
  { name = "d", host = "10.9.0.4", cores = 2, holds = ["amp-2"] },
]
"""


def deploy(folder, show, machines, *options):
    command = (CORVANE, "deploy", show, "--machines", as_file(machines, folder / "machines.toml"), "--out", folder / "out", *options)
    return subprocess.run(command, capture_output=True, text=True)


def deployed(folder, show, machines, *options):
    done = deploy(folder, show, machines, *options)
    assert done.returncode == 0, done.stderr
    return json.loads((folder / "out" / "deployment.json").read_text())


class Server(Machine):
    """Starts what the machine's units would, with its own /etc/corvane."""

    def __init__(self, hall, entry):
        super().__init__(hall, entry["name"], (*hall.enter, "unshare", "--net", "--mount"))
        hall.ip(f"link add name to-{self.name} master lan up type veth peer name eth0 netns {self.id}",
                f"link set dev to-{self.name} type bridge_slave mcast_flood off")
        self.ip(f"address add {entry['host']}/24 dev eth0", "link set dev eth0 up")
        self.host = entry["host"]
        self.nodes, self.etc, self.services = entry["nodes"], hall.folder / "etc", []
        self.switches, self.environment = {}, ()
        self.etc.mkdir(exist_ok=True)
        for folder in self.etc, "/run":
            self.must("mount", "-t", "tmpfs", "tmpfs", folder)

    def install(self, listens=True):
        """Copies its folder over what it has, and starts everything."""
        own = self.hall.folder / "out" / self.name / "etc" / "corvane"
        self.must("cp", "-aT", own, self.etc)
        for leg in LEGS:
            self.start_switch(leg)

        # As under systemd, all that the script starts ends with it.
        self.services = [self.serve(f"etcd-{self.name}", "unshare", "--pid", "--kill-child", self.etc / "etcd")] if (own / "etcd").exists() else []
        for node in self.nodes:
            listen = ("--listen", self.hall.folder / "heard") * (listens and node["name"].startswith("amp"))
            unit = (own.parent / f"systemd/system/corvane-{node['role']}@.service.d/20-node.conf")
            checks = unit.exists() and "CORVANE_TEST_SIGNAL=1" in unit.read_text()
            command = (CORVANE, node["role"], "--config", f"nodes/{node['name']}.toml", *listen, *("--show", "show.toml") * checks)
            self.services.append(self.serve(node["name"], *("CORVANE_TEST_SIGNAL=1",) * checks, *command))
        return self

    def serve(self, name, *command):
        (self.hall.folder / name).mkdir(mode=0o700, exist_ok=True)
        return self.start("env", "-C", self.etc, f"STATE_DIRECTORY={self.hall.folder / name}", *self.environment, *command)

    def start_switch(self, leg):
        """Or restarts it."""
        if leg in self.switches:
            self.switches[leg].process.kill()
            self.switches[leg].wait()
        unit = self.hall.folder / "out" / self.name / "etc/systemd/system/corvane-switch@.service.d/20-switch.conf"
        command = re.search(r"ExecStart=corvane (.*)", unit.read_text())[1].replace("%d/%j", "switches/%i").replace("/etc/corvane/", "")
        self.switches[leg] = self.serve(f"{self.name}.{leg}", CORVANE, *command.replace("%j", "switch").replace("%i", leg).split())

    def power_off(self):
        for service in (*self.services, *self.switches.values()):
            service.process.kill()
            service.wait()
        CONTENT.wait_for(lambda: not self.must("ss", "-Hltn"), 30)

    def move_to(self, host):
        self.host = host
        self.ip("address flush dev eth0", f"address add {host}/24 dev eth0")

    def must(self, *command):
        done = self.run(*command)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout


def servers_in(hall, index):
    hall.ip("link add name lan up type bridge")
    return [Server(hall, entry) for entry in index["machines"]]


def crew_command(folder, *words):
    """With what the deployment's folder gives the crew."""
    out = folder / "out"
    controllers = ",".join(json.loads((out / "deployment.json").read_text())["controllers"])
    trust = [f"CORVANE_CA={file}" for file in out.glob("authority.crt")]
    return "env", f"CORVANE_CONTROLLER={controllers}", f"CORVANE_TOKEN={(out / 'tokens').read_text().split()[2]}", *trust, CORVANE, *words


def status_of(machine, url, *options):
    """Zero if there is no answer in HTTP."""
    return int(machine.run("curl", "-q", "--noproxy", "*", "-so", "/dev/null", "-w", "%{http_code}", *options, url).stdout)


def etcd_ports_open_to(machine, *options):
    urls = (f"{scheme}://10.9.0.{n}:{port}" for scheme in ("http", "https") for n in (1, 2, 3) for port in (8478, 8479))
    return [url for url in urls if status_of(machine, f"{url}/version", "--http1.1", "-k", *options) == 200]


def certificate_in(folder):
    return "--cert", folder / "machine.crt", "--key", folder / "machine.key"


def await_members(*servers):
    certificate = certificate_in(servers[0].hall.folder / "out/a/etc/corvane")
    urls = [f"https://{each.host}:8479/health" for each in servers]
    CONTENT.wait_for(lambda: all(status_of(servers[0], url, "-km", 2, *certificate) == 200 for url in urls), 30, servers[-1].services[0].log.read_text)
    marks = {each.hall.folder / f"etcd-{each.name}/votes-over-tls": each.host for each in servers}
    CONTENT.wait_for(lambda: all(mark.exists() and mark.read_text().strip() == host for mark, host in marks.items()), 30)
