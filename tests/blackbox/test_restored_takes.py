"""A restore during a take."""

from namespaces import open_hall
from product import as_file
from sound import RATE, write_noise
from test_takes import SHOW, Studio, present_sample, read_take


def test_the_silence_of_a_restored_stream_is_a_marked_gap_in_a_take_though_the_crew_has_muted_too(tmp_path):
    take = tmp_path / "takes" / "rec-take-001.wav"
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        studio.change("output", "mute", "*")
        studio.pace.wait_for(lambda: studio.ask("backup", tmp_path / "backup").returncode == 0, 30)
        write_noise(tmp_path / "other.wav", 2, frames=RATE)
        studio.change("show", "apply", as_file(SHOW.replace("short.wav", "other.wav"), tmp_path / "other.toml"))
        studio.change("record", "start")
        studio.recorder.await_line("it records take 1")
        studio.recorder.await_that(lambda: take.stat().st_size > 100_000 and not read_take(take)[2][-1, 8])
        began = len(read_take(take)[1])
        studio.change("restore", tmp_path / "backup", "--yes")
        studio.await_take(take, present_sample())
        studio.recorder.await_that(lambda: not read_take(take)[2][-1, 8])
        _, frames, is_gap = read_take(take)
        assert is_gap[began:, 8].any() and not frames[is_gap].any()
        assert frames[~is_gap].any(axis=-1).mean() > 0.999
