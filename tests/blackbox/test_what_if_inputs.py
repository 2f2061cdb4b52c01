"""`what-if` counts on a route's other source only if its card has the route's inputs."""

import pytest
from guests import API
from model_card import plug_in
from namespaces import open_hall
from product import CORVANE, as_file

SHOW = """
latency = "2s"
grandmaster = [{ name = "gm" }]
controller = [{ name = "control" }]
device = [{ name = "box", kind = "stage-box" }, { name = "desk", kind = "console" }, { name = "amp", kind = "amplifier" }]
stream = [{ name = "mix", from = "desk", channels = 1 }, { name = "spare", from = "box", card_inputs = "2-3" }]
route = [{ stream = "mix", to = "amp", backup = "spare", backup_first_channel = %d }]
"""


def await_forecast(tmp_path, monkeypatch, text, forecast):
    plug_in(tmp_path, monkeypatch, stereo="only capture")
    show = as_file(text, tmp_path / "show.toml")
    with open_hall(tmp_path) as hall:
        hall.add_bridges()
        control = hall.add_machine("control", 3)
        control.start_node("controller", show, "--store", tmp_path / "db", "--api", API)
        hall.add_machine("gm", 4).start_node("grandmaster", show)
        hall.add_machine("desk", 5).start_node("device", show)
        hall.add_machine("amp", 6).start_node("device", show)
        hall.add_machine("box", 7).start_node("device", show, "--card", "stereo", "--period", 2048)

        def ask(*words):
            return control.run(CORVANE, *words, "--controller", API).stdout

        def fits():
            arrives = '"red":true' in "".join(ask("route", "list", "--json").split())
            hall.pace.sleep(2)  # The forecast rests on an older survey than the list.
            return arrives and forecast in ask("what-if", "power-off", "node=desk")

        hall.pace.wait_for(fits, 60, lambda: ask("what-if", "power-off", "node=desk"))
        return ask("what-if", "power-off", "node=desk")


@pytest.mark.parametrize("channel, forecast", [(1, "plays on from its other source"), (2, "the sender stops")])
def test_a_backup_with_no_input_is_not_counted_on(tmp_path, monkeypatch, channel, forecast):
    await_forecast(tmp_path, monkeypatch, SHOW % channel, forecast)


def test_a_route_whose_backup_has_half_its_inputs_is_uncertain(tmp_path, monkeypatch):
    said = await_forecast(tmp_path, monkeypatch, SHOW.replace("channels = 1", "channels = 2") % 1, "would play only the rest")
    assert said.startswith("1 route might go silent."), said
