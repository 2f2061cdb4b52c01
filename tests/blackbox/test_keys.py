"""Key files: how they are made, which are refused, and a change of keys in a running plant."""

import json
import stat

import pytest
from live import RIG, eventually
from patching import add, patchable, show_file
from product import CLUB, QUIET, as_file, corvane, key_file, rehearse

GOOD = "8c1f5e0b7a9d4e63b2f0a7c5d913e84f6b20c7d1a5e9384f0d6b72c1e8a94f35"

REFUSED = {
    "open to others": (GOOD, 0o644, "chmod 600"),
    "short": (GOOD[:32], 0o600, "64 hexadecimal digits"),
    "a phrase": ("a secret of the show", 0o600, "not a key"),
    "one byte over and over": ("ab" * 32, 0o600, "too weak"),
    "counting": (bytes(range(32)).hex(), 0o600, "too weak"),
    "text in hex": (b"The quick brown fox jumps over a".hex(), 0o600, "too weak"),
    "changed to itself": (f"show 1 {GOOD}\nshow 2 {GOOD}", 0o600, "used twice"),
    "empty": ("# nothing\n", 0o600, "no key in it"),
}


@pytest.mark.parametrize("case", REFUSED)
def test_a_weak_or_exposed_key_is_refused(tmp_path, case):
    text, mode, words = REFUSED[case]
    as_file(text, tmp_path / "bad.key").chmod(mode)
    run = rehearse(tmp_path, show_file(tmp_path), QUIET, "--sim", "--key", tmp_path / "bad.key")
    assert run.code == 2 and words in run.stderr and GOOD[:32] not in run.stderr


def test_a_key_in_the_show_file_is_refused_with_the_way_out(tmp_path):
    done = corvane("plan", as_file('key = "secret"\n' + show_file(tmp_path).read_text(), tmp_path / "old.toml"))
    assert done.returncode == 2 and "corvane key new" in done.stderr


def test_a_boxs_key_file_is_private_and_holds_nothing_that_a_controller_could_use(tmp_path):
    show = key_file(tmp_path)
    before = show.read_text()
    assert corvane("key", "new", show).returncode == 2
    assert corvane("key", "box", show, "show", "--out", tmp_path).returncode == 2
    assert corvane("key", "box", show, "array", "--out", tmp_path).returncode == 0
    box = tmp_path / "array.key"
    assert show.read_text() == before and before.split()[-1] not in box.read_text()
    assert {stat.S_IMODE(file.stat().st_mode) for file in (show, box)} == {0o600}
    done = corvane("controller", "control", "--show", show_file(tmp_path), "--red", "lo", "--blue", "lo", "--key", box)
    assert done.returncode == 2 and "a controller needs the show's" in done.stderr


def test_a_new_key_file_for_a_box_has_no_generation_that_the_plant_may_have_retired(tmp_path):
    show = key_file(tmp_path)
    assert corvane("key", "change", show).returncode == 0
    assert corvane("key", "box", show, "array", "--out", tmp_path).returncode == 0
    lines = [line.split() for line in (tmp_path / "array.key").read_text().splitlines()]
    assert [words[1] for words in lines if words[0] == "box"] == ["2"]


def test_a_rig_on_several_machines_needs_a_key(tmp_path, safe_defaults):
    machines = tmp_path / "machines.toml"
    machines.write_text("")
    done = corvane("up", show_file(tmp_path), "--machines", machines, "--machine", "a")
    assert done.returncode == 2 and "add --key" in done.stderr


def start_with_no_interfaces(folder, role, name, *options):
    """It names the missing interface if it gets past its keys."""
    store = ("--store", folder / "store.db") * (role == "controller")
    done = corvane(role, name, "--show", show_file(folder), "--red", "absent0", "--blue", "absent1", *store, *options)
    assert done.returncode == 2
    return done.stdout + done.stderr


@pytest.mark.parametrize("node", [("device", "array"), ("run", "array"), ("grandmaster", "gm"), ("controller", "control")], ids="-".join)
def test_a_node_with_no_key_starts_only_if_told_to_and_then_warns(tmp_path, safe_defaults, node):
    said = start_with_no_interfaces(tmp_path, *node)
    assert "it has no --key" in said and "--insecure" in said and "absent0" not in said
    said = start_with_no_interfaces(tmp_path, *node, "--insecure")
    assert "it has no --key" in said and "absent0" in said


@pytest.mark.parametrize("node", [("device", "array"), ("run", "array"), ("grandmaster", "gm")], ids="-".join)
def test_a_box_refuses_the_shows_key_and_says_how_to_make_its_own(tmp_path, safe_defaults, node):
    said = start_with_no_interfaces(tmp_path, *node, "--key", key_file(tmp_path))
    assert "can command every device" in said and "absent0" not in said
    assert corvane(*said.split("`")[1].split()[1:], "--out", tmp_path).returncode == 0
    assert "absent0" in start_with_no_interfaces(tmp_path, *node, "--key", tmp_path / f"{node[1]}.key")


@pytest.mark.rig
@pytest.mark.parametrize("node", [("device", "array"), ("run", "array"), ("grandmaster", "gm")], ids="-".join)
def test_a_box_refuses_its_neighbours_key_and_says_whose_it_is(tmp_path, node):
    assert corvane("key", "box", key_file(tmp_path), "next-door", "--out", tmp_path).returncode == 0
    said = start_with_no_interfaces(tmp_path, *node, "--key", tmp_path / "next-door.key")
    assert f"has the keys of next-door, not of {node[1]}" in said


def test_a_change_of_keys_through_a_link_reaches_the_real_file(tmp_path):
    real, link = tmp_path / "real.key", tmp_path / "link.key"
    assert corvane("key", "new", real).returncode == 0
    link.symlink_to(real)
    assert corvane("key", "change", link).returncode == 0
    assert link.is_symlink() and "show 2 " in real.read_text()


def test_a_running_plant_follows_its_key_file_and_each_node_keeps_the_new_key_through_a_power_cut(tmp_path):
    with patchable(tmp_path) as (plant, api):
        plant.fault("power-off", "node=wedge-3")
        assert corvane("key", "change", key_file(tmp_path)).returncode == 0
        eventually(lambda: api.get("/keys")["waiting_for"] == ["wedge-3"] and api.get("/keys")["in_use"] == 2)
        assert "Generation 1 is still accepted" in plant.ask("key", "status").stdout
        plant.fault("power-on", "node=wedge-3")
        eventually(lambda: api.get("/keys")["oldest_accepted"] == 2 and not api.get("/keys")["waiting_for"])

        assert corvane("key", "retire", "--forget", key_file(tmp_path)).returncode == 0
        for node in ("control", "wedge-3", "gm", "core-red"):
            plant.fault("power-off", f"node={node}", "for=200ms")
        eventually(lambda: json.loads(plant.ask("key", "status", "--json").stdout).get("waiting_for") == [])
        assert api.patch(add("keys", "wedge-3"), wait_ms=14000).status == 200


@pytest.mark.parametrize("world", [pytest.param(["--sim"], id="sim"), pytest.param(RIG, id="rig", marks=pytest.mark.rig)])
def test_a_cut_in_a_plant_with_keys_excuses_what_it_took(tmp_path, world):
    night = 'duration = "5s"\nevent = [{ at = "4s", for = "200ms", do = "cut", node = "stage-array", traffic = "audio" }]'
    run = rehearse(tmp_path, CLUB, night, *world, "--key", key_file(tmp_path))
    assert json.loads((run.out / "report.json").read_text())["promises"]["play"] == "held"
