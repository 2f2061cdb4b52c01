"""The headlines of bench/clocks, on which the choice of defaults rests. Errors are against true time."""

import pytest
from clock_lab import CALM, LOADS, REMEDIES, TWO_SWITCHES, heat, measure, varied
from product import BAD_NIGHT, CLUB, PLANT_PROMISES, REPOSITORY, as_file, corvane, rehearse

FLOODS = pytest.mark.parametrize("load", ["bursts", "standing queue"])
SILENT_CLUB = CLUB.read_text().split("[[stream]]")[0]


def under(load, remedy):
    outcome = measure(varied(TWO_SWITCHES, *REMEDIES[remedy]), LOADS[load], 1)
    assert outcome.honest and outcome.report["bounds_claimed"] > 0
    return outcome


@FLOODS
def test_50_us_of_queueing_one_way_puts_a_clock_with_no_delay_filter_about_15_us_out_and_it_does_not_say_locked(load):
    outcome = under(load, "unaware, no filter")
    assert 11_000 < outcome.bias_ns < 20_000
    assert outcome.report["locked_share"] == 0


@FLOODS
@pytest.mark.parametrize("remedy", ["priority", "levels filter", "lucky filter", "priority and levels filter"])
def test_priority_and_filters_leave_microseconds(load, remedy):
    outcome = under(load, f"unaware, {remedy}")
    assert 1_000 < outcome.worst_ns < 8_000
    assert outcome.report["locked_share"] == 0


@FLOODS
@pytest.mark.parametrize("remedy", ["transparent", "boundary"])
def test_a_switch_that_stamps_leaves_nanoseconds(load, remedy):
    outcome = under(load, remedy)
    assert outcome.worst_ns < 50
    assert outcome.report["promises"]["status"] == "held"


def test_transparent_clocks_apply_the_calibration_of_every_link():
    skewed = '[[link]]\nname = ["far-*.up", "gm.*", "amp-1.*"]\nasymmetry = "3us"\ncalibration = "3us"'
    assert measure(varied(TWO_SWITCHES + skewed, {}, {"ptp": "transparent"}), CALM, 1).worst_ns < 50


@pytest.mark.parametrize("blocks", [['name = "core"'], ['uplink = "core"'], ['name = "core"', 'uplink = "core"']])
def test_the_club_survives_a_bad_night_with_some_or_all_of_its_switches_transparent(tmp_path, blocks):
    show = varied(CLUB, {}, {})
    for line in blocks:
        show = show.replace(line, line + '\nptp = "transparent"')
    rehearse(tmp_path, show, BAD_NIGHT, "--sim", "--latency-ms", 3.5).assert_holds(*PLANT_PROMISES)


@pytest.mark.parametrize("switches, stamps", [("transparent", "phy"), ("transparent", "kernel"), ("unaware", "phy"),
                                              ("boundary", "kernel")])
def test_the_bound_stays_true_through_the_clock_wars(switches, stamps):
    wars = REPOSITORY / "scenarios" / "clock-wars.toml"
    assert measure(varied(SILENT_CLUB, {}, {"ptp": switches}), wars, 2, "--timestamps", stamps).honest


def test_the_servo_is_quiet_and_keeps_its_lock_in_heat():
    assert measure(varied(SILENT_CLUB, {}, {}), CALM, 1).spread_ns < 30
    hot = measure(varied(SILENT_CLUB, {}, {}), heat(250), 1)
    assert hot.honest and hot.spread_ns < 200
    assert hot.report["unexcused_unlocked_s"] == 0


def test_a_show_that_names_the_pi_servo_gets_the_default_and_is_told_so(tmp_path):
    show = varied(SILENT_CLUB, {"servo": "pi"}, {})
    # The PI loop settled on half the mean delay, which is 25 µs.
    keys, switches = REMEDIES["unaware, no filter"]
    assert measure(varied(TWO_SWITCHES, keys | {"servo": "pi"}, switches), LOADS["bursts"], 1).bias_ns < 19_000
    file, night = as_file(show, tmp_path / "show.toml"), as_file('duration = "10ms"', tmp_path / "night.toml")
    assert "no PI servo" in corvane("plan", file).stdout
    assert "no PI servo" in corvane("rehearse", file, night, "--sim", "--out", tmp_path / "out").stderr


def test_kernel_stamps_in_the_simulator_hold_and_are_said_to_be_a_model(tmp_path):
    run = rehearse(tmp_path, CLUB, BAD_NIGHT, "--sim", "--timestamps", "kernel")
    run.assert_holds(*PLANT_PROMISES)
    assert run.report["timestamps"] == "kernel" and run.report["bounds_exceeded"] == 0
    assert "model" in run.stdout and "model" in run.report["warnings"][0]
