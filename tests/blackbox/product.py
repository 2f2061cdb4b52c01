"""Drives the product from outside, as a user's script would: only the binary and the files that it leaves."""

import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
CORVANE = os.environ.get("CORVANE", str(REPOSITORY / "build" / "corvane"))

CLUB = REPOSITORY / "shows" / "club.toml"
CLUB_TEXT = CLUB.read_text().replace('"audio/', f'"{CLUB.parent}/audio/')  # for a copy in another folder
TEN_SITES = REPOSITORY / "shows" / "ten-sites.toml"
HEADLINER = REPOSITORY / "scenarios" / "headliner.toml"
QUIET = REPOSITORY / "scenarios" / "quiet.toml"
BAD_NIGHT = REPOSITORY / "scenarios" / "bad-night.toml"

# Every promise that a run without route changes can show.
PLANT_PROMISES = ("play", "gaps", "time", "align", "election", "slew", "status", "rejoin")


def corvane(*arguments, timeout=3600, prefix=()):
    """Runs the binary to its end, whatever its exit code."""
    return subprocess.run([*prefix, CORVANE, *map(str, arguments)], capture_output=True, text=True, timeout=timeout)


def as_file(text_or_path, file):
    """A Path is taken as it is. A string is the content, and is written to `file`."""
    if isinstance(text_or_path, Path):
        return text_or_path
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text(text_or_path)
    return file


def key_file(folder):
    """The show's keys, made on first use."""
    file = folder / "show.key"
    assert file.exists() or corvane("key", "new", file).returncode == 0
    return file


@dataclass
class Run:
    out: Path
    code: int
    stdout: str
    stderr: str

    @property
    def report(self):
        return json.loads((self.out / "report.json").read_text())

    def assert_holds(self, *exercised):
        """No promise broke, and none of `exercised` went untested."""
        assert self.code == 0, self.stderr + self.stdout
        assert all(self.report["promises"][name] != "untested" for name in exercised), self.stdout
        assert "broken" not in self.report["promises"].values(), self.stdout


def rehearse(folder, show, scenario, *options, timeout=3600, prefix=()):
    """`show` and `scenario` are Paths or TOML text. The run's files go to `folder`/out."""
    out = folder / "out"
    files = as_file(show, folder / "show.toml"), as_file(scenario, folder / "scenario.toml")
    done = corvane("rehearse", *files, "--out", out, *options, timeout=timeout, prefix=prefix)
    return Run(out, done.returncode, done.stdout, done.stderr)
