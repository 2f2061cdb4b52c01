"""Our clocks with linuxptp's and ptpd's. All share one machine, whose own clock is therefore the truth."""

import contextlib
import re

import numpy as np
import pytest
from namespaces import open_hall
from pace import at_every_pace, at_paces
from product import CORVANE, as_file, key_file
from sound import await_sound
from stock_clocks import (
    PROFILES,
    await_that,
    ptp4l_choice,
    ptp4l_offsets,
    ptpd_choice,
    ptpd_offsets,
    start_ptp4l,
    start_ptpd,
)

# The fake clock does not reach the timers of ptp4l and ptpd, so it is of use only where they need not hear from us.
on_the_real_clock = at_paces("content", "realtime")

SHOW = """
name = "Among strangers"
voters = "devices"
latency = "100ms"
election = "{election}"
ptp_domain = {domain}
switch = [{{ name = "core-red", network = "red", id = 1 }}, {{ name = "core-blue", network = "blue" }}]
grandmaster = [{{ name = "gm", id = 3, switch = "core-*" }}]
device = [{{ name = "amp", kind = "amplifier", switch = "core-*", outputs = 2 }}]
"""
WALLS = """wall = [
  { name = ["ptp4l", "ptpd"], switch = "core-*" },
  { name = "welcome", switch = "core-*", refuse_clock = false },
  { name = "refused", switch = "core-*", refuse_clock = true },
]"""
GM, AMP = 3, 4  # the last bytes of their addresses
OURS, LOWER, HIGHER = "020200fffe000003", "010000fffe000001", "030000fffe000001"
TAI_MINUS_UTC = 37

# Each field of IEEE 1588's comparison, in its order, with values better and worse than our grandmaster's.
FIELDS = {
    "priority1": (127, 128, 129),
    "clockClass": (247, 248, 249),
    "clockAccuracy": (0xFD, 0xFE, 0xFF),
    "offsetScaledLogVariance": (0x5FFF, 0x6000, 0x6001),
    "priority2": (127, 128, 129),
    "clockIdentity": (LOWER, None, HIGHER),
}


def dotted(identity):
    return f"{identity[:6]}.{identity[6:10]}.{identity[10:]}"


@pytest.fixture
def halls(tmp_path, pace):
    """Opens a hall for each case, so that they can all run at once. Each has its show in `show`."""
    with contextlib.ExitStack() as stack:

        def open_one(name, profile, election, extra=""):
            (tmp_path / name).mkdir()
            hall = stack.enter_context(open_hall(tmp_path / name, pace))
            text = SHOW.format(election=election, domain=PROFILES[profile]["domainNumber"])
            hall.show = as_file(pace.show(text) + extra, hall.folder / "show.toml")
            hall.signed = ("--key", key_file(hall.folder))  # so that all our PTP is signed
            if not extra:
                hall.add_bridges()
            return hall

        yield open_one


def our_choice(node):
    chosen = re.findall(r"grandmaster (\w+)", node.log.read_text())
    return {"gm": OURS}.get(chosen[-1], chosen[-1]) if chosen else None


def watch_the_machines_clock(pace, seconds):
    comparisons = []
    for _ in range(seconds * 10):
        comparisons.append(pace.compare_clocks())
        pace.sleep(0.1)
    return np.array(comparisons)


def true_errors(node, comparisons):
    """How far each reading of the node's clock was ahead of the machine's time of day, in seconds."""
    readings = np.array(re.findall(r"clock read (\d+) when the crystal read (\d+)\n", node.log.read_text()), np.int64)
    crystal, ahead = comparisons.T
    read, at = readings[(readings[:, 1] > crystal[0]) & (readings[:, 1] < crystal[-1])].T
    assert len(at) >= 10
    return (read - at - ahead[0] - np.interp(at, crystal, ahead - ahead[0])) / 1e9


def is_close(node):
    """Whether the node's clock has come within 50 µs, which takes longer on a busy host."""
    return np.abs(true_errors(node, watch_the_machines_clock(node.pace, 4))).max() < 50e-6


def start_followers(hall, profile):
    ptp4l = start_ptp4l(hall.add_machine("ptp4l", 200), profile, slaveOnly=1)
    return ptp4l, start_ptpd(hall.add_machine("ptpd", 201), profile)


def await_followers(ptp4l, ptpd, grandmaster):
    await_that(lambda: ptp4l_choice(ptp4l) == grandmaster and len(ptp4l_offsets(ptp4l)) >= 3, ptp4l)
    await_that(lambda: ptpd_choice(ptpd) == grandmaster and len(ptpd_offsets(ptpd)) >= 16, ptpd)


@on_the_real_clock
def test_ptp4l_and_ptpd_choose_our_grandmaster_and_read_its_time(halls, pace):
    plants = {}
    for profile in PROFILES:
        hall = halls(profile, profile, "show")
        gm = hall.add_machine("gm", GM).start_node("grandmaster", hall.show, *hall.signed, "--verbose", "--error-seconds", "-0.25")
        hall.add_machine("amp", AMP).start_node("device", hall.show, *hall.signed)
        plants[profile] = gm, *start_followers(hall, profile)
    for gm, _, _ in plants.values():
        pace.settle(0, lambda: "clock read" in gm.log.read_text())
    comparisons = watch_the_machines_clock(pace, 5)

    for profile, (gm, ptp4l, ptpd) in plants.items():
        await_followers(ptp4l, ptpd, OURS)
        behind = TAI_MINUS_UTC - np.median(true_errors(gm, comparisons))
        misread = np.median(ptp4l_offsets(ptp4l)) - behind, np.median(ptpd_offsets(ptpd)) - behind
        print(f"{profile}: ptp4l misreads us by {misread[0] * 1e6:.1f} µs, and ptpd by {misread[1] * 1e6:.1f} µs")
        assert behind == pytest.approx(0.25, abs=0.01)
        assert np.abs(misread).max() < 200e-6


def start_rig(hall):
    plant = hall.start(CORVANE, "up", hall.show, *hall.signed, "--out", hall.folder / "out")
    plant.await_line("is up")
    return plant


@on_the_real_clock
def test_both_choose_it_through_our_boundary_clock_whatever_a_guest_claims(halls):
    plants, guests = [], []
    for profile in PROFILES:
        hall = halls(profile, profile, "show", WALLS)
        plant = start_rig(hall)
        guests.append(start_ptp4l(hall.add_machine("welcome", 202), profile, priority1=0))
        plants.append((plant, *start_followers(hall, profile)))

    for plant, ptp4l, ptpd in plants:
        await_followers(ptp4l, ptpd, OURS)
        red_switch = r"parentPortIdentity +020100.fffe.000001-"
        await_that(lambda: re.search(red_switch, ptp4l.ask("PARENT_DATA_SET")), ptp4l, seconds=0)
        await_that(lambda: abs(np.median(ptp4l_offsets(ptp4l)) - np.median(ptpd_offsets(ptpd))) <= 5e-3, ptp4l, ptpd, seconds=0)
    for guest, (plant, ptp4l, ptpd) in zip(guests, plants):
        claimed = guest.pace.wait_for(lambda: re.search(r"clockIdentity +(\S+)", guest.ask("DEFAULT_DATA_SET")), 30)[1]
        assert claimed not in ptp4l.log.read_text() and claimed.replace(".", "") not in ptpd.log.read_text()
        plant.end_the_night(plant.log.with_name("out"))


@on_the_real_clock
def test_in_a_stock_election_a_guest_leads_unless_its_socket_refuses_its_clock(halls):
    hall = halls("rig", "st2059-2", "stock", WALLS)
    start_rig(hall)
    witness = start_ptp4l(hall.add_machine("ptp4l", 200), "st2059-2", slaveOnly=1)
    refused = hall.add_machine("refused", 201)
    best = start_ptp4l(refused, "st2059-2", priority1=0, clockIdentity=dotted(LOWER))
    best.await_line("assuming the grand master role")
    await_that(lambda: len(ptp4l_offsets(witness)) >= 3, witness)
    await_that(lambda: ptp4l_choice(witness) == OURS, witness, seconds=0)

    start_ptp4l(hall.add_machine("welcome", 202), "st2059-2", priority1=1, clockIdentity=dotted(HIGHER))
    await_that(lambda: ptp4l_choice(witness) == HIGHER, witness)
    # Its time of day has crossed our switch, with the word that it has no leap seconds to take off.
    await_that(lambda: abs(ptp4l_offsets(witness)[-1]) < 0.02, witness)
    assert dotted(LOWER) not in witness.log.read_text()

    best.process.kill()
    best.process.wait()
    served = start_ptp4l(refused, "st2059-2", slaveOnly=1)
    await_that(lambda: ptp4l_choice(served) == HIGHER and ptp4l_offsets(served), served)


def test_we_play_on_the_time_of_a_ptp4l_that_has_its_default_dataset(halls, pace):
    loop = 'stream = [{ name = "tone", from = "amp" }]\nroute = [{ stream = "tone", to = "amp" }]\n'
    hall = halls("default", "st2059-2", "stock", loop)
    hall.add_bridges()
    start_ptp4l(hall.add_machine("ptp4l", 200), "st2059-2", clockIdentity=dotted(HIGHER))
    amp = hall.add_machine("amp", AMP).start_node("device", hall.show, *hall.signed, "--listen", hall.folder)
    amp.await_line("plays tone")
    await_sound(pace, hall.folder / "amp.wav", 1)
    assert our_choice(amp) == HIGHER


@at_every_pace
def test_we_follow_ptp4l_from_a_clock_that_starts_a_second_and_20_ppm_off(halls, pace):
    amps = {}
    for profile in PROFILES:
        hall = halls(profile, profile, "stock")
        start_ptp4l(hall.add_machine("ptp4l", 200), profile, priority1=127, clockIdentity=dotted(HIGHER))
        wrong = ("--error-seconds", "1", "--error-ppm", "20", "--verbose")
        amps[profile] = hall.add_machine("amp", AMP).start_node("device", hall.show, *hall.signed, *wrong)
    for amp in amps.values():
        amp.await_line("clock read")
    for amp in amps.values():
        pace.settle(0, lambda: our_choice(amp) == HIGHER and is_close(amp))
    pace.sleep(2)
    comparisons = watch_the_machines_clock(pace, 5)

    for profile, amp in amps.items():
        errors = true_errors(amp, comparisons) * 1e6
        print(f"{profile}: true error {errors.mean():.1f} µs on average, and {np.abs(errors).max():.1f} µs at worst")
        assert our_choice(amp) == HIGHER
        assert np.abs(errors).max() < 50, "unsteered, it would drift by 100 µs in this time"
        assert "clock locked" not in amp.log.read_text(), "the kernel's stamps cannot show 500 ns"


@on_the_real_clock
def test_we_follow_ptpd(halls, pace):
    amps = {}
    for profile in PROFILES:
        hall = halls(profile, profile, "stock")
        ptpd = start_ptpd(hall.add_machine("ptpd", 200), profile, leads=True)
        amps[profile] = ptpd, hall.add_machine("amp", AMP).start_node("device", hall.show, *hall.signed, "--verbose")
    for profile, (ptpd, amp) in amps.items():
        await_that(lambda: "clock read" in amp.log.read_text(), amp, ptpd, seconds=60)
        pace.wait_for(lambda: is_close(amp), 30)
        errors = true_errors(amp, watch_the_machines_clock(pace, 4)) * 1e6
        print(f"{profile}: true error {np.abs(errors).max():.1f} µs at worst")


@on_the_real_clock
def test_a_leader_in_another_domain_or_with_peer_delay_is_named_in_the_log(halls):
    causes = {"in domain 5, but the show uses domain 127": {"domainNumber": 5}, "peer delay": {"delay_mechanism": "P2P"}}
    amps = {}
    for number, (words, settings) in enumerate(causes.items()):
        hall = halls(str(number), "st2059-2", "stock")
        start_ptp4l(hall.add_machine("ptp4l", 200), "st2059-2", priority1=1, **settings)
        amps[words] = hall.add_machine("amp", AMP).start_node("device", hall.show, *hall.signed)
    for words, amp in amps.items():
        await_that(lambda: re.search(f"red gives no time: .*{words}", amp.log.read_text()), amp)


def contests():
    """ptp4l ties on the earlier fields, and the later ones all point to the loser."""
    for place, field in enumerate(FIELDS):
        for winner, (deciding, later) in {"ptp4l": (0, 2), "gm": (2, 0)}.items():
            picks = [1] * place + [deciding] + [later] * len(FIELDS)
            yield f"{field}-{winner}", {key: values[pick] for (key, values), pick in zip(FIELDS.items(), picks)}, winner


@on_the_real_clock
def test_a_stock_election_against_ptp4l_is_decided_by_each_field_in_turn(halls, pace):
    running = []
    for name, dataset, winner in contests():
        hall = halls(name, "st2059-2", "stock")
        identity = dataset.pop("clockIdentity")
        ptp4l = start_ptp4l(hall.add_machine("ptp4l", 200), "st2059-2", clockIdentity=dotted(identity), **dataset)
        gm = hall.add_machine("gm", GM).start_node("grandmaster", hall.show, *hall.signed)
        running.append((name, ptp4l, gm, OURS if winner == "gm" else identity))

    for _, ptp4l, gm, expected in running:
        await_that(lambda: our_choice(gm) == expected, ptp4l, gm)
    pace.sleep(4)  # longer than either listens before it leads
    for name, ptp4l, gm, expected in running:
        pace.wait_for(lambda: ptp4l_choice(ptp4l) == our_choice(gm) == expected, 0, lambda: name)
