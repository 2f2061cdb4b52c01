"""The checker catches the test signal in place of a WAV file that only a live apply has named."""

import socket

from forgery import Forgery
from pace import at_paces
from product import as_file, rehearse
from sound import write_noise
from test_check_steps import assert_caught
from test_native_rehearsal import SHOW, kernel  # noqa: F401

MORE = SHOW.replace("stream = [", 'name = "show"\nstream = [{ name = "music", from = "box", wav = "music.wav" }, { name = "plain", from = "box" }, ')


@at_paces("deadlines")
def test_an_added_file_is_never_replaced_by_the_test_signal_not_even_as_its_stream_is_removed(tmp_path, pace):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        api = f"127.0.0.1:{probe.getsockname()[1]}"
    write_noise(tmp_path / "music.wav")
    files = [as_file(MORE, tmp_path / "more.toml"), tmp_path / "show.toml"] * 4
    applies = "".join(f'"$1" show apply {file} --controller http://{api}; ' for file in files)
    script = "sh", "-c", f'"$@" & sleep 4; {applies} wait $!', "sh"
    run = rehearse(tmp_path, SHOW, 'duration = "12s"', "--native", "--api", api, prefix=(*pace.prefix, *script))
    run.assert_holds("play")
    assert run.report["requests_acknowledged"] == len(files), run.stderr + run.stdout

    forged = Forgery(run, tmp_path)
    for asked in forged.find("control", "carries"):
        asked[3] = 1
    assert_caught(forged, "box: sent the test signal in place of a WAV file")
