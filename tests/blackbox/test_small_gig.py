"""Two boxes alone, by the very commands of docs/manual/first-sound.md."""

import json
import re
import shutil
import signal

import pytest
from model_card import plug_in
from namespaces import Machine, open_hall
from pace import at_paces
from product import CORVANE, REPOSITORY, as_file, corvane, rehearse
from sound import RATE, assert_unbroken, from_first_sound, read_so_far, write_noise

GIG = REPOSITORY / "shows" / "gig.toml"
PAGE = (REPOSITORY / "docs" / "manual" / "first-sound.md").read_text()
PORTS = ("eth0", "eth1")


def commands_of_step(number):
    """Each with the box that it is typed on."""
    block = re.search(rf"\*\*{number}\. .*?```\n(.*?)```", PAGE, re.S)[1]
    for heading, lines in re.findall(r"# (\w+)\n([^#]*)", block):
        for line in lines.splitlines():
            for box in ("desk", "amp") if heading == "both" else (heading,):
                line = line.replace("scp ", "cp ").replace("10.1.0.2:", "../amp")
                yield box, line.removeprefix("sudo ").replace("/usr/share/corvane", str(REPOSITORY))


class Gig:
    def __init__(self, hall, has_switches):
        self.hall, self.programs = hall, {}
        self.boxes = {name: Machine(hall, name, (*hall.enter, "unshare", "--net")) for name in ("desk", "amp")}
        for name in self.boxes:
            (hall.folder / name).mkdir()
        for port in PORTS:
            self.add_switch(port) if has_switches else self.add_cable(port)

    def add_cable(self, port):
        self.boxes["desk"].ip(f"link add name {port} type veth peer name {port} netns {self.boxes['amp'].id}")

    def add_switch(self, port):
        self.hall.ip(f"link add name {port} type bridge mcast_snooping 0", f"link set dev {port} up")
        for name, box in self.boxes.items():
            self.hall.ip(f"link add name {name}-{port} type veth peer name {port} netns {box.id}")
            self.hall.ip(f"link set dev {name}-{port} master {port} up")

    def words(self, box, line):
        words = [CORVANE if word == "corvane" else word for word in line.replace("hw:0", box).split()]
        return "env", "--chdir", self.hall.folder / box, *words

    def type(self, box, line):
        done = self.boxes[box].run(*self.words(box, line))
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def start(self, box, *options):
        self.programs[box] = self.boxes[box].start(*self.words(box, dict(commands_of_step(4))[box]), *options)
        return self.programs[box]

    def play_a_file(self):
        folder = self.hall.folder
        music = write_noise(folder / "music.wav")
        for box in self.boxes:
            shutil.copy(folder / "music.wav", folder / box)
            as_file(GIG.read_text().replace("[[stream]]", '[[stream]]\nwav = "music.wav"'), folder / box / "gig.toml")
        return music

    def health(self):
        return json.loads(self.boxes["desk"].run(CORVANE, "status", "--json").stdout or "{}")

    def heard(self):
        return from_first_sound(read_so_far(self.hall.folder / "amp.wav"))


@at_paces("deadlines")
@pytest.mark.parametrize("has_switches", [False, True], ids=["direct-cables", "plain-switches"])
def test_a_desk_and_an_amplifier_alone_play_and_serve_the_console(tmp_path, pace, monkeypatch, safe_defaults, has_switches):
    plug_in(tmp_path, monkeypatch, desk="only capture", amp="only playback")
    with open_hall(tmp_path, pace) as hall:
        gig = Gig(hall, has_switches)
        for box, line in (*commands_of_step(2), *commands_of_step(3)):
            gig.type(box, line)
        music = gig.play_a_file()
        amp = gig.start("amp", "--listen", tmp_path, "--error-ppm", 15)
        desk = gig.start("desk")
        desk.await_that(lambda: len(gig.heard()) > 0, 10)

        desk.await_that(lambda: gig.health().get("verdict") == "protected")
        said = "".join(gig.type(box, line) for box, line in commands_of_step(5))
        assert "1 acknowledged" in said
        assert {alarm["title"] for alarm in gig.health()["alarms"]} <= {"No backup grandmaster"}
        console = gig.boxes["desk"].run("curl", "--noproxy", "*", "-sf", re.search("<(http.*?)>", PAGE)[1])
        assert "<title>" in console.stdout

        gig.type("amp", "ip link set eth0 down")
        pace.sleep(3)
        gig.type("amp", "ip link set eth0 up")
        assert_unbroken(gig.heard()[RATE // 2 :], music, 2)
        assert "acknowledged" in gig.type("desk", "corvane route delay amp 10ms")

        desk.process.kill()
        desk.wait()
        assert "no controller answers" in gig.boxes["desk"].run(CORVANE, "status").stderr
        gig.start("desk").await_that(lambda: gig.health().get("verdict") == "protected")
        assert "10.00 ms" in gig.type("desk", "corvane route list")
        assert_unbroken(gig.heard()[-RATE:], music, 1)
        assert "clock locked" not in amp.log.read_text()
        entries = json.loads(gig.type("desk", "curl --noproxy * -sf http://127.0.0.1:8480/api/v1/show-log"))["entries"]
        assert not all(entry["time"] for entry in entries) and all(entry["local_time"] for entry in entries)


def test_the_page_has_sudo_wherever_a_command_changes_the_plant():
    """Step 4 starts the desk as root, so its other users are only viewers."""
    plain = re.findall(r"(?<!sudo )\bcorvane (\w+(?: list)?)", PAGE)
    assert set(plain) == {"key", "status", "route list"}


def test_a_plant_that_ran_open_takes_keys_and_keeps_its_patch(tmp_path, pace, safe_defaults):
    with open_hall(tmp_path, pace) as hall:
        gig = Gig(hall, has_switches=False)
        for box, line in (*commands_of_step(2), *commands_of_step(3)):
            gig.type(box, line)
        gig.play_a_file()

        def start(box, option):
            return gig.boxes[box].start(*gig.words(box, f"corvane run {box} gig.toml eth0 eth1 {option}"))

        programs = start("desk", "--insecure"), start("amp", "--insecure")
        programs[0].await_that(lambda: gig.health().get("verdict") == "protected")
        assert "acknowledged" in gig.type("desk", "corvane route delay amp 10ms")
        for program in programs:
            program.process.kill()
            program.wait()

        start("amp", f"--key amp.key --listen {tmp_path}")
        start("desk", "--key show.key").await_that(lambda: gig.health().get("verdict") == "protected" and len(gig.heard()) > 0)
        assert "10.00 ms" in gig.type("desk", "corvane route list")


# A switch that keeps time lets them lock, so that the checker can hold each to its word.
DESCRIBED = """
switch = [{ name = "core" }]
controller = [{ name = "controller", on = "desk", switch = "core" }]
device = [
  { name = "desk", kind = "console", switch = "core", grandmaster = true, priority1 = 1 },
  { name = "amp-{1,2}", kind = "amplifier", switch = "core", grandmaster = [true, false] },
]
stream = [{ name = "mix", from = "desk" }]
route = [{ stream = "mix", to = ["desk", "amp-*"] }]
"""


def test_devices_that_are_grandmasters_take_over_from_each_other_with_no_false_lock(tmp_path):
    night = """
    duration = "50s"
    event = [
      { at = "5s", for = "12s", do = "cut", node = "desk" },
      { at = "6s", for = "10s", do = "heat", node = "desk", ppm = 5 },
      { at = "30s", for = "4s", do = "power-off", role = "grandmaster" },
    ]
    """
    rehearse(tmp_path, DESCRIBED, night, "--sim").assert_holds("play", "time", "election", "status")


def test_a_desk_that_is_the_only_box_with_power_plays_its_own_routes(tmp_path):
    night = 'duration = "15s"\nevent = [{ at = "0s", do = "power-off", node = "amp-*" }]'
    rehearse(tmp_path, DESCRIBED.replace("[true, false]", "false"), night, "--sim").assert_holds("play")


def test_a_controller_can_run_only_on_a_device(tmp_path):
    done = corvane("plan", as_file(GIG.read_text().replace('on = "desk"', 'on = "dusk"'), tmp_path / "gig.toml"))
    assert done.returncode == 2 and '"dusk", which is no device' in done.stderr


def test_a_box_is_given_accept_cable_by_a_signal_with_no_controller_running(tmp_path, pace, monkeypatch):
    plug_in(tmp_path, monkeypatch, amp="only playback")
    with open_hall(tmp_path, pace) as hall:
        gig = Gig(hall, has_switches=False)
        for box, line in (*commands_of_step(2), *commands_of_step(3)):
            gig.type(box, line)
        amp = gig.start("amp", "--evidence", tmp_path / "evidence")
        amp.await_line("blue is 10.2.0.2")
        amp.process.send_signal(signal.SIGUSR1)
        amp.await_line("it accepts its cables")
        amp.await_that(lambda: "obeyed accept-cable" in hall.run("zcat", "-f", "/dev/null", *tmp_path.glob("evidence/*.gz")).stdout)
