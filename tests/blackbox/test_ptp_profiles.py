"""The named PTP profiles, management messages and the network's part of AES67, as pmc and Wireshark read them."""

import re
import subprocess
from collections import defaultdict

import numpy as np
import pytest
from namespaces import LEGS
from pace import at_paces
from product import CORVANE, as_file, key_file, rehearse
from sound import assert_played, await_sound, read_sound, write_noise
from stock_clocks import POWERLESS, PROFILES

SHOW = """
latency = "100ms"
ptp_profile = "{profile}"
time_zone_minutes = 120
switch = [{{ name = "core-red", network = "red", id = 1 }}, {{ name = "core-blue", network = "blue" }}]
grandmaster = [{{ name = "gm", id = 3, switch = "core-*", priority1 = 100, priority2 = 7 }}]
controller = [{{ name = "control", switch = "core-*" }}]
device = [
  {{ name = "amp", id = 4, kind = "amplifier", switch = "core-*", outputs = 2 }},
  {{ name = "box", kind = "stage-box", switch = "core-*" }},
  {{ name = "camera", kind = "camera", switch = "core-*" }},
  {{ name = "screen", kind = "led-processor", switch = "core-*" }},
]
stream = [{{ name = "music", from = "box" }}, {{ name = "film", from = "camera", picture = "16x16", rate = "60000/2002" }}]
route = [{{ stream = "music", to = "amp" }}, {{ stream = "film", to = "screen" }}]
"""
SWITCH, GM, AMP = "020100.fffe.000001", "020200.fffe.000003", "020300.fffe.000004"
SYNC, ANNOUNCE, MANAGEMENT = "0x00", "0x0b", "0x0d"


def tshark(capture, where, *fields):
    command = ["tshark", "-n", "-r", capture, "-Y", where, "-T", "fields", *(f"-e{field}" for field in fields)]
    text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return [tuple(line.split("\t")) for line in text.splitlines()]


def capture(folder, show, seconds, *links):
    """In the sim, where no stall of the host can move a message."""
    options = [word for link in links for word in ("--pcap", link)]
    run = rehearse(folder, as_file(show, folder / "show.toml"), f'duration = "{seconds}s"', "--sim", *options)
    run.assert_holds("play", "time", "gaps")
    return [run.out / "pcap" / f"{link}.pcap" for link in links]


@pytest.mark.parametrize("profile, seconds", [("st2059-2", 12), ("aes67", 24)])
def test_each_profile_has_its_domain_and_intervals_on_every_cable(tmp_path, profile, seconds):
    timers = PROFILES[profile]
    for cable in capture(tmp_path, SHOW.format(profile=profile), seconds, "gm.red", "amp.blue"):
        fields = ("frame.time_relative", "ptp.v2.messagetype", "ptp.v2.domainnumber", "ptp.v2.logmessageperiod", "_ws.expert")
        messages = tshark(cable, "ptp", *fields)
        assert {(domain, fault) for _, _, domain, _, fault in messages} == {(str(timers["domainNumber"]), "")}
        for kind, log_interval in ((SYNC, timers["logSyncInterval"]), (ANNOUNCE, timers["logAnnounceInterval"])):
            late = [(float(at), int(period)) for at, sent, _, period, _ in messages if sent == kind and float(at) > seconds * 0.6]
            assert len(late) >= 4 and {period for _, period in late} == {log_interval}
            assert np.diff([at for at, _ in late]) == pytest.approx(2**log_interval, rel=0.3), "IEEE 1588 7.7.2.1"
        assert any(sent == MANAGEMENT for _, sent, *_ in messages) == (profile == "st2059-2")


def test_the_smpte_metadata_reaches_a_device_once_a_second_through_our_switch(tmp_path):
    (cable,) = capture(tmp_path, SHOW.format(profile="st2059-2"), 12, "box.red")
    smpte = ("defaultsystemframerate.numerator", "defaultsystemframerate.denominator", "masterlockingstatus", "currentlocaloffset")
    fields = ("ptp.v2.clockidentity", "ptp.v2.mm.action", "ptp.v2.mm.boundaryhops", *(f"ptp.v2.oe.smpte.{it}" for it in smpte))
    messages = tshark(cable, f"ptp.v2.messagetype == {MANAGEMENT}", "frame.time_relative", *fields)
    command, free_run = "3", "1"
    assert {message[1:] for message in messages} == {("0x020200fffe000003", command, "31", "30000", "1001", free_run, str(7200 - 37))}
    assert len(messages) >= 8
    assert np.diff([float(message[0]) for message in messages]) == pytest.approx(1, abs=0.05)


def test_every_node_marks_its_traffic_as_the_show_says(tmp_path):
    show = "dscp = { timing = 56, control = 24, audio = 46, video = 34 }" + SHOW.format(profile="none")
    marks = defaultdict(set)
    for cable in capture(tmp_path, show, 5, "amp.red", "screen.blue", "control.red", "gm.red"):
        for port, dscp in tshark(cable, "udp && frame.time_relative > 2", "udp.dstport", "ip.dsfield.dscp"):
            marks[int(port), cable.stem if port == "5004" else "all"].add(int(dscp))
    expected = {(319, "all"): {56}, (320, "all"): {56}, (5320, "all"): {24}, (5004, "amp.red"): {46}, (5004, "screen.blue"): {34}}
    assert marks == expected


def ask(guest, request, clock):
    """The answers that pmc shows from one clock, each as a dict, with its kind under "". pmc waits only 100 ms for them."""

    def answers():
        text = guest.run(*POWERLESS, "/usr/sbin/pmc", "-4", "-i", "red", "-d", 127, request).stdout
        found = re.findall(rf"\t{clock}-\d seq \d+ RESPONSE (.*?) *\n((?:\t\t.*\n)*)", text)
        every = [{"": kind, **dict(line.split() for line in body.splitlines())} for kind, body in found]
        return every if len(every) >= (2 if "PORT_DATA_SET" in request else 1) else None

    return guest.hall.pace.wait_for(answers, 30)


@at_paces("content")
def test_pmc_reads_the_data_sets_of_our_grandmaster_and_our_device_and_changes_nothing(hall):
    show = as_file(SHOW.format(profile="st2059-2"), hall.folder / "show.toml")
    signed = ("--key", key_file(hall.folder))
    hall.add_machine("gm", 3).start_node("grandmaster", show, *signed)
    hall.add_machine("amp", 4).start_node("device", show, *signed)
    guest = hall.add_machine("guest", 99)

    def await_answers(request, clock, *expected):
        """A stall may have a clock in another state for a while."""
        matches = lambda: all(want.items() <= got.items() for want, got in zip(expected, ask(guest, request, clock)))
        hall.pace.wait_for(matches, 30, lambda: ask(guest, request, clock))

    await_answers("SET PRIORITY1 0", GM, {"": "MANAGEMENT_ERROR_STATUS"})
    await_answers("GET CLOCK_DESCRIPTION", GM, {"": "MANAGEMENT_ERROR_STATUS"})
    common = {"twoStepFlag": "1", "numberPorts": "2", "domainNumber": "127"}
    own = {"clockIdentity": GM, "slaveOnly": "0", "priority1": "100", "priority2": "7", "clockClass": "248"}
    await_answers("GET DEFAULT_DATA_SET", GM, common | own | {"clockAccuracy": "0xfe", "offsetScaledLogVariance": "0x6000"})
    await_answers("GET DEFAULT_DATA_SET", AMP, common | {"clockIdentity": AMP, "slaveOnly": "1", "clockClass": "255"})
    leader = {"grandmasterIdentity": GM, "grandmasterPriority1": "100", "grandmasterPriority2": "7", "gm.ClockClass": "248"}
    await_answers("GET PARENT_DATA_SET", GM, leader | {"parentPortIdentity": f"{GM}-0"})
    await_answers("GET PARENT_DATA_SET", AMP, leader)
    await_answers("GET CURRENT_DATA_SET", GM, {"stepsRemoved": "0", "offsetFromMaster": "0.0"})
    tai = {"currentUtcOffset": "37", "currentUtcOffsetValid": "1", "ptpTimescale": "1", "timeSource": "0xa0"}
    await_answers("GET TIME_PROPERTIES_DATA_SET", AMP, tai)
    port = {"logAnnounceInterval": "-2", "announceReceiptTimeout": "3", "logSyncInterval": "-3", "delayMechanism": "1", "versionNumber": "2"}
    await_answers("GET PORT_DATA_SET", GM, *(port | {"portIdentity": f"{GM}-{n}", "portState": "MASTER"} for n in (1, 2)))

    def follows_by_one_leg():
        (current,) = ask(guest, "GET CURRENT_DATA_SET", AMP)[:1]
        states = {answer["portState"] for answer in ask(guest, "GET PORT_DATA_SET", AMP)}
        measured = 0 < float(current["meanPathDelay"]) < 1e6 and abs(float(current["offsetFromMaster"])) < 1e6
        return states == {"SLAVE", "PASSIVE"} and current["stepsRemoved"] == "1" and measured

    hall.pace.wait_for(follows_by_one_leg, 30)


@at_paces("content")
def test_pmc_at_a_wall_socket_reads_its_switch_even_where_it_may_offer_no_time(hall):
    text = SHOW.format(profile="st2059-2") + 'wall = [{ name = "guest", switch = "core-*", refuse_clock = true }]'
    plant = hall.start(CORVANE, "up", as_file(hall.pace.show(text), hall.folder / "show.toml"), "--out", hall.folder / "out")
    plant.await_line("is up")
    guest = hall.add_machine("guest", 200)
    hall.pace.wait_for(lambda: ask(guest, "GET PARENT_DATA_SET", SWITCH)[0]["grandmasterIdentity"] == GM, 30)


@at_paces("content", "deadlines")
def test_a_device_plays_behind_switches_that_know_only_igmpv2(hall):
    hall.ip(*(f"link set dev {leg} type bridge mcast_igmp_version 2 mcast_query_interval 100" for leg in LEGS))
    show = as_file(hall.pace.show(SHOW.format(profile="st2059-2").replace('from = "box"', 'from = "box", wav = "music.wav"')), hall.folder / "show.toml")
    noise = write_noise(hall.folder / "music.wav")
    machines = {name: hall.add_machine(name, number) for number, name in enumerate(("gm", "control", "box", "amp"), 3)}
    hall.pace.wait_for(lambda: all(it.run("cat", "/proc/net/igmp").stdout.count("V2") == 2 for it in machines.values()), 30)
    machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db")
    machines["box"].start_node("device", show)
    amp = machines["amp"].start_node("device", show, "--listen", hall.folder, "--disk", hall.folder / "amp.disk")
    amp.await_line("plays music")
    hall.pace.sleep(3)
    await_sound(hall.pace, hall.folder / "amp.wav", seconds=2)
    amp.interrupt()
    assert_played(hall.pace, read_sound(hall.folder / "amp.wav"), noise, seconds=2)
