"""What the console's mutes and unmutes wait for, and what they do not."""

import pytest
from browser import chromium
from live import eventually
from patching import ask, patchable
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
