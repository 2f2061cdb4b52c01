"""What the console's mutes and unmutes wait for, and what they do not."""

import pytest
from browser import chromium
from live import eventually, sleep
from patching import add, ask, patchable
from test_console_handling import BE_PATIENT

pytestmark = pytest.mark.rig

# Each change whose body has that text gets a 503, under the leader's present ticket.
PUT_OFF = """
  const [text, ticket] = arguments, real = window.fetch;
  window.fetch = async (url, options) => {
    if (!options?.body?.includes(text)) return real(url, options);
    window.wasPutOff = true;
    return new Response(JSON.stringify({ error: "not yet", ticket }), { status: 503 });
  };"""

# An unmute gets an earlier leader's ticket, is pending under the present one, and then has no more answers.
INHERIT_THE_UNMUTE = """
  const answers = [[503, { error: "stale", ticket: "2" }], [202, { outcome: "pending", ticket: arguments[0] }]];
  const real = window.fetch;
  window.fetch = async (url, options) => {
    if (!options?.body?.includes('"muted":false')) return real(url, options);
    const [status, answer] = answers.shift() ?? (await new Promise(() => (window.isFollowed = true)));
    return new Response(JSON.stringify(answer), { status });
  };"""

FAIL_TO_READ_THE_SCENE = """
  const real = window.fetch;
  window.fetch = (url, options) => (url.endsWith("/scenes/song") ? Promise.reject(new TypeError("gone")) : real(url, options));"""

# The controller holds the answer to a pending unmute for as long as it was asked to, which here is for ever.
HOLD_THE_UNMUTE = """
  const real = window.fetch;
  window.fetch = async (url, options) => {
    const answer = await real(url, options);
    if (options?.body?.includes('"muted":false')) window.wasSent = answer.ok;
    return options?.body?.includes('"muted":false') && answer.ok && !url.includes("wait_ms=0") ? new Promise(() => {}) : answer;
  };"""

PLACES_OF_CONTROLS = """
  document.querySelector("main").scrollTo(0, 0);
  return [...document.querySelectorAll("main :is(button, input)")].map((it) => it.getBoundingClientRect()).map((it) => [it.x, it.y, it.width]);"""


@pytest.fixture
def desk(tmp_path):
    with patchable(tmp_path) as (plant, api), chromium() as page:
        ask(plant, "output", "mute", "array:2")
        page.open(api.address.geturl())
        page.find("main > *")
        page.run(BE_PATIENT)
        page.go("outputs")
        page.find("[aria-label='Mute array:2'][aria-pressed=true]")
        yield page, api


def is_muted(api, output):
    return api.get("/outputs?receiver=array")["outputs"][output - 1]["muted"]


def put_off(page, api, button, text):
    page.run(PUT_OFF, text, api.get("/log")["ticket"])
    page.press(button)
    page.until(lambda: page.run("return window.wasPutOff"))


def unmute_all(page):
    page.press("Unmute all")
    page.press("Unmute now")


def test_a_mute_is_sent_though_two_unmutes_wait_for_a_setting(desk):
    page, api = desk
    put_off(page, api, "Invert array:2", "polarity")
    page.press("Mute array:2")
    unmute_all(page)
    page.press("Mute array:1")
    eventually(lambda: is_muted(api, 1))
    assert is_muted(api, 2)


def test_a_mute_ends_an_unmute_that_the_leader_puts_off(desk):
    page, api = desk
    page.press("Unmute all")
    put_off(page, api, "Unmute now", '"muted":false')
    page.press("Mute array:1")
    eventually(lambda: is_muted(api, 1))


def test_an_unmute_does_not_wait_for_a_watch(desk):
    page, api = desk
    put_off(page, api, "Watch array:2", "clipping_alarm")
    unmute_all(page)
    eventually(lambda: not is_muted(api, 2))


def test_a_mute_does_not_wait_for_an_unmute_that_the_new_leader_has_accepted(desk):
    page, api = desk
    page.run(INHERIT_THE_UNMUTE, api.get("/log")["ticket"])
    unmute_all(page)
    page.until(lambda: page.run("return window.isFollowed"))
    page.press("Mute array:1")
    eventually(lambda: is_muted(api, 1))


def test_an_unmute_waits_for_a_recall_whose_scene_could_not_be_read(desk):
    page, api = desk
    page.go("patch")
    page.type("[aria-label='Scene name']", "song\n")
    page.shows("#news", "Save song: acknowledged")
    page.run(FAIL_TO_READ_THE_SCENE)
    page.press("Recall")
    put_off(page, api, "Recall now", "keep_delays")
    page.go("outputs")
    unmute_all(page)
    sleep(2)
    assert is_muted(api, 2)


def test_a_mute_does_not_wait_for_the_outcome_of_an_unmute(desk):
    page, api = desk
    page.run(HOLD_THE_UNMUTE)
    unmute_all(page)
    page.until(lambda: page.run("return window.wasSent"))
    page.press("Mute array:1")
    eventually(lambda: is_muted(api, 1))


def test_a_mute_that_its_rack_has_not_confirmed_is_pending_in_every_view_and_tab(tmp_path):
    def is_shown(page, banner, count, of_all):
        page.until(lambda: page.texts(".banner .mutes") == [banner])
        for place, marks in ("overview", ".mute-mark"), ("devices/array", "#mutes .mute-mark"), ("devices/array", "#routes .mute-mark"):
            page.go(place)
            page.until(lambda marks=marks: page.texts(marks) and all(each.endswith(of_all) for each in page.texts(marks)))
        page.choose_crosspoint("main", "array")
        page.shows("#crosspoint .mute-mark", of_all)
        page.go("outputs/array")
        page.until(lambda: page.texts("#outputs tr") and page.texts("#outputs .state").count("mute pending") == count)

    with patchable(tmp_path) as (plant, api), chromium() as page:
        api.acknowledged(add("main", "array"))
        plant.fault("power-off", "node=array")
        page.open(api.address.geturl() + "#outputs/array")
        page.press("Mute these")
        page.press("Mute now")
        is_shown(page, "8 mute pending", 8, "mute pending")
        assert "A mute is pending on 8 outputs" in plant.ask("status").stdout
        page.driver.switch_to.new_window("tab")
        page.open(api.address.geturl())
        is_shown(page, "8 mute pending", 8, "mute pending")
        page.driver.refresh()
        is_shown(page, "8 mute pending", 8, "mute pending")
        plant.fault("power-on", "node=array")
        is_shown(page, "8 outputs muted", 0, "muted")


def test_no_control_moves_under_a_finger_on_a_phone(tmp_path):
    with patchable(tmp_path) as (plant, api), chromium(390, 720) as page:
        page.open(api.address.geturl() + "#outputs/array")
        page.shows("#verdict", "Protected")
        page.button("Mute array:1")
        places = page.run(PLACES_OF_CONTROLS)
        page.type("[aria-label='Gain of array:1']", "-6")
        page.shows("#outputs", "not sent")
        assert page.run(PLACES_OF_CONTROLS) == places
        page.press("Set the gain of array:1")
        page.shows("#news", "Gain of array:1: acknowledged")
        assert page.run(PLACES_OF_CONTROLS) == places and not is_muted(api, 1)
        plant.fault("power-off", "node=array")
        page.press("Mute array:1")
        for part, text in ("#outputs", "unconfirmed"), ("#outputs", "mute pending"), ("#news", "pending, "), (".banner p", "array"):
            page.shows(part, text)
        assert page.run(PLACES_OF_CONTROLS) == places
