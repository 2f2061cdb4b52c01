"""Each of the checker's allowances for requests ends where its reason does. Each test plants a violation just beyond one."""

import pytest
from forgery import SECOND, Forgery
from live import IN_LOCKSTEP, eventually, running, sleep
from patching import ask
from product import Run, as_file
from test_check_exemptions import NEEDLESS, TWO_DESKS, excused
from test_check_lost_copies import mute
from test_check_requests import SHOW, add, end_as, id_at, night, off
from test_check_restores import crew
from test_check_steps import UNASKED, WIDER, assert_caught, receiver_of_another_night
from test_check_versions import APPLY, CLICK, WAITING_SWAP, WITH_GUEST, ended_at

EMPTY = ', disk = "empty"'
CUE = add(11, "dj", ', in = "1s"', node="wedge")  # The checker reads the boxes' dates only in a night that needs them.
FORCED = APPLY.replace("}", ", switched_off = true }")


def number_of(forged, node):
    return [each["name"] for each in forged.manifest["show"]["nodes"]].index(node)


def cut(at, length, node, traffic):
    return crew(at, "cut", f', for = "{length}s", node = "{node}", traffic = "{traffic}"')


def last_word(forged, asked_at):
    """The last reply to the request of that time, and the records that say how it ended at each receiver."""
    records, request = forged.records("control"), id_at(forged, asked_at)
    start = end = max(place for place, each in enumerate(records) if each[1:3] == ["reply", request])
    while records[end + 1][1] == "settled":
        end += 1
    return records[start : end + 1]


def answer_at(forged, asked_at, seconds):
    for record in last_word(forged, asked_at):
        record[0] = round(seconds * SECOND)


def settle_nowhere(forged, asked_at):
    forged.remove("control", last_word(forged, asked_at)[1:])


# ---- Outcomes


@pytest.mark.parametrize("verb, value", [("swap-route", 'stream = "dj"'), ("delay-route", "delay_samples = 9")])
@pytest.mark.parametrize("armed", ["", ', in = "1s"'], ids=["at once", "armed"])
def test_only_an_armed_edit_of_some_outputs_is_superseded_for_finding_them_silent(tmp_path, verb, value, armed):
    forged = night(tmp_path, crew(5, verb, f', node = "amp", output = 1, channels = 1, {value}{armed}'))
    forged.find("control", "edit", 5)[0][4] = 1
    end_as(forged, id_at(forged, 5), "superseded")
    run = forged.check()
    assert (NEEDLESS in run.stdout, "misfit-edit" in excused(run)) == (not armed, bool(armed)), run.stdout


def test_a_recall_must_wait_for_a_silent_rack_that_has_outputs(tmp_path):
    scene = ', scene = "a"'
    events = crew(3, "save-scene", scene + ', node = ["amp", "wedge"]'), cut(4, 6, "wedge", "control"), crew(6, "recall-scene", scene)
    forged = night(tmp_path, *events, show=SHOW.replace('to = ["amp", "wedge"]', 'to = "amp"'))
    answer_at(forged, 6, 7.5)
    forged.remove("control", [each for each in last_word(forged, 6)[1:] if each[2] == number_of(forged, "wedge")])
    assert_caught(forged, "wedge: request 2 was acknowledged, but")


@pytest.mark.parametrize("first_request", [2.5, 9], ids=["the lost store's ticket", "the new store's ticket"])
def test_a_mute_that_is_only_looked_up_needs_the_ticket_of_a_lost_store(tmp_path, first_request):
    forged = night(tmp_path, add(first_request, "dj", node="wedge"), off(3, 0.5, "control", EMPTY), mute(10, "true"))
    given = [each[3] for each in forged.find("control", "ticket", 0, first_request) if each[2] == 0]
    forged.find("control", "ticket", 10)[0][3] = given[-1]
    end_as(forged, id_at(forged, 10), "superseded")
    settle_nowhere(forged, 10)
    forged.remove("amp", forged.find("amp", "level", 10) + forged.find("amp", "table-step", 10))
    assert ("was not silent" in forged.check().stdout) == (first_request == 9)


# ---- Versions of the show


def test_an_apply_is_not_over_while_the_route_that_it_drops_plays_on_under_a_swap(tmp_path):
    bare = WITH_GUEST.replace('to = ["amp", "wedge"]', 'to = "wedge"')
    forged = night(tmp_path, cut(3, 8, "wedge", "audio"), WAITING_SWAP[1], APPLY % (6, "bare"), show=WITH_GUEST, bare=bare)
    assert ended_at(forged, 6) > 11
    answer_at(forged, 6, 6.5)
    assert_caught(forged, UNASKED)


def test_a_step_over_two_versions_must_end_the_route_that_the_later_one_replaces(tmp_path):
    moved = WITH_GUEST.replace('latency = "4ms"', 'latency = "4ms"\nvenue = "There"')
    swapped = moved.replace('to = ["amp", "wedge"]', 'to = "wedge", output = 1 }, { stream = "dj", to = "amp"')
    events = cut(3, 9, "wedge", "audio"), cut(2.5, 5, "amp", "control"), APPLY % (5, "moved"), APPLY % (6, "swapped")
    forged = night(tmp_path, *events, show=WITH_GUEST, moved=moved, swapped=swapped)
    forged.remove("amp", [step for step in forged.find("amp", "table-step", 3) if step[2] == "took-show"][:-1])
    answer_at(forged, 5, 10)
    answer_at(forged, 6, 10)
    assert_caught(forged, UNASKED)


@pytest.mark.parametrize("named", ["amp", "wedge"])
def test_an_apply_stops_waiting_only_for_a_rack_that_a_later_one_names_as_off(tmp_path, named):
    later = WIDER.replace('latency = "4ms"', 'latency = "4ms"\nvenue = "There"')
    forged = night(tmp_path, cut(3, 7, "amp", "control"), APPLY % (5, "wider"), APPLY % (7, "later"), wider=WIDER, later=later)
    [asked] = forged.find("control", "asked", 7)
    asked[4] = 1
    records = forged.records("control")
    records.insert(records.index(asked) + 1, [asked[0], "switched-off", number_of(forged, named)])
    answer_at(forged, 5, 7.5)
    assert ("play" in forged.check().report["violations"]) == (named == "wedge")


def test_packets_under_a_streams_former_id_prove_no_route(tmp_path):
    events = cut(2.5, 9.5, "desk", "control"), FORCED % (5, "less"), FORCED % (6, "again"), add(8, "click")
    forged = night(tmp_path, *events, less=SHOW.replace(CLICK, ""), again=SHOW)
    assert ended_at(forged, 8) > 12
    answer_at(forged, 8, 9)
    click = [each["name"] for each in forged.manifest["show"]["streams"]].index("click-2")
    for port in 0, 1:
        forged.add("amp", round(8.5 * SECOND), "arriving", port, click, 1, 0)
    assert_caught(forged, "click-2 had not come in on both networks")


# ---- What a box says of its table


def test_a_box_may_not_give_way_to_a_route_that_came_before_the_apply(tmp_path):
    first = crew(3, "add-route", ', node = "amp", output = 2, stream = "click"')
    events = first, cut(4, 5, "amp", "control"), crew(5, "label", ', node = "wedge"'), APPLY % (7, "next")
    forged = night(tmp_path / "asked", *events, next=WIDER)
    kept = night(tmp_path / "kept", *events, next=SHOW.replace('latency = "4ms"', 'latency = "4ms"\nvenue = "There"'))
    # The label stands for a `show keep`, which the box takes in one step with the apply, and gives way to.
    forged.find("control", "request", 5)[0][3] = "keep"
    said = [each for each in forged.records("amp") if each[1] in ("table-step", "runs")]
    *earlier, last = (step for step in said if step[2] == "took-show" and step[0] > 4 * SECOND)
    last[5] = 0
    forged.records("amp")[:] = [each for each in kept.records("amp") if each[1] not in ("table-step", "runs")] + said
    forged.remove("amp", earlier)
    assert_caught(forged, UNASKED)


def test_a_step_that_was_made_before_a_lost_disk_may_not_be_made_again_after_a_later_one(tmp_path):
    asked = [add(3, "click"), add(4, "dj"), off(5, 0.5, "amp", EMPTY)]
    assert_caught(receiver_of_another_night(tmp_path, asked, [*asked, add(9, "click")], [(3, 3), (4, 4), (9, 3)]), UNASKED)


def test_nor_may_a_superseded_step_that_was_never_made(tmp_path):
    away = off(3, 5, "amp", EMPTY)
    asked, played = [away, add(4, "click"), add(5, "dj")], [away, add(5, "dj"), add(12, "click")]
    forged = receiver_of_another_night(tmp_path, asked, played, [(5, 5), (12, 4)])
    assert_caught(forged, "took request 1 after it had been superseded")


def test_the_date_of_a_try_does_not_let_a_box_take_it_before_it_was_sent(tmp_path):
    forged = receiver_of_another_night(tmp_path, [add(8, "click"), CUE], [add(5, "click"), CUE], [(5, 8)])
    next(step for step in forged.find("amp", "table-step", 5) if step[2] == "took")[7] += 3 * 48_000
    assert_caught(forged, UNASKED)


def test_a_blank_box_may_not_play_its_versions_file_while_a_copy_of_its_table_survives(tmp_path):
    restart = off(6, 0.5, "amp", EMPTY)
    forged = night(tmp_path / "asked", add(4, "click"), restart)
    plain = night(tmp_path / "plain", crew(4, "remove-route", ', node = "amp", output = 1'), restart, add(9, "mix"))
    after = [each for each in plain.records("amp") if each[0] >= 6.2 * SECOND and (each[1] != "table-step" or each[3] == 0)]
    forged.records("amp")[:] = [each for each in forged.records("amp") if each[0] < 6.2 * SECOND] + after
    assert_caught(forged, UNASKED)


@pytest.mark.parametrize("disk", [None, "kept", "empty"])
def test_a_mute_that_no_table_took_ends_with_its_racks_disk(tmp_path, disk):
    forged = night(tmp_path, mute(3, "true"), *[off(10, 0.5, "amp", f', disk = "{disk}"')] * bool(disk))
    end_as(forged, id_at(forged, 3), "superseded")
    settle_nowhere(forged, 3)
    for step in forged.find("amp", "table-step", 3, 4):
        step[2], step[4] = "other", 0
    assert ("was muted, unlike its table" in forged.check().stdout) == (disk == "empty")


@pytest.mark.parametrize("requests", [
    pytest.param([crew(7, "revert-route", ', node = "amp", output = 2, channels = 1')], id="a revert of another output"),
    pytest.param([add(at, "dj").replace("output = 1", "output = 2") for at in (6, 7)], id="two patches of another output"),
    pytest.param([APPLY % (7, "less")], id="an apply that removes another stream"),
    pytest.param([crew(5, "save-scene", ', node = "wedge", scene = "a"'), *(crew(at, "recall-scene", ', scene = "a"') for at in (6, 8))],
                 id="two recalls at another receiver"),
])
def test_no_revert_is_excused_by(tmp_path, requests):
    routes = 'route = [{ stream = "mix", backup = "spare", to = "amp", output = [1, 2] }]'
    show = TWO_DESKS[: TWO_DESKS.index("route = ")] + routes
    files = {"show": show, "less": show.replace(CLICK, "")}
    forged = night(tmp_path / "kept", off(3, 1, "desk"), *requests, **files)
    reverted = night(tmp_path / "reverted", off(3, 1, "desk"), *requests, crew(11, "revert-route", ', node = "amp"'), **files)
    forged.records("amp")[:] = reverted.records("amp")
    assert_caught(forged, "amp output 1 (mix): left its backup source, though nobody had reverted it")


# ---- A stream that no file of the run foresaw


@pytest.mark.rig
def test_an_unforeseen_stream_owes_a_report_of_its_second_packet(tmp_path):
    guest = SHOW.replace("stream = [", 'stream = [{ name = "guest", from = "desk", channels = 1 }, ')
    with running("up", as_file(SHOW, tmp_path / "show.toml"), "--out", tmp_path / "out") as plant:
        eventually(plant.is_playing)
        ask(plant, "show", "apply", as_file(guest, tmp_path / "guest.toml"))
        ask(plant, "route", "add", "guest", "amp:2")
        sleep(1)
        run = Run(tmp_path / "out", *plant.interrupt(), "")
    run.assert_holds("gaps")
    forged = Forgery(run, tmp_path)
    runs = [each for each in forged.find("amp", "played") if each[2] == 1]
    first, samples = runs[0], sum(each[8] for each in runs)
    forged.remove("amp", runs)
    for offset, length in (0, 48), (96, samples - 96):
        forged.add("amp", runs[-1][0], *first[1:8], length, first[9] + offset, first[10] + offset, *first[11:])
    assert "gaps" in forged.check().report["violations"]


# ---- Real processes


@pytest.mark.parametrize("cables", ["sockets", "memory"])
def test_in_lockstep_an_acknowledged_stream_must_have_come_in_on_both_networks(tmp_path, cables):
    with running("up", as_file(SHOW, tmp_path / "show.toml"), "--out", tmp_path / "out", "--cables", cables, rig=IN_LOCKSTEP) as plant:
        eventually(plant.is_playing)
        ask(plant, "route", "add", "click", "amp:1")
        run = Run(tmp_path / "out", *plant.interrupt(), "")
    run.assert_holds("ack")
    forged = Forgery(run, tmp_path)
    forged.remove("amp", [each for each in forged.find("amp", "arriving") if each[2] == 1])
    assert_caught(forged, "click had not come in on both networks")
