"""Native nodes behind switches that are not ours, which a show need not describe."""

import re

import pytest
from namespaces import LEGS
from pace import at_paces, at_real_limits
from product import CORVANE, as_file, corvane
from venue import ROLES, SHOW, Venue, make_switch_a_clock

DESCRIBED = re.sub(r'(name = ("(gm-\w+|control|box)"|\[.*?\]))', r'\1, switch = "core"', SHOW) + 'switch = [{ name = "core" }]'


def test_a_show_without_switches_plans_rehearses_and_lists_itself_unchanged(tmp_path):
    show = as_file('defaults.switch.ptp = "transparent"' + SHOW, tmp_path / "show.toml")
    assert "on switches that the file does not describe" in corvane("plan", show).stdout
    listed = corvane("plan", show, "--listed").stdout
    assert "[[switch]]" not in listed and "transparent" in listed
    assert corvane("plan", as_file(listed, tmp_path / "listed.toml"), "--listed").stdout == listed
    night = as_file('duration = "8s"\nevent = [{ at = "5s", do = "cut", link = "amp-1.red" }]', tmp_path / "night.toml")
    done = corvane("rehearse", show, night, "--sim", "--out", tmp_path / "run")
    assert done.returncode == 0, done.stdout + done.stderr


@at_real_limits
@pytest.mark.parametrize("text", [SHOW, DESCRIBED], ids=["undescribed", "described"])
def test_a_quiet_plant_on_kernel_bridges_raises_no_alarm(hall, text):
    venue = Venue(hall, text)
    venue.assert_stays_quiet()
    status = venue.ask("status").stdout
    assert status.startswith("PROTECTED: 2 routes protected") and "timestamps are made in software" in status


@at_paces("deadlines")
def test_a_box_is_adopted_with_no_switch_named(hall):
    venue = Venue(hall)
    venue.await_quiet()
    guest = hall.add_machine("guest", 9).start(CORVANE, "device", "guest", "--red", "red", "--blue", "blue", "--disk", hall.folder / "guest")
    guest.await_that(lambda: "guest" in venue.ask("box", "list").stdout)
    done = venue.ask("box", "adopt", "guest", "--kind", "console")
    assert done.returncode == 0, done.stdout + done.stderr
    guest.await_line('it is guest in "Venue"')


@at_real_limits
@pytest.mark.parametrize("text, dark", [(SHOW, "path-down blue"), (DESCRIBED, "cable-cut gm-backup.blue")], ids=["undescribed", "described"])
def test_a_break_names_who_is_affected_and_no_cable_whose_light_is_on(hall, text, dark):
    venue = Venue(hall, text)
    venue.await_quiet()
    # As when the switch that the amplifiers share loses its trunk: their own cables are sound.
    hall.ip("link set dev amp-1-red nomaster", "link set dev amp-2-red nomaster")
    hall.pace.sleep(5)
    [(key, alarm)] = venue.alarms().items()
    assert (key, alarm["title"]) == ("path-down red", "No path on red to amp-1 and amp-2")
    assert (alarm["severity"], alarm["routes"]) == ("unprotected", 2)

    hall.ip("link set dev amp-1-red master red", "link set dev amp-2-red master red", "link set dev gm-backup-blue down")
    hall.pace.wait_for(lambda: list(venue.alarms()) == [dark], 30, venue.alarms)
    assert "The link light is off" in venue.alarms()[dark]["advice"]


@at_real_limits
@pytest.mark.parametrize("text", [SHOW, DESCRIBED], ids=["undescribed", "described"])
def test_a_quiet_plant_behind_ptp4l_boundary_clocks_raises_no_alarm(hall, text):
    # A ptp4l that may not steer serves this machine's UTC, whatever its master says.
    venue = Venue(hall, 'ptp_profile = "st2059-2"' + text, "--error-seconds", -37)
    for leg in LEGS:
        make_switch_a_clock(hall, leg, [name for name in ROLES if name != "control"])
    venue.assert_stays_quiet()
