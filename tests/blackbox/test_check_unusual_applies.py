"""The checker follows applies that move a box to another latency, bring a node back, or never leave their store."""

import pytest
from forgery import SECOND, Forgery
from product import as_file
from test_check_places import APPLY, SHOW, SPARE, night, stop_route, with_box


def test_a_box_in_another_place_has_the_latency_of_that_place(tmp_path):
    later = with_box(SHOW, "amp", "spare").replace('name = "amp",', 'name = "amp", latency = "50ms",')
    forged = Forgery(night(tmp_path, later, SPARE + APPLY), tmp_path)
    for change in forged.find("wedge", "latency", 8):
        change[2] = 4_000_000
    for played in forged.find("wedge", "played", 8):
        played[10] = played[9] + 4 * 48
    assert "wedge: played mix at a latency of 4.00 ms, when the show's was 50.00 ms" in forged.check().stdout


def test_a_node_that_is_put_back_is_owed_its_routes_at_the_box_with_its_former_name(tmp_path):
    def with_device(name, was=""):
        device = f'{{ name = "{name}", {was} kind = "amplifier", switch = "core", outputs = 4 }},'
        return SHOW.replace("device = [", "device = [" + device).replace("route = [", f'route = [{{ stream = "mix", to = "{name}" }}, ')

    def apply(at, file, removes):
        return f'{{ at = "{at}s", do = "apply-show", file = "{file}.toml", remove_routes = {removes} }}, '

    as_file(with_device("extra"), tmp_path / "added.toml")
    as_file(SHOW, tmp_path / "removed.toml")
    # The first removal is refused, so the rename finds its node.
    events = (apply(2, "added", "false") + '{ at = "6s", do = "add-route", node = "extra", stream = "vocal", output = 3 }, '
              + apply(7, "removed", "false") + apply(8, "later", "false") + apply(9, "removed", "true") + apply(11, "later", "false"))
    forged = Forgery(night(tmp_path, with_device("tower", 'was = "extra",'), events), tmp_path)
    stop_route(forged, "extra", 0, 18)
    assert "owed, but the route was not running" in forged.check().stdout


@pytest.mark.parametrize("trace", ["runs", "table-step", "confirmed", "unforced", None])
def test_a_forced_apply_can_be_refused_only_while_no_box_has_its_version(tmp_path, trace):
    forced = '{ at = "8s", do = "apply-show", file = "later.toml", switched_off = true }'
    forged = Forgery(night(tmp_path, SHOW.replace('"vocal"]', '"vocal", "choir"]'), forced, 12), tmp_path)
    [(_, _, version, *_)] = forged.find("control", "leads", 8)
    first, *later = forged.find("control", "reply", 8)
    forged.remove("control", later)
    forged.add("control", 11 * SECOND, "reply", *first[2:4], "refused", "invalid", "-")
    for box in "gm-1", "gm-2", "desk", "fill", "amp", "wedge":
        forged.remove(box, [r for r in forged.records(box) if version in r and r[1] != trace])
    if trace == "confirmed":
        forged.add("control", 10 * SECOND, "confirmed", version)
    if trace == "unforced":
        forged.find("control", "asked", 8)[0][4] = 0
    assert ("changed, though no request for that was accepted" in forged.check().stdout) == bool(trace)


@pytest.mark.parametrize("is_replaced", [True, False])
def test_an_apply_that_left_an_unseen_route_succeeds_only_once_another_request_has_replaced_it(tmp_path, is_replaced):
    later = SHOW.replace('"mix", to = "amp"', '"vocal", to = "wedge"')
    events = ['{ at = "2s", do = "add-route", node = "amp", stream = "vocal", output = 1 }',
              '{ at = "3s", do = "add-route", node = "amp", stream = "mix", output = 1 }',
              '{ at = "5s", for = "0.1s", do = "power-off", node = "control", disk = "empty" }',
              '{ at = "5s", for = "5s", do = "power-off", node = "amp" }',
              '{ at = "7s", for = "11s", do = "power-off", node = "wedge" }',
              '{ at = "8s", do = "apply-show", file = "later.toml", remove_routes = true, switched_off = true }',
              '{ at = "12s", do = "delay-route", node = "amp", output = 1 }',
              '{ at = "15s", for = "0.1s", do = "power-off", node = "control" }']
    if is_replaced:
        events.append('{ at = "14s", do = "add-route", node = "amp", stream = "vocal", output = 1 }')
    forged = Forgery(night(tmp_path, later, ", ".join(events), 24), tmp_path)
    answer = forged.find("control", "reply", 18)[-1]
    assert answer[4] == ("acknowledged" if is_replaced else "superseded")
    answer[4] = "acknowledged"
    assert ("output 1 still had an earlier route" in forged.check().stdout) != is_replaced


def test_an_apply_that_left_an_unseen_delay_does_not_succeed_because_the_source_was_replaced(tmp_path):
    later = SHOW.replace('"mix", to = "amp" }', '"mix", to = "amp", delay = "10ms" }, { stream = "vocal", to = "wedge" }')
    events = ['{ at = "3s", do = "delay-route", node = "amp", output = 1, delay = "3ms" }',
              '{ at = "5s", for = "0.1s", do = "power-off", node = "control", disk = "empty" }',
              '{ at = "5s", for = "5s", do = "power-off", node = "amp" }',
              '{ at = "7s", for = "11s", do = "power-off", node = "wedge" }',
              '{ at = "8s", do = "apply-show", file = "later.toml", remove_routes = true, switched_off = true }',
              '{ at = "14s", do = "swap-route", node = "amp", stream = "vocal", output = 1 }',
              '{ at = "15s", for = "0.1s", do = "power-off", node = "control" }']
    forged = Forgery(night(tmp_path, later, ", ".join(events), 24), tmp_path)
    answer = forged.find("control", "reply", 18)[-1]
    assert answer[4] == "superseded"
    answer[4] = "acknowledged"
    assert "output 1 still had an earlier route or delay" in forged.check().stdout


def test_an_apply_that_left_an_unseen_backup_does_not_succeed_because_its_first_source_was_patched_again(tmp_path):
    later = SHOW.replace('"mix", to = "amp"', '"vocal", to = "wedge"')
    events = ['{ at = "3s", do = "add-route", node = "amp", stream = "mix", output = 1 }',
              '{ at = "4s", do = "backup-route", node = "amp", stream = "vocal", output = 1 }',
              '{ at = "5s", for = "0.1s", do = "power-off", node = "control", disk = "empty" }',
              '{ at = "5s", for = "5s", do = "power-off", node = "amp" }',
              '{ at = "7s", for = "11s", do = "power-off", node = "wedge" }',
              '{ at = "8s", do = "apply-show", file = "later.toml", remove_routes = true, switched_off = true }',
              '{ at = "14s", do = "swap-route", node = "amp", stream = "mix", output = 1 }',
              '{ at = "15s", for = "0.1s", do = "power-off", node = "control" }']
    forged = Forgery(night(tmp_path, later, ", ".join(events), 24), tmp_path)
    answer = forged.find("control", "reply", 18)[-1]
    assert answer[4] == "superseded"
    answer[4] = "acknowledged"
    assert "output 1 still had an earlier route" in forged.check().stdout
