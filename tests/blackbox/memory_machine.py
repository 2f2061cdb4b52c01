"""A machine that runs the rack's own program, as nodes and as switches, on memory ports."""

import subprocess
from pathlib import Path

from etcd_cluster import held_port
from namespaces import LEGS, Program
from pace import TETHER
from product import CORVANE, as_file
from sound import write_noise

RACK = Path(CORVANE).parent / "rack" / "corvane"


class Machine:
    def __init__(self, folder, pace, cleanup, show, boxes):
        self.folder, self.pace, self.cleanup, self.programs = folder, pace, cleanup, 0
        self.show = as_file(pace.show(show), folder / "show.toml")
        self.noise = write_noise(folder / "music.wav")
        self.api = f"127.0.0.1:{cleanup.enter_context(held_port()).getsockname()[1]}"
        self.run("key", "new", folder / "show.key")
        self.run("key", "box", folder / "show.key", *boxes, "--out", folder)

    def command(self, arguments):
        return [*self.pace.prefix, "env", "-u", "CORVANE_INSECURE", *TETHER, RACK, *map(str, arguments)]

    def ask(self, *arguments):
        return subprocess.run(self.command(arguments), capture_output=True, text=True, timeout=self.pace.timeout(60))

    def run(self, *arguments):
        done = self.ask(*arguments)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def start(self, *arguments):
        self.programs += 1
        program = Program(self.command([*arguments, "--show", self.show]), self.folder / f"{self.programs}.log", self.pace)
        self.cleanup.callback(lambda: (program.process.kill(), program.process.wait()))
        return program

    def start_switch(self, leg):
        return self.start("switch", "--network", leg, "--sockets", self.folder / "jacks", "--key", self.folder)

    def start_node(self, role, name, *options, key=None):
        jacks = [part for leg in LEGS for part in (f"--{leg}", self.folder / "jacks" / f"{name}.{leg}")]
        return self.start(role, name, *jacks, "--key", self.folder / f"{key or name}.key", *options)
