"""`corvane deploy`, with what it writes run on machines that are namespaces, joined by a network with no multicast."""

import json
import shutil
import subprocess
import tomllib

import pytest
from deployment import MACHINES, SHOW, await_members, deploy, deployed, servers_in
from namespaces import open_hall
from pace import CONTENT
from product import CORVANE, REPOSITORY, as_file
from sound import assert_unbroken, await_more_sound, await_sound, read_so_far, write_noise

UNPROTECTED = 3
CLUB = REPOSITORY / "shows" / "club.toml"


def test_a_deployed_plant_plays_and_takes_a_patch_after_losing_the_machine_that_forwards_red(tmp_path, monkeypatch):
    noise = write_noise(tmp_path / "music.wav")
    index = deployed(tmp_path, as_file(SHOW, tmp_path / "show.toml"), MACHINES)
    token = (tmp_path / "out" / "tokens").read_text().split()[2]
    monkeypatch.setenv("CORVANE_CA", str(tmp_path / "out" / "authority.crt"))
    with open_hall(tmp_path, own_mounts=True) as hall:
        a, b, c, d = (server.install() for server in servers_in(hall, index))
        await_sound(CONTENT, tmp_path / "heard" / "amp-1.wav")
        compare = (CORVANE, "show", "diff", tmp_path / "show.toml", "--json", "--controller", ",".join(index["controllers"]), "--token", token)
        differences = CONTENT.wait_for(lambda: '"changes"' in (said := d.run(*compare).stdout) and said, 30, lambda: d.run(*compare))
        assert json.loads(differences)["changes"] == [], "an apply of the same file must leave the senders their WAV files"

        await_members(a, b, c)
        hall.ip("link delete to-a")
        a.power_off()
        patch = (CORVANE, "route", "add", "music", "amp-2", "--emergency", "--controller", index["controllers"][1], "--token", token)
        CONTENT.wait_for(lambda: d.run(*patch).returncode == UNPROTECTED, 30, b.services[-1].log.read_text)
        await_sound(CONTENT, tmp_path / "heard" / "amp-2.wav")
        await_more_sound(CONTENT, tmp_path / "heard" / "amp-2.wav")
        assert_unbroken(read_so_far(tmp_path / "heard" / "amp-2.wav"), noise, 0.1, but_for_silence=True)


def test_systemd_accepts_the_units_and_only_controllers_get_the_shows_key(tmp_path):
    write_noise(tmp_path / "music.wav")
    deployed(tmp_path, as_file(SHOW, tmp_path / "show.toml"), MACHINES)
    out = tmp_path / "out"
    assert {file.parts[-4] for file in out.glob("*/etc/corvane/show.key")} == {"a", "b"}
    assert {file.parts[-4] for file in out.glob("*/etc/corvane/music.wav")} == {"a", "b", "c"}
    assert {file.parts[-4] for file in out.glob("*/etc/corvane/machine.key")} == {"a", "b", "c"}
    assert list(out.rglob("authority.key")) == [out / "authority.key"]
    assert {file.stat().st_mode & 0o777 for name in ("*.key", "tokens", "nodes/*", "switches/*") for file in out.rglob(name)} == {0o600}
    assert subprocess.run(["shellcheck", out / "c/etc/corvane/etcd"]).returncode == 0

    switch = [("d", "corvane-switch@red.service")]
    devices = [("c", "corvane-device@amp-1.service"), ("d", "corvane-device@amp-2.service")]
    for machine, unit in (*devices, ("a", "corvane-controller@control-1.service"), *switch):
        units = out / machine / "etc" / "systemd" / "system"
        shutil.copytree(REPOSITORY / "deploy" / "corvane-.service.d", units / "corvane-.service.d", dirs_exist_ok=True)
        for role in ("device", "grandmaster", "controller", "switch"):
            shutil.copy(REPOSITORY / "deploy" / f"corvane-{role}.service", units / f"corvane-{role}@.service")
        environment = ("env", f"SYSTEMD_UNIT_PATH={units}:", "SYSTEMD_LOG_LEVEL=debug")
        loaded = subprocess.run([*environment, "systemd-analyze", "verify", "--man=no", unit], capture_output=True, text=True)
        assert "Unknown key" not in loaded.stderr
        assert f"StateDirectory: {unit.removesuffix('.service').replace('@', '-')}\n" in loaded.stdout, loaded.stderr
        assert "Group: corvane_ports\n" in loaded.stdout
        # Only c has more nodes than cores, which in real time would starve its network.
        policy, priority = ("other", 0) if machine == "c" else ("fifo", 60 if "switch" in unit else 50)
        assert f"CPUSchedulingPolicy: {policy}\n" in loaded.stdout and f"CPUSchedulingPriority: {priority}\n" in loaded.stdout
        assert ("Nice: -10\n" in loaded.stdout) == (machine == "c")
        assert "DynamicUser: yes" in loaded.stdout and f"Wants={unit}" in (units / "corvane.target").read_text()


def test_a_controllers_unit_gets_as_far_as_its_interfaces(tmp_path):
    deployed(tmp_path, with_amplifiers(tmp_path), racks_for().replace('red = "r"', 'red = "no-such-card"'))
    etc = tmp_path / "out/control-1/etc"
    command = (etc / "systemd/system/corvane-controller@.service.d/20-node.conf").read_text().rpartition("ExecStart=corvane")[2]
    words = command.replace("%d/%j", "nodes/control-1").replace("%j", "controller").replace("/etc", str(etc)).split()
    done = subprocess.run(("env", f"STATE_DIRECTORY={tmp_path}", CORVANE, *words), cwd=etc / "corvane", capture_output=True, text=True)
    assert "no-such-card" in done.stderr


def test_deploying_again_keeps_the_keys_and_leaves_each_node_with_its_disk(tmp_path):
    def homes(machines):
        index = deployed(tmp_path, CLUB, f'machine = [{{ name = "m{{1..{machines}}}", cores = 4 }}]')
        return {node["name"]: machine["name"] for machine in index["machines"] for node in machine["nodes"]}

    first = homes(3)
    secrets = {file: file.read_text() for name in ("*.key", "*.crt", "tokens") for file in (tmp_path / "out").rglob(name)}
    assert homes(4) == first and set(first.values()) == {"m1", "m2", "m3"}
    assert {file: file.read_text() for file in secrets} == secrets


def test_a_token_that_is_deleted_from_the_plants_file_is_in_no_machines_folder(tmp_path):
    deployed(tmp_path, CLUB, 'machine = [{ name = "m{1..3}", cores = 4 }]')
    edited = f"operator anna {'a' * 32}\n"
    (tmp_path / "out/tokens").write_text(edited)
    assert {file.read_text() for file in (tmp_path / "out").glob("*/etc/corvane/tokens")} == {edited}


def test_a_renamed_node_keeps_its_machine_its_service_and_its_keys(tmp_path):
    def settings(name, was=""):
        text = SHOW.replace('{ name = "box",', f'{{ name = "{name}", {was}').replace('from = "box"', f'from = "{name}"')
        index = deployed(tmp_path, as_file(text, tmp_path / "show.toml"), 'machine = [{ name = "m{1..4}", cores = 4 }]')
        assert ("renamed_to" in json.dumps(index)) == bool(was)
        return {file: file.read_text() for name in ("nodes/*", "corvane.target") for file in (tmp_path / "out").rglob(name)}

    write_noise(tmp_path / "music.wav")
    assert settings("box") == settings("deck", 'was = "box",') == settings("player", 'was = "deck",')


@pytest.mark.parametrize("last", ['name = "stage", was = "foh"', 'name = "foh"'], ids=["renamed again", "tidied"])
def test_a_controllers_file_has_the_name_of_its_service_after_any_rename(tmp_path, last):
    write_noise(tmp_path / "music.wav")
    for names in 'name = "control-2"', 'name = "foh", was = "control-2"', last:
        text = SHOW.replace('"control-{1..2}",', f'"control-1", switch = "core" }}, {{ {names},')
        deployed(tmp_path, as_file(text, tmp_path / "show.toml"), 'machine = [{ name = "m{1..4}", cores = 4 }]')
    (service,) = (tmp_path / "out").glob("*/etc/corvane/nodes/control-2.toml")
    assert tomllib.loads((service.parents[1] / "show.toml").read_text())["controller"][1]["earlier_names"] == ["control-2"]


def with_amplifiers(folder, *amplifiers):
    write_noise(folder / "music.wav")
    listed = "".join(f'{{ {each}, kind = "amplifier", switch = "core", outputs = 2 }}, ' for each in amplifiers)
    return as_file(SHOW.replace("device = [", "device = [" + listed), folder / "show.toml")


def racks_for(*nodes, card="hw:0"):
    more = "".join(f', {{ name = "rack-{n}", holds = ["{node}"], red = "r", blue = "b", card = "{card}" }}' for n, node in enumerate(nodes))
    return f'machine = [{{ name = "{{gm,control-1,control-2,box,amp-1,amp-2}}", red = "r", blue = "b" }}{more}]'


def settings_on(folder, rack):
    (file,) = (folder / "out" / rack / "etc/corvane/nodes").iterdir()
    return tomllib.loads(file.read_text())


def test_a_new_node_never_gets_the_box_of_the_node_that_had_its_name(tmp_path):
    deployed(tmp_path, with_amplifiers(tmp_path, 'name = "fill"'), racks_for("fill"))
    first = settings_on(tmp_path, "rack-0")
    renamed, racks = 'name = "side", was = "fill"', racks_for("side", "fill")
    assert "would take the place of side" in deploy(tmp_path, with_amplifiers(tmp_path, 'name = "fill"', renamed), racks).stderr
    for _ in range(2):
        deployed(tmp_path, with_amplifiers(tmp_path, 'name = "fill", box = "hired"', renamed), racks)
        assert (settings_on(tmp_path, "rack-0"), settings_on(tmp_path, "rack-1")["name"]) == (first, "hired")


def test_a_renamed_node_stays_on_the_rack_that_has_its_former_name(tmp_path):
    racks = racks_for().replace("{gm,", "{fill,gm,")
    for names in 'name = "fill"', 'name = "side", was = "fill"', 'name = "side"':
        deployed(tmp_path, with_amplifiers(tmp_path, names), racks)
        assert settings_on(tmp_path, "fill")["name"] == "fill"


def test_two_nodes_that_swap_names_keep_their_boxes(tmp_path):
    deployed(tmp_path, with_amplifiers(tmp_path, 'name = "left"', 'name = "right"'), racks_for("left", "right"))
    swapped = with_amplifiers(tmp_path, 'name = "right", was = "left"', 'name = "left", was = "right"')
    for _ in range(2):
        deployed(tmp_path, swapped, racks_for("right", "left"))
        assert [settings_on(tmp_path, rack)["name"] for rack in ("rack-0", "rack-1")] == ["left", "right"]


def racks_left_and_right(*held):
    racks = racks_for(*held).replace("rack-0", "left").replace("rack-1", "right")
    return racks if held else racks.replace("{gm,", "{left,right,gm,")


def test_a_swap_of_names_moves_no_node_to_the_rack_of_its_new_name(tmp_path):
    deployed(tmp_path, with_amplifiers(tmp_path, 'name = "left"', 'name = "right"'), racks_left_and_right())
    swapped = with_amplifiers(tmp_path, 'name = "right", was = "left"', 'name = "left", was = "right"')
    assert "its disk is on the machine left" in deploy(tmp_path, swapped, racks_left_and_right()).stderr
    deployed(tmp_path, swapped, racks_left_and_right("right", "left"))
    assert settings_on(tmp_path, "left")["name"] == "left"


def test_nor_does_a_swap_back_to_the_first_names(tmp_path):
    deployed(tmp_path, with_amplifiers(tmp_path, 'name = "left"', 'name = "right"'), racks_left_and_right())
    deployed(tmp_path, with_amplifiers(tmp_path, 'name = "b", was = "left"', 'name = "a", was = "right"'), racks_left_and_right("a", "b"))
    back = with_amplifiers(tmp_path, 'name = "left", was = "b"', 'name = "right", was = "a"')
    assert "its disk is on the machine right" in deploy(tmp_path, back, racks_left_and_right()).stderr


def test_a_node_returns_to_the_rack_of_its_name_when_no_other_holds_it(tmp_path):
    for held, on_the_left in ((), "left"), (("right", "left"), "right"), ((), "left"):
        deployed(tmp_path, with_amplifiers(tmp_path, 'name = "left"', 'name = "right"'), racks_left_and_right(*held))
        assert settings_on(tmp_path, "left")["name"] == on_the_left


def test_a_node_that_takes_a_removed_nodes_name_keeps_its_own_box(tmp_path):
    deployed(tmp_path, with_amplifiers(tmp_path, 'name = "fill"', 'name = "side"'), racks_for("fill", "side"))
    renamed, racks = 'name = "side", was = "fill"', racks_for("side", "fill")
    assert "would take the place of side" in deploy(tmp_path, with_amplifiers(tmp_path, 'name = "fill"', renamed), racks).stderr
    for _ in range(2):
        deployed(tmp_path, with_amplifiers(tmp_path, 'name = "fill", box = "hired"', renamed), racks)
        assert [settings_on(tmp_path, rack)["name"] for rack in ("rack-0", "rack-1")] == ["fill", "hired"]


def deployed_without_former_names(folder, show, machines):
    index = deployed(folder, show, machines)
    for machine in index["machines"]:
        for node in machine["nodes"]:
            del node["former_names"]
    as_file(json.dumps(index), folder / "out/deployment.json")


def test_a_new_swap_is_seen_in_a_folder_that_lists_no_former_names(tmp_path):
    deployed_without_former_names(tmp_path, with_amplifiers(tmp_path, 'name = "left"', 'name = "right"'), racks_for("left", "right"))
    swapped = with_amplifiers(tmp_path, 'name = "right", was = "left"', 'name = "left", was = "right"')
    for _ in range(2):
        deployed(tmp_path, swapped, racks_for("right", "left"))
        assert [settings_on(tmp_path, rack)["name"] for rack in ("rack-0", "rack-1")] == ["left", "right"]


def test_a_reused_name_is_refused_in_a_new_folder_with_a_plants_keys(tmp_path):
    (tmp_path / "out").mkdir()
    subprocess.run((CORVANE, "key", "new", tmp_path / "out/show.key"), check=True)
    renamed, racks = 'name = "side", was = "fill"', racks_for("side", "fill")
    assert "which box is called fill" in deploy(tmp_path, with_amplifiers(tmp_path, 'name = "fill"', renamed), racks, "--first").stderr
    deployed(tmp_path, with_amplifiers(tmp_path, 'name = "fill", box = "hired"', renamed), racks, "--first")


def test_a_new_folder_with_a_plants_keys_is_refused_since_it_cannot_know_of_a_rename(tmp_path):
    deployed(tmp_path, with_amplifiers(tmp_path, 'name = "fill"'), racks_for("fill"))
    deployed(tmp_path, with_amplifiers(tmp_path, 'name = "side", was = "fill"'), racks_for("side"))
    (tmp_path / "new/out").mkdir(parents=True)
    shutil.copy(tmp_path / "out/show.key", tmp_path / "new/out")
    done = deploy(tmp_path / "new", with_amplifiers(tmp_path, 'name = "side"', 'name = "fill"'), racks_for("side", "fill"))
    assert done.returncode == 2 and "--first" in done.stderr


@pytest.mark.parametrize("staying", [("left", "right"), ("left",)])
def test_an_old_swap_moves_no_box_in_a_folder_that_lists_no_former_names(tmp_path, staying):
    nodes = {"left": 'name = "left", was = "right"', "right": 'name = "right", was = "left"'}
    deployed_without_former_names(tmp_path, with_amplifiers(tmp_path, *nodes.values()), racks_for(*nodes))
    for _ in range(2):
        deployed(tmp_path, with_amplifiers(tmp_path, *map(nodes.get, staying)), racks_for(*staying))
        assert tuple(settings_on(tmp_path, f"rack-{n}")["name"] for n in range(len(staying))) == staying


def test_a_new_member_of_etcd_is_allowed_its_processor_and_takes_no_other_setting(tmp_path):
    write_noise(tmp_path / "music.wav")
    deployed(tmp_path, as_file(SHOW, tmp_path / "show.toml"), MACHINES)
    for name, line in ("etcd", "env"), ("curl", "exit 7"), ("getent", "exit 2"):
        as_file(f"#!/bin/sh\n{line}\n", tmp_path / name).chmod(0o755)
    settings = {"PATH": f"{tmp_path}:/usr/bin:/bin", "STATE_DIRECTORY": tmp_path, "ETCD_UNSUPPORTED_ARCH": "arm64", "ETCD_NAME": "other"}
    done = subprocess.run(tmp_path / "out/a/etc/corvane/etcd", env=settings, capture_output=True, text=True)
    assert [line for line in done.stdout.splitlines() if line.startswith("ETCD_")] == ["ETCD_UNSUPPORTED_ARCH=arm64"]


def test_a_cards_name_reaches_its_rack_as_it_was_written(tmp_path):
    deployed(tmp_path, with_amplifiers(tmp_path, 'name = "fill"'), racks_for("fill", card="hw:USB\u00a0Audio"))
    assert settings_on(tmp_path, "rack-0")["card"] == "hw:USB\u00a0Audio"


def test_keys_that_were_changed_on_a_controller_outlast_the_next_copy_of_its_folder(tmp_path):
    deployed(tmp_path, with_amplifiers(tmp_path), racks_for())
    for generation in 2, 3:
        shutil.copytree(tmp_path / "out/control-1/etc/corvane", tmp_path / "etc", dirs_exist_ok=True)
        changed = subprocess.run((CORVANE, "key", "change", tmp_path / "etc/show.key"), capture_output=True, text=True)
        assert f"Added generation {generation}" in changed.stdout


def test_a_wav_inside_the_deployment_is_not_deleted_by_the_next(tmp_path):
    write_noise(tmp_path / "music.wav")
    deployed(tmp_path, as_file(SHOW, tmp_path / "show.toml"), MACHINES)
    assert "written afresh" in deploy(tmp_path, tmp_path / "out/a/etc/corvane/show.toml", MACHINES).stderr
    assert list((tmp_path / "out" / "a").rglob("*.wav"))


def test_racks_on_real_networks_get_their_own_interfaces_and_no_switch(tmp_path):
    write_noise(tmp_path / "music.wav")
    racks = 'machine = [{ name = "{gm,control-1,control-2,box,amp-1,amp-2}", red = "eth0", blue = "eth1", card = "hw:0" }]'
    deployed(tmp_path, as_file(SHOW, tmp_path / "show.toml"), racks)
    assert not list((tmp_path / "out").rglob("*switch*"))
    assert 'blue = "eth1"\ncard = "hw:0"\nred = "eth0"' in (tmp_path / "out/amp-2/etc/corvane/nodes/amp-2.toml").read_text()


@pytest.mark.parametrize("machines, complaint", [
    ('{ name = "m{1..3}", cores = 1, holds = ["bar-anp"] }', 'did you mean "bar-amp"'),
    ('{ name = "m", cores = 1, holds = ["gm-*"] }, { name = "n", cores = 1 }', "would both be lost with m"),
    ('{ name = "m", cores = 1, host = "$(true)" }, { name = "n", cores = 1 }', "cannot name a service or a host"),
    ('{ name = "m", red = "eth0", blue = "eth1" }, { name = "n", cores = 1 }', "to every machine, or to none"),
    ('{ name = "m{1..2}", red = "eth0", blue = "eth1" }', "no machine holds gm-main"),
])
def test_a_mistake_in_the_machines_is_named_and_nothing_is_written(tmp_path, machines, complaint):
    done = deploy(tmp_path, CLUB, f"machine = [{machines}]")
    assert done.returncode == 2 and complaint in done.stderr, done.stderr
    assert not (tmp_path / "out").exists()


def test_a_folder_with_other_files_is_left_alone(tmp_path):
    (tmp_path / "out" / "m1").mkdir(parents=True)
    assert "holds other files" in deploy(tmp_path, CLUB, 'machine = [{ name = "m{1..3}", cores = 1 }]').stderr
    assert [file.name for file in (tmp_path / "out").rglob("*")] == ["m1"]
