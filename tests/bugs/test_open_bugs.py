"""Each bug that is still open has a case here that shows it, and a line in docs/known-issues.md.

A case is `NAME/run PROJECT`. Its first comment says what happens and what should. It exits 1 if the bug shows, 0 if the right
behaviour was seen, and 2 if it could not be set up. When a bug is mended, its test goes with its layer's tests, and its case is deleted.
"""

import contextlib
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

LONGEST_S = 150


def run_case(case, folder):
    """Its exit code, or None if it took too long, and its last line."""
    project = folder / "project"
    project.mkdir()
    (project / "build").symlink_to(BUILD)
    for name in "shows", "scenarios", "tests":
        (project / name).symlink_to(REPOSITORY / name)
    environment = {name: value for name, value in os.environ.items() if name != "CORVANE_VOTERS"}
    environment |= {"PYTHONDONTWRITEBYTECODE": "1", "PATH": f"{Path(sys.executable).parent}:{environment['PATH']}"}
    with (folder / "said").open("w") as said:
        command = ["nice", HERE / case / "run", project]
        child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=said, stderr=said, env=environment, start_new_session=True)
    try:
        code = child.wait(LONGEST_S)
    except subprocess.TimeoutExpired:
        code = None
    with contextlib.suppress(ProcessLookupError):
        os.killpg(child.pid, signal.SIGKILL)
    child.wait()
    return code, "".join((folder / "said").read_text(errors="replace").splitlines()[-1:])


@pytest.mark.xfail(reason="an open bug", strict=True)
@pytest.mark.parametrize("case", CASES)
def test_the_bug_is_mended(case, tmp_path):
    code, said = run_case(case, tmp_path)
    if code not in (0, 1):
        pytest.skip(f"{case} gave no verdict: {said}")
    assert code == 0, said


def test_the_known_issues_name_every_open_bug():
    known_issues = (REPOSITORY / "docs" / "known-issues.md").read_text()
    assert [case for case in CASES if f"`{case}`" not in known_issues] == []


def test_a_case_runs_every_disabled_test():
    """A case's filter must have a part of the test's name."""
    scripts = "".join((HERE / case / "run").read_text() for case in CASES)
    parts = re.findall(r"\w{12,}", " ".join(re.findall(r"--gtest_filter=(\S+)", scripts)))
    sources = "".join(path.read_text() for path in HERE.parent.rglob("*.cpp"))
    assert [name for name in re.findall(r"DISABLED_\w+", sources) if not any(part in name for part in parts)] == []
