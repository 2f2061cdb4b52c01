"""`corvane network-test`, on kernel bridges that are set up rightly and wrongly. Red and blue often differ, to save time."""

import json
import re
import sys

import pytest
from namespaces import LEGS
from product import CORVANE, REPOSITORY
from stock_clocks import start_ptp4l
from venue import make_switch_a_clock

SHOW = REPOSITORY / "shows" / "venue.toml"
INTERFACES = ("--red", "red", "--blue", "blue")

# One switch names itself on both networks, five times a second.
LLDP = """
import socket, time
frame = bytes.fromhex("0180c200000e 020000000001 88cc 0207 04 020000000001 0000")
while not time.sleep(0.2):
    for leg in ("red", "blue"):
        socket.socket(socket.AF_PACKET, socket.SOCK_RAW).sendto(frame, (f"near-{leg}", 0))
"""


class Findings:
    def __init__(self, done):
        assert done.returncode in (0, 1), done.stderr
        self.code, self.told, self.all = done.returncode, done.stderr, json.loads(done.stdout)["checks"]

    def __getitem__(self, check_and_network):
        return next(each for each in self.all if check_and_network in ((each["check"], each["network"]), each["check"]))

    def assert_is(self, check, network, verdict, found=""):
        finding = self[check, network]
        assert finding["verdict"] == verdict and found in finding["found"], finding
        assert finding["advice"] or verdict not in ("warning", "fail"), finding

    def others(self, *checks):
        return {each["verdict"] for each in self.all if each["check"] not in checks}


class Site:
    def __init__(self, hall):
        self.hall = hall
        self.near, self.far = hall.add_machine("near", 1), hall.add_machine("far", 2)
        for leg in LEGS:
            self.set_bridge(leg, "mcast_querier 0", "mcast_query_interval 50 mcast_startup_query_interval 50", "mcast_querier 1")
            self.set_bridge(leg, "mcast_last_member_interval 10")

    def set_bridge(self, leg, *settings):
        self.hall.ip(*(f"link set dev {leg} type bridge {each}" for each in settings))

    def filter(self, leg, rule):
        """An nftables rule for all that the bridge forwards."""
        table = f'table bridge {leg} {{ chain c {{ type filter hook forward priority 0; iifname {{ near-{leg}, far-{leg} }} {rule}; }}; }}'
        self.hall.run("/usr/sbin/nft", "-f", "-", input=table + "\n", check=True)

    def respond(self, interfaces=INTERFACES):
        self.far.start(CORVANE, "network-test", "--respond", *interfaces).await_line("Responding")

    def run(self, *options):
        return self.near.run(CORVANE, "network-test", *INTERFACES, "--query-interval", 1, *options)

    def test(self, *options):
        return Findings(self.run("--json", *options))


@pytest.fixture
def site(hall):
    return Site(hall)


def test_a_sound_network_passes_and_is_sent_no_load_no_query_and_no_announce(site):
    for leg in LEGS:
        make_switch_a_clock(site.hall, leg, ("near", "far"), clock_type="E2E_TC", domainNumber=0).await_line("port 2: INITIALIZING to")
    watch = "type filter hook ingress device {} priority 0; igmp type membership-query counter; udp dport 320 @th,68,4 11 counter"
    rules = "".join(f'chain {leg} {{ {watch.format(leg)}; }}; ' for leg in LEGS)
    site.near.run("/usr/sbin/nft", "-f", "-", input=f"table netdev sent {{ {rules.replace('ingress', 'egress')} }}", check=True)
    site.respond()
    found = site.test()
    assert found.code == 0 and found.others("priority") == {"pass"}, found.all
    found.assert_is("priority", "red", "untested", "it takes a load test")
    assert found["ptp", "red"]["switches"] == found["ptp", "blue"]["switches"] == "transparent"
    assert site.near.run("/usr/sbin/nft", "list", "ruleset").stdout.count("counter packets 0 ") == 4
    assert json.loads(site.near.run("ip", "-json", "-stats", "link", "show", "red").stdout)[0]["stats64"]["tx"]["bytes"] < 100_000


def test_no_snooping_an_old_querier_a_dropped_mark_and_a_slow_leave_are_each_named(site):
    site.set_bridge("red", "mcast_querier 0 mcast_snooping 0")
    site.set_bridge("blue", "mcast_igmp_version 2 mcast_last_member_interval 60000")
    site.filter("red", "ip dscp 34 drop")
    site.respond()
    found = site.test()
    assert found.code == 1
    found.assert_is("querier", "red", "fail", "no IGMP query came in 5 s")
    found.assert_is("snooping", "red", "fail", "reaches a port that has not joined")
    found.assert_is("dscp", "red", "fail", "audio (DSCP 34) is dropped")
    found.assert_is("querier", "blue", "warning", "IGMPv2")
    found.assert_is("snooping", "blue", "warning", "after it was left")
    found.assert_is("dscp", "blue", "pass")
    found.assert_is("ptp", "blue", "warning", "take no part")


def test_filtered_multicast_flooded_unregistered_groups_and_a_shared_switch_are_each_named(site):
    site.filter("red", "ip daddr { 239.0.0.0/8, 224.0.1.129 } ip protocol udp drop")
    odd_groups = "u32 match u32 0xef4d0001 0xffff0001 at 16 action mirred egress mirror dev far-blue"
    site.hall.tc("qdisc add dev near-blue ingress", f"filter add dev near-blue ingress protocol ip {odd_groups}")
    site.hall.start(sys.executable, "-c", LLDP)
    site.respond()
    found = site.test()
    found.assert_is("snooping", "red", "fail", "does not arrive")
    found.assert_is("ptp", "red", "fail", "does not get through")
    found.assert_is("snooping", "blue", "warning", "nobody has joined")
    found.assert_is("separation", None, "warning", "one switch serves both")


def test_a_switch_that_drops_link_local_groups_as_unregistered_fails_and_one_that_drops_sap_warns(site):
    site.hall.ip(*(f"link set dev {end}-red type bridge_slave mcast_flood off" for end in ("near", "far")))
    site.filter("blue", "iifname far-blue udp dport 9875 drop")
    site.respond()
    found = site.test()
    assert found.code == 1
    found.assert_is("paths", "red", "fail", "to 224.0.0.200 port 5320 (beacons), 224.0.0.200 port 5321 (votes)")
    assert "224.0.0.0/24" in found["paths", "red"]["advice"]
    found.assert_is("paths", "blue", "warning", "to 239.255.255.255 port 9875 (SAP), 224.2.127.254 port 9875")


@pytest.mark.parametrize("red, blue", [
    (("ip daddr 239.31.0.0/16", "239.31.255.255 port 5004"), ("iifname near-blue udp dport 5004", "239.32.255.255 port 5004")),
    (("iifname far-red meta pkttype != multicast udp dport 5320", "unicast port 5320"), ("udp dport 5321", "224.0.0.200 port 5321")),
])
def test_a_group_or_a_port_of_the_show_that_is_blocked_even_one_way_is_named(site, tmp_path, red, blue):
    show = tmp_path / "show.toml"
    show.write_text(f'{SHOW.read_text()}\n[groups]\nred = "239.31.0.0/16"\nblue = "239.32.0.0/16"\n')
    for leg, (rule, _) in zip(LEGS, (red, blue)):
        site.filter(leg, f"{rule} drop")
    site.respond()
    found = site.test("--show", show)
    for leg, (_, path) in zip(LEGS, (red, blue)):
        found.assert_is("paths", leg, "fail", f"nothing gets through to {path}")
        assert "," not in found["paths", leg]["found"]


def test_ptp_fails_if_either_of_its_two_ports_is_blocked(site):
    site.filter("red", "udp dport 319 drop")
    site.filter("blue", "udp dport 320 drop")
    site.respond()
    found = site.test()
    assert found.code == 1
    for leg in LEGS:
        found.assert_is("ptp", leg, "fail", "does not get through")


def test_ptp_fails_if_it_passes_only_towards_the_responder(site):
    site.filter("red", "iifname far-red udp dport 319 drop")
    site.filter("blue", "iifname far-blue udp dport 320 drop")
    site.respond()
    found = site.test()
    for leg in LEGS:
        found.assert_is("ptp", leg, "fail", "does not get through")


def test_the_responder_keeps_out_of_the_domain_of_a_master_that_only_it_hears(site):
    start_ptp4l(site.hall.add_machine("house", 3), "aes67", ("red",), logAnnounceInterval=-1).await_line("assuming the grand master")
    deaf = "table bridge t { chain c { type filter hook forward priority 0; oifname near-red udp dport 319-320 drop; }; }"
    site.hall.run("/usr/sbin/nft", "-f", "-", input=deaf, check=True)
    watch = "type filter hook egress device red priority 0; udp dport 319 @th,96,8 0 counter; udp dport 319 @th,96,8 1 counter"
    site.far.run("/usr/sbin/nft", "-f", "-", input=f"table netdev sent {{ chain c {{ {watch}; }}; }}", check=True)
    site.respond()
    site.test()
    in_its_domain, in_the_next = re.findall(r"packets (\d+)", site.far.run("/usr/sbin/nft", "list", "ruleset").stdout)
    assert int(in_its_domain) == 0 and int(in_the_next) > 0


def test_a_load_is_announced_and_tells_priority_queues_from_a_single_queue(site):
    site.hall.tc(
        "qdisc add dev far-red root handle 1: htb default 2",
        "class add dev far-red parent 1: classid 1:1 htb rate 100mbit burst 10mb cburst 10mb quantum 1500",
        "class add dev far-red parent 1: classid 1:2 htb rate 500kbit quantum 1500",
        "qdisc add dev far-red parent 1:2 pfifo limit 5",
        *(f"filter add dev far-red parent 1: protocol ip u32 match ip dsfield {dscp << 2} 0xfc flowid 1:1" for dscp in (46, 40, 34, 26)),
        "qdisc add dev far-blue root tbf rate 500kbit burst 3000 limit 6000",
    )
    site.respond()
    found = site.test("--load", 100)
    assert "LOAD TEST in 3 s: 100 Mbit/s on red" in found.told
    found.assert_is("priority", "red", "pass", "marked ones were spared")
    found.assert_is("priority", "blue", "fail", "and so did marked ones")


def test_a_load_that_fills_no_queue_proves_nothing_and_none_is_sent_into_a_running_show(site):
    site.respond()
    site.test("--load", 5).assert_is("priority", "red", "untested", "no queue was full")
    site.hall.add_machine("gm-main", 3).start_node("grandmaster", SHOW).await_line("grandmaster gm-main")
    found = site.test("--load", 5)
    found.assert_is("priority", "red", "untested", "a show's clocks are running")
    found.assert_is("grandmasters", "red", "pass", "no other maker's")
    assert "LOAD TEST" not in found.told


def test_boundary_clocks_and_a_foreign_grandmaster_are_found_and_held_against_the_show(site):
    house = site.hall.add_machine("house", 3)
    boundary = make_switch_a_clock(site.hall, "red", ("near", "far", "house"))
    start_ptp4l(house, "st2059-2", priority1=7)
    start_ptp4l(house, "aes67", ("blue",), priority1=9, logAnnounceInterval=-1, delay_mechanism="P2P").await_line("assuming the grand master")
    boundary.await_line("to UNCALIBRATED")
    site.respond()
    found = site.test("--show", SHOW)
    found.assert_is("ptp", "red", "fail", "boundary clocks: domain 127, Announce every 0.25 s, Sync every 0.125 s")
    assert "ptp_domain = 127" in found["ptp", "red"]["advice"]
    found.assert_is("grandmasters", "red", "pass", "priority1 7")
    found.assert_is("ptp", "blue", "fail", "peer-to-peer delay")
    found.assert_is("grandmasters", "blue", "warning", "priority1 9")
    assert found["grandmasters", "blue"]["grandmasters"][0]["announce_interval_s"] == 0.5


def test_joined_networks_are_found_by_one_machine_alone_and_the_rest_is_called_untested(site):
    site.hall.ip("link add name one type veth peer name other", "link set dev one master red up", "link set dev other master blue up")
    done = site.run()
    assert done.returncode == 1 and "This network is not ready for a show." in done.stdout, done.stdout
    assert "FAIL      separation    both  what is sent on one network arrives on the other" in done.stdout
    assert "untested  snooping      red   no responder answers" in done.stdout and "--respond" in done.stdout


def test_swapped_cables_and_a_dead_link_are_named(site):
    site.respond(("--red", "blue", "--blue", "red"))
    site.test().assert_is("separation", None, "fail", "this machine's red is the responder's blue")
    site.hall.ip("link set dev near-blue down")
    found = site.test()
    found.assert_is("link", "blue", "fail", "has no link")
    found.assert_is("separation", None, "untested")
