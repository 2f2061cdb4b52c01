"""What `check` makes of a machine that died. A night in the sim is cut up into the folders of two machines."""

import json

import pytest
from forgery import SECOND, Forgery
from product import CLUB, Run, corvane, rehearse

MACHINES = ["house", "rack"]
IN_THE_RACK = "controller", "bar-amp", "wedge-1"
PATH_FIGURES = "datagrams bytes lost unrepaired unheard detoured delay_p50 delay_p99 delay_max disagreement doubt"

# The sim writes what was played every 4 s, so the freeze and the death each come just after that.
FROZEN, DIED, BACK = 8, 16, 18

# The patch is lost with both of its copies.
SCENARIO = """
duration = "25s"
event = [
  { at = "5s", do = "add-route", stream = "bass", node = "bar-amp", output = 3 },
  { at = "8200ms", for = "8s", do = "freeze", node = "wedge-1" },
  { at = "16200ms", for = "1800ms", do = "power-off", node = "{controller,bar-amp,wedge-1}", disk = "empty" },
]
"""


@pytest.fixture(scope="module")
def honest(tmp_path_factory):
    return rehearse(tmp_path_factory.mktemp("honest"), CLUB, SCENARIO, "--sim", "--latency-ms", 3.5)


@pytest.fixture
def night(honest, tmp_path):
    """The sim goes on reading a frozen clock. A stopped process writes nothing."""
    forged = Forgery(honest, tmp_path)
    forged.remove("wedge-1", [r for r in forged.records("wedge-1") if FROZEN <= r[0] / SECOND < BACK])
    return forged


def names(night):
    return [node["name"] for node in night.manifest["show"]["nodes"]]


def conducted(night, machine):
    """A conductor sees neither its machine's death nor what became of the disks."""
    in_the_rack = {r[2] for r in night.find("conductor", "node-fault") if names(night)[r[3]] in IN_THE_RACK}
    for record in night.records("conductor"):
        theirs = record[1] in ("node-fault", "fault-ended") and record[2] in in_the_rack
        if record[1] == "end" or theirs == (machine == "rack"):
            yield ["kept" if field == "empty" else field for field in record]


def stay(night, machine, joined=0, sealed_at=None):
    """The folder of one machine's time in the run. One that died has only what it had sealed."""
    folder = night.out / f"{machine}-{joined}"
    (folder / "evidence" / "nodes").mkdir(parents=True)
    files = {f"nodes/{name}": night.records(name) for name in names(night)
             if (name in IN_THE_RACK) == (machine == "rack")}
    for name, records in {**files, "conductor": conducted(night, machine)}.items():
        kept = [r for r in records if joined * SECOND <= r[0] and (not sealed_at or r[0] < sealed_at * SECOND)]
        lines = kept + [[kept[-1][0], "sealed", len(kept)]]
        (folder / "evidence" / f"{name}.txt").write_text("".join(" ".join(map(str, r)) + "\n" for r in lines))
    manifest = {**night.manifest, "machines": 2, "measured": None if sealed_at else night.manifest["measured"]}
    path = dict.fromkeys(PATH_FIGURES.split(), 0) | {"from": int(machine == "house"), "silences": []}
    log = {"run": 1, "machines": MACHINES, "machine": MACHINES.index(machine), "joined": joined * SECOND,
           "placement": [int(name in IN_THE_RACK) for name in names(night)], "began_unix": 0, "junk": 0,
           "paths": [path]}
    (folder / "evidence" / "manifest.json").write_text(json.dumps(manifest))
    (folder / "evidence" / "machine.json").write_text(json.dumps(log))
    return folder


def check(night, disk="empty", sealed_at=DIED):
    folders = stay(night, "house"), stay(night, "rack", sealed_at=sealed_at), stay(night, "rack", joined=BACK)
    faults = night.out / "faults.toml"
    faults.write_text(f'event = [{{ at = "16200ms", do = "power-off", machine = "rack", disk = "{disk}" }}]')
    done = corvane("check", *folders, "--faults", faults)
    assert done.returncode in (0, 1), done.stderr
    return Run(folders[0], done.returncode, done.stdout, done.stderr)


def evidence_lost_s(run):
    return run.report["between_machines"]["machines_lost"][0]["evidence_lost_s"]


@pytest.mark.parametrize("disk", ["empty", "older"])
def test_a_patch_may_go_with_the_disks_of_a_machine_that_held_both_copies(night, disk):
    check(night, disk).assert_holds("play", "ack")


def test_it_may_not_if_the_machine_kept_its_disks(night):
    assert check(night, "kept").report["promises"]["keep"] == "broken"


def test_a_dead_machine_took_no_evidence_of_the_time_that_a_node_was_frozen(night):
    assert evidence_lost_s(check(night)) == pytest.approx(0.2, abs=0.01)


def test_one_that_took_over_3_s_of_a_running_node_fails(night):
    run = check(night, sealed_at=DIED - 4)
    assert evidence_lost_s(run) == pytest.approx(4.2, abs=0.01)
    assert run.code == 1 and not run.report["evidence_complete"]


@pytest.mark.parametrize("sealed_at, is_late", [(14.5, False), (DIED + 0.2, True)])
def test_a_device_is_held_to_an_election_only_as_far_as_its_records_go(tmp_path, sealed_at, is_late):
    scenario = SCENARIO.replace('{ at = "8200ms", for = "8s", do = "freeze", node = "wedge-1" }', '{ at = "13s", do = "power-off", node = "gm-main" }')
    night = Forgery(rehearse(tmp_path, CLUB, scenario, "--sim", "--latency-ms", 3.5), tmp_path)
    night.say("bar-amp", 13, 17, "holdover", night.identity("gm-main"))
    assert ("bar-amp: did not follow" in check(night, sealed_at=sealed_at).stdout) == is_late
