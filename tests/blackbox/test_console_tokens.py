"""The console follows what the tokens file says of the person who is signed in, and keeps nothing for the next."""

import pytest
from browser import Keys, chromium
from console_stage import be_patient
from live import sleep
from patching import patchable
from test_console_mutes import PUT_OFF

pytestmark = pytest.mark.rig

ANNA, BEN = "anna-0123456789abcdef", "ben-0123456789abcdef"


def test_a_new_role_shows_and_a_revoked_token_is_told_and_leaves_nothing_behind(tmp_path):
    tokens = tmp_path / "tokens"

    def write(annas_line):
        draft = tmp_path / "draft"
        draft.write_text(f"operator ben {BEN}\n{annas_line}")
        draft.chmod(0o600)
        draft.replace(tokens)

    write(f"viewer anna {ANNA}\n")
    with patchable(tmp_path, "--tokens", tokens, token=BEN) as (_, api), chromium() as page:
        page.open(api.address.geturl() + "#outputs/array", f"“{ANNA}”")
        page.shows("[role=alert]", "without any quotation marks")
        page.type("[name=token]", ANNA, Keys.ENTER)
        be_patient(page)
        page.shows("#caller", "anna, viewer")
        write(f"operator anna {ANNA}\n")
        page.shows("#caller", "anna, operator")

        page.run("window.realFetch = fetch;" + PUT_OFF, "polarity", api.get("/log")["ticket"])
        page.find("[aria-label='Invert array:1']:enabled")
        page.press("Invert array:1")
        page.shows(".long-wait", "Invert array:1")
        write("")
        page.shows(".login [role=alert]", "no longer accepted")
        page.type("[name=token]", BEN, Keys.ENTER)
        page.shows("#caller", "ben, operator")
        page.run("window.fetch = window.realFetch")
        page.find("#outputs tr")
        sleep(1)
        assert page.texts("#news, #notices, #unfinished") == ["", ""] and api.get("/log")["entries"] == []
