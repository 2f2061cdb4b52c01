"""Restores, mutes, backups and scenes together, judged by what the speakers fired."""

import numpy as np
import pytest
from live import running, sleep
from patching import ask
from product import Run, as_file
from sound import RATE, read_sound, write_noise

SHOW = """
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "desk-{a,b}", kind = "console", switch = "core" },
  { name = ["tower", "away"], kind = "amplifier", switch = "core", outputs = 4 },
]
stream = [{ name = ["a", "b"], from = "desk-{a,b}", wav = ["a.wav", "b.wav"] }]
"""


def samples_of(sound):
    return sound[..., 2].astype(np.int8).astype(int) << 16 | sound[..., 1].astype(int) << 8 | sound[..., 0]


@pytest.mark.rig
def test_a_restore_sounds_neither_source_at_the_level_of_the_other(tmp_path):
    for stream in "ab":
        write_noise(tmp_path / f"{stream}.wav", channels=4)
    show, out, backup = as_file(SHOW, tmp_path / "show.toml"), tmp_path / "out", tmp_path / "backup"
    with running("up", show, "--out", out, "--listen", "tower", "--listen", "away") as plant:
        # At no time is an output both fed and above -60 dB.
        for line in (
            "output mute *:1", "output gain *:2 -60", "route add a:1-2 *:1", f"backup {backup}",
            "route remove *:1", "output unmute *", "output gain * 0",
            "output mute *:3", "output gain *:4 -60", "route add b:1-2 *:3 --delay 300ms",
        ):
            ask(plant, *line.split())
            sleep(0.05)
        sleep(0.5)
        plant.fault("cut", "node=away", "traffic=control", "for=1s")
        ask(plant, "restore", backup)
        sleep(0.5)
        Run(out, *plant.interrupt(), "").assert_holds("play", "ack")
    for name in "tower", "away":
        heard = samples_of(read_sound(out / "listen" / f"{name}.wav"))
        peaks = np.abs(heard).max(axis=0) / 2**23
        assert list(peaks) == pytest.approx([0, 0.001, 0, 0.001], rel=0.01), name
        assert list(heard[-RATE // 4 :].any(axis=0)) == [False, True, False, False]


@pytest.mark.rig
def test_a_recall_does_not_wait_for_a_dead_desk_that_has_a_backup_and_no_outputs(tmp_path):
    for stream in "ab":
        write_noise(tmp_path / f"{stream}.wav")
    show = as_file(SHOW + 'route = [{ stream = "a", backup = "b", to = "tower" }]', tmp_path / "show.toml")
    with running("up", show, "--out", tmp_path / "out") as plant:
        ask(plant, "scene", "save", "song")
        plant.fault("power-off", "node=desk-a")
        ask(plant, "scene", "recall", "song")
        Run(tmp_path / "out", *plant.interrupt(), "").assert_holds("play", "ack")
