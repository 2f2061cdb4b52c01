"""Each bug that is still open has a case here that shows it, and a line in docs/reference/known-issues.md.

A case is `NAME/run PROJECT`. Its first comment says what happens and what should. It exits 1 if the bug shows, 0 if the right
behaviour was seen, and 2 if it could not be set up. When a bug is mended, its test goes with its layer's tests, and its case is deleted.

A case that uses `lib/` plays installed nodes on the wall clock, so `make realtime` runs it. With `--control` it leaves its trigger out, and passes.
"""

import contextlib
import hashlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parents[1]
BUILD = Path(os.environ.get("CORVANE", REPOSITORY / "build" / "corvane")).resolve().parent
CASES = sorted(path.parent.name for path in HERE.glob("*/run"))

NIGHTS = HERE / "rare-nights-lose-sound-or-lock"
SEEDS = [words for line in (NIGHTS / "seeds.txt").read_text().splitlines() if (words := line.partition("#")[0].split())]

# Only a hang takes so long, however busy the host is.
LONGEST_S = 1200


def usual_environment():
    environment = {name: value for name, value in os.environ.items() if name != "CORVANE_VOTERS"}
    return environment | {"PYTHONDONTWRITEBYTECODE": "1", "PATH": f"{Path(sys.executable).parent}:{environment['PATH']}"}


def digest_of_night(folder):
    text = "".join((folder / name).read_text() for name in ("show.toml", "scenario.toml"))
    return hashlib.sha256(text.replace(str(folder), "").encode()).hexdigest()[:8]


def run_case(case, folder):
    """Its exit code, or None if it took too long, and its last line."""
    project = folder / "project"
    project.mkdir()
    (project / "build").symlink_to(BUILD)
    for name in "shows", "scenarios", "tests", "docs", "include", "README.md":
        (project / name).symlink_to(REPOSITORY / name)
    with (folder / "said").open("w") as said:
        command = ["nice", HERE / case / "run", project]
        child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=said, stderr=said, env=usual_environment(), start_new_session=True)
    try:
        code = child.wait(LONGEST_S)
    except subprocess.TimeoutExpired:
        code = None
    with contextlib.suppress(ProcessLookupError):
        os.killpg(child.pid, signal.SIGKILL)
    child.wait()
    return code, "".join((folder / "said").read_text(errors="replace").splitlines()[-1:])


class StillOpen(Exception):
    """The only failure that is expected. A case that gives no verdict fails in the ordinary way."""


is_open = pytest.mark.xfail(reason="an open bug", strict=True, raises=StillOpen)


def marks_of(case):
    return [pytest.mark.realtime] if '"lib"' in (HERE / case / "run").read_text() else []


@is_open
@pytest.mark.parametrize("case", [pytest.param(case, marks=marks_of(case)) for case in CASES])
def test_the_bug_is_mended(case, tmp_path):
    code, said = run_case(case, tmp_path)
    assert code in (0, 1), f"{case} gave no verdict: {said}"
    if code == 1:
        raise StillOpen(said)


@is_open
@pytest.mark.parametrize("seed", sorted(path.parent.name for path in NIGHTS.glob("*/show.toml")))
def test_the_saved_night_holds(seed, tmp_path):
    files = (NIGHTS / seed / "show.toml", NIGHTS / seed / "scenario.toml")
    done = subprocess.run([BUILD / "corvane", "rehearse", *files, "--sim", "--seed", seed, "--out", tmp_path / "out"],
                          env=usual_environment(), capture_output=True, text=True, check=False)
    assert done.returncode in (0, 1), done.stderr
    if done.returncode == 1:
        raise StillOpen(done.stdout)


@is_open
@pytest.mark.parametrize("line", SEEDS, ids=[line[0] for line in SEEDS])
def test_the_swarms_night_holds(line, tmp_path):
    seed, drawn, harm, broken, *options = line
    done = subprocess.run([BUILD / "swarm", *options, "--replay", seed, "--out", tmp_path],
                          env=usual_environment(), capture_output=True, text=True, check=False)
    assert done.returncode in (0, 1), done.stderr
    assert digest_of_night(tmp_path / f"swarm-{seed}") == drawn, "this seed now draws another night, so it no longer shows its bug"
    if done.returncode == 1:
        complaint = done.stdout.splitlines()[-2]
        assert complaint.startswith(f"{harm} {broken}"), complaint
        raise StillOpen(complaint)


def test_the_known_issues_name_every_open_bug_and_no_other():
    known_issues = (REPOSITORY / "docs" / "reference" / "known-issues.md").read_text()
    last_cells = re.findall(r"^\|.*\|(.*)\|$", known_issues, re.M)
    scripts = "".join(path.read_text() for path in (REPOSITORY / "tests" / "blackbox").glob("test_*.py"))
    tests = re.findall(r'^@(?:is_open|pytest.mark.xfail.*StillOpen).*\n(?:@.*\n)*def (\w+)', scripts, re.M)
    assert set(re.findall(r"`(.*?)`", "".join(last_cells))) == {*CASES, NIGHTS.name, *tests}


def test_a_case_runs_every_disabled_test():
    """A case's filter must have a part of the test's name."""
    scripts = "".join((HERE / case / "run").read_text() for case in CASES)
    parts = re.findall(r"\w{12,}", " ".join(re.findall(r"--gtest_filter=(\S+)", scripts)))
    sources = "".join(path.read_text() for path in HERE.parent.rglob("*.cpp"))
    assert [name for name in re.findall(r"DISABLED_\w+", sources) if not any(part in name for part in parts)] == []
