"""Installed nodes play files and record takes, each from one sample on, as `corvane playback` and `record` say."""

import csv
import json
import re
import signal
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from guests import API
from namespaces import open_hall
from product import CORVANE, as_file
from sound import RATE, TAI_AHEAD_S, write_noise
from stock_clocks import start_ptp4l

SHOW = """
name = "Virtual soundcheck"
latency = "2s"
groups = { red = "239.69.0.0/16", blue = "239.70.0.0/16" }
switch = [{ name = "core", ptp = "unaware" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = "deck-{1..2}", kind = "stage-box", switch = "core" }, { name = "rec", kind = "console", switch = "core", outputs = 10 }]
stream = [{ name = "band", from = "deck-1", wav = "long.wav" }, { name = "click", from = "deck-2", wav = "short.wav" }]
route = [{ stream = "band", to = "rec", output = 1 }, { stream = "click", to = "rec", output = 9 }]
"""
LATENCY = 2 * RATE
ACKNOWLEDGED, REFUSED = 0, 2
HEADER_BYTES = 2000  # at most
TELLS_THE_HOUR = """
import ctypes, sys, time
library = ctypes.CDLL(sys.argv[1])
library.corvane_open.restype, library.corvane_wait.restype = ctypes.c_void_p, ctypes.c_int64
device = ctypes.c_void_p(library.corvane_open((ctypes.c_char_p * 20)(*map(str.encode, sys.argv[2:])), None, ctypes.c_size_t(0)))
while True:
    print("hours ahead:", round((library.corvane_wait(device, ctypes.c_int64(2**62)) / 48000 - time.time()) / 3600), flush=True)
"""


def present_sample():
    """The controller's idea of it is only as fresh as the reports that it has had."""
    return int((time.time() + TAI_AHEAD_S) * RATE)


class Studio:
    def __init__(self, hall, records=True, show=SHOW):
        self.folder, self.pace = hall.folder, hall.pace
        self.long = write_noise(hall.folder / "long.wav", 8, frames=60 * RATE)
        self.short = write_noise(hall.folder / "short.wav", 2, frames=10 * RATE)
        self.show = as_file(show, hall.folder / "show.toml")
        hall.add_bridges()
        self.machines = {name: hall.add_machine(name, 3 + n) for n, name in enumerate(("gm", "control", "deck-1", "deck-2", "rec"))}
        self.start(records=records)

    def start(self, *options, records=True):
        self.nodes = [self.machines["control"].start_node("controller", self.show, "--store", self.folder / "db", "--api", API)]
        for name, role in (("gm", "grandmaster"), ("deck-1", "device"), ("deck-2", "device")):
            self.nodes.append(self.machines[name].start_node(role, self.show, "--disk", self.folder / name, *options))
        if records:
            self.start_recorder()

    def start_recorder(self):
        self.recorder = self.machines["rec"].start_node("device", self.show, "--disk", self.folder / "rec", "--record", self.folder / "takes")
        self.recorder.await_line("output 9 plays")

    def ask(self, *words):
        return self.machines["control"].run(CORVANE, *words, "--controller", API, "--json")

    def outcome(self, *words):
        """Of one request, however often it must be sent."""
        words = (*words, "--id", uuid.uuid4().hex)
        return self.pace.wait_for(lambda: (it := self.ask(*words)).returncode in (ACKNOWLEDGED, REFUSED) and it, 30).returncode

    def change(self, *words):
        """Returns the transport's state once it is acknowledged."""
        self.pace.wait_for(lambda: self.outcome(*words) == ACKNOWLEDGED, 30, lambda: self.ask(*words))
        return self.state()

    def state(self):
        return json.loads(self.pace.wait_for(lambda: (it := self.ask("playback", "status")).returncode == 0 and it.stdout, 30))

    def await_take(self, file, sample, channels=10):
        def has_it():
            frames = (file.stat().st_size - HEADER_BYTES) // (3 * channels)
            return frames > 0 and first_sample(file) + frames > sample

        self.recorder.await_that(has_it)


def first_sample(file):
    with file.open("rb") as opened:
        return int(re.search(rb"show_sample=(\d+)", opened.read(HEADER_BYTES))[1])


def read_take(file):
    """Its first sample, its frames as sound.py has them, and which of them are marked as gaps."""
    raw = subprocess.run(["ffmpeg", "-v", "error", "-i", file, "-f", "s24le", "-c", "copy", "-"], capture_output=True).stdout
    frames = np.frombuffer(raw, np.uint8, len(raw) // 30 * 30).reshape(-1, 10, 3)
    is_gap = np.zeros(frames.shape[:2], bool)
    for row in csv.DictReader(file.with_suffix(".gaps.csv").read_text().split("\n")[:-1]):
        is_gap[int(row["frame"]):, int(row["output"]) - 1] = row["becomes"] == "gap"
    return first_sample(file), frames, is_gap


def test_two_senders_start_seek_and_stop_on_one_sample_and_a_take_of_that_outlives_a_kill(tmp_path):
    changes = []

    def proved_samples(name):
        """For each change: how many samples after it the take has. All that are not marked as gaps must be right."""
        file = tmp_path / "takes" / name
        if not file.exists() or file.stat().st_size < 100_000:
            return [0] * len(changes)
        first, frames, is_gap = read_take(file)
        assert not frames[is_gap].any()
        stamps, counts = first - LATENCY + np.arange(len(frames)), []
        for (told, state), until in zip(changes, [later["from_sample"] for _, later in changes[1:]] + [2**62]):
            # A starved sender may be told after the sample. From then on it must be in the same place as the rest.
            inside = (stamps >= max(state["from_sample"], told)) & (stamps < until)
            places = stamps[inside] - state["from_sample"] + state["position"]
            wanted = [np.where((places < len(it))[:, None, None], it[places % len(it)], 0) for it in (studio.long, studio.short)]
            wanted = np.concatenate(wanted, axis=1) * (state["playback"] == "playing")
            assert (frames[inside] == wanted)[~is_gap[inside]].all()
            counts.append((~is_gap[inside]).all(axis=1).sum())
        return counts

    def change(name, position, *words):
        state = studio.change("playback", *words)
        changes.append((present_sample() + RATE // 4, {**state, "position": position * RATE}))
        studio.recorder.await_that(lambda: proved_samples(name)[-1] > RATE // 4)

    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        assert "239.69." in studio.machines["rec"].run("ip", "maddress", "show", "dev", "red").stdout
        studio.change("record", "start", "first song")
        change("rec-take-001-first song.wav", 1, "play", "1s")
        studio.recorder.process.kill()
        studio.recorder.process.wait()
        before = (tmp_path / "takes" / "rec-take-001-first song.wav").read_bytes()
        assert proved_samples("rec-take-001-first song.wav")[0] > RATE // 4

        studio.start_recorder()
        change("rec-take-001-first song-part-2.wav", 30, "seek", "30s")
        change("rec-take-001-first song-part-2.wav", 0, "stop")
        part = tmp_path / "takes" / "rec-take-001-first song-part-2.wav"
        with ThreadPoolExecutor(4) as crew:  # stopped files stay silent through more seeks than the show keeps
            list(crew.map(lambda second: studio.ask("playback", "seek", f"{second}s"), range(12)))
        studio.await_take(part, present_sample() + LATENCY)
        proved_samples(part.name)

        take = studio.change("record", "stop")["takes"][-1]
        studio.recorder.await_line("take 1 is complete")
        first, frames, _ = read_take(part)
        assert first + len(frames) >= take["until_sample"] > first
        assert (tmp_path / "takes" / "rec-take-001-first song.wav").read_bytes() == before
        assert studio.outcome("record", "stop") == studio.outcome("record", "start", "../up") == REFUSED


def test_a_mute_of_every_output_leaves_the_take_whole(tmp_path):
    take = tmp_path / "takes" / "rec-take-001.wav"
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        studio.change("output", "mute", "*")
        studio.change("record", "start")
        studio.recorder.await_line("it records take 1")
        studio.recorder.await_that(lambda: take.stat().st_size > 100_000 and not read_take(take)[2].all())
        _, frames, is_gap = read_take(take)
        assert frames[~is_gap].any(axis=-1).mean() > 0.99


def test_a_take_keeps_its_place_through_a_long_stall_gains_new_outputs_and_ends_though_told_late(tmp_path):
    first, second = (tmp_path / "takes" / f"rec-take-001{part}.wav" for part in ("", "-part-2"))
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        studio.change("record", "start")
        studio.recorder.await_line("it records take 1")
        studio.recorder.process.send_signal(signal.SIGSTOP)
        time.sleep(10.5)
        studio.recorder.process.send_signal(signal.SIGCONT)
        studio.await_take(first, present_sample())

        studio.change("show", "apply", as_file(SHOW.replace("outputs = 10", "outputs = 20"), tmp_path / "wider.toml"))
        studio.recorder.await_line("it records take 1", 2)
        hall.ip("link set dev rec-red down", "link set dev rec-blue down")
        studio.recorder.await_that(lambda: studio.ask("record", "stop", "--wait", 1) and "until_sample" in studio.state()["takes"][0])
        studio.await_take(second, studio.state()["takes"][0]["until_sample"], channels=20)
        hall.ip("link set dev rec-red up", "link set dev rec-blue up")
        studio.recorder.await_line("take 1 is complete")
        assert "20 channels" in hall.run("ffprobe", second).stderr


def test_after_a_cold_start_at_an_earlier_time_files_stay_stopped_and_a_take_begins_at_once(tmp_path):
    take = tmp_path / "takes" / "rec-take-002.wav"
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        studio.change("playback", "stop")
        studio.change("record", "start")
        for node in (*studio.nodes, studio.recorder):
            node.process.kill()
            node.process.wait()
        studio.start("--error-seconds=-3600")
        studio.change("record", "start")
        studio.recorder.await_line("it records take 2")
        studio.recorder.await_that(lambda: take.stat().st_size > HEADER_BYTES and not read_take(take)[2].all())
        assert not read_take(take)[1].any()


def kill(*nodes):
    for node in nodes:
        node.process.kill()
        node.process.wait()


def test_files_that_a_cold_start_at_an_earlier_time_has_silenced_are_called_stopped_and_stay_so(tmp_path):
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        began = studio.change("playback", "play", "0s")["from_sample"]
        kill(*studio.nodes, studio.recorder)
        studio.start("--error-seconds=-3600")
        studio.recorder.await_that(lambda: studio.state()["playback"] == "stopped")
        studio.recorder.await_that(lambda: sum(it.stat().st_size > 0 for it in tmp_path.glob("deck-*.files")) == 2)
        kill(*studio.nodes, studio.recorder)
        studio.start()
        studio.recorder.await_that(lambda: (it := studio.state())["now_sample"] > began and it["playback"] == "stopped")
        assert studio.change("playback", "play")["playback"] == "playing"


def jump_while_one_deck_is_off(hall, studio, jump, controller_returns=True):
    controller, grandmaster, _, second_deck = studio.nodes
    # A sender that was told late doubts its own time for 10 s.
    told = studio.state()["now_sample"]
    studio.recorder.await_that(lambda: studio.state()["now_sample"] > told + 12 * RATE)
    hall.ip(*(f"link set dev deck-1-{leg} down" for leg in ("red", "blue")))
    kill(controller, grandmaster, second_deck, studio.recorder)
    error = f"--error-seconds={jump + 3}"
    grandmaster = studio.machines["gm"].start_node("grandmaster", studio.show, error)
    second_deck = studio.machines["deck-2"].start_node("device", studio.show, "--disk", hall.folder / "deck-2", error)
    if controller_returns:
        studio.machines["control"].start_node("controller", studio.show, "--store", hall.folder / "db", "--api", API)
    studio.start_recorder()
    grandmaster.await_line("clock locked")
    hall.ip(*(f"link set dev deck-1-{leg} up" for leg in ("red", "blue")))
    return second_deck


def steps_of_the_decks(studio):
    """For each part of the take from after the jump that ends with both sounding: whether they are in step."""
    steps = []
    for part in studio.folder.glob("takes/*.wav"):
        if part.stat().st_size > 100_000 and first_sample(part) > present_sample():
            frame = read_take(part)[1][-1]
            places = np.flatnonzero((studio.long[:, :2] == frame[:2]).all(axis=(1, 2)))
            if len(places) == 1 and frame[8:].any():
                steps.append((studio.short[places[0] % len(studio.short)] == frame[8:]).all())
    return steps


@pytest.mark.parametrize("jump", [3600, -3600])
def test_after_a_jump_of_show_time_the_status_a_seek_and_a_sender_that_was_off_go_by_the_files_that_played_on(tmp_path, jump):
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        # Only a loop is sure to be sounding still, however slow the host is.
        began = studio.change("playback", *(("loop",) if jump > 0 else ("play", "0s")))["from_sample"]
        studio.change("record", "start")
        jump_while_one_deck_is_off(hall, studio, jump)
        studio.recorder.await_that(lambda: jump > 0 or (tmp_path / "deck-1.files").exists())
        studio.recorder.await_that(lambda: abs(studio.state()["from_sample"] - began - (jump + 3) * RATE) < RATE)
        if jump < 0:
            assert 12_000 < studio.state()["position_ms"] < 3_000_000
            assert studio.change("playback", "seek", "5s")["playback"] == "playing"
            return

        studio.recorder.await_that(lambda: any(steps_of_the_decks(studio)))


def test_a_sender_that_missed_a_jump_of_show_time_is_stopped_until_a_controller_puts_it_in_step(tmp_path):
    def second_deck_is_sounding():
        parts = [it for it in tmp_path.glob("takes/*.wav") if it.stat().st_size > 100_000 and first_sample(it) > present_sample()]
        frames = read_take(max(parts, key=first_sample))[1][-RATE // 2:] if parts else None
        return frames is None or not frames[:, :8].any() or frames[:, 8:].any()

    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        studio.change("playback", "loop")
        studio.change("record", "start")
        second_deck = jump_while_one_deck_is_off(hall, studio, 3600, controller_returns=False)
        second_deck.await_line("the place of its WAV files is unconfirmed")
        second_deck.await_line("its WAV files are stopped, because it missed a jump")
        studio.recorder.await_that(lambda: not second_deck_is_sounding())
        studio.machines["control"].start_node("controller", studio.show, "--store", tmp_path / "db", "--api", API)
        studio.recorder.await_that(lambda: any(steps_of_the_decks(studio)))


def test_a_keeper_stops_a_sender_that_missed_a_jump_though_the_sender_that_saw_it_is_off(tmp_path):
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        studio.change("playback", "play", "0s")
        second_deck = jump_while_one_deck_is_off(hall, studio, 3600, controller_returns=False)
        second_deck.await_line("it missed a jump")
        hall.pace.sleep(3)
        kill(studio.nodes[2], second_deck)
        studio.machines["deck-2"].start_node("device", studio.show, "--disk", tmp_path / "deck-2")
        studio.machines["control"].start_node("controller", studio.show, "--store", tmp_path / "db", "--api", API)
        studio.recorder.await_that(lambda: "it missed a jump" in studio.ask("status").stdout)
        studio.machines["deck-1"].start_node("device", studio.show, "--disk", tmp_path / "new")
        studio.change("playback", "play", "0s")
        studio.recorder.await_that(lambda: (it := studio.ask("status")).stdout and "it missed a jump" not in it.stdout)


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_sender_that_missed_a_playback_command_is_stopped_with_no_controller(tmp_path, disk):
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        controller, _, _, second_deck = studio.nodes
        studio.change("playback", "loop")
        kill(second_deck)
        studio.recorder.await_that(lambda: studio.ask("playback", "stop", "--wait", 1) and studio.state()["playback"] == "stopped")
        studio.change("route", "add", "band", "rec:1")
        hall.pace.sleep(2)
        kill(controller)
        deck = studio.machines["deck-2"].start_node("device", studio.show, "--disk", tmp_path / ("deck-2" if disk == "kept" else "new"))
        deck.await_line("its WAV files are stopped, because it missed a `playback` command")


def test_a_full_disk_ends_the_take_with_an_alarm_and_the_device_plays_on(tmp_path):
    with open_hall(tmp_path, own_mounts=True) as hall:
        (tmp_path / "takes").mkdir()
        assert hall.run("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", tmp_path / "takes").returncode == 0
        studio = Studio(hall)
        studio.change("record", "start")
        studio.recorder.await_that(lambda: "The take has ended early at rec" in studio.ask("status").stdout)
        assert hall.run("ffprobe", tmp_path / "takes" / "rec-take-001.wav").returncode == 0
        studio.change("route", "add", "click", "rec:1")


def test_a_take_is_refused_while_no_device_records(tmp_path):
    with open_hall(tmp_path) as hall:
        studio = Studio(hall, records=False)
        only_playing = studio.machines["rec"].start_node("device", studio.show, "--disk", tmp_path / "rec")
        studio.pace.wait_for(lambda: "no recorder has been heard;" in (it := studio.ask("record", "start")).stdout + it.stderr, 30)
        assert studio.state()["takes"] == []
        only_playing.interrupt()
        studio.start_recorder()
        assert len(studio.change("record", "start")["takes"]) == 1


def test_a_take_is_refused_if_the_recorder_has_never_been_on(tmp_path):
    with open_hall(tmp_path) as hall:
        studio = Studio(hall, records=False, show=SHOW.replace("outputs = 10", "outputs = 10, keeper = false"))
        studio.pace.wait_for(lambda: "no recorder has been heard;" in (it := studio.ask("record", "start")).stdout + it.stderr, 30)
        assert studio.state()["takes"] == []


def test_a_take_is_refused_once_the_only_recorder_has_died(tmp_path):
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        studio.change("record", "start")
        kill(studio.recorder)
        studio.change("record", "stop")

        def is_refused():
            said = studio.ask("record", "start")
            studio.outcome("record", "stop")
            return "no recorder has been heard;" in said.stdout + said.stderr

        studio.pace.wait_for(is_refused, 30)
        studio.start_recorder()
        studio.change("record", "start")


def watch_disk(folder, patch):
    """For the programs that start next: see stalling_takes.c."""
    shim = folder / "slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DFOLDER="{folder}"', Path(__file__).with_name("stalling_takes.c"), "-o", shim], check=True)
    patch.setenv("LD_PRELOAD", str(shim))
    patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")


def test_the_show_log_is_synced_as_a_take_is(tmp_path, monkeypatch):
    show = as_file(re.sub(r', wav = "\S+"', "", SHOW), tmp_path / "show.toml")
    (tmp_path / "synced").touch()
    with open_hall(tmp_path) as hall:
        hall.add_bridges()
        machine = hall.add_machine("control", 3)
        with monkeypatch.context() as patch:
            watch_disk(tmp_path, patch)
            controller = machine.start_node("controller", show, "--store", tmp_path / "db", "--show-log", tmp_path / "takes" / "log.jsonl")
        controller.await_that(lambda: {"takes", "log.jsonl"} <= set((tmp_path / "synced").read_text().split()))


def test_a_take_is_synced_as_it_goes_and_a_stalled_disk_raises_an_alarm(tmp_path, monkeypatch):
    with open_hall(tmp_path) as hall:
        studio = Studio(hall, records=False)
        with monkeypatch.context() as patch:
            watch_disk(tmp_path, patch)
            studio.start_recorder()
        studio.change("record", "start")
        wanted = {"takes", "rec-take-001.wav", "rec-take-001.gaps.csv"}
        (tmp_path / "synced").touch()
        studio.recorder.await_that(lambda: wanted <= set((tmp_path / "synced").read_text().split()))
        (tmp_path / "stalled").touch()
        studio.recorder.await_that(lambda: "A take may lack sound at rec" in studio.ask("status").stdout)
        (tmp_path / "stalled").unlink()
        studio.change("record", "stop")
        studio.recorder.await_line("take 1 is complete")


@pytest.mark.skipif(not Path(CORVANE).with_name("libcorvane.so").exists(), reason="a sanitizer's build has no library")
def test_a_recorder_a_sender_and_a_program_that_ride_out_a_blackout_take_up_the_new_show_time(tmp_path):
    survivors = ("rec", "deck-1")
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        controller, grandmaster, deck, witness = studio.nodes
        deck.process.kill()
        deck.process.wait()
        program = studio.machines["deck-1"].start(sys.executable, "-c", TELLS_THE_HOUR, Path(CORVANE).with_name("libcorvane.so"), "deck-1",
                                                  "--show", studio.show, "--red", "red", "--blue", "blue", "--disk", tmp_path / "deck-1")
        program.await_line("hours ahead: 0")
        hall.ip(*(f"link set dev {name}-{leg} down" for name in survivors for leg in ("red", "blue")))
        for node in (controller, grandmaster, witness):
            node.process.kill()
            node.process.wait()
        grandmaster = studio.machines["gm"].start_node("grandmaster", studio.show, "--error-seconds=3600")
        studio.machines["deck-2"].start_node("device", studio.show, "--disk", tmp_path / "deck-2")
        studio.machines["control"].start_node("controller", studio.show, "--store", tmp_path / "db", "--api", API)
        grandmaster.await_line("clock locked")
        hall.ip(*(f"link set dev {name}-{leg} up" for name in survivors for leg in ("red", "blue")))
        program.await_line("hours ahead: 1")
        studio.recorder.await_that(lambda: studio.state()["now_sample"] > present_sample() + 3000 * RATE)
        studio.change("record", "start")
        began = studio.change("playback", "play", "0s")["from_sample"] + LATENCY

        def has_the_file_in_its_place():
            for part in tmp_path.glob("takes/*.wav"):
                if part.stat().st_size < 100_000:
                    continue
                first, frames, _ = read_take(part)
                wanted = studio.long[(first - began + np.arange(len(frames))) % len(studio.long)]
                if (frames[:, :8] == wanted).all(axis=(1, 2)).sum() > RATE // 4 and first > present_sample() + 3000 * RATE:
                    return True
            return False

        studio.recorder.await_that(has_the_file_in_its_place)


def test_a_recorder_that_is_replaced_ends_its_take(tmp_path):
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        studio.change("record", "start")
        studio.recorder.await_line("it records take 1")
        hall.add_machine("spare", 20).start(CORVANE, "device", "spare", "--red", "red", "--blue", "blue", "--disk", tmp_path / "spare")
        studio.change("box", "replace", "rec", "spare")
        studio.recorder.await_line("take 1 is complete")


def test_times_of_day_are_right_under_a_leader_that_serves_utc(tmp_path):
    show = as_file("""name = "Guests"
ptp_profile = "st2059-2"
time_zone_minutes = 60
controller = [{ name = "control" }]
device = [{ name = "rec", kind = "console", outputs = 1 }]
""", tmp_path / "show.toml")
    with open_hall(tmp_path) as hall:
        hall.add_bridges()
        leader, control, rec = (hall.add_machine(name, 3 + n) for n, name in enumerate(("leader", "control", "rec")))
        start_ptp4l(leader, "st2059-2", ("red", "blue"), priority1=1)
        control.start_node("controller", show, "--store", tmp_path / "db", "--api", API)
        recorder = rec.start_node("device", show, "--disk", tmp_path / "rec", "--record", tmp_path / "takes")

        def ask(*words):
            return control.run(CORVANE, *words, "--controller", API, "--json")

        recorder.await_that(lambda: '"time": "' in ask("status").stdout)
        recorder.await_that(lambda: ask("scene", "save", "cue").returncode == ACKNOWLEDGED)
        due = int(time.time()) + 7200
        at = time.strftime("%T", time.gmtime(due + 3600))
        recorder.await_that(lambda: time.strftime("T%T.", time.gmtime(due)) in ask("scene", "recall", "cue", "--at", at, "--wait", 1, "--id", "cue").stdout)
        recorder.await_that(lambda: ask("record", "start").returncode == ACKNOWLEDGED)
        take = recorder.await_that(lambda: [it for it in tmp_path.glob("takes/*.wav") if it.stat().st_size > HEADER_BYTES])[0]
        assert time.strftime("%F%T", time.gmtime(first_sample(take) // RATE + 3600)).encode() in take.read_bytes()[:HEADER_BYTES]


def test_a_take_starts_after_a_stream_was_removed_and_put_back(tmp_path):
    fewer = re.sub(r', \{ (name|stream) = "click"[^}]*\}', "", SHOW)
    with open_hall(tmp_path) as hall:
        studio = Studio(hall)
        studio.change("show", "apply", as_file(fewer, tmp_path / "fewer.toml"), "--remove-routes")
        studio.change("show", "apply", studio.show)
        assert len(studio.change("record", "start")["takes"]) == 1
