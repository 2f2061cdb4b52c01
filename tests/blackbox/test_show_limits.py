"""Show files past the limits in docs/reference/shows.md. Work is counted in processor time, which a busy host does not use up."""

import subprocess

import pytest
from patching import add, patchable
from product import CORVANE, REPOSITORY, as_file, corvane


def show(devices="", streams="", routes="", more="", name="Large"):
    return f"""
name = "{name}"
grandmaster = [{{ name = "gm" }}]
controller = [{{ name = "control" }}]
device = [{{ name = "box", kind = "stage-box" }}, {devices}]
stream = [{{ name = "main", from = "box" }}, {streams}]
route = [{routes}]
{more}
"""


def amplifiers(count, more="", name="a"):
    return f'{{ name = "{name}", count = {count}, kind = "amplifier" {more} }},'


OVERSIZED = {
    "nodes": (lambda: show("".join(amplifiers(5000, name=f"a{n}") for n in range(2000))), "30000 nodes"),
    "streams": (lambda: show(streams='{ name = "s{1..60000}", from = "box" }'), "20000 streams"),
    "routes": (
        lambda: show(amplifiers(29_000), '{ name = "s{1..1000}", from = "a*" }', '{ stream = "s*", to = "a*" }'),
        "100000 routes",
    ),
    "patterns": (lambda: show(amplifiers(10_000), more="link = [" + '{ name = "*" },' * 20_000 + "]"), "too large"),
    "lists": (lambda: show(amplifiers(10_000, ', earlier_names = "b{1..60000}"')), "too large"),
    "grandmasters": (lambda: show(amplifiers(14_000)).replace('"gm"', '"gm", count = 14000'), "35 grandmasters"),
    "zone": (lambda: show(amplifiers(5000, f', zone = "{"z" * 16_000}"')), "255 bytes"),
    "text": (lambda: show(name="x" * 7_000_000), "16384 bytes"),
    "values": (lambda: show(more="x = [" + "1," * 9_000_000 + "]"), "2000000 values"),
    "bytes": (lambda: show(more="#" * (32 << 20)), "32 MiB"),
}


def plan_within_bounds(file):
    bounds = ("prlimit", f"--data={512 << 20}", "--cpu=20")
    return subprocess.run([*bounds, CORVANE, "plan", file], capture_output=True, text=True)


@pytest.mark.parametrize("kind", OVERSIZED)
def test_an_oversized_show_is_refused_briefly_with_its_limit_in_bounded_memory(kind, tmp_path):
    text, limit = OVERSIZED[kind]
    done = plan_within_bounds(as_file(text(), tmp_path / "show.toml"))
    assert done.returncode == 2 and limit in done.stderr and len(done.stderr) < 2000, done.stderr[:2000]


def chain(switches):
    links = "".join(f'{{ name = "s{n}", uplink = "s{n - 1}" }},' for n in range(2, switches + 1))
    return f'latency = "1s"\nswitch = [{{ name = "s1" }}, {links}]\ngrandmaster = [{{ name = "gm", switch = "s1" }}]\n'


def with_routes(count):
    one_more = '{ stream = "main", to = "spare" }' if count % 100 else ""
    devices = amplifiers(count // 100, ", outputs = 100") + '{ name = "spare", kind = "amplifier" }'
    return show(devices, '{ name = "s{1..100}", from = "box", channels = 1 }', '{ stream = "s*", to = "a*" },' + one_more)


# A show of so many, the most that it may have, and what one more is told.
AT_THE_LIMIT = {
    "streams": (lambda count: show(amplifiers(200), f'{{ name = "s{{2..{count}}}", from = "a*", channels = 1 }}'), 20_000, "20000 streams"),
    "routes": (with_routes, 100_000, "100000 routes"),
    "name": (lambda count: show(name="x" * count), 255, "255 bytes"),
    "bytes": (lambda count: show().ljust(count, "#"), 32 << 20, "32 MiB"),
    "chain": (chain, 255, "255"),
}


@pytest.mark.parametrize("kind", AT_THE_LIMIT)
def test_a_show_at_its_limit_is_read_in_bounded_memory_and_one_past_it_is_refused(kind, tmp_path):
    text, most, limit = AT_THE_LIMIT[kind]
    within, beyond = (plan_within_bounds(as_file(text(count), tmp_path / "show.toml")) for count in (most, most + 1))
    assert within.returncode == 0, within.stderr[:2000]
    assert beyond.returncode == 2 and limit in beyond.stderr, beyond.stderr[:2000]


def test_a_file_with_no_end_is_refused():
    assert "32 MiB" in plan_within_bounds("/dev/zero").stderr


def test_too_many_sites_are_refused(tmp_path):
    as_file('switch = [{ name = "core" }]', tmp_path / "site.toml")
    sites = 'site = [{ name = "s{00001..60000}", show = "site.toml", uplink = "hub" }]\nswitch = [{ name = "hub" }]\n'
    assert "1000 sites" in plan_within_bounds(as_file(sites, tmp_path / "show.toml")).stderr


def test_twenty_thousand_devices_fit_as_sites_and_listed(tmp_path, monkeypatch):
    monkeypatch.delenv("CORVANE_VOTERS")
    text = (REPOSITORY / "shows" / "ten-sites.toml").read_text().replace("..10}", "..34}")
    text = text[: text.rindex("[[route]]")]  # its desks have no room for so many sites
    text = text.replace('"stenholt.toml"', f'"{REPOSITORY}/shows/stenholt.toml"')
    listed = corvane("plan", as_file(text, tmp_path / "sites.toml"), "--listed")
    assert listed.stdout.count("[[device]]") > 20_000, listed.stderr
    done = corvane("plan", as_file(listed.stdout, tmp_path / "listed.toml"))
    assert done.returncode == 0, done.stderr


@pytest.mark.rig
def test_a_controller_refuses_each_oversized_show_and_patches_on(tmp_path):
    with patchable(tmp_path) as (_, api):
        for text, limit in OVERSIZED.values():
            for method, path in (("POST", "/show/diff"), ("PUT", "/show")):
                answer = api.send(method, path, {"text": text()})
                assert answer.status == 400 and limit in answer.json["error"]
        api.acknowledged(add("keys", "wedge-1"))
