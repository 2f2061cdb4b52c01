"""Show control by OSC. Commands come from liblo's own `oscsend`, and the reports are read as plain datagrams."""

import socket
import subprocess

import pytest
from live import eventually
from patching import add, patchable, playing, remove, show_file
from product import CORVANE, corvane, key_file


@pytest.mark.parametrize(
    "options, words",
    [
        (["--osc", "127.0.0.1:0"], "say who may send"),
        (["--osc-senders", "desk=127.0.0.1"], "requires --osc"),
        (["--osc", "9000", "--osc-senders", "desk=127.0.0.1"], "write ADDRESS:PORT"),
        (["--osc", "127.0.0.1:0", "--osc-senders", "127.0.0.1"], "write NAME=ADDRESS"),
        (["--osc", "127.0.0.1:0", "--osc-senders", "desk=127.0.0.1", "--osc-passcode", "no-such-file"], "no-such-file"),
    ],
)
def test_osc_needs_an_address_and_named_senders(tmp_path, options, words):
    done = corvane("up", show_file(tmp_path), *options)
    assert done.returncode == 2 and words in done.stderr, done.stderr


@pytest.mark.parametrize("own, desk", [("10.1.0.1", "10.1.0.2"), ("127.0.0.1", "127.0.0.1")])
def test_every_desk_needs_a_passcode_that_cannot_be_guessed(hall, safe_defaults, own, desk):
    def said(*more):
        node = "controller", "control", "--show", show_file(hall.folder), "--key", key, "--red", "red", "--blue", "blue"
        osc = "--osc", f"{own}:9000", "--osc-senders", f"desk={desk}"
        return control.start(CORVANE, *node, "--store", hall.folder / "store.db", *osc, *more)

    control, key = hall.add_machine("control", 1), key_file(hall.folder)
    said().await_line("add --osc-passcode")
    (hall.folder / "short").write_text("1234\n")
    said("--osc-passcode", hall.folder / "short").await_line("16 or more")


class Desk(socket.socket):
    def __init__(self, address):
        super().__init__(type=socket.SOCK_DGRAM)
        self.bind((address, 0))
        self.setblocking(False)
        self.latest, self.replies, self.controller = {}, [], None

    def told(self, address):
        """The strings of the latest message to that address."""
        try:
            while True:
                packet, self.controller = self.recvfrom(65536)
                path, _, *strings = [part for part in packet.decode().split("\0") if part]
                self.latest[path] = strings
                self.replies += [strings[:2]] * (path == "/corvane/reply")
        except BlockingIOError:
            return self.latest.get("/corvane/" + address)

    def command(self, address, *arguments):
        subprocess.run(["oscsend", *map(str, self.controller), "/corvane/" + address, *arguments], check=True)


@pytest.mark.rig
def test_a_named_desk_recalls_and_mutes_and_is_told_the_scene_and_the_verdict(tmp_path):
    with Desk("127.0.0.1") as desk, Desk("127.0.0.2") as unnamed:
        senders = "lights=127.0.0.1:%d" % desk.getsockname()[1]
        with patchable(tmp_path, "--osc", "127.0.0.1:0", "--osc-senders", senders) as (plant, api):
            eventually(lambda: (desk.told("verdict"), desk.told("scene")) == (["protected"], []))
            api.acknowledged(add("vocal", "wedge-1"))
            assert plant.ask("scene", "save", "акт 2").returncode == 0
            api.acknowledged(remove("wedge-1"))

            unnamed.sendto(b"/corvane/mute\0\0\0,s\0\0*\0\0\0", desk.controller)
            desk.command("scene/recall", "s", "акт 2")
            eventually(lambda: playing(plant, "wedge-1") == {("wedge-1", 1, "vocal")})
            eventually(lambda: desk.told("scene") == ["акт 2"])

            def muted():
                return [(each["receiver"], each["output"]) for each in api.get("/outputs")["outputs"] if each["muted"]]

            desk.command("mute", "s", "wedge-[12]:2")
            eventually(lambda: muted() == [("wedge-1", 2), ("wedge-2", 2)])
            desk.command("mute", "sf", "wedge-1", "0")
            eventually(lambda: muted() == [("wedge-2", 2)])
            eventually(lambda: {each["outcome"] for each in api.get("/log")["entries"]} <= {"acknowledged", "superseded"})
            assert [each["who"] for each in api.get("/log")["entries"][3:]] == ["lights"] * 3
            assert unnamed.told("reply") is None
            desk.command("scene/recall", "s", "encore")
            eventually(lambda: (desk.told("reply") or [])[:2] == ["/corvane/scene/recall", "refused"])

            plant.fault("power-off", "role=controller", "for=1s")
            plant.fault("cut", "link=array.red")
            eventually(lambda: (desk.told("verdict"), desk.told("scene")) == (["unprotected"], ["акт 2"]))
            eventually(lambda: "scene        акт 2" in plant.ask("status").stdout)


def message(address, text):
    return b"".join(part + bytes(4 - len(part) % 4) for part in (address.encode(), b",s", text.encode()))


@pytest.mark.rig
def test_only_commands_are_answered_and_to_the_program_that_sent_them(tmp_path):
    with Desk("127.0.0.1") as lights, Desk("127.0.0.1") as sound:
        senders = "lights=127.0.0.1:%d,sound=127.0.0.1:%d,video=127.0.0.1" % (lights.getsockname()[1], sound.getsockname()[1])
        with patchable(tmp_path, "--osc", "127.0.0.1:0", "--osc-senders", senders) as (_, api):
            eventually(lambda: sound.told("verdict"))
            for echo in ("/fail", "/corvane/reply", "/corvane/scene", "/corvane/verdict"):
                sound.sendto(message(echo, "no such command"), sound.controller)
            sound.sendto(message("/corvane/mute", "*"), sound.controller)
            eventually(lambda: sound.told("reply"))
            assert [address for address, _ in sound.replies] == ["/corvane/mute"]
            assert lights.told("reply") is None
            assert api.get("/log")["entries"][-1]["who"] == "sound"

            sound.command("unmute", "s", "*")  # From a port that neither listens on.
            eventually(lambda: all((desk.told("reply") or [""])[0] == "/corvane/unmute" for desk in (lights, sound)))
            assert api.get("/log")["entries"][-1]["who"] == "lights or sound or video"


@pytest.mark.rig
def test_a_packet_from_the_desks_address_without_the_passcode_changes_nothing(tmp_path):
    (tmp_path / "passcode").write_bytes("5f0c9a17d3b86e42\r\n".encode("utf-8-sig"))
    with Desk("127.0.0.1") as lights, Desk("127.0.0.2") as desk, Desk("127.0.0.2") as forger:
        senders = "lights=127.0.0.1:%d,desk=127.0.0.2" % lights.getsockname()[1]
        with patchable(tmp_path, "--osc", "127.0.0.1:0", "--osc-senders", senders, "--osc-passcode", tmp_path / "passcode") as (_, api):
            eventually(lambda: lights.told("verdict"))
            desk.sendto(message("/5f0c9a17d3b86e42/corvane/mute", "wedge-1:1"), lights.controller)
            eventually(lambda: desk.told("reply"))
            for guess in ("", "/5f0c9a17d3b86e43", "/5f0c", "/*"):
                forger.sendto(message(guess + "/corvane/mute", "*"), lights.controller)
            eventually(lambda: forger.told("reply") and len(forger.replies) == 4)
            assert forger.replies == [["/corvane/mute", "refused"]] * 4
            assert len(api.get("/log")["entries"]) == 1
            eventually(lambda: [each["receiver"] for each in api.get("/outputs")["outputs"] if each["muted"]] == ["wedge-1"])

            desk.told("verdict")
            desk.latest.clear()
            eventually(lambda: desk.told("verdict"))
            assert forger.told("verdict") is None
