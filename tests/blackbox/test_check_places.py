"""The checker holds a box that an apply has moved, and the box that it displaced, to what each is owed."""

import pytest
from forgery import SECOND, Forgery, stamp_at
from product import as_file, key_file, rehearse

SHOW = """name = "Gig"
latency = "4ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", count = 2, switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = ["desk", "fill"], kind = "amplifier", switch = "core", outputs = 4 },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 4 },
  { name = "wedge", kind = "amplifier", switch = "core", outputs = 4 },
]
stream = [{ name = ["mix", "vocal"], from = "desk" }]
route = [{ stream = "mix", to = "amp" }, { stream = "mix", to = "fill" }]
"""


def with_box(show, node, box):
    return show.replace(f'name = "{node}",', f'name = "{node}", box = "{box}",')


def night(folder, later, events, seconds=22, options=("--sim",)):
    as_file(later, folder / "later.toml")
    run = rehearse(folder, SHOW, f'duration = "{seconds}s"\nevent = [{events}]', *options)
    assert run.code == 0, run.stdout
    return run


def stop_route(forged, node, output, seconds):
    stamp = stamp_at(forged.manifest, seconds)
    for r in list(forged.records(node)):
        if r[1] == "played" and r[2] == output and r[9] + r[8] > stamp:
            r[8] = stamp - r[9]
            if r[8] <= 0:
                forged.remove(node, [r])
        elif r[1] == "stats" and r[2] == output and r[0] > seconds * SECOND:
            forged.remove(node, [r])
    forged.add(node, seconds * SECOND, "stopped", output, stamp)


SPARE = '{ at = "4s", for = "0.2s", do = "power-off", node = "wedge", spare = "spare" }, '
APPLY = '{ at = "8s", do = "apply-show", file = "later.toml", remove_routes = true }, '
ADD = '{ at = "12s", do = "add-route", node = "amp", stream = "vocal", output = 3 }, '


@pytest.mark.parametrize("then", ["", '{ at = "13s", do = "swap-route", node = "amp", stream = "vocal", output = 1 }'])
def test_a_displaced_box_must_stop_once_it_has_been_told(tmp_path, then):
    forged = Forgery(night(tmp_path, with_box(SHOW, "amp", "spare"), SPARE + APPLY + then), tmp_path)
    last = forged.find("amp", "played")[-1]
    forged.remove("amp", [r for r in forged.records("amp") if r[1] in ("stopped", "place", "gap")])
    end = forged.find("amp", "end")[0][0]
    final = stamp_at(forged.manifest, 21.996)
    for stamp in range(last[9] + last[8], final, 48000):
        samples = min(48000, final - stamp)
        at = (stamp + samples - stamp_at(forged.manifest, 0)) * SECOND // 48000
        forged.add("amp", min(at, end), *last[1:8], samples, stamp, stamp + last[10] - last[9], *last[11:])
    assert "amp output 1 (mix): ran a route that nobody asked for" in forged.check().stdout


def test_a_moved_box_must_keep_its_routes_when_the_store_is_lost(tmp_path):
    loss = '{ at = "14s", for = "1s", do = "power-off", node = "control", disk = "empty" }'
    forged = Forgery(night(tmp_path, with_box(SHOW, "amp", "spare"), SPARE + APPLY + ADD + loss), tmp_path)
    stop_route(forged, "wedge", 2, 19)
    assert "owed, but the route was not running" in forged.check().stdout


def test_a_moved_box_is_owed_its_routes_while_the_apply_waits_for_another_device(tmp_path):
    later = with_box(with_box(SHOW, "amp", "wedge"), "wedge", "amp").replace('"mix", to = "fill"', '"vocal", to = "fill"')
    forged = Forgery(night(tmp_path, later, '{ at = "6s", do = "power-off", node = "fill" }, ' + APPLY + ADD), tmp_path)
    stop_route(forged, "wedge", 2, 16)
    assert "owed, but the route was not running" in forged.check().stdout


def test_a_box_whose_place_goes_to_another_nodes_box_is_owed_nothing_and_that_box_is(tmp_path):
    later = "".join(line for line in SHOW.splitlines(True) if '"wedge"' not in line)
    forged = Forgery(night(tmp_path, with_box(later, "amp", "wedge"), APPLY), tmp_path)
    stop_route(forged, "wedge", 0, 16)
    assert "owed, but the route was not running" in forged.check().stdout


def test_a_spare_is_owed_its_routes_while_the_apply_waits_for_another_device(tmp_path):
    later = with_box(SHOW, "amp", "spare").replace('"mix", to = "fill"', '"vocal", to = "fill"')
    events = SPARE.replace("wedge", "amp") + '{ at = "6s", do = "power-off", node = "fill" }, ' + APPLY + ADD
    forged = Forgery(night(tmp_path, later, events), tmp_path)
    stop_route(forged, "amp", 2, 16)
    assert "owed, but the route was not running" in forged.check().stdout


def test_a_spare_is_owed_its_routes_after_it_is_carried_to_its_own_cables(tmp_path):
    carried = '{ at = "12s", do = "power-off", node = "wedge" }, { at = "14s", for = "0.2s", do = "power-off", node = "amp", spare = "spare" }'
    forged = Forgery(night(tmp_path, with_box(SHOW, "amp", "spare"), SPARE + APPLY + carried, 26), tmp_path)
    stop_route(forged, "amp", 0, 20)
    assert "owed, but the route was not running" in forged.check().stdout


def test_boxes_that_changed_places_on_an_earlier_night_are_owed_the_routes_of_their_new_ones(tmp_path):
    kept = "--lockstep", "--key", key_file(tmp_path), "--disks", tmp_path / "disks"
    later = with_box(with_box(SHOW, "amp", "wedge"), "wedge", "amp")
    night(tmp_path / "friday", later, '{ at = "3s", do = "apply-show", file = "later.toml" }', 8, kept)
    forged = Forgery(night(tmp_path / "saturday", later, "", 8, kept), tmp_path)
    stop_route(forged, "wedge", 0, 6)
    assert "owed, but the route was not running" in forged.check().stdout


@pytest.mark.rig
def test_a_box_that_waits_for_a_place_leaves_evidence(tmp_path):
    renamed = SHOW.replace('name = "wedge",', 'name = "tower", was = "wedge",')
    night(tmp_path, renamed, '{ at = "2s", for = "9s", do = "power-off", node = "control" }, '
          '{ at = "3s", for = "1s", do = "power-off", node = "wedge", show = "later.toml", disk = "empty" }',
          seconds=13, options=("--lockstep",))
