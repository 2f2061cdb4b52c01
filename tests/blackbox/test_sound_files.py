"""A sound file as other programs save it is taken, or else refused with the cause."""

import os
import subprocess

import pytest
from product import CORVANE, as_file

SHOW = """
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [{ name = "box", kind = "stage-box", switch = "core" }]
stream = [{ name = "music", from = "box", wav = "%s" }]
"""


def export(file, options=""):
    tone = ("-f", "lavfi", "-i", "sine=r=48000:d=6", "-ac", "2")
    subprocess.run(("ffmpeg", "-nostdin", "-v", "error", *tone, *options.split(), file), check=True)
    return file


def complaint(file):
    done = subprocess.run((CORVANE, "plan", as_file(SHOW % file.name, file.with_name("show.toml"))), capture_output=True, text=True)
    return done.stderr if done.returncode else None


@pytest.mark.parametrize("name, options", [
    ("a.w64", "-c:a pcm_s24le"), ("a.w64", "-c:a pcm_s32le"), ("a.w64", ""), ("a.wav", "-c:a pcm_f32le"),
    ("a.wav", "-c:a pcm_f32le -rf64 always"), ("a.aiff", ""), ("a.flac", ""), ("a.mp3", ""), ("a.mp3", "-q:a 2"),
    ("a.mp3", "-b:a 192k -write_xing 0"), ("a.mp3", "-b:a 192k -id3v2_version 0 -write_xing 0"),
])
def test_a_file_that_plays_whole_and_right_is_taken(tmp_path, name, options):
    assert complaint(export(tmp_path / name, options)) is None


@pytest.mark.parametrize("name, options, cause", [
    ("a.w64", "-c:a pcm_f32le", "would play as noise"),
    ("a.mp3", "-q:a 2 -write_xing 0", "does not say how long it is"),
])
def test_a_file_that_would_be_misread_is_refused(tmp_path, name, options, cause):
    assert cause in complaint(export(tmp_path / name, options))


@pytest.mark.parametrize("name", ["a.wav", "a.aiff"])
@pytest.mark.parametrize("more, cause", [(1 << 32, "over 4 GiB"), (1 << 20, "would end early")])
def test_a_file_whose_header_counts_only_a_part_of_it_is_refused(tmp_path, name, more, cause):
    file = export(tmp_path / name)
    os.truncate(file, file.stat().st_size + more)
    said = complaint(file)
    file.unlink()
    assert cause in said


def test_a_large_tag_after_a_wav_is_not_taken_for_sound(tmp_path):
    with export(tmp_path / "a.wav").open("ab") as file:
        file.write(b"ID3\3\0\0" + bytes([0, 64, 0, 0]) + bytes(1 << 20))
    assert complaint(tmp_path / "a.wav") is None


def test_joined_mp3s_are_refused_since_only_the_first_would_play(tmp_path):
    file = export(tmp_path / "a.mp3")
    file.write_bytes(2 * file.read_bytes())
    assert "would end early" in complaint(file)


def test_an_mp3_that_begins_within_a_frame_is_refused_since_its_sender_could_not_open_it(tmp_path):
    file = export(tmp_path / "a.mp3", "-b:a 192k -id3v2_version 0 -write_xing 0")
    file.write_bytes(file.read_bytes()[1000:])
    assert "holds no audio that can be read" in complaint(file)


@pytest.mark.parametrize("name", ["a.mp3", "a.flac", "a.wav", "a.aiff", "a.w64"])
def test_a_file_that_is_shorter_than_it_says_is_refused(tmp_path, name):
    file = export(tmp_path / name)
    os.truncate(file, file.stat().st_size // 2)
    assert "cut off" in complaint(file)


@pytest.mark.parametrize("kind", ["wav", "aiff", "wav -rf64 always"])
def test_a_file_that_was_written_to_a_pipe_is_not_taken_for_one_that_was_cut(tmp_path, kind):
    tone = ("ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", "sine=r=48000:d=1", "-f", *kind.split(), "-")
    file = tmp_path / "a.wav"
    file.write_bytes(subprocess.run(tone, check=True, capture_output=True).stdout)
    assert "cut off" not in (complaint(file) or "")


@pytest.mark.parametrize("channels", [2, 6, 8, 24])
def test_an_aiff_that_sox_wrote_to_a_pipe_is_taken(tmp_path, channels):
    file = export(tmp_path / "a.aiff", f"-t 0.2 -c:a pcm_s24be -af pan={channels}c|c0=c0 -ac {channels}")
    sound = bytearray(file.read_bytes())
    at = sound.index(b"SSND") + 4
    sound[at : at + 4] = (8 + 0x7F000000 - 0x7F000000 % (3 * channels)).to_bytes(4, "big")
    file.write_bytes(sound)
    assert complaint(file) is None


def test_a_whole_flac_with_a_long_tag_is_taken(tmp_path):
    file = export(tmp_path / "a.flac")
    length = 200_000
    tag = b"ID3\3\0\0" + bytes(length >> by & 127 for by in (21, 14, 7, 0)) + b"TIT2\0\0\0\4\0\0\0cue".ljust(length, b"\0")
    file.write_bytes(tag + file.read_bytes())
    assert complaint(file) is None


def test_an_mp3_within_a_wav_can_be_read_to_its_end(tmp_path):
    show = as_file(SHOW % export(tmp_path / "a.wav", "-c:a libmp3lame").name, tmp_path / "show.toml")
    night = as_file('duration = "1s"', tmp_path / "night.toml")
    done = subprocess.run((CORVANE, "rehearse", show, night, "--out", "run"), capture_output=True, text=True, cwd=tmp_path)
    assert done.returncode == 0, done.stdout + done.stderr
