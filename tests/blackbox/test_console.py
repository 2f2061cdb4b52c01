"""The console in real Chromium, against one rig that stays up. What it says is checked against the rig's own truth."""

import pytest
from browser import Keys, chromium
from live import WALL_CLOCK, eventually, now, rig_module, running, sleep
from patching import Api, add, playing
from product import as_file, corvane
from test_console_handling import BE_PATIENT

pytestmark = rig_module("console")

SHOW = """
name = "Front of house"
switch = [{ name = "core", zone = "foh" }, { name = "field", zone = "field", uplink = "core" }]
grandmaster = [{ name = ["gm-main", "gm-backup"], switch = "core", priority1 = [100, 110] }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core" },
  { name = "camera", kind = "camera", switch = "core" },
  { name = "wedge", kind = "amplifier", switch = "core", outputs = 8 },
  { name = "array-{1..3}", kind = "amplifier", switch = "field" },
  { name = "screen", kind = "led-processor", switch = "field" },
]
stream = [
  { name = ["main", "vocal", "keys"], from = "box", channels = [2, 1, 2] },
  { name = "view", from = "camera", picture = "64x36", rate = 25 },
]
route = [{ stream = "main", to = "array-*" }, { stream = "view", to = "screen" }]
"""
OPERATOR, VIEWER = "anna-0123456789abcdef", "ben-0123456789abcdef"
MARKUP = "<img src=x onerror=window.harmed=1>"


@pytest.fixture(scope="module")
def house(tmp_path_factory):
    folder = tmp_path_factory.mktemp("house")
    tokens = folder / "tokens"
    tokens.write_text(f"operator anna {OPERATOR}\nviewer ben {VIEWER}\n")
    tokens.chmod(0o600)
    show = as_file(SHOW, folder / "show.toml")
    with running("up", show, "--disks", folder / "disks", "--tokens", tokens) as plant, chromium() as page:
        url = plant.status()["controllers"][0]["api"]
        eventually(Api(url, VIEWER).is_settled)
        yield plant, page, url


@pytest.fixture
def plant(house):
    return house[0]


@pytest.fixture
def url(house):
    return house[2]


@pytest.fixture
def page(house, url):
    page = house[1]
    page.open(url, OPERATOR)
    page.find("main > *")
    page.run("localStorage.clear();" + BE_PATIENT)
    yield page
    complaints = [each["message"] for each in page.driver.get_log("browser") if each["source"] != "network"]
    assert not complaints


def wedge(plant):
    return {(output, stream) for _, output, stream in playing(plant, "wedge")}


def clear_wedge_and_its_delays(plant, api):
    api.acknowledged(add("keys", "wedge", delay_samples=0))
    api.acknowledged({"action": "remove", "receiver": "wedge", "output": 1, "channels": 2})
    eventually(lambda: wedge(plant) == set())


def test_a_route_is_patched_by_keyboard_acknowledged_delayed_and_undone(plant, page, url):
    page.choose_crosspoint("keys", "wedge")
    page.find(".matrix").send_keys(Keys.ENTER)
    page.driver.switch_to.active_element.send_keys(Keys.ENTER)
    page.shows("#news", "Patch keys to wedge 1–2: acknowledged")
    page.shows(".patched .state", "acknowledged")
    assert wedge(plant) == {(1, "keys")}

    page.find("[aria-label=Unit]").send_keys("metres")
    page.type("[aria-label=Delay]", "34.3", Keys.ENTER)
    page.shows("#news", "by 34.3 metres: acknowledged")
    delays = lambda: [route["delay_samples"] for route in Api(url, VIEWER).get("/routes?receiver=wedge")["routes"]]
    assert delays() == [4800]

    page.press("Undo")
    page.shows("#news", "metres”: acknowledged")
    assert delays() == [0]
    page.press("Undo")
    page.shows("#news", "1–2”: acknowledged")
    eventually(lambda: wedge(plant) == set())


def test_repatching_a_crosspoint_keeps_each_outputs_delay(plant, page, url):
    api = Api(url, OPERATOR)
    api.acknowledged(*(add("vocal", "wedge", output=n, delay_samples=480 * n) for n in (1, 2)))
    page.choose_crosspoint("keys", "wedge")
    page.type(".draft label:nth-of-type(3) input", "1")
    page.press("Patch to output 1–2")
    page.shows("#news", "Patch keys to wedge 1–2: acknowledged")
    routes = api.get("/routes?receiver=wedge")["routes"]
    clear_wedge_and_its_delays(plant, api)
    assert [(r["stream"], r["first_channel"], r["delay_samples"]) for r in routes] == [("keys", 1, 480), ("keys", 2, 960)]


def test_a_scene_is_recalled_and_undo_spares_what_somebody_else_has_changed_since(plant, page, url):
    page.go("patch")
    page.type("[aria-label='Scene name']", "support act", Keys.ENTER)
    page.shows("#news", "Save support act: acknowledged")
    page.choose_crosspoint("vocal", "wedge")
    page.press("Patch to output 1")
    page.shows("#news", "wedge 1: acknowledged")
    Api(url, OPERATOR).acknowledged(add("keys", "wedge"))
    page.press("Undo")
    page.shows("#news", "those outputs have been changed since")
    assert wedge(plant) == {(1, "keys")}

    page.press("Recall")
    page.press("Recall now")
    page.shows("#news", "Recall support act: acknowledged")
    eventually(lambda: wedge(plant) == set())


def hold_the_first_change(page, how):
    """`how` is the body of a function that stands in for `fetch`, for that change only, until `window.released`."""
    page.run(
        """const real = window.fetch;
        window.fetch = (url, options) => {
          const id = options.body && JSON.parse(options.body).id;
          window.first ??= id;
          return !id || id !== window.first || window.released ? real(url, options) : (async () => { %s })();
        };"""
        % how
    )


def patch_output_1(page, stream):
    page.choose_crosspoint(stream, "wedge")
    page.run("document.querySelectorAll('#crosspoint details').forEach((it) => (it.open = true))")
    page.type(".draft label:nth-of-type(3) input", "1")
    page.press("Patch to output 1" if stream == "vocal" else "Patch to output 1–2")


def test_a_change_that_has_to_be_sent_again_does_not_overwrite_the_operators_next(plant, page, url):
    api = Api(url, OPERATOR)
    earlier = len(api.get("/log")["entries"])
    hold_the_first_change(page, "throw new TypeError('lost on the way');")
    patch_output_1(page, "vocal")
    page.shows("#news", "it will be sent again")
    patch_output_1(page, "keys")
    sleep(1)
    page.run("window.released = true")
    eventually(lambda: [entry["outcome"] != "pending" for entry in api.get("/log")["entries"][earlier:]] == [True, True])
    eventually(lambda: wedge(plant) == {(1, "keys")})
    api.acknowledged({"action": "remove", "receiver": "wedge", "output": 1})
    eventually(lambda: wedge(plant) == set())


@pytest.mark.parametrize("is_muted_again", [False, True])
def test_an_unmute_waits_for_a_gain_that_has_to_be_sent_again_and_a_mute_for_neither(page, url, is_muted_again):
    api = Api(url, OPERATOR)

    def set_wedge(**edit):
        assert api.send("POST", "/outputs?wait_ms=10000", {"edits": [{"receiver": "wedge", **edit}]}).status == 200

    def levels():
        return [(it["muted"], it["gain_db"]) for it in api.get("/outputs?receiver=wedge")["outputs"][:2]]

    set_wedge(output=1, muted=True)
    earlier = len(api.get("/log")["entries"])
    page.go("outputs/wedge")
    page.find("[aria-label='Mute wedge:1'][aria-pressed=true]")
    hold_the_first_change(page, "window.tries = (window.tries ?? 0) + 1; throw new TypeError('lost on the way');")
    page.type("[aria-label='Gain of wedge:1']", "-40", Keys.ENTER)
    page.until(lambda: page.run("return window.tries"))
    page.press("Mute wedge:1")
    tries = page.run("return window.tries")
    page.until(lambda: page.run("return window.tries") > tries + 1)
    assert outcomes_since(api, earlier) == []
    if is_muted_again:
        page.press("Mute these")
        page.press("Mute now")
        eventually(lambda: levels() == [(True, 0)] * 2)
    page.run("window.released = true")
    eventually(lambda: outcomes_since(api, earlier) == [True, True])
    assert levels() == [(is_muted_again, -40), (is_muted_again, 0)]
    assert ["-40" in it["what"] for it in api.get("/log")["entries"][earlier:]] == [not is_muted_again, is_muted_again]
    set_wedge(muted=False, gain_db=0)


def test_undo_takes_back_the_latest_change_though_that_has_had_no_answer_yet(plant, page, url):
    api = Api(url, OPERATOR)
    patch_output_1(page, "vocal")
    page.shows("#news", "wedge 1: acknowledged")
    earlier = len(api.get("/log")["entries"])
    hold_the_first_change(page, "while (!window.released) await new Promise((on) => setTimeout(on, 20)); return real(url, options);")
    patch_output_1(page, "keys")
    page.press("Undo")
    page.run("window.released = true")
    eventually(lambda: [entry["outcome"] != "pending" for entry in api.get("/log")["entries"][earlier:]] == [True, True])
    eventually(lambda: wedge(plant) == {(1, "vocal")})
    api.acknowledged({"action": "remove", "receiver": "wedge", "output": 1})
    eventually(lambda: wedge(plant) == set())


def test_a_second_undo_does_not_overtake_one_that_waits(plant, page, url):
    patch_output_1(page, "vocal")
    page.shows("#news", "wedge 1: acknowledged")
    hold_the_first_change(page, "while (!window.released) await new Promise((on) => setTimeout(on, 20)); return real(url, options);")
    patch_output_1(page, "keys")
    page.press("Undo")
    page.press("Undo")
    earlier = len((api := Api(url, OPERATOR)).get("/log")["entries"])
    page.run("window.released = true")
    eventually(lambda: [entry["outcome"] != "pending" for entry in api.get("/log")["entries"][earlier:]] == [True] * 3)
    eventually(lambda: wedge(plant) == set())


def test_an_apply_that_the_controller_puts_off_holds_up_no_patch(plant, page, url, tmp_path):
    page.go("show")
    page.find("[type=file]").send_keys(str(as_file(SHOW.replace("outputs = 8", "outputs = 9"), tmp_path / "wider.toml")))
    hold_the_first_change(page, 'return new Response(JSON.stringify({ error: "sub has not been heard" }), { status: 503 });')
    page.press("Apply now")
    page.shows("#news", "sub has not been heard")
    patch_output_1(page, "vocal")
    eventually(lambda: wedge(plant) == {(1, "vocal")})
    Api(url, OPERATOR).acknowledged({"action": "remove", "receiver": "wedge", "output": 1})
    eventually(lambda: wedge(plant) == set())
    page.driver.refresh()


def test_an_apply_does_not_overtake_a_patch_that_has_to_be_sent_again(plant, page, url, tmp_path):
    api = Api(url, OPERATOR)
    earlier = len(api.get("/log")["entries"])
    hold_the_first_change(page, "throw new TypeError('lost on the way');")
    patch_output_1(page, "vocal")
    page.shows("#news", "it will be sent again")
    page.go("show")
    page.find("[type=file]").send_keys(str(as_file(SHOW.replace("outputs = 8", "outputs = 9"), tmp_path / "wider.toml")))
    page.press("Apply now")
    sleep(1)
    page.run("window.released = true")
    eventually(lambda: [entry["outcome"] != "pending" for entry in api.get("/log")["entries"][earlier:]] == [True, True])
    assert "vocal" in api.get("/log")["entries"][earlier]["what"]
    api.acknowledged({"action": "remove", "receiver": "wedge", "output": 1})
    assert api.send("PUT", "/show?wait_ms=10000", {"text": SHOW}).status == 200
    eventually(lambda: wedge(plant) == set())


def test_undo_spares_a_patch_that_was_made_while_the_consoles_answer_was_lost(plant, page, url):
    api = Api(url, OPERATOR)
    hold_the_first_change(page, "await real(url, options); throw new TypeError('lost on the way back');")
    patch_output_1(page, "vocal")
    eventually(lambda: wedge(plant) == {(1, "vocal")} and api.get("/log")["entries"][-1]["outcome"] == "acknowledged")
    api.acknowledged(add("keys", "wedge"))
    page.run("window.released = true")
    page.shows("#news", "wedge 1: acknowledged")
    page.press("Undo")
    page.shows("#news", "another change to that receiver came at the same time")
    assert wedge(plant) == {(1, "keys")}
    api.acknowledged({"action": "remove", "receiver": "wedge", "output": 1})
    eventually(lambda: wedge(plant) == set())


def test_undo_spares_a_patch_that_was_made_while_the_consoles_request_was_held_up(plant, page, url):
    api = Api(url, OPERATOR)
    api.acknowledged(add("keys", "wedge"))
    hold_the_first_change(page, "throw new TypeError('lost on the way');")
    patch_output_1(page, "vocal")
    page.shows("#news", "it will be sent again")
    api.acknowledged(add("main", "wedge", 2, channels=1))
    page.run("window.released = true")
    page.shows("#news", "wedge 1: acknowledged")
    page.press("Undo")
    page.shows("#news", "another change to that receiver came at the same time")
    assert wedge(plant) == {(1, "vocal"), (2, "main")}
    api.acknowledged({"action": "remove", "receiver": "wedge", "output": 1, "channels": 2})
    eventually(lambda: wedge(plant) == set())


def test_a_correction_is_not_given_up_while_the_change_that_it_corrects_goes_on(plant, page, url):
    hold_the_first_change(page, "throw new TypeError('lost on the way');")
    page.run(
        """const real = window.fetch;
        window.lostReads = 0;
        window.fetch = (url, options) =>
          window.released && url.includes("&limit=10000") && ++window.lostReads < 3
            ? Promise.reject(new TypeError("lost on the way")) : real(url, options);"""
    )
    patch_output_1(page, "vocal")
    page.shows("#news", "it will be sent again")
    patch_output_1(page, "keys")
    page.run("window.released = true")
    eventually(lambda: wedge(plant) == {(1, "keys")})
    Api(url, OPERATOR).acknowledged({"action": "remove", "receiver": "wedge", "output": 1})
    eventually(lambda: wedge(plant) == set())


def outcomes_since(api, earlier):
    return [entry["outcome"] != "pending" for entry in api.get("/log")["entries"][earlier:]]


def test_a_recall_keeps_its_place_while_its_scene_is_being_read(plant, page, url):
    api = Api(url, OPERATOR)
    api.acknowledged(add("keys", "wedge"))
    assert api.send("PUT", "/scenes/a-first?wait_ms=10000", {"receivers": ["wedge"]}).status == 200
    api.acknowledged(add("main", "wedge"))
    earlier = len(api.get("/log")["entries"])
    page.choose_crosspoint("main", "wedge")
    page.shows(".scene", "a-first")
    page.run(
        """const real = window.fetch;
        window.fetch = async (url, options) => {
          while (url.endsWith("/scenes/a-first") && !window.released) await new Promise((on) => setTimeout(on, 20));
          return real(url, options);
        };"""
    )
    page.press("Recall")
    page.press("Recall now")
    page.press("Unpatch output 1–2")
    page.shows("#news", "Unpatch")
    page.run("window.released = true")
    eventually(lambda: outcomes_since(api, earlier) == [True, True])
    assert api.routes("wedge") == set()
    assert api.send("DELETE", "/scenes/a-first?wait_ms=10000", {}).status == 200
    eventually(lambda: wedge(plant) == set())


def test_a_repatch_keeps_a_delay_that_was_still_on_its_way(plant, page, url):
    api = Api(url, OPERATOR)
    api.acknowledged(add("main", "wedge"))
    earlier = len(api.get("/log")["entries"])
    hold_the_first_change(page, "throw new TypeError('lost on the way');")
    page.choose_crosspoint("main", "wedge")
    page.type("[aria-label=Delay]", "100", Keys.ENTER)
    page.shows("#news", "it will be sent again")
    patch_output_1(page, "keys")
    page.run("window.released = true")
    eventually(lambda: outcomes_since(api, earlier) == [True, True])
    routes = api.get("/routes?receiver=wedge")["routes"]
    clear_wedge_and_its_delays(plant, api)
    assert [(r["stream"], r["delay_samples"]) for r in routes] == [("keys", 4800)]


def test_undo_does_not_patch_a_stream_that_has_been_given_the_old_ones_name(plant, page, url):
    api = Api(url, OPERATOR)

    def apply(streams):
        text = SHOW.replace("stream = [", "stream = [" + "".join(f'{{ {each}, from = "box" }}, ' for each in streams))
        assert api.send("PUT", "/show?wait_ms=10000", {"text": text, "may_remove": ["guest"]}).status == 200

    apply(['name = "guest"'])
    api.acknowledged(add("guest", "wedge", channels=1))
    page.open(url, OPERATOR)
    page.find("main > *")
    page.run(BE_PATIENT)
    page.choose_crosspoint("guest", "wedge")
    page.press("Unpatch output 1")
    page.shows("#news", "acknowledged")
    apply(['name = "host", was = "guest"'])
    apply(['name = "host", was = "guest"', 'name = "guest"'])
    page.press("Undo")
    page.until(lambda: "Undo" in (news := page.texts("#news")[0]) and "pending" not in news)
    routes = api.routes("wedge")
    apply([])
    assert routes == set()


def test_a_yes_to_the_listed_removals_covers_no_route_that_was_patched_since(plant, page, url, tmp_path):
    api = Api(url, OPERATOR)
    api.acknowledged(add("vocal", "wedge", 1))
    page.go("show")
    page.find("[type=file]").send_keys(str(as_file(SHOW.replace('"vocal"', '"choir"'), tmp_path / "tonight.toml")))
    page.shows(".decision", "Yes, remove that route")
    api.acknowledged(add("vocal", "wedge", 5))
    page.find("[type=checkbox]").click()
    page.press("Apply now")
    page.shows("#news", "compare the file again")
    assert wedge(plant) == {(1, "vocal"), (5, "vocal")}
    api.acknowledged({"action": "remove", "receiver": "wedge", "output": 1, "channels": 5})
    eventually(lambda: wedge(plant) == set())


def test_an_armed_patch_is_listed_and_withdrawn(plant, page, url):
    api = Api(url, OPERATOR)
    arm = ("route", "add", "keys", "wedge:1", "--at", "+1h", "--wait", "0", "--token", OPERATOR)
    for name in "first", "second":
        plant.ask(*arm, "--id", name)
    eventually(lambda: [change["armed"] for change in api.get("/armed")["changes"]] == [["wedge"]] * 2)
    assert "armed at wedge" in plant.ask("armed", "list", "--token", VIEWER).stdout
    assert plant.ask("armed", "withdraw", "first", "--wait", "300", "--token", OPERATOR).returncode == 0

    page.go("patch")
    page.shows("#armed", "add keys to wedge output 1")
    page.until(lambda: len(page.texts("#armed .scene")) == 1)
    page.press("Withdraw")
    page.press("Withdraw now")
    page.shows("#news", "output 1”: acknowledged")
    eventually(lambda: api.get("/armed")["changes"] == [])
    eventually(lambda: api.send("GET", "/requests/second").json["outcome"] == "superseded")


def test_the_matrix_opens_down_to_channels_and_patches_one(plant, page):
    page.choose_crosspoint("keys", "wedge")
    page.find(".matrix").send_keys("r", "s", *[Keys.DOWN] * 5, *[Keys.RIGHT] * 2)
    page.shows("#crosspoint h3", "keys 2 → wedge 5")
    page.press("Patch to output 5")
    page.shows(".patched", "Channel 2 on output 5")
    page.shows("#news", "acknowledged")
    assert wedge(plant) == {(5, "keys")}
    page.press("Unpatch output 5")
    eventually(lambda: wedge(plant) == set())


def test_another_makers_stream_has_its_crosspoint_and_can_be_unpatched(page, url):
    sdp = "v=0\no=- 1 1 IN IP4 10.9.0.1\ns=dj\nt=0 0\n"
    sdp += "m=audio 5004 RTP/AVP 96\nc=IN IP4 239.69.0.9/32\na=rtpmap:96 L24/48000/2\n"
    api = Api(url, OPERATOR)
    assert api.patch(add("dj", "wedge", sdp=sdp), wait_ms=0).status == 202
    page.go("patch")
    page.type("[aria-label='Find receivers']", "wedge")
    page.type("[aria-label='Find streams']", "dj")
    page.until(lambda: page.find(".matrix").send_keys(Keys.DOWN, Keys.RIGHT) or page.texts(".patched"))
    page.press("Unpatch output 1–2")
    eventually(lambda: api.routes("wedge") == set())


def test_a_devices_page_shows_its_levels_and_its_picture(page):
    page.go("devices/array-1")
    page.shows(".levels", "-18 dB")  # the test signal fills 21 bits of the 24
    page.go("devices/screen")
    shades = "const c = document.querySelector('.thumbnail'); return c?.width == 64 && "
    page.until(lambda: page.run(shades + "new Set(c.getContext('2d').getImageData(0, 0, 64, 36).data).size > 4"))


def test_a_viewer_can_look_and_is_refused_every_change(plant, page, url):
    page.open(url, "not-a-token")
    page.shows("[role=alert]", "does not know that token")
    page.open(url, VIEWER)
    page.shows("#caller", "ben, viewer")
    page.choose_crosspoint("vocal", "wedge")
    assert not page.find("button.act").is_enabled()

    page.run("document.querySelector('#crosspoint fieldset').disabled = false")
    page.press("Patch to output 1")
    page.shows("#news", "ben has a viewer's token")
    assert wedge(plant) == set()
    assert Api(url, VIEWER).send("POST", "/faults", {"event": ["power-off", "node=box"]}).status == 403


def test_a_device_named_with_html_does_no_harm(page, url, tmp_path):
    """A show file may not name one so. The page must not rely on that, so here its controller's answers do."""
    assert corvane("plan", as_file(SHOW.replace("wedge", MARKUP), tmp_path / "show.toml")).returncode == 2
    assert Api(url, OPERATOR).send("PUT", "/scenes/" + MARKUP.replace(" ", "%20")).status == 200
    rename = f"""
      const real = fetch;
      window.fetch = async (path, options) => {{
        const answer = await real(path.replace(encodeURIComponent("{MARKUP}"), "array-1"), options);
        return new Response((await answer.text()).replaceAll(/array-1|gm-main|field/g, (name) =>
          name == "array-1" ? "{MARKUP}" : name + "{MARKUP}"), answer);
      }};"""
    added = page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": rename})
    page.open(url)
    page.driver.execute_cdp_cmd("Page.removeScriptToEvaluateOnNewDocument", added)
    for place in ("overview", "alarms", "patch", "clocks", "rehearsal", "devices", "devices/" + MARKUP):
        page.go(place)
        page.shows("main", MARKUP)
        assert page.run("return !window.harmed && !document.querySelector('main img')")
    page.shows(".title", MARKUP)


def test_a_cut_blue_uplink_is_one_alarm_that_names_it(plant, page):
    """Lockstep does not wait for the browser, so test_console_deadlines.py judges how soon."""
    page.go("alarms")
    page.shows("#verdict", "Protected")
    began = now()
    plant.fault("cut", "link=field-blue.up", "for=5s")
    page.shows(".alarm h3", "Cable field-blue.up is cut")
    took = now() - began
    print(f"named after {took:.2f} s")
    assert took < 2 or not WALL_CLOCK
    page.shows(".alarm", "Only red now carries 4 routes")
    # The time is read after the page, so that whatever was seen was seen during the cut.
    while (seen := (len(page.texts(".alarm")), page.texts("#verdict"))) and now() < began + 5:
        assert seen == (1, ["Unprotected"])
    page.shows("#verdict", "Protected")
    page.go("overview")
    page.shows("#last-alarm", "Cable field-blue.up is cut")


def test_a_dead_sender_is_told_apart_from_the_receivers_that_it_silences(plant, page):
    plant.fault("power-off", "node=camera")
    page.shows(".chip.filled", "camera: lost")
    page.shows(".chip.failing:not(.filled)", "screen")
    page.go("devices")
    page.shows("#devices tr", "1 of 1 silent")
    page.go("patch")
    page.press("Only ailing")
    page.find(".matrix").send_keys(Keys.DOWN, Keys.DOWN, Keys.RIGHT)
    page.shows("#crosspoint h3", "view → screen")
    plant.fault("power-on", "node=camera")
    page.shows("#verdict", "Protected")
    page.shows(".matrix", "Nothing is ailing")


def test_a_devices_page_lists_its_gaps(plant, page):
    page.go("devices/array-3")
    plant.fault("cut", "node=array-3", "traffic=media", "for=300ms")
    page.shows("#gaps", "lost on both networks")
    page.shows("#verdict", "Failing")


def test_killing_the_grandmaster_with_a_click_shows_its_successor(plant, page):
    assert plant.status()["grandmaster"] == "gm-main"
    page.go("rehearsal")
    page.press("Kill the grandmaster")
    page.shows(".alarm", "gm-backup leads, with no backup grandmaster")
    page.go("clocks")
    page.shows(".leads", "gm-backup")
    page.shows("#elections", "gm-backup took over from gm-main")
    assert plant.status()["grandmaster"] == "gm-backup"


def test_without_its_controller_the_page_looks_stale_and_it_recovers_by_itself(plant, page, url):
    page.open(url)  # with its usual patience
    page.choose_crosspoint("vocal", "wedge")
    page.run("window.neverReloaded = true")
    began = now()
    plant.fault("power-off", "node=control")
    page.shows("#verdict", "No contact", seconds=3.5)
    assert page.texts("main.stale") and not page.find("button.act").is_enabled()
    eventually(lambda: now() >= began + 4)
    plant.fault("power-on", "node=control")

    page.shows("#verdict", "Protected")
    assert not page.texts("main.stale") and page.run("return window.neverReloaded")
    page.press("Patch to output 1")
    page.shows("#news", "acknowledged")
    assert wedge(plant) == {(1, "vocal")}

    page.go("alarms")
    for before_the_restart in ("Cable field-blue.up is cut", "Gaps (lost on both networks) at array-3"):
        page.shows("#show-log", before_the_restart)
    page.shows("#show-log", "anna: ")


def test_an_edited_show_file_is_compared_and_its_removals_need_a_yes(plant, page, url, tmp_path):
    api = Api(url, OPERATOR)
    api.acknowledged(add("vocal", "wedge", 8))
    gaps = plant.route_to("screen")["gaps"]
    page.go("show")
    choose = lambda text: page.find("[type=file]").send_keys(str(as_file(text, tmp_path / "tonight.toml")))
    choose(SHOW.replace('from = "camera"', 'from = "camra"'))
    page.shows("#mistake", 'tonight.toml:15: no device is named "camra"; did you mean "camera"?')

    renamed = SHOW.replace('name = "camera"', 'name = "cam", was = "camera"').replace('from = "camera"', 'from = "cam"')
    choose(renamed.replace('"vocal"', '"choir"'))
    page.shows("#differences", "was camera")
    page.shows("#removals", "vocal is removed")
    assert not page.find("button.primary").is_enabled()
    page.find("[type=checkbox]").click()
    page.press("Apply now")
    page.shows("#news", "Apply tonight.toml: acknowledged")
    eventually(lambda: (8, "vocal") not in wedge(plant))
    page.choose_crosspoint("choir", "wedge")
    assert plant.route_to("screen")["gaps"] == gaps
