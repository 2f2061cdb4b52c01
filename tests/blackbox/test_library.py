"""Programs on libcorvane, and GStreamer pipelines on its plug-in, are devices like any other."""

import ctypes
import json
import shlex
import shutil
import struct
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from guests import API, HOSTS
from namespaces import open_hall
from pace import CONTENT, at_paces
from product import CORVANE, REPOSITORY, as_file
from sound import RATE, assert_played

BUILD = Path(CORVANE).parent
pytestmark = pytest.mark.skipif(not (BUILD / "libcorvane.so").exists(), reason="a sanitizer's build has no library")

SHOW = """
name = "Makers"
latency = "100ms"
switch = [{ name = "core", ptp = "unaware" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "box", kind = "camera", switch = "core" },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 3, first_display = 3, displays = 1 },
]
stream = [{ name = "music", from = "box" }, { name = "view", from = "box", picture = "64x36", rate = 50 }]
"""
PICTURE_BYTES = 64 * 36 * 5 // 2


def run(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def as_24_bits(data):
    """Stereo samples of 32 bits, in the form that sound.py has them."""
    return np.frombuffer(data, np.uint8, len(data) // 8 * 8).reshape(-1, 2, 4)[:, :, 1:]


def start_plant(hall, show):
    hall.add_bridges()
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    grandmaster = machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "db", "--api", API)
    return machines, grandmaster


def arguments(name, show):
    return shlex.join(map(str, (name, "--show", show, "--red", "red", "--blue", "blue", "--disk", show.with_name(name))))


def build_examples(folder):
    """From an installed copy: the sender by pkg-config, and the player by CMake."""
    prefix = folder / "prefix"
    run("cmake", "--install", BUILD, "--prefix", prefix, "--component", "rack", "--strip")
    examples = shutil.copytree(prefix / "share" / "doc" / "corvane" / "examples", folder / "examples")
    found = next(prefix.rglob("corvane.pc"))
    flags = run("pkg-config", "--cflags", "--libs", found).split()
    run("cc", "-std=c99", "-Wall", "-Wextra", "-Werror", "sender.c", *flags, f"-Wl,-rpath,{found.parents[1]}", "-o", "sender", cwd=examples)
    project = "cmake_minimum_required(VERSION 3.25)\nproject(player C)\nfind_package(corvane REQUIRED)\n"
    as_file(project + "add_executable(player player.c)\ntarget_link_libraries(player corvane::corvane)\n", examples / "CMakeLists.txt")
    run("cmake", "-G", "Ninja", ".", f"-DCMAKE_PREFIX_PATH={prefix}", cwd=examples)
    run("ninja", cwd=examples)
    return examples


@at_paces("content", "realtime")
def test_the_examples_build_against_an_install_and_play_bit_exact_through_a_cut_leg_and_a_dead_grandmaster(tmp_path, pace):
    assert all(len(file.read_text().splitlines()) < 80 for file in (REPOSITORY / "examples").glob("*.c"))
    examples = build_examples(tmp_path)
    refused = subprocess.run([examples / "player", "2", "amp", "--rde", "red"], capture_output=True, text=True)
    assert refused.returncode == 2 and "--rde" in refused.stderr

    noise, heard = np.random.default_rng().integers(1, 256, 48_013 * 8, dtype=np.uint8).tobytes(), tmp_path / "heard"
    (tmp_path / "noise").write_bytes(noise)
    heard.touch()
    show = Path(as_file(pace.show(SHOW), tmp_path / "show.toml"))
    with open_hall(tmp_path, pace) as hall:
        machines, grandmaster = start_plant(hall, show)
        feed = f"<(while cat {tmp_path}/noise; do :; done)"
        machines["box"].start("bash", "-c", f"exec {examples}/sender music {arguments('box', show)} < {feed}")
        player = machines["amp"].start("sh", "-c", f"exec {examples}/player 2 {arguments('amp', show)} > {heard}")
        patch = (CORVANE, "route", "add", "music", "amp:1", "--controller", API)
        player.await_that(lambda: machines["control"].run(*patch).returncode == 0)

        def hear_what_is_sent_from_now():
            first = len(as_24_bits(heard.read_bytes())) + (pace.latency_ms + 500) * RATE // 1000
            player.await_that(lambda: as_24_bits(heard.read_bytes())[first:].any(axis=(1, 2)).sum() > RATE // 2)

        for fault in (lambda: None, lambda: hall.ip("link set dev amp-red down"), grandmaster.process.kill):
            fault()
            hear_what_is_sent_from_now()
        assert_played(pace, as_24_bits(heard.read_bytes()), as_24_bits(noise), 1.5)

        told = player.log.read_text().count("packets missed")
        hall.ip("link set dev amp-blue down")
        player.await_line("packets missed", told + 1)


def read_buffers(file):
    """The first sample and the bytes of each buffer that gdppay has written so far."""
    data, at = memoryview(file.read_bytes()), 0
    while at + 62 <= len(data):
        kind, size, nanoseconds = struct.unpack_from(">HIQ", data, at + 4)
        at += 62 + size
        if kind == 1 and at <= len(data):
            yield round(nanoseconds * RATE / 1e9), data[at - size:at]


def test_pictures_and_sound_go_from_one_pipeline_to_another_unchanged_and_in_step(tmp_path):
    """Picture N and the samples of its time are all made from the number N, modulo 50."""
    pictures = np.random.default_rng().integers(0, 256, (50, PICTURE_BYTES), dtype=np.uint8)
    for number, picture in enumerate(pictures):
        (tmp_path / f"picture{number}").write_bytes(picture.tobytes())
    (tmp_path / "count").write_bytes(np.repeat(np.arange(1, RATE + 1, dtype="<i4") << 8, 2).tobytes())
    routes = 'route = [{ stream = "music", to = "amp", output = 1 }, { stream = "view", to = "amp", output = 3 }]'
    show = Path(as_file(CONTENT.show(SHOW) + routes, tmp_path / "show.toml"))
    launch = ("env", "-C", tmp_path, f"GST_PLUGIN_PATH={BUILD}/gstreamer-1.0", f"GST_REGISTRY={tmp_path}/registry", "stdbuf", "-oL", "gst-launch-1.0")
    box, amp = (f"device={json.dumps(arguments(name, show))}" for name in ("box", "amp"))
    sends = f"""multifilesrc location=picture%d loop=true ! rawvideoparse format=uyvp width=64 height=36 framerate=50/1 colorimetry=bt709
        ! corvanevideosink stream=view {box}
        multifilesrc location=count loop=true ! rawaudioparse pcm-format=s32le sample-rate=48000 ! corvaneaudiosink stream=music {box}"""
    takes = f"""corvanevideosrc output=3 {amp} ! gdppay ! filesink location=seen buffer-mode=unbuffered async=false
        corvaneaudiosrc {amp} ! gdppay ! filesink location=heard buffer-mode=unbuffered async=false"""

    def errors_of_lip_sync():
        heard = {first: np.frombuffer(data, "<i4")[::2] >> 8 for first, data in read_buffers(tmp_path / "heard")}
        errors = []
        for sample, data in read_buffers(tmp_path / "seen"):
            rows = (pictures == np.frombuffer(data, np.uint8)).reshape(50, 36, -1).all(axis=2)
            is_whole = rows.all(axis=1)
            assert rows.any(axis=0).all() or not errors, "what a stall takes from a picture is as in an earlier one"
            counts = [heard[sample - n][n] for n in range(240) if sample - n in heard]
            if is_whole.any() and any(counts):
                errors.append(counts[0] - 1 - 960 * is_whole.argmax())
        return errors

    with open_hall(tmp_path) as hall:
        machines, _ = start_plant(hall, show)
        taker = machines["amp"].start(*launch, *shlex.split(takes))
        taker.await_line("New clock")
        sender = machines["box"].start(*launch, *shlex.split(sends))
        sender.await_that(lambda: len(errors_of_lip_sync()) > 10)
        hall.ip("link set dev box-blue down")
        enough = len(errors_of_lip_sync()) + 150
        sender.await_that(lambda: len(errors_of_lip_sync()) > enough)
        assert set(errors_of_lip_sync()) == {0}

        sender.process.kill()
        sender.process.wait()
        last_frame = b"\0end\0END"
        (tmp_path / "clip").write_bytes(bytes(8 * RATE) + last_frame + bytes(8 * 48))
        clip = f"filesrc location=clip ! rawaudioparse pcm-format=s32le sample-rate=48000 ! corvaneaudiosink sync=false stream=music {box}"

        def hears_the_end_of_a_clip():
            machines["box"].run(*launch, *shlex.split(clip))
            return last_frame in (tmp_path / "heard").read_bytes()

        taker.await_that(hears_the_end_of_a_clip)


def test_a_device_that_cannot_start_is_not_opened_though_it_has_a_show(tmp_path):
    library = ctypes.CDLL(str(BUILD / "libcorvane.so"))
    library.corvane_open.restype = ctypes.c_void_p
    words = [str(it).encode() for it in ("amp", "--red", "none0", "--blue", "none1", "--show", as_file(SHOW, tmp_path / "show.toml"))]
    error = ctypes.create_string_buffer(256)
    assert library.corvane_open((ctypes.c_char_p * 8)(*words, None), error, ctypes.c_size_t(256)) is None
    assert b"none0" in error.value


HOST = """
import ctypes, os, signal, sys, time
library = ctypes.CDLL(sys.argv[1])
library.corvane_open.restype = ctypes.c_void_p
words = [it.encode() for it in sys.argv[3:]]
if sys.argv[2] == "own":
    signal.signal(signal.SIGUSR1, lambda *_: print("its own handler", flush=True))
assert library.corvane_open((ctypes.c_char_p * (len(words) + 1))(*words, None), None, ctypes.c_size_t(0))
os.kill(os.getpid(), signal.SIGUSR1)
time.sleep(3600)
"""


@pytest.mark.parametrize("handler, line", [("none", "it accepts its cables"), ("own", "its own handler")])
def test_the_signal_that_accepts_cables_does_not_end_a_program_nor_replace_its_handler(tmp_path, handler, line):
    show = as_file(SHOW, tmp_path / "show.toml")
    with open_hall(tmp_path) as hall:
        machines, _ = start_plant(hall, show)
        program = machines["amp"].start(sys.executable, "-c", HOST, BUILD / "libcorvane.so", handler, *shlex.split(arguments("amp", show)))
        program.await_line(line)


def on_a_stepping_device(folder, step, pipeline, launch=("gst-launch-1.0", "-q")):
    """The first frame, the length and the first value of each buffer that the device was given, or gave."""
    source = Path(__file__).with_name("stepping_device.c")
    run("cc", "-shared", "-fPIC", f"-DSTEP={step}", f"-I{REPOSITORY}/include", source, "-o", folder / "device.so")
    settings = (f"GST_PLUGIN_PATH={BUILD}/gstreamer-1.0", f"GST_REGISTRY={folder}/registry", f"LD_PRELOAD={folder}/device.so")
    said = run("env", *settings, *launch, *pipeline.split(), cwd=folder, timeout=300)
    return np.array([line.split() for line in said.splitlines()], np.int64).T


@pytest.mark.parametrize("step", [3600 * RATE, -3600 * RATE, 48, -48])
def test_a_sink_plays_on_and_loses_nothing_when_show_time_steps(tmp_path, step):
    firsts, lengths, _ = on_a_stepping_device(tmp_path, step, "audiotestsrc num-buffers=30 ! corvaneaudiosink stream=s device=d")
    assert (np.diff(firsts) - lengths[:-1]).tolist() == [0] * 9 + [-step] + [0] * 19


@pytest.mark.parametrize("step", [3600 * RATE, -3600 * RATE], ids=["back", "forward"])
def test_a_source_plays_on_when_show_time_steps(tmp_path, step):
    firsts, _, _ = on_a_stepping_device(tmp_path, step, "corvaneaudiosrc num-buffers=30 device=d ! fakesink sync=true")
    assert np.round(np.diff(firsts) / step).tolist() == [0] * 9 + [-1] + [0] * 19


def test_the_audio_sink_sends_all_of_a_buffer_of_two_seconds(tmp_path):
    (tmp_path / "count").write_bytes(np.arange(2 * RATE, dtype="<i4").tobytes())
    source = f"filesrc location=count blocksize={8 * RATE} ! rawaudioparse pcm-format=s32le sample-rate=48000 num-channels=1"
    firsts, lengths, values = on_a_stepping_device(tmp_path, 0, source + " ! corvaneaudiosink stream=s device=d")
    assert lengths.sum() == 2 * RATE and (firsts - firsts[0]).tolist() == values.tolist()
    firsts, lengths, _ = on_a_stepping_device(tmp_path, 0, f"audiotestsrc num-buffers=1 samplesperbuffer={2 * RATE} ! corvaneaudiosink stream=s device=d")
    assert lengths.sum() == firsts[-1] + lengths[-1] - firsts[0] == 2 * RATE


def test_the_audio_sink_keeps_the_place_of_what_follows_a_lost_buffer(tmp_path):
    source = "audiotestsrc num-buffers=100 samplesperbuffer=480 freq=0.2 volume=1 ! identity drop-probability=0.3"
    firsts, _, values = on_a_stepping_device(tmp_path, 0, source + " ! corvaneaudiosink stream=s device=d")
    places = np.round(np.arcsin(values / 2**31) / (0.4 * np.pi) * RATE).astype(np.int64)
    assert np.diff(places).max() > 480 and len(set(firsts - places)) == 1


def test_ts_offset_moves_the_sound_of_a_sink(tmp_path):
    sinks = (f"audiotestsrc num-buffers=1 ! corvaneaudiosink stream=s device=d ts-offset={offset}" for offset in (-10_000_000, 100_000_000))
    firsts, _, _ = on_a_stepping_device(tmp_path, 0, " ".join(sinks))
    assert np.ptp(firsts) == 5280


def test_a_narrow_camera_gets_borders_and_is_not_stretched(tmp_path):
    camera = "videotestsrc num-buffers=1 pattern=white ! video/x-raw,format=I420,width=640,height=480,pixel-aspect-ratio=1/1"
    _, _, corners = on_a_stepping_device(tmp_path, 0, camera + " ! videoconvert ! videoscale ! corvanevideosink stream=view device=d")
    assert corners.tolist() == [64]


def test_sound_waits_for_pictures_that_are_a_second_apart(tmp_path):
    pipeline = "videotestsrc num-buffers=1 ! corvanevideosink stream=view device=d audiotestsrc num-buffers=3 ! corvaneaudiosink stream=s device=d"
    _, lengths, _ = on_a_stepping_device(tmp_path, 0, pipeline, ("SLOW=1", "gst-launch-1.0", "-q"))
    assert lengths.tolist().count(1024) == 3


def build_player(folder):
    run("cc", Path(__file__).with_name("pausing_player.c"), *run("pkg-config", "--cflags", "--libs", "gstreamer-1.0").split(), "-o", folder / "player")
    return folder / "player"


@pytest.mark.parametrize("how", ["seek", "ready"])
def test_a_cue_that_is_begun_again_as_it_plays_keeps_its_start(tmp_path, how):
    pipeline = "audiotestsrc samplesperbuffer=2400 ! identity name=counter ! corvaneaudiosink stream=s device=d"
    firsts, lengths, _ = on_a_stepping_device(tmp_path, 0, pipeline, [f"BREAK={how}", build_player(tmp_path)])
    assert len(lengths) > 30 and set(lengths) == {2400} and np.diff(firsts).min() >= 2400


def test_a_camera_in_another_pipeline_does_not_move_the_sound(tmp_path):
    pipeline = "audiotestsrc samplesperbuffer=2400 ! identity name=counter ! corvaneaudiosink stream=s device=d"
    firsts, _, _ = on_a_stepping_device(tmp_path, 0, pipeline, ["BREAK=camera", "GRID=1", build_player(tmp_path)])
    assert len(firsts) > 30 and set(np.diff(firsts)) == {2400}


def test_a_cue_that_begins_a_little_before_the_last_has_ended_keeps_its_start(tmp_path):
    (tmp_path / "count").write_bytes(np.arange(4800, dtype="<i4").tobytes())
    # The first cue's timestamps say that it is 4 ms shorter than it is.
    cue = " filesrc location=count ! rawaudioparse pcm-format=s32le num-channels=1 sample-rate={} ! capssetter caps=audio/x-raw,rate=48000 ! list.sink_{}"
    pipeline = "concat name=list ! corvaneaudiosink stream=s device=d" + cue.format(50000, 0) + cue.format(48000, 1)
    firsts, lengths, _ = on_a_stepping_device(tmp_path, 0, pipeline)
    assert lengths.sum() == firsts[-1] + lengths[-1] - firsts[0] == 9600


def play_with_a_pause(folder, pipeline):
    return on_a_stepping_device(folder, 0, "corvaneaudiosrc device=d ! identity name=counter ! " + pipeline, ["G_DEBUG=fatal-criticals", build_player(folder)])


def test_the_timestamps_of_a_source_only_go_forward_through_a_pause(tmp_path):
    play_with_a_pause(tmp_path, "gdppay ! filesink location=heard")
    stamps = [sample for sample, _ in read_buffers(tmp_path / "heard")]
    assert len(stamps) > 30 and np.diff(stamps).min() >= 240


def test_a_pipeline_comes_to_play_though_its_display_has_no_picture(tmp_path):
    firsts, _, _ = play_with_a_pause(tmp_path, "fakesink sync=true corvanevideosrc device=d ! queue ! videoconvert ! fakesink sync=true")
    assert len(firsts) >= 40


@pytest.mark.parametrize("element", ["input-selector", "multiqueue"])
def test_a_pipeline_comes_to_play_though_a_display_with_no_picture_feeds_an_input_that_is_made_on_request(tmp_path, element):
    firsts, _, _ = play_with_a_pause(tmp_path, f"fakesink sync=true corvanevideosrc device=d ! {element} ! fakesink sync=true")
    assert len(firsts) >= 40


def test_a_sink_plays_on_when_its_stream_gets_a_new_number_unless_its_caps_change(tmp_path):
    pipeline = "audiotestsrc num-buffers=30 ! corvaneaudiosink stream=s device=d"
    firsts, lengths, _ = on_a_stepping_device(tmp_path, 0, pipeline, ("RENUMBER=1", "gst-launch-1.0", "-q"))
    assert (np.diff(firsts) - lengths[:-1]).tolist() == [0] * 29
    with pytest.raises(AssertionError, match="can no longer send"):
        on_a_stepping_device(tmp_path, 0, pipeline, ("RENUMBER=2", "gst-launch-1.0", "-q"))


def test_two_sources_that_share_an_output_each_get_all_of_its_sound(tmp_path):
    sources = (f"corvaneaudiosrc num-buffers=50 output={first} device=d ! filesink location=from-{first}" for first in (1, 2))
    on_a_stepping_device(tmp_path, 0, " ".join(sources), ("ONCE=1", "gst-launch-1.0", "-q"))
    for first in (1, 2):
        heard = np.fromfile(tmp_path / f"from-{first}", "<i4").reshape(50 * 240, 2)
        assert (np.diff(heard, axis=0) % RATE == 1).all()


def test_the_library_links_nothing_that_only_a_controller_or_a_service_needs():
    needed = run("readelf", "--dynamic", BUILD / "libcorvane.so")
    assert "libsodium" in needed
    assert not [name for name in ("libsqlite", "liblo.", "libprometheus", "libssl", "libsystemd") if name in needed]
