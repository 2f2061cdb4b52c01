"""Mute, gain, polarity, locks and tone, judged by what the speakers fired; and what the checker makes of forged ones."""

import gzip

import numpy as np
import pytest
from forgery import SECOND, Forgery
from live import IN_LOCKSTEP, PATIENCE_S, running
from product import CLUB, as_file, rehearse
from sound import write_noise
from test_check import assert_names
from test_listen import RATE, Speaker

SHOW = """
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "desk", kind = "console", switch = "core" },
  { name = ["plain", "amp"], kind = "amplifier", switch = "core", outputs = 2 },
  { name = "tower", kind = "amplifier", switch = "core", outputs = 2, delay = "1s" },
]
stream = [{ name = "mix", from = "desk", wav = "noise.wav" }, { name = "other", from = "desk", channels = 2 }]
route = [{ stream = "mix", to = ["plain", "amp", "tower"] }]
"""
SIM = "--sim", "--latency-ms", 4


def at(second, do, node="amp", **keys):
    keys |= {} if do == "recall-scene" else {"node": f'"{node}"'}
    words = "".join(f", {key} = {str(value).lower()}" for key, value in keys.items())
    return f'{{ at = "{second}s", do = "{do}"{words} }}'


def night(folder, seconds, *events, world=SIM):
    write_noise(folder / "noise.wav")
    listens = [word for name in ("plain", "amp", "tower") for word in ("--listen", name)]
    run = rehearse(folder, SHOW, f'duration = "{seconds}s"\nevent = [{", ".join(events)}]', *world, *listens)
    run.assert_holds("play")
    speakers = {name: Speaker(run, name) for name in listens[1::2]}

    def heard(name, start, end):
        """From the first whole millisecond of show time, which every speaker begins together."""
        speaker, plain = speakers[name], speakers["plain"]
        ns = plain.true_ns[np.searchsorted(plain.true_ns, start * SECOND + 500_000)]
        first = int(speaker.marks[np.abs(speaker.true_ns - ns).argmin()])
        samples = speaker.samples[first : first + round((end - start) * RATE)]
        assert len(samples) == round((end - start) * RATE)
        return samples

    return run, heard


def assert_scaled(heard, factors, start, end):
    wanted = np.clip(heard("plain", start, end) * np.array(factors), -(2**23), 2**23 - 1)
    assert np.abs(heard("amp", start, end) - wanted).max() <= (0 if set(factors) <= {-1, 0, 1} else 1)


def test_a_mute_on_one_network_silences_even_a_delayed_output_at_once_and_an_unmute_restores_it(tmp_path):
    cut = at(4, "cut", "control", network='"red"', **{"for": '"2s"'})
    mute, unmute = at(5, "set-outputs", "[at]*", muted=True), at(5.5, "set-outputs", "*", muted=False)
    _, heard = night(tmp_path, 8, cut, mute, unmute)
    assert heard("tower", 4.9, 4.99).any(axis=1).all()
    assert not heard("tower", 5.1, 5.49).any() and not heard("amp", 5.1, 5.49).any()
    assert_scaled(heard, [1, 1], 5.7, 7.5)
    assert np.array_equal(heard("tower", 5.7, 7.5), heard("plain", 4.7, 6.5))


def test_a_change_of_gain_is_a_straight_line(tmp_path):
    _, heard = night(tmp_path, 6, at(5, "set-outputs", gain_db=-20))
    plain, amp = heard("plain", 4.9, 5.2)[:, 0], heard("amp", 4.9, 5.2)[:, 0]
    loud = np.flatnonzero(np.abs(plain) > 2**18)
    gains = amp[loud] / plain[loud]
    assert (gains[0], round(gains[-1], 4)) == (1, 0.1)
    assert np.abs(np.diff(gains) / np.diff(loud)).max() == pytest.approx(0.9 / 480, rel=0.01)


def test_settings_outlast_a_repatch_a_recall_and_restarts_and_follow_a_spare(tmp_path):
    briefly = {"for": '"200ms"'}
    run, heard = night(
        tmp_path, 26,
        at(3, "save-scene", scene='"a"'),
        at(4, "set-outputs", output=1, gain_db=-6, inverted=True), at(4, "set-outputs", output=2, muted=True),
        at(5, "swap-route", output=1, stream='"other"'), at(6, "recall-scene", scene='"a"'),
        at(8, "power-off", "control", disk='"empty"', **{"for": '"7s"'}), at(8, "power-off", **briefly),
        at(18, "power-off"), at(18.5, "power-on", spare='"spare-1"'), at(21, "replace"),
    )
    run.assert_holds("ack", "keep")
    for start in 4.5, 7, 14, 25:
        assert_scaled(heard, [-(10 ** (-6 / 20)), 0], start, start + 0.4)
    speaker = Speaker(run, "amp")
    assert not speaker.samples[int(np.interp(4.1 * SECOND, speaker.true_ns, speaker.marks)) :, 1].any()


def test_settings_are_there_on_the_next_night(tmp_path):
    disks = "--disks", tmp_path / "disks"
    write_noise(tmp_path / "noise.wav")
    with running("up", as_file(SHOW, tmp_path / "show.toml"), *disks, rig=IN_LOCKSTEP) as plant:
        done = plant.ask("output", "polarity", "amp:2", "inverted", "--wait", PATIENCE_S)
        assert done.returncode == 0, done.stdout + done.stderr
        plant.interrupt()
    assert_scaled(night(tmp_path, 5, world=IN_LOCKSTEP + disks)[1], [1, -1], 4, 4.5)


def test_a_recall_costs_a_locked_output_no_sample_and_can_leave_delays_alone(tmp_path):
    _, heard = night(
        tmp_path, 9,
        at(3, "swap-route", output=1, stream='"other"'), at(3.5, "save-scene", "*", scene='"a"'),
        at(4, "swap-route", output=1, stream='"mix"'), at(4, "delay-route", "tower", output=1, delay='"500ms"'),
        at(5, "set-outputs", output=2, locked=True), at(6, "recall-scene", scene='"a"', keep_delays=True),
    )
    assert (heard("amp", 5, 8) == heard("plain", 5, 8)).all(axis=0).tolist() == [False, True]
    assert np.array_equal(heard("tower", 6, 8.5), heard("plain", 5.5, 8))


@pytest.fixture(scope="module")
def honest(tmp_path_factory):
    return night(
        tmp_path_factory.mktemp("honest"), 16,
        at(4, "set-outputs", "tower", muted=True), at(5, "set-outputs", "tower", gain_db=-3),
        at(6, "power-off", "tower", **{"for": '"1s"'}),
        at(12, "set-outputs", output=2, tone='"2s"'), at(13, "power-off", "control"),
    )


def test_a_tone_has_its_level_on_one_output_and_ends_with_no_controller(honest):
    heard = honest[1]
    tone = heard("amp", 12.9, 13.9)[:, 1] / 2**23
    assert np.abs(np.fft.rfft(tone)).argmax() == 1000
    assert np.sqrt(2 * np.mean(tone**2)) == pytest.approx(0.1, rel=1e-4)
    assert np.array_equal(heard("amp", 11, 15)[:, 0], heard("plain", 11, 15)[:, 0])
    assert_scaled(heard, [1, 1], 14.05, 15.5)


def test_a_device_that_is_muted_for_want_of_lock_silences_a_tone_and_refuses_the_next(tmp_path):
    write_noise(tmp_path / "noise.wav")
    show = SHOW.replace('delay = "1s"', "mute_when_unlocked = true")
    events = (
        at(4, "set-outputs", "tower", output=1, tone='"60s"'), at(5, "cut", "tower", traffic='"timing"'),
        at(28, "set-outputs", "tower", output=2, tone='"5s"'),
    )
    run = rehearse(tmp_path, show, f'duration = "30s"\nevent = [{", ".join(events)}]', *SIM, "--listen", "tower")
    run.assert_holds("play")
    tower = Speaker(run, "tower")
    assert tower.window(4.5, 480)[0].any() and not tower.window(27, 2 * RATE)[0].any()
    assert "refused" in Forgery(run, tmp_path / "copy").find("control", "reply", 28)[-1]


def test_the_checker_catches_a_mute_that_a_restart_forgets(honest, tmp_path):
    forged = Forgery(honest[0], tmp_path)
    forged.remove("tower", forged.find("tower", "level", 6)[:1])
    assert_names(forged, play="was not muted", keep="was not muted")


def test_the_checker_catches_a_gain_that_is_not_the_one_asked_for(honest, tmp_path):
    forged = Forgery(honest[0], tmp_path)
    forged.find("tower", "level", 5)[0][4] += 1
    assert_names(forged, play="was at -2.99 dB", ack="was at -2.99 dB")


def test_the_checker_catches_a_slow_mute(honest, tmp_path):
    forged = Forgery(honest[0], tmp_path)
    forged.find("tower", "level", 4)[0][6] += RATE // 10
    assert_names(forged, play="put off a change", ack="it had not been muted")


def test_the_checker_catches_a_mute_that_nobody_asked_for(honest, tmp_path):
    forged = Forgery(honest[0], tmp_path)
    forged.add("amp", *forged.find("tower", "level", 4)[0])
    assert_names(forged, play="was muted, unlike its table")


def test_the_checker_catches_a_tone_that_outlasts_its_time(honest, tmp_path):
    forged = Forgery(honest[0], tmp_path)
    forged.find("amp", "tone")[0][5] += SECOND
    assert_names(forged, play="a tone that was not asked for")


@pytest.mark.soak
@pytest.mark.parametrize("fault", ["", '{ at = "4s", for = "3s", do = "power-off", node = "core-red" },'], ids=["both", "blue"])
def test_stenholt_is_silent_within_100_ms(tmp_path, fault):
    """The checker holds every output to that limit, and to its routes and delays after the unmute."""
    events = f'{fault} {at(6, "set-outputs", "*", muted=True)}, {at(6.5, "set-outputs", "*", muted=False)}'
    run = rehearse(tmp_path, CLUB.with_name("stenholt.toml"), f'duration = "9s"\nevent = [{events}]', *SIM, "--listen", "tower-4-amp-20")
    run.assert_holds("play", "ack")
    tower = Speaker(run, "tower-4-amp-20")
    assert tower.window(5.9, 4000)[0].any() and not tower.window(6.1, 18000)[0].any() and tower.window(6.8, 4000)[0].any()
    texts = (gzip.decompress(file.read_bytes()) if file.suffix == ".gz" else file.read_bytes() for file in run.out.glob("evidence/nodes/*"))
    mutes = [int(words[0]) for text in texts for words in map(bytes.split, text.splitlines()) if words[1:4:2] == [b"level", b"1"]]
    print(f"the last of {len(mutes)} outputs began its ramp after {max(mutes) / 1e6 - 6000:.1f} ms")
    assert len(mutes) > 1000 and max(mutes) < 6.089 * SECOND
