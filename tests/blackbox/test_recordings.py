"""What a native device has recorded outlasts a kill and a restart."""

from guests import Plant
from sound import assert_played, await_sound, read_sound, write_noise


def test_a_killed_devices_recording_is_readable_and_its_next_does_not_overwrite_it(hall):
    noise = write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.start()
    plant.patch("music", "amp", outcome="acknowledged")
    await_sound(hall.pace, hall.folder / "amp.wav", seconds=0.5)
    table = hall.folder / "amp.csv"
    plant.amp.await_that(lambda rows=table.stat().st_size: table.stat().st_size > rows + 20_000)
    plant.amp.process.kill()
    plant.amp.wait()
    recorded = {name: (hall.folder / name).read_bytes() for name in ("amp.wav", "amp.csv")}

    plant.start_amp()
    take = max(hall.folder.glob("amp.take-*"))
    assert {file.name: file.read_bytes() for file in take.iterdir()} == recorded
    assert_played(hall.pace, read_sound(take / "amp.wav")[:, :2], noise, 0.4)
