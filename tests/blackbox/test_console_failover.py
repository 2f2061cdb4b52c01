"""A console that is open while the lead passes from one controller to another."""

import pytest
from browser import chromium
from live import eventually, running
from patching import apis_of, playing, show_file
from product import key_file

pytestmark = pytest.mark.rig

CONTROLLERS = ("control-a", "control-b")
TOKEN = "anna-0123456789abcdef"


# The page's changes wait on their way out until the test lets them go.
HOLD_CHANGES = """
  const real = fetch, released = new Promise((resolve) => (window.release = resolve));
  window.fetch = async (path, options) => {
    if (options.method && options.method != "GET") (window.held = true), await released;
    return real(path, options);
  };"""


# That controller is gone, and the other knows of no leader.
LOSE_THE_LEADER = """
  const real = window.fetch;
  window.fetch = async (url, options) => {
    if (url.startsWith(arguments[0])) throw new TypeError("gone");
    const response = await real(url, options);
    if (!url.endsWith("/health")) return response;
    const health = await response.json();
    return new Response(JSON.stringify({ ...health, controller: { ...health.controller, leader: null } }));
  };"""


def other(controller):
    return next(name for name in CONTROLLERS if name != controller)


def test_the_page_follows_the_lead_and_a_change_under_way_is_made_once(tmp_path):
    tokens = tmp_path / "tokens"
    tokens.write_text(f"operator anna {TOKEN}\n")
    tokens.chmod(0o600)
    with running("up", show_file(tmp_path, CONTROLLERS), "--key", key_file(tmp_path), "--tokens", tokens) as plant, chromium() as page:
        apis = apis_of(plant, token=TOKEN)
        first = eventually(lambda: next((name for name, api in apis.items() if api.is_settled()), None))
        page.open(apis[first].address.geturl(), TOKEN)
        page.shows("#verdict", "Protected")
        page.run("window.neverReloaded = true")
        page.go("patch")

        page.run(HOLD_CHANGES)
        page.type("[aria-label='Scene name']", "encore\n")
        page.until(lambda: page.run("return window.held"))
        plant.fault("freeze", f"node={first}", "for=5s")
        page.run("window.release()")
        page.shows("#controller", other(first), seconds=5)
        page.shows("#news", "Save encore: acknowledged")
        assert sum("encore" in entry["what"] for entry in apis[other(first)].get("/log")["entries"]) == 1

        eventually(lambda: apis[first].get("/controller")["leader"])
        plant.fault("power-off", f"node={other(first)}")
        page.shows("#controller", first, seconds=5)
        page.choose_crosspoint("vocal", "wedge-1")
        page.press("Patch to output 1")
        page.shows("#news", "wedge-1 1: acknowledged")
        assert playing(plant, "wedge-1") == {("wedge-1", 1, "vocal")} and page.run("return window.neverReloaded")
        page.go("overview")
        page.shows(".alarm", f"{other(first)} is lost")


def test_with_no_leader_left_the_page_turns_to_the_controller_that_can_still_mute(tmp_path):
    with running("up", show_file(tmp_path, CONTROLLERS), "--key", key_file(tmp_path)) as plant, chromium() as page:
        apis = apis_of(plant)
        first = eventually(lambda: next((name for name, api in apis.items() if api.is_settled()), None))
        page.open(apis[first].address.geturl() + "#outputs")
        page.button("Mute all")
        page.run(LOSE_THE_LEADER, apis[first].address.geturl())
        page.shows("#controller", other(first))
        page.until(lambda: page.texts("#verdict") == ["Standby"] and page.find("main .bar > button").is_enabled())


def test_without_tokens_only_a_peers_page_may_use_a_controller(tmp_path):
    with running("up", show_file(tmp_path, CONTROLLERS), "--key", key_file(tmp_path)) as plant:
        one, peer = apis_of(plant).values()
        eventually(lambda: one.is_settled() or peer.is_settled())
        port = peer.address.port
        origins = {f"127.0.0.1:{port}": 200, f"localhost:{port}": 200, "127.0.0.1:1": 403, f"evil.test:{port}": 403}
        for origin, status in origins.items():
            answer = one.send("GET", "/health", Origin="http://" + origin)
            assert (answer.status, "access-control-allow-origin" in answer.headers) == (status, status == 200), origin
