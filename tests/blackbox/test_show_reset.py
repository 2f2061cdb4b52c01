"""`corvane show reset` and `corvane show keep`, as the crew runs them."""

import subprocess

from live import eventually
from patching import patchable, show_file
from product import CORVANE


def test_a_reset_exports_the_old_show_and_leaves_only_the_files_routes(tmp_path):
    with patchable(tmp_path) as (plant, _):
        added = plant.ask("route", "add", "vocal", "wedge-1")
        assert added.returncode == 0, added.stderr
        done = plant.ask("show", "reset", show_file(tmp_path), "--export-to", tmp_path, "--wait", 300)
        assert done.returncode == 0, done.stdout + done.stderr
        eventually(lambda: plant.route_to("wedge-1") is None and plant.route_to("array"), 2)
        assert plant.route_to("array")["stream"] == "main"
    (set_aside,) = tmp_path.glob("set-aside-*.toml")
    assert 'stream = "vocal"' in set_aside.read_text()
    assert subprocess.run([CORVANE, "plan", set_aside], capture_output=True).returncode == 0


def test_a_reset_that_cannot_export_the_old_show_changes_nothing(tmp_path):
    with patchable(tmp_path) as (plant, _):
        assert plant.ask("route", "add", "vocal", "wedge-1").returncode == 0
        done = plant.ask("show", "reset", show_file(tmp_path), "--export-to", tmp_path / "missing", "--wait", 300)
        assert done.returncode != 0 and "--export-to" in done.stderr
        assert "vocal" in plant.ask("route", "list").stdout


def test_keep_is_refused_when_there_is_no_fork(tmp_path):
    with patchable(tmp_path) as (plant, _):
        assert plant.ask("route", "add", "vocal", "wedge-1").returncode == 0
        done = plant.ask("show", "keep", "--export-to", tmp_path, "--wait", 300)
        assert done.returncode != 0 and "fork" in done.stdout + done.stderr, done.stdout + done.stderr
        assert "vocal" in plant.ask("route", "list").stdout
    assert not list(tmp_path.glob("set-aside-*"))
