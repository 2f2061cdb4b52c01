"""The evidence that native nodes keep on a real show, and what `corvane check` makes of it without true time."""

import gzip
import json
import shutil

import pytest
from namespaces import open_hall
from pace import at_paces, open_pace
from product import BAD_NIGHT, CLUB, CORVANE, Run, corvane, rehearse
from test_check_requests import SHOW as SMALL
from venue import ROLES, SHOW, Venue

NEVER_HELD = ("play", "time", "align", "election", "status", "rejoin", "ack")
shares_a_night = pytest.mark.xdist_group("show-evidence")


def check(*folders):
    done = corvane("check", *folders)
    assert done.returncode in (0, 1), done.stderr
    return Run(folders[0], done.returncode, done.stdout, done.stderr)


def patch(venue, *words):
    done = venue.ask("route", *words, "--wait", venue.hall.pace.limit(30))
    assert "acknowledged" in done.stdout, done.stdout + done.stderr


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    """Two patches, a cut on both networks, a pause of the sender, and clean restarts of a receiver and the leader."""
    folder = tmp_path_factory.mktemp("night")
    with open_pace("deadlines", folder) as pace, open_hall(folder, pace) as hall:
        hall.add_bridges()
        venue = Venue(hall)
        venue.await_quiet()
        patch(venue, "add", "music", "amp-1:3")
        patch(venue, "remove", "amp-1:1")
        for master in ("nomaster", "master {}"):
            hall.ip(*(f"link set dev amp-2-{leg} {master.format(leg)}" for leg in ("red", "blue")))
            pace.sleep(0.5)
        pace.stop(2.5, venue.nodes["box"].process.pid)
        pace.sleep(1)
        for name in ("amp-1", "gm-main"):
            venue.nodes[name].interrupt()
        venue.start("amp-1", with_file=False)
        pace.sleep(9)
        for name in ROLES.keys() - {"gm-main"}:
            venue.nodes[name].interrupt()
    for name in ROLES:
        shutil.copytree(folder / f"{name}.evidence", folder / "collected" / name)
    return folder / "collected"


@pytest.fixture
def copy(night, tmp_path):
    return shutil.copytree(night, tmp_path / "copy")


def read_records(file):
    records = [line.split() for line in gzip.decompress(file.read_bytes()).decode().splitlines()]
    return [[int(field) if field.lstrip("-").isdigit() else field for field in each] for each in records if each[1] != "sealed"]


def write_records(file, records):
    lines = [" ".join(map(str, each)) + "\n" for each in [*records, [records[-1][0], "sealed", len(records)]]]
    file.write_bytes(b"".join(gzip.compress("".join(lines[at : at + 50]).encode()) for at in range(0, len(lines), 50)))


def nth(records, word, index):
    return [each for each in records if each[1] == word][index]


@shares_a_night
def test_a_night_is_judged_as_far_as_it_can_be_and_the_rest_is_never_called_held(copy):
    run = check(copy)
    report = run.report
    assert run.code == 0 and report["evidence_complete"], run.stdout
    assert report["promises"] == dict.fromkeys(NEVER_HELD, "untested") | dict.fromkeys(("gaps", "slew", "keep"), "held"), run.stdout
    assert set(report["not_judged"]) == set(NEVER_HELD)
    assert all(why in run.stdout and why in (copy / "report.html").read_text() for why in report["not_judged"].values())
    assert report["gaps_true"] == report["gaps_reported"] >= report["gaps_sent"] + report["gaps_not_sent"]
    assert report["gaps_sent"] >= 400 and report["gaps_not_sent"] >= 400
    assert (report["world"], report["requests_acknowledged"], report["avoidable_gaps"]) == ("show", 2, None)


def early_stretch(records):
    """The first record of many packets played. Records vary in length from night to night, and the last second is not judged."""
    return next(each for each in records if each[1] == "played" and each[8] >= 100 * 48)


def hide_a_gap(records):
    records.remove(max((each for each in records if each[1] == "gap"), key=lambda gap: gap[5]))


def invent_a_gap(records):
    played = early_stretch(records)
    records.insert(records.index(played), [played[0], "gap", played[2], played[4], played[9] // 48 + 5, 1, "lost"])


@shares_a_night
def test_packets_that_a_stalled_card_lost_after_their_hand_over_are_a_true_gap(copy):
    before = check(copy).report["gaps_true"]
    file = copy / "amp-2" / f"{1:08}.txt.gz"
    records = read_records(file)
    played = early_stretch(records)
    records.insert(records.index(played), [played[0], "gap", played[2], played[4], played[9] // 48 + 5, 1, "overrun"])
    write_records(file, records)
    run = check(copy)
    assert run.code == 0 and run.report["gaps_true"] == run.report["gaps_reported"] == before + 1, run.stdout


def play_twice(records):
    played = early_stretch(records)
    records.insert(records.index(played), played)


def send_less(records):
    """A short run may be a standby's, of packets that the first lane has sent too."""
    records.remove([each for each in records if each[1] == "captured" and each[4] >= 100][2])


def step_the_clock(records, *before):
    at = [at for at, each in enumerate(records) if each[1] == "clock"][-20]
    records.insert(at + 1, list(records[at]))
    for each in records[at + 1 :]:
        if each[1] == "clock":
            each[2] += 2000
    records[at:at] = [[records[at][0], *words] for words in before]


def start_another_channel(records):
    for each in records:
        if each[1] == "started" and each[2] == 2:
            each[5] = 1


def forget_the_routes(records):
    records[:] = [each for each in records if each[1] not in ("started", "played", "gap")]


def lead_all_night(records):
    for each in records:
        if each[1] == "status":
            each[2], each[5] = "locked", nth(records, "status", -1)[5]


def stay_locked_to_the_first_leader(records):
    first = next(each[5] for each in records if each[1] == "status" and each[5] != 0)
    for each in records:
        if each[1] == "status":
            each[2], each[5] = "locked", first


@shares_a_night
@pytest.mark.parametrize(
    "promise, node, segment, plant",
    [
        ("gaps", "amp-2", 1, hide_a_gap),
        ("gaps", "amp-2", 1, invent_a_gap),
        ("play", "amp-2", 1, play_twice),
        ("play", "box", 1, send_less),
        ("slew", "amp-2", 1, step_the_clock),
        ("ack", "amp-1", 1, start_another_channel),
        ("keep", "amp-1", 2, forget_the_routes),
        ("election", "gm-backup", 1, lead_all_night),
        ("status", "amp-2", 1, stay_locked_to_the_first_leader),
    ],
)
def test_a_planted_violation_breaks_its_promise_and_no_other(copy, promise, node, segment, plant):
    file = copy / node / f"{segment:08}.txt.gz"
    plant(records := read_records(file))
    write_records(file, records)
    run = check(copy)
    assert run.code == 1 and list(run.report["violations"]) == [promise], run.stdout


@pytest.fixture(scope="module")
def night_of_spares(tmp_path_factory):
    """amp-1's box is replaced while it runs, and then becomes the spare for amp-2's, which is cut off and runs on too."""
    folder = tmp_path_factory.mktemp("spares")
    with open_pace("deadlines", folder) as pace, open_hall(folder, pace) as hall:
        hall.add_bridges()
        venue = Venue(hall)
        venue.await_quiet()
        spare = hall.add_machine("spare", 20).start(CORVANE, "device", "spare", "--red", "red", "--blue", "blue", "--disk", folder / "spare")

        def replace(node, box):
            listed = lambda: box in venue.ask("box", "list").stdout
            pace.wait_for(listed, 30, venue.health)
            assert venue.ask("box", "replace", node, box, "--wait", pace.limit(30)).returncode == 0
            pace.sleep(2)
            patch(venue, "add", "music", f"{node}:3")
            pace.sleep(6)

        replace("amp-1", "spare")
        hall.ip(*(f"link set dev amp-2-{leg} nomaster" for leg in ("red", "blue")))
        replace("amp-2", "amp-1")
        for node in (spare, *venue.nodes.values()):
            node.interrupt()
    for name in (*ROLES, "spare"):
        shutil.copytree(folder / f"{name}.evidence", folder / "collected" / name)
    return folder / "collected"


def leave_the_place_unasked(records):
    started = next(each for each in records if each[1] == "started" and each[2] == 2)
    at = next(at for at, each in enumerate(records) if each[0] > started[0] + 10**9)
    time, last = records[at][0], started[7] + 48000
    records[at:] = [each for each in records[at:] if each[1] not in ("played", "gap", "stopped")]
    records[at:at] = [[time, "stopped", 0, last], [time, "stopped", 2, last], [time, "place", 0, 0]]


@pytest.mark.xdist_group("spares")
def test_a_replaced_box_that_runs_on_is_not_held_to_its_spares_routes(night_of_spares, tmp_path):
    run = check(shutil.copytree(night_of_spares, tmp_path / "copy"))
    assert run.code == 0, run.stdout


@pytest.mark.xdist_group("spares")
@pytest.mark.parametrize("box, place", [("spare", "amp-1"), ("amp-1", "amp-2")])
def test_a_spare_is_held_to_the_routes_of_its_new_place(night_of_spares, tmp_path, box, place):
    copy = shutil.copytree(night_of_spares, tmp_path / "copy")
    start_another_channel(records := read_records(file := copy / box / f"{1:08}.txt.gz"))
    write_records(file, records)
    run = check(copy)
    assert list(run.report["violations"]) == ["ack"] and f"{place}: output 3 plays channel 2" in run.stdout, run.stdout


@shares_a_night
def test_a_box_that_gives_up_its_place_unasked_is_still_held_to_it(copy):
    leave_the_place_unasked(records := read_records(file := copy / "amp-1" / f"{1:08}.txt.gz"))
    write_records(file, records)
    assert "ack" in check(copy).report["violations"]


@shares_a_night
def test_a_box_that_gives_up_its_place_beside_a_hole_in_the_controllers_records_is_left_unjudged(copy):
    leave_the_place_unasked(records := read_records(file := copy / "amp-1" / f"{1:08}.txt.gz"))
    write_records(file, records)
    left = next(each[0] for each in records if each[1] == "place" and each[2:] == [0, 0])
    records = read_records(file := copy / "control" / f"{1:08}.txt.gz")
    at = next(at for at, each in enumerate(records) if each[0] > left - 10**9 and each[1] != "header")
    records.insert(at, [records[at - 1][0], "lost", 1])
    write_records(file, records)
    assert "a request left no record" in check(copy).stdout


@shares_a_night
@pytest.mark.parametrize("plant, hole_s", [(start_another_channel, 0), (leave_the_place_unasked, 4)])
def test_a_hole_in_the_controllers_records_excuses_neither_a_wrong_route_nor_an_earlier_leaving(copy, plant, hole_s):
    plant(records := read_records(file := copy / "amp-1" / f"{1:08}.txt.gz"))
    write_records(file, records)
    hole = next(each[0] for each in records if each[1] == "started" and each[2] == 2) + round(hole_s * 10**9)
    records = read_records(file := copy / "control" / f"{1:08}.txt.gz")
    at = next(at for at, each in enumerate(records) if each[0] > hole and each[1] != "header")
    records.insert(at, [hole, "lost", 1])
    write_records(file, records)
    assert "ack" in check(copy).report["violations"]


@shares_a_night
def test_a_restart_does_not_excuse_a_box_that_gives_up_its_place_unasked(copy):
    records = read_records(file := copy / "amp-1" / f"{2:08}.txt.gz")
    at = next(at for at, each in enumerate(records) if each[1] == "played")
    time, last = records[at][0], records[at][9]
    records[at:] = [each for each in records[at:] if each[1] not in ("played", "gap", "stopped")]
    records[at:at] = [[time, "stopped", 2, last], [time, "place", 0, 0]]
    write_records(file, records)
    assert "output 3 plays nothing" in check(copy).stdout


@shares_a_night
def test_a_step_that_an_operator_ordered_breaks_nothing(copy):
    file = copy / "gm-backup" / "00000001.txt.gz"
    step_the_clock(records := read_records(file), ("obeyed", "set-clock"))
    write_records(file, records)
    assert check(copy).code == 0


@shares_a_night
@pytest.mark.parametrize(
    "harm, said",
    [
        (lambda copy: shutil.rmtree(copy / "box"), "box: no evidence was given"),
        (lambda copy: (copy / "amp-1" / "00000001.segment.json").unlink(), "amp-1: its earlier starts were rotated away"),
        (lambda copy: (copy / "amp-2" / "00000001.segment.json").write_text("{"), "is damaged"),
        (lambda copy: (file := copy / "amp-1" / "00000001.txt.gz").write_bytes(file.read_bytes()[:-999]), "without a clean stop"),
    ],
)
def test_missing_evidence_is_said_and_leaves_nothing_held_and_nothing_broken(copy, harm, said):
    harm(copy)
    run = check(copy)
    assert run.code == 0 and said in run.stdout and not run.report["evidence_complete"], run.stdout
    assert set(run.report["promises"].values()) == {"untested"}


@shares_a_night
@pytest.mark.parametrize("folders", [("life-4", "life-10"), ("life-10", "life-4")])
def test_a_nodes_starts_are_ordered_by_time_whatever_their_folders_are_called(copy, folders):
    for number, folder in enumerate(folders, 1):
        (copy / folder).mkdir()
        for file in (copy / "amp-1").glob(f"{number:08}.*"):
            file.rename(copy / folder / file.name)
    whole = check(copy)
    assert whole.report["evidence_complete"] and whole.report["promises"]["keep"] == "held", whole.stdout
    (killed := copy / folders[0] / "00000001.txt.gz").write_bytes(killed.read_bytes()[:-999])
    run = check(copy)
    assert run.report["promises"]["gaps"] == "untested" and run.report["no_clean_stop"] == [], run.stdout


@shares_a_night
def test_a_kill_with_no_restart_leaves_nothing_held(copy):
    file = copy / "amp-2" / "00000001.txt.gz"
    write_records(file, [each for each in read_records(file) if each[1] != "end"])
    run = check(copy)
    assert run.code == 0 and "amp-2: it ends without a clean stop" in run.stdout, run.stdout
    assert set(run.report["promises"].values()) == {"untested"}


@at_paces("deadlines")
def test_a_stream_that_is_added_live_has_its_name_and_its_senders_evidence(hall):
    venue = Venue(hall)
    venue.await_quiet()
    venue.show.write_text(venue.show.read_text().replace('from = "box" }', 'from = "box" }, { name = "guest-mix", from = "amp-2" }'))
    assert venue.ask("show", "apply", venue.show, "--wait", hall.pace.limit(30)).returncode == 0
    patch(venue, "add", "guest-mix", "amp-1:3")
    for master, seconds in (("nomaster", 0.4), ("master {}", 4)):
        hall.ip(*(f"link set dev amp-2-{leg} {master.format(leg)}" for leg in ("red", "blue")))
        hall.pace.sleep(seconds)
    for node in venue.nodes.values():
        node.interrupt()
    run = check(hall.folder)
    assert run.code == 0 and run.report["gaps_sent"] + run.report["gaps_not_sent"] == run.report["gaps_true"] > 0, run.stdout
    assert "guest-mix" in (hall.folder / "report.html").read_text()


@at_paces("deadlines")
def test_evidence_outlives_kills_and_what_is_left_after_rotation_is_judged_by_itself(hall):
    venue = Venue(hall, SHOW, "--evidence-mib", 0.125)
    folder = hall.folder / "amp-1.evidence"
    venue.await_quiet()
    patch(venue, "add", "music", "amp-1:3")
    hall.pace.sleep(1)
    for name in ("amp-1", "control"):
        venue.nodes[name].process.kill()
        venue.nodes[name].wait()
        venue.start(name)
    hall.pace.sleep(7)
    run = check(hall.folder)
    assert run.code == 0 and "amp-1: it ends without a clean stop" in run.stdout, run.stdout
    assert "1 acknowledged table met a restart" in run.stdout and run.report["promises"]["keep"] == "untested"

    with (folder / "00000002.txt.gz").open("ab") as present_segment:
        present_segment.write(bytes(128 << 10))
    hall.pace.sleep(5)
    assert sorted(file.name for file in folder.iterdir()) == ["00000003.segment.json", "00000003.txt.gz"]
    run = check(hall.folder)
    assert "1 acknowledged table met a restart" in run.stdout, run.stdout
    assert run.code == 0 and "since it started were rotated away" in run.stdout, run.stdout


@at_paces("deadlines")
def test_a_node_that_cannot_write_its_evidence_says_so_and_plays_on(hall):
    (hall.folder / "amp-1.evidence").write_text("a file, where the folder should be")
    venue = Venue(hall)
    venue.await_quiet()
    venue.nodes["amp-1"].await_line("evidence is being lost")
    (hall.folder / "amp-1.evidence").unlink()
    venue.nodes["amp-1"].await_line("evidence is being kept again")
    assert "amp-1: the " in check(hall.folder).stdout


def as_on_a_real_show(run, folder):
    """A rehearsal's records of its hosts, without the conductor's, as the nodes themselves would have kept them."""
    show = json.loads((run / "evidence" / "manifest.json").read_text())["show"]
    nodes = [{"name": it["name"], "role": it["role"], "uid": 1 + at, "clock": 0x020000FFFE000001 + at} for at, it in enumerate(show["nodes"])]
    streams = [{"name": it["name"], "key": at, "format": it["format"]} for at, it in enumerate(show["streams"])]
    for node in (node for node in nodes if node["role"] in ("device", "grandmaster")):
        (folder / node["name"]).mkdir(parents=True)
        starts = []
        for line in (run / "evidence" / "nodes" / f"{node['name']}.txt").read_text().splitlines():
            starts += [[]] * line.endswith(" boot")
            starts[-1] += [line.split()] * (" sealed " not in line)
        for number, records in enumerate(starts, 1):
            header = {"show_name": show["name"], "show_uid": 1, "latency": show["latency"], "stock_election": False}
            header |= {"node": node, "nodes": nodes, "streams": streams, "boot_id": number, "previous_end": 0, "carried": 0}
            header |= {"booted": int(records[0][0]), "booted_calendar": show["start"] + int(records[0][0])}
            (folder / node["name"] / f"{number:08}.segment.json").write_text(json.dumps(header))
            write_records(folder / node["name"] / f"{number:08}.txt.gz", records)
    return folder


def test_a_bad_night_that_holds_against_true_time_breaks_nothing_without_it(tmp_path):
    rehearsal = rehearse(tmp_path, CLUB, BAD_NIGHT, "--sim")
    rehearsal.assert_holds()
    run = check(as_on_a_real_show(rehearsal.out, tmp_path / "show"))
    assert run.code == 0, run.stdout
    for figure in ("packets_played", "gaps_true"):
        assert run.report[figure] == pytest.approx(rehearsal.report[figure], rel=0.01)


def test_what_was_muted_after_its_hand_over_is_a_true_gap_but_only_if_the_outputs_were_muted(tmp_path):
    (tmp_path / "muting.toml").write_text("""
        switch = [{ name = "core" }]
        grandmaster = [{ name = "gm", switch = "core" }]
        device = [{ name = "desk", kind = "console", switch = "core" },
                  { name = "tower", kind = "amplifier", switch = "core", mute_when_unlocked = true, delay = "3s" }]
        stream = [{ name = "mix", from = "desk" }]
        route = [{ stream = "mix", to = "tower" }]""")
    night = 'duration = "12s"\nevent = [{ at = "6s", do = "cut", node = "tower" }]'
    rehearsal = rehearse(tmp_path, tmp_path / "muting.toml", night, "--sim")
    folder = as_on_a_real_show(rehearsal.out, tmp_path / "show")
    run = check(folder)
    assert run.code == 0 and run.report["gaps_true"] == run.report["gaps_reported"], run.stdout

    file = folder / "tower" / "00000001.txt.gz"
    write_records(file, [each for each in read_records(file) if each[1] != "muted"])
    assert "played, and a gap was reported" in check(folder).stdout


@pytest.mark.parametrize("lanes, before_end_ms, has_format, is_caught",
                         [(2, 100, True, False), (1, 100, True, True), (2, 300, True, True), (2, 100, False, False), (2, 300, False, True)])
def test_a_hole_in_a_killed_senders_last_packets_is_excused_only_as_its_other_lanes(tmp_path, lanes, before_end_ms, has_format, is_caught):
    rehearsal = rehearse(tmp_path, SMALL, 'duration = "8s"\nevent = [{ at = "5s", do = "power-off", node = "desk" }]', "--sim")
    folder = as_on_a_real_show(rehearsal.out, tmp_path / "show")
    file, header_file = folder / "desk" / f"{1:08}.txt.gz", folder / "desk" / f"{1:08}.segment.json"
    header = json.loads(header_file.read_text())
    header_file.write_text(json.dumps(header | {"lanes": lanes} | ({} if has_format else {"streams": []})))
    records = read_records(file)
    last = [each for each in records if each[1:3] == ["captured", 0]][-1]
    last[4] -= before_end_ms + 1
    assert last[4] > 0
    records.insert(records.index(last) + 1, [*last[:3], last[3] + last[4] + 1, before_end_ms])
    write_records(file, records)
    assert ("the sender never sent them" in check(folder).stdout) == is_caught
