"""A wrong show or scenario exits 2, naming the file, the line and the fix."""
import subprocess
import wave

import pytest
from product import CORVANE

SHOW = """
[[switch]]
name = "core"
[[switch]]
name = "stage"
uplink = "core"
[[grandmaster]]
name = "gm"
switch = "core"
[[device]]
name = ["desk", "amp"]
kind = ["console", "amplifier"]
switch = "stage"
outputs = 80
[[stream]]
name = "mix"
from = "desk"
"""
DEVICE = '[[device]]|name = "new"|kind = "camera"|'
STREAM = '[[stream]]|name = "new"|from = "desk"|'
ROUTE = '[[route]]|stream = "mix"|to = "amp"|'
EVENT = '[[event]]|at = "1s"|'

# Lines are parted by |, and ! marks the one that the error must name.
BAD_SETTINGS = {
    "unknown top key": ('!latncy = "4ms"', 'did you mean "latency"?'),
    "time without a unit": ("!latency = 4", "a time with its unit"),
    "latency too short": ('!latency = "2.9ms"', "raise `latency` above 3ms"),
    "skew window too wide": ('!skew_window = "10ms"', "raise `latency` above 11ms"),
    "quoted date": ('!start = "tonight"', "such as 2027-07-16T19:30:00Z"),
}
BAD_BLOCKS = {
    "not TOML": ("[[device]]|!name = new", "this is not TOML"),
    "unknown heading": ('![[devcie]]|name = "new"', 'did you mean "device"?'),
    "single brackets": ('![route]|stream = "mix"', "each headed [[route]]"),
    "unknown key": (DEVICE + 'switch = "core"|!ouputs = 2', 'did you mean "outputs"?'),
    "unknown inner key": (DEVICE + 'switch = "core"|!link = { lenght_m = 2 }', 'did you mean "length_m"?'),
    "unknown default": ("[defaults.amplifier]|!priority1 = 3", "unknown key `priority1`; use one of"),
    "mistyped needed key": (DEVICE + '!swich = "core"', 'did you mean "switch"?'),
    "missing key": ("!" + DEVICE + 'red = "core"', "add `blue = ...`"),
    "unknown switch": (DEVICE + '!switch = "stag"', 'did you mean "stage"?'),
    "unknown kind": ('[[device]]|name = "new"|switch = "core"|!kind = "toaster"', "use one of: stage-box, console"),
    "wrong type": (STREAM + '!channels = "two"', "a whole number from 1 to 64"),
    "out of range": (ROUTE + '!delay = "7s"', "from 0s to 6s"),
    "name taken": ('![[device]]|name = "amp"|kind = "camera"|switch = "core"', "on line 10; rename one"),
    "name not plain": ('[[controller]]|!name = "../x"|switch = "core"', "letters, digits, - and _"),
    "too many names": ('[[controller]]|!name = "c{1..999}{1..999}"', "at most 65000 names"),
    "loop": ('[[switch]]|name = ["a", "b"]|!uplink = ["b", "a"]', "loop: a-red -> b-red -> a-red"),
    "two roots": ('![[switch]]|name = "stray"', "give one an `uplink`"),
    "switch joins red to blue": ('[[switch]]|name = "x"|network = "red"|!uplink = "core-blue"', "name a red switch"),
    "device twice on red": (DEVICE + '!switch = "core-red"', "name a blue switch"),
    "pattern matches nothing": ('[[route]]|stream = "mix"|!to = "sub-*"', 'no device matches "sub-*"'),
    "two routes on one output": (ROUTE + "!" + ROUTE + "output = 2", "on line 18; choose another `output`"),
    "too few outputs": ("!" + ROUTE + "output = 80", "raise its `outputs`"),
    "audio to a display": ('[[device]]|name = "wall"|kind = "led-processor"|switch = "core"|![[route]]|stream = "mix"|to = "wall"', "is a display"),
    "video to an amplifier": ('[[stream]]|name = "view"|from = "desk"|picture = "64x36"|!' + ROUTE.replace("mix", "view"), "is audio; choose"),
    "no such channel": ("!" + ROUTE + "first_channel = 3", "has no channel 3"),
    "overloaded link": (STREAM + 'channels = 64|![[link]]|name = "desk.blue"|rate = "50M"', "raise its `rate`"),
    "odd picture": (STREAM + '!picture = "127x72"', "an even width"),
    "missing WAV": (STREAM + '!wav = "gone.wav"', "give its path from the show file's folder"),
    "not a WAV": (STREAM + '!wav = "show.toml"', "export it again as a WAV"),
    "WAV at the wrong rate": (STREAM + '!wav = "cd.wav"', "convert it to 48000 Hz"),
}
BAD_EVENTS = {
    "unknown verb": (EVENT + '!do = "poweroff"', 'did you mean "power-off"?'),
    "unknown node": (EVENT + 'do = "freeze"|!node = "dsk"', 'did you mean "desk"?'),
    "unknown link": (EVENT + 'do = "cut"|!link = "stage-red.upp"', 'did you mean "stage-red.up"?'),
    "unknown role": (EVENT + 'do = "cut"|!role = "grand-master"', 'did you mean "grandmaster"?'),
    "another verb's key": (EVENT + 'do = "cut"|node = "amp"|!share = 0.5', "unknown key `share`"),
    "share as a percentage": (EVENT + 'do = "loss"|node = "amp"|!share = 5', "a number from 0 to 1"),
    "no target": ("!" + EVENT + 'do = "cut"', "add `link`, `node`, `zone` or `role`"),
    "link of a root": ("!" + EVENT + 'do = "cut"|node = "core-red"', "a root has none"),
    "node event on a link": (EVENT + 'do = "freeze"|!link = "amp.red"', "name one with `node`"),
    "after the end": ('[[event]]|!at = "11s"|do = "cut"|node = "amp"', "lengthen `duration`"),
    "overlaps itself": (EVENT + 'every = "1s"|!for = "2s"|do = "cut"|node = "amp"', "keep `for` within 1s"),
}


def each(cases):
    return pytest.mark.parametrize("lines, fix", cases.values(), ids=cases.keys())


def refusal(folder, files, *command):
    """Writes the files, and checks that the command refuses them at the marked line. Gives the message."""
    files = {"show.toml": SHOW, "night.toml": 'duration = "10s"'} | files
    for name, text in files.items():
        text = text.replace("|", "\n")
        (folder / name).write_text(text.replace("!", ""))
        if "!" in text:
            line = text[: text.index("!")].count("\n") + 1
    (culprit,) = (name for name, text in files.items() if "!" in text)
    run = subprocess.run([CORVANE, *command], cwd=folder, capture_output=True, text=True, timeout=60)
    assert run.returncode == 2, run.stderr
    assert run.stderr.startswith(f"corvane: {culprit}:{line}: "), run.stderr
    return run.stderr


@each(BAD_SETTINGS)
def test_a_bad_setting_is_refused(tmp_path, lines, fix):
    assert fix in refusal(tmp_path, {"show.toml": f"# A show|{lines}{SHOW}"}, "plan", "show.toml")


@each(BAD_BLOCKS)
def test_a_bad_block_is_refused(tmp_path, lines, fix):
    with wave.open(str(tmp_path / "cd.wav"), "wb") as cd:
        cd.setparams((2, 2, 44_100, 0, "NONE", ""))
        cd.writeframes(bytes(400))
    assert fix in refusal(tmp_path, {"show.toml": SHOW + lines}, "plan", "show.toml")


@each(BAD_EVENTS)
def test_a_bad_event_is_refused(tmp_path, lines, fix):
    night = {"night.toml": f'duration = "10s"|{lines}'}
    assert fix in refusal(tmp_path, night, "rehearse", "show.toml", "night.toml", "--out", "out")


def test_a_latency_from_the_command_line_must_hold_the_skew_window(tmp_path):
    show = {"show.toml": f'# A show|!latency = "9ms"{SHOW}'}
    message = refusal(tmp_path, show, "rehearse", "show.toml", "night.toml", "--out", "out", "--latency-ms", "2.5")
    assert "raise --latency-ms above 3ms" in message
