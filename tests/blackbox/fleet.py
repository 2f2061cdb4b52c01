"""Several "machines" on this host: each is the one command, with its own port, clock and folder."""

import contextlib
import json
import signal
import socket
import subprocess
import time

from live import LATENCY, Plant, eventually
from product import CLUB, CORVANE, Run, as_file, corvane


def free_ports(count):
    with contextlib.ExitStack() as stack:
        held = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(count)]
        for each in held:
            each.bind(("127.0.0.1", 0))
        return [each.getsockname()[1] for each in held]


class Fleet:
    """Three machines whose clocks are hours and 150 ppm apart, on paths that lose datagrams."""

    NAMES = ("ash", "beech", "cedar")

    def __init__(self, folder, scenario, *options, loss=0.01, show=CLUB):
        self.show = show
        self.folder, self.options, self.launchers, self.outs = folder, options, {}, []
        self.scenario = as_file(scenario, folder / "scenario.toml")
        self.ports = free_ports(3)
        self.file = as_file(
            f"""
            mtu = 1500
            [[machine]]
            name = {list(self.NAMES)}
            host = "127.0.0.1"
            port = {self.ports}
            cores = 2
            clock_offset = ["0s", "3h", "-1234567us"]
            clock_error_ppm = [0, 80, -70]
            loss = {loss}
            """,
            folder / "machines.toml",
        )
        self.faults = as_file("", folder / "faults.toml")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for launcher in self.launchers.values():
            launcher.kill()
            launcher.communicate()

    def holder_of(self, node):
        plan = json.loads(corvane("plan", self.show, "--machines", self.file, "--json").stdout)
        return next(machine["name"] for machine in plan["machines"] if node in machine["nodes"])

    def start(self, *names, options=()):
        for name in names or self.NAMES:
            self.outs.append(self.folder / f"{name}-{len(self.outs)}")
            command = [CORVANE, "rehearse", self.show, self.scenario, "--machines", self.file, "--machine", name]
            command += ["--out", self.outs[-1], "--disks", self.folder / name, *LATENCY, *self.options, *options]
            self.launchers[name] = subprocess.Popen(
                list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True
            )

    def plant(self, name):
        return Plant(self.launchers[name])

    def wait_until(self, seconds):
        """Of rig time."""
        log = self.outs[0] / "evidence" / "machine.json"
        eventually(log.exists)
        time.sleep(max(0, json.loads(log.read_text())["began_unix"] / 1e9 + seconds - time.time()))

    def record(self, do, name, length=None):
        now = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(at := time.time())) + f".{int(at % 1 * 1000):03}Z"
        with self.faults.open("a") as file:
            file.write(f'[[event]]\nat = {now}\ndo = "{do}"\nmachine = "{name}"\n')
            file.write(f'for = "{length}s"\n' if length else "")

    def cut_power(self, name):
        self.record("power-off", name)
        self.launchers[name].send_signal(signal.SIGKILL)
        self.launchers.pop(name).communicate()

    def finish(self):
        for launcher in self.launchers.values():
            output, _ = launcher.communicate(timeout=120)
            assert launcher.returncode == 0, output

    def check(self, *options, outs=None):
        outs = outs or self.outs
        done = corvane("check", *outs, *options)
        return Run(outs[0], done.returncode, done.stdout, done.stderr)
