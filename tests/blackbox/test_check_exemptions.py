"""The checker says how much each exemption excused, and an exemption covers no more than its reason."""

import pytest
from forgery import SECOND
from test_check import assert_names
from test_check_requests import SHOW, add, end_as, id_at, night, off
from test_check_restores import crew

NEEDLESS = "superseded, though nothing came after it there"
TWO_DESKS = SHOW.replace("stream = [", 'stream = [{ name = "spare", from = "wedge", channels = 1 }, ')


def excused(run):
    return {name: each["excused"] for name, each in run.report["exemptions"].items() if each["excused"]}


def test_each_gap_is_counted_once_under_the_exemption_that_excused_it(tmp_path):
    calm = excused(night(tmp_path / "calm").check())
    assert not calm.keys() & {"fault", "recovery", "two-times", "stale-route"}

    cut = night(tmp_path / "cut", crew(5, "cut", ', for = "100ms", node = "amp", traffic = "audio"')).check()
    assert excused(cut) == calm | {"fault": 100} and cut.report["gaps_true"] == 100
    assert cut.report["exemptions"]["fault"].items() >= {"promise": "play", "unit": "packets"}.items()
    assert "100 packets, as fault" in cut.stdout and "<td>100 packets" in (cut.out / "report.html").read_text()

    dark = night(tmp_path / "dark", off(5, 0.5, "desk")).check()
    more = {name: amount - calm.get(name, 0) for name, amount in excused(dark).items()}
    assert 1000 <= more["fault"] <= 1020 and more["fault"] + more["no-show-time"] == dark.report["gaps_true"]


def test_a_route_of_an_empty_disk_is_counted_for_as_long_as_it_played(tmp_path):
    forged = night(tmp_path, add(3, "click"), off(4, 7, "control"), off(5, 1, "amp", ', disk = "empty"'))
    started, stopped = (forged.find("amp", word, 6)[0][0] for word in ("started", "stopped"))
    assert excused(forged.check())["stale-route"] == pytest.approx((stopped - started) / SECOND, abs=0.25)


def test_an_armed_backup_that_fits_is_not_superseded(tmp_path):
    forged = night(tmp_path, crew(5, "backup-route", ', node = "amp", output = 1, stream = "dj", in = "1s"'))
    end_as(forged, id_at(forged, 5), "superseded")
    assert_names(forged, ack=NEEDLESS)


@pytest.mark.parametrize("output", [1, 2])
def test_a_revert_is_superseded_only_by_a_failover_of_its_own_outputs(tmp_path, output):
    forged = night(
        tmp_path,
        crew(3, "backup-route", ', node = "amp", output = 1, stream = "spare"'),
        off(5, 60, "desk"),
        crew(7, "revert-route", ', node = "amp", output = 1, channels = 1'),
        show=TWO_DESKS,
    )
    forged.find("control", "edit", 7)[0][4] = output - 1
    run = forged.check()
    assert (NEEDLESS in run.stdout, "failed-over-again" in excused(run)) == (output == 2, output == 1), run.stdout


def test_a_restore_does_not_hold_down_an_output_that_keeps_its_source(tmp_path):
    def gain(at, db):
        return crew(at, "set-outputs", f', node = "amp", output = 1, channels = 1, gain_db = {db}')

    forged = night(tmp_path, crew(4, "back-up"), gain(5, -6), add(5.5, "dj", node="wedge"), off(7, 4, "desk"), crew(8, "restore"))
    down, up = forged.find("amp", "level", 5)
    for level, later in (down, 1), (up, 2):
        forged.add("amp", up[0] + later * SECOND, *level[1:6], up[6] + later * 48_000, *level[7:])
    run = forged.check()
    assert run.code == 1 and "was at -6 dB, unlike its table" in run.stdout, run.stdout


@pytest.mark.parametrize("blank", ["amp", "wedge"])
def test_an_outcome_may_change_only_if_one_of_its_own_receipts_was_lost_with_the_store(tmp_path, blank):
    forged = night(tmp_path, add(3, "click"), *(off(5, 1, node, ', disk = "empty"') for node in ("control", blank)))
    reply = forged.find("control", "reply", 3, 4)[-1]
    forged.add("control", 12 * SECOND, *reply[1:4], "superseded", *reply[5:])
    run = forged.check()
    assert ("and then that it had failed" in run.stdout, "forgotten-outcome" in excused(run)) == (blank == "wedge", blank == "amp")


def test_a_refused_tone_may_not_sound(tmp_path):
    forgery = night(tmp_path, '{ at = "5s", do = "set-outputs", node = "amp", output = 1, tone = "1s" }')
    end_as(forgery, id_at(forgery, 5), "refused")
    assert "a tone that was not asked for" in forgery.check().stdout


def test_a_withdrawal_at_another_receiver_excuses_no_revert(tmp_path):
    show = TWO_DESKS.replace('route = [{ stream = "mix",', 'route = [{ stream = "mix", backup = "spare",').replace('["amp", "wedge"], ch', '"amp", ch')
    events = (off(3, 1, "desk"), add(6, "click", ', in = "60s"', node="wedge"), '{ at = "7s", do = "withdraw" }')
    forgery = night(tmp_path / "kept", *events, show=show)
    reverted = night(tmp_path / "reverted", *events, '{ at = "11s", do = "revert-route", node = "amp" }', show=show)
    forgery.records("amp")[:] = reverted.records("amp")
    assert "nobody had reverted it" in forgery.check().stdout
