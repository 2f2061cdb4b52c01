"""The checker excuses a missing lock only as far as its reason goes. Each test plants one just beyond that."""

import pytest
from forgery import Forgery
from test_limits import PLAIN, night

WITH_CONTROLLER = PLAIN + 'controller = [{ name = "control", switch = "core" }]'
FIVE_VOTERS = PLAIN.replace('"gm"', '["gm", "gm-{2..5}"]').replace('"amplifier",', '"amplifier", voter = false,')
WITH_A_TRUNK = """name = "Trunk"
switch = [{ name = "core" }, { name = "edge", uplink = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [{ name = ["near", "amp"], kind = "amplifier", switch = ["core", "edge"] }]
"""
EVEN_DELAY = '{ at = "5s", do = "delay", by = "2us", %s }'
ON_AMP = EVEN_DELAY % 'node = "amp"'


@pytest.fixture(autouse=True)
def usual_voters(monkeypatch):
    monkeypatch.delenv("CORVANE_VOTERS", raising=False)


def assert_lock_is_owed(folder, show, events, node, at):
    run = night(folder, show, at + 4, *events)
    run.assert_holds("time", "status")
    forged = Forgery(run, folder)
    forged.say(node, at, at + 1, "holdover")
    checked = forged.check()
    assert checked.code == 1 and f"{node}: was not locked, after 10 s" in checked.stdout, checked.stdout


@pytest.mark.parametrize("events, node", [
    pytest.param([ON_AMP], "near", id="beside it"),
    pytest.param([EVEN_DELAY % 'link = "amp.red"'], "amp", id="on the other leg"),
    pytest.param([EVEN_DELAY % 'node = "amp", for = "3s"'], "amp", id="once it has ended"),
    pytest.param([ON_AMP, '{ at = "8s", do = "accept-cable", node = "amp" }'], "amp", id="once it is accepted"),
])
def test_a_delay_both_ways_excuses_no_lock(tmp_path, events, node):
    assert_lock_is_owed(tmp_path, PLAIN, events, node, 19)


@pytest.mark.parametrize("events, at", [
    pytest.param(['{ at = "0s", for = "8s", do = "power-off", node = "control" }'], 21, id="once it has come"),
    pytest.param(['{ at = "4s", do = "power-off", node = "control" }',
                  '{ at = "4s", for = "1s", do = "power-off", node = "*", except = "control" }'], 16, id="on the second night"),
])
def test_a_missing_controller_excuses_no_lock(tmp_path, events, at):
    run = night(tmp_path, WITH_CONTROLLER, at, *events)
    run.assert_holds("time", "status")
    forged = Forgery(run, tmp_path)
    # One locked clock would show that its part knows the voters.
    for node in "gm", "core-red", "core-blue", "near", "amp":
        forged.say(node, 4, at + 1, "holdover")
    assert "was not locked, after 10 s" in forged.check().stdout


@pytest.mark.parametrize("events", [
    pytest.param(['{ at = "8s", for = "1s", do = "cut", node = "gm" }',
                  '{ at = "8.2s", for = "300ms", do = "power-off", node = "near" }'], id="a short outage in which no voter starts"),
    pytest.param(['{ at = "9s", do = "power-on", node = "gm-2" }'], id="a voter's start with no outage"),
    pytest.param(['{ at = "7s", for = "1s", do = "cut", node = "gm-2" }',
                  '{ at = "7.2s", do = "power-on", node = "gm-2" }'], id="the start of a voter that is cut off"),
    pytest.param(['{ at = "2.5s", do = "power-off", node = "core-blue" }',
                  '{ at = "3s", do = "power-on", node = "gm-2" }'], id="that early start, though another clock has lost power"),
    pytest.param(['{ at = "3s", do = "power-on", node = "gm-2" }'], id="the early start of a voter that it left out"),
])
def test_a_declaration_still_counts_after(tmp_path, events):
    declared = ['{ at = "0s", do = "power-off", node = "gm-?" }', '{ at = "2s", do = "declare-off", node = "gm" }']
    assert_lock_is_owed(tmp_path, FIVE_VOTERS, declared + events, "amp", 20)


def trunk_returns_at(seconds):
    """A long cut ends just after the only grandmaster has frozen."""
    return [f'{{ at = "3s", for = "{seconds - 3:.2f}s", do = "cut", link = "edge-*.up" }}', '{ at = "6s", do = "freeze", node = "gm" }']


@pytest.mark.parametrize("events, start, end, is_blamed", [
    pytest.param(trunk_returns_at(6.01), 6.2, 6.74, False, id="within its warrant"),
    pytest.param(trunk_returns_at(6.01), 6.76, 6.8, True, id="beyond its warrant"),
    pytest.param(trunk_returns_at(6.3), 6.25, 6.29, True, id="before the trunk is back"),
    pytest.param(['{ at = "3s", do = "cut", link = "edge-*.up", direction = "down" }'], 6, 6.1, True, id="beyond a cut one way"),
])
def test_a_lock_may_rest_briefly_on_a_pulse_that_a_switch_has_kept(tmp_path, events, start, end, is_blamed):
    assert_verdict_on_a_lock(tmp_path, WITH_A_TRUNK, events, start, end, is_blamed)


def test_a_switch_that_only_forwards_keeps_no_pulse(tmp_path):
    show = 'defaults.switch.ptp = "transparent"\n' + WITH_A_TRUNK
    assert_verdict_on_a_lock(tmp_path, show, trunk_returns_at(6.01), 6.2, 6.74, is_blamed=True)


def assert_verdict_on_a_lock(tmp_path, show, events, start, end, is_blamed):
    run = night(tmp_path, show, 10, *events)
    run.assert_holds("status")
    forged = Forgery(run, tmp_path)
    forged.add("amp", round(start * 1e9), "status", "locked", "in-step", 400, forged.identity("gm"), 0, 3)
    forged.add("amp", round(end * 1e9), "status", "unlocked", "no-source", 20_000, 0, "-", 0)
    checked = forged.check()
    assert (checked.code, "amp: said locked" in checked.stdout) == (int(is_blamed), is_blamed), checked.stdout
