"""A restore that gives an installed sender its saved file back, judged by what a recorder takes."""

import wave

from namespaces import open_hall
from product import as_file
from sound import RATE
from test_takes import SHOW, Studio, read_take

STEADY = (1, 2, 3)


def test_the_saved_file_is_never_heard_on_a_route_that_its_backup_lacks(tmp_path):
    take, backup = tmp_path / "takes" / "rec-take-001.wav", tmp_path / "backup"
    with wave.open(str(tmp_path / "steady.wav"), "wb") as steady:
        steady.setparams((2, 3, RATE, 0, "NONE", ""))
        steady.writeframes(bytes(STEADY) * 2 * RATE)
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        studio.change("show", "apply", as_file(SHOW.replace("short.wav", "steady.wav"), tmp_path / "saved.toml"))
        hall.pace.wait_for(lambda: studio.ask("backup", backup).returncode == 0, 30)
        studio.change("show", "apply", studio.show)
        studio.change("route", "add", "click", "rec:1")
        studio.change("record", "start")
        studio.recorder.await_line("it records take 1")
        studio.recorder.await_that(lambda: take.stat().st_size > 100_000 and not read_take(take)[2][:, 0].all())
        studio.change("restore", backup)
        studio.recorder.await_that(lambda: (read_take(take)[1][:, 8] == STEADY).all(axis=1).any())
    _, frames, is_gap = read_take(take)
    assert (frames[:, :2] == STEADY).all(axis=(1, 2)).sum() == 0
    # The output that was patched later is silent, and marked, as the saved file comes back.
    returns = (frames[:, 8] == STEADY).all(axis=1).argmax()
    assert returns > RATE and is_gap[returns - RATE : returns - RATE // 4, 0].all() and not frames[is_gap].any()
