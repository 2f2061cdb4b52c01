"""Several "machines" on this host: each is the one command, with its own port, clock and folder."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from live import INTERRUPTED, Plant
from pace import TETHER, awake_children
from product import CLUB, CORVANE, Run, as_file, corvane


def own_loopback_address():
    """No other test has it, so its ports are free, and stay free while a machine is dead."""
    return "127." + ".".join(map(str, (os.getpid() + (1 << 23)).to_bytes(3, "big")))


class Fleet:
    """Three machines whose clocks are hours and 150 ppm apart, on paths that lose datagrams."""

    NAMES = ("ash", "beech", "cedar")

    def __init__(self, folder, pace, scenario, *options, loss=0.01, show=CLUB, holds=(), errors_ppm=(0, 80, -70)):
        self.show, self.pace = show, pace
        self.folder, self.options, self.launchers, self.outs = folder, options, {}, []
        self.scenario = as_file(scenario, folder / "scenario.toml")
        self.host, self.ports = own_loopback_address(), [7400, 7401, 7402]
        machines = [
            f"""
            [[machine]]
            name = "{name}"
            host = "{self.host}"
            port = {port}
            cores = 2
            clock_offset = "{offset}"
            clock_error_ppm = {ppm}
            loss = {loss}
            {f"holds = {holds[name]}" if name in holds else ""}
            """
            for name, port, offset, ppm in zip(self.NAMES, self.ports, ("0s", "3h", "-1234567us"), errors_ppm)
        ]
        self.file = as_file("mtu = 1500\n" + "".join(machines), folder / "machines.toml")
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

    def start(self, *names, options=(), under=()):
        for name in names or self.NAMES:
            self.outs.append(self.folder / f"{name}-{len(self.outs)}")
            command = [*self.pace.prefix, *TETHER, *under, CORVANE, "rehearse", self.show, self.scenario]
            command += ["--machines", self.file, "--machine", name, "--out", self.outs[-1], "--disks", self.folder / name]
            command += ["--latency-ms", self.pace.latency_ms, *self.options, *options]
            self.launchers[name] = subprocess.Popen(
                list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True
            )

    def plant(self, name):
        return Plant(self.launchers[name])

    def processes(self, name, role):
        """Of that machine's nodes, by name. Unlike `status`, this works while the fake clock is held."""
        children = awake_children([self.launchers[name].pid])
        commands = {child: Path(f"/proc/{child}/cmdline").read_text().split("\0") for child in children}
        return {words[2]: child for child, words in commands.items() if words[1:2] == [role]}

    def wait_until(self, seconds):
        """Of rig time."""
        log = self.outs[0] / "evidence" / "machine.json"
        self.pace.wait_for(log.exists, 20)
        self.pace.sleep(json.loads(log.read_text())["began_unix"] / 1e9 + seconds - self.pace.time())

    def record(self, do, name, length=None):
        now = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(at := self.pace.time())) + f".{int(at % 1 * 1000):03}Z"
        with self.faults.open("a") as file:
            file.write(f'[[event]]\nat = {now}\ndo = "{do}"\nmachine = "{name}"\n')
            file.write(f'for = "{length}s"\n' if length else "")

    def cut_power(self, name):
        with self.pace.held():
            self.record("power-off", name)
            self.launchers[name].send_signal(signal.SIGKILL)
            self.launchers.pop(name).communicate()

    def pause(self, name, seconds):
        with self.pace.held():
            self.record("pause", name, seconds)
            self.pace.stop(seconds, self.launchers[name].pid)

    def interrupt(self):
        with self.pace.held():
            for launcher in self.launchers.values():
                launcher.send_signal(signal.SIGINT)
        self.finish(INTERRUPTED)

    def finish(self, code=0):
        for launcher in self.launchers.values():
            output, _ = launcher.communicate(timeout=self.pace.timeout(120))
            assert launcher.returncode == code, output

    def check(self, *options, outs=None):
        outs = outs or self.outs
        done = corvane("check", *outs, *options)
        return Run(outs[0], done.returncode, done.stdout, done.stderr)
