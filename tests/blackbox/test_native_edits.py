"""Edits of the show on native nodes, which do not share the controller's or the crew's files."""

import itertools
import json
import re
import shutil
import signal
import sys

import numpy as np
import pytest
from guests import API, GEAR, HOSTS, sdp_by_hand
from live import eventually, running
from product import CORVANE, as_file, corvane
from sound import RATE, read_so_far, write_noise

MUSIC = '{ name = "music", from = "box", wav = "music.wav" }'
SOURCE_PORT_OF_MEDIA = """
import socket, sys
tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
while (packet := tap.recv(2048))[12:16] != socket.inet_aton(sys.argv[1]) or packet[22:24] != (5004).to_bytes(2, "big"):
    pass
print(int.from_bytes(packet[20:22], "big"))
"""


class EditedPlant:
    def __init__(self, hall, streams, routes, gear=GEAR):
        self.hall, self.folder = hall, hall.folder
        self.noise = write_noise(hall.folder / "music.wav")
        self.show = self.write("show.toml", streams, routes, gear)
        self.machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
        self.grandmaster = self.machines["gm"].start_node("grandmaster", self.show, "--disk", hall.folder / "gm.disk")

    def write(self, name, streams, routes, gear=GEAR):
        gear = self.hall.pace.show(gear.replace('"stage-box",', '"stage-box", outputs = 2,'))
        return as_file(f"{gear}stream = [{streams}]\nroute = [{routes}]\n", self.folder / name)

    def start_controller(self, show=None, *more, store=None):
        options = ("--store", store or self.folder / "control.db", "--api", API, *more)
        self.controller = self.machines["control"].start_node("controller", show or self.show, *options)
        self.controller.await_that(lambda: self.ask("route", "list").returncode == 0)

    def start_device(self, name):
        options = ("--listen", self.folder, "--disk", self.folder / f"{name}.disk")
        return self.machines[name].start_node("device", self.show, *options)

    def ask(self, *words):
        return self.machines["control"].run(CORVANE, *words, "--controller", API)

    def apply(self, show):
        applied = self.ask("show", "apply", show, "--wait", self.hall.pace.limit(30))
        assert applied.returncode == 0, applied.stdout + applied.stderr

    def get(self, path):
        return json.loads(self.machines["control"].run("curl", "-s", f"http://{API}/api/v1/{path}").stdout)

    def await_noise(self, device, name, noise, outputs=slice(0, 2)):
        """Until `device` has played a tenth of a second of `noise` since this call."""
        wav = self.folder / f"{name}.wav"
        began = len(read_so_far(wav)) + RATE // 2
        frames = {frame.tobytes() for frame in noise}

        def has_come():
            latest = read_so_far(wav)[began:][-RATE // 10 :, outputs]
            return len(latest) == RATE // 10 and all(frame.tobytes() in frames for frame in latest)

        device.await_that(has_come)


def test_a_sender_that_lacks_a_file_starts_raises_an_alarm_and_sends_the_file_once_it_has_it(hall):
    route = '{ stream = "music", to = "amp" }'
    plant = EditedPlant(hall, MUSIC, route)
    plant.start_controller()
    box, amp = plant.start_device("box"), plant.start_device("amp")
    laptop = hall.folder / "laptop"
    laptop.mkdir()
    shutil.copy(hall.folder / "music.wav", laptop)
    jingle = write_noise(laptop / "jingle.wav")
    streams = MUSIC + ', { name = "jingle", from = "box", wav = "jingle.wav" }'
    plant.apply(plant.write("laptop/show.toml", streams, route + ', { stream = "jingle", to = "amp" }'))

    box.interrupt()
    gone = laptop.rename(hall.folder / "gone")
    box = plant.start_device("box")
    box.await_that(lambda: "input" in {alarm["cause"] for alarm in plant.get("health")["alarms"]})
    plant.await_noise(amp, "amp", plant.noise)
    box.await_that(lambda: plant.get("health")["verdict"] == "failing")

    (gone / "jingle.wav").rename(hall.folder / "jingle.wav")
    plant.await_noise(amp, "amp", jingle, slice(2, 4))


@pytest.mark.parametrize("verb", ["apply", "reset"])
def test_a_sender_with_no_show_file_follows_its_wav_to_another_folder_unless_that_has_a_copy(hall, verb):
    route = '{ stream = "music", to = "amp" }'
    plant = EditedPlant(hall, MUSIC, route)
    plant.start_controller()
    command = (CORVANE, "device", "box", "--red", "red", "--blue", "blue", "--disk", hall.folder / "box.disk")
    box, amp = plant.machines["box"].start(*command), plant.start_device("amp")
    plant.await_noise(amp, "amp", plant.noise)

    def take(night):
        aside = ("--export-to", hall.folder) * (verb == "reset")
        done = plant.ask("show", verb, hall.folder / night / "show.toml", *aside, "--wait", hall.pace.limit(30))
        assert done.returncode == 0, done.stdout + done.stderr
        return re.search('wav = "(.*)"', plant.ask("route", "export").stdout)[1]

    for night in "copy", "saturday":
        (hall.folder / night).mkdir()
        plant.write(f"{night}/show.toml", MUSIC, route)
    shutil.copy(hall.folder / "music.wav", hall.folder / "copy")
    other = write_noise(hall.folder / "saturday/music.wav")
    assert take("copy") == str(hall.folder / "music.wav")
    assert take("saturday") == str(hall.folder / "saturday/music.wav")
    plant.await_noise(amp, "amp", other)

    box.interrupt()
    (hall.folder / "saturday").rename(hall.folder / "moved")
    plant.machines["box"].start(*command).await_that(lambda: "input" in {alarm["cause"] for alarm in plant.get("health")["alarms"]})
    assert take("moved") == str(hall.folder / "moved/music.wav")
    plant.await_noise(amp, "amp", other)


@pytest.mark.parametrize("lost", ["file", "folder"])
def test_a_second_laptop_moves_only_the_wavs_that_their_sender_has_lost(hall, lost):
    plant = EditedPlant(hall, MUSIC, "")
    plant.start_controller()
    command = (CORVANE, "device", "box", "--red", "red", "--blue", "blue", "--disk", hall.folder / "box.disk")
    box, _ = plant.machines["box"].start(*command), plant.start_device("amp")
    server, laptop = hall.folder / "s", hall.folder / "l"
    server.mkdir()
    for name in "one", "two":
        write_noise(server / f"{name}.wav")
    streams = [MUSIC.replace("music.wav", "../music.wav"), MUSIC.replace("music", "one"), MUSIC.replace("music", "two")]
    plant.apply(plant.write("s/show.toml", ", ".join(streams), ""))
    shutil.copytree(server, laptop)

    box.interrupt()
    (server / "two.wav").unlink() if lost == "file" else shutil.rmtree(server)
    plant.machines["box"].start(*command).await_that(lambda: "input" in {alarm["cause"] for alarm in plant.get("health")["alarms"]})
    # The laptop cannot see the sender's folder.
    hidden = ("unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs "$0" && exec "$@"', server) * (lost == "file")
    done = plant.machines["control"].run(*hidden, CORVANE, "show", "apply", laptop / "show.toml", "--wait", hall.pace.limit(30), "--controller", API)
    assert done.returncode == 0, done.stdout + done.stderr
    wavs = re.findall('wav = "(.*)"', plant.ask("route", "export").stdout)
    assert wavs[1:] == [str((server if lost == "file" else laptop) / "one.wav"), str(laptop / "two.wav")]


def test_a_box_that_its_file_no_longer_names_goes_by_its_disk(hall):
    plant = EditedPlant(hall, MUSIC, '{ stream = "music", to = "amp" }')
    plant.start_controller()
    plant.start_device("box")
    amp = plant.start_device("amp")
    for was, name in ("amp", "mon"), ("mon", "side"):
        gear = GEAR.replace('name = "amp"', f'name = "{name}", was = "{was}"')
        plant.show = plant.write(f"{name}.toml", MUSIC, f'{{ stream = "music", to = "{name}" }}', gear)
        plant.apply(plant.show)
    amp.interrupt()
    amp = plant.start_device("amp")
    amp.await_line("it goes by its disk")
    amp.await_line("output 1 plays music")

    amp.interrupt()
    (hall.folder / "amp.disk").unlink()
    amp = plant.start_device("amp")
    assert amp.wait() == 2 and "corvane route export --unconfirmed" in amp.log.read_text()
    plant.show = as_file(plant.ask("route", "export", "--unconfirmed").stdout, hall.folder / "export.toml")
    plant.start_device("amp").await_line("output 1 plays music")


def test_a_rack_with_no_file_logs_its_streams_by_name(hall):
    plant = EditedPlant(hall, MUSIC + ', { name = "talk", from = "box" }', '{ stream = "music", to = "amp" }')
    plant.start_controller()
    box = plant.start_device("box")
    amp = plant.machines["amp"].start(CORVANE, "device", "amp", "--red", "red", "--blue", "blue", "--disk", hall.folder / "amp.disk")
    amp.await_line("output 1 plays music")
    plant.ask("route", "add", "talk", "amp:3")
    amp.await_line("output 3 plays talk")
    box.interrupt()
    amp.await_line("packets of talk were not played")


def test_the_replacement_of_a_sender_is_pending_until_the_spare_can_read_its_file(hall):
    plant = EditedPlant(hall, MUSIC, '{ stream = "music", to = "amp" }')
    plant.start_controller()
    box, amp = plant.start_device("box"), plant.start_device("amp")
    plant.await_noise(amp, "amp", plant.noise)
    box.interrupt()
    hidden = (hall.folder / "music.wav").rename(hall.folder / "hidden.wav")
    spare = plant.machines["box"].start(CORVANE, "device", "spare", "--red", "red", "--blue", "blue", "--disk", hall.folder / "spare.disk")
    spare.await_that(lambda: "spare" in plant.ask("box", "list").stdout)

    def replace():
        return plant.ask("box", "replace", "box", "spare", "--id", "swap", "--wait", 1)

    def has_answered():
        said = replace()
        return said.returncode == 0 or "music.wav" in said.stdout + said.stderr

    spare.await_that(has_answered)
    assert replace().returncode == 1
    hidden.rename(hall.folder / "music.wav")
    spare.await_that(lambda: replace().returncode == 0)
    plant.await_noise(amp, "amp", plant.noise)


def test_a_sender_plays_the_file_beside_its_own_show_file_wherever_the_controller_has_that(hall):
    route = '{ stream = "music", to = "amp" }'
    plant = EditedPlant(hall, MUSIC, route)
    office = hall.folder / "office"
    office.mkdir()
    write_noise(office / "music.wav")
    plant.start_controller(plant.write("office/show.toml", MUSIC, route))
    shutil.rmtree(office)
    box, amp = plant.start_device("box"), plant.start_device("amp")
    box.await_that(lambda: "1 acknowledged" in plant.ask("route", "list").stdout)
    plant.await_noise(amp, "amp", plant.noise)


def test_a_box_without_a_show_file_loops_its_file_in_step_with_one_that_has(hall):
    streams = MUSIC + ', { name = "twin", from = "amp", wav = "music.wav" }'
    plant = EditedPlant(hall, streams, '{ stream = ["music", "twin"], to = "amp" }')
    plant.start_controller()
    plant.machines["box"].start(CORVANE, "device", "box", "--red", "red", "--blue", "blue")
    amp = plant.start_device("amp")
    plant.await_noise(amp, "amp", plant.noise, slice(0, 2))
    plant.await_noise(amp, "amp", plant.noise, slice(2, 4))
    heard = read_so_far(hall.folder / "amp.wav")
    both = heard[heard[:, 0].any(axis=1) & heard[:, 2].any(axis=1)]
    assert len(both) > 0 and np.array_equal(both[:, 0:2], both[:, 2:4])


def test_a_device_that_played_its_own_stream_plays_it_on_from_the_sender_that_it_moves_to(hall):
    route = '{ stream = "music", to = "box" }'
    plant = EditedPlant(hall, MUSIC, route)
    plant.start_controller()
    box, _ = plant.start_device("box"), plant.start_device("amp")
    plant.await_noise(box, "box", plant.noise)
    plant.apply(plant.write("moved.toml", MUSIC.replace('"box"', '"amp"'), route))
    plant.await_noise(box, "box", plant.noise)
    assert "239.1." in plant.machines["box"].run("ip", "maddress", "show", "dev", "red").stdout


def test_real_gear_takes_an_applied_latency_though_its_old_one_was_the_rehearsal_latency(hall):
    text = GEAR.replace('"100ms"', '"100ms"\nrehearsal_latency = "100ms"')
    control = hall.add_machine("control", HOSTS["control"])
    show = as_file(text, hall.folder / "show.toml")
    controller = control.start_node("controller", show, "--store", hall.folder / "control.db", "--api", API)
    controller.await_that(lambda: control.run(CORVANE, "route", "list", "--controller", API).returncode == 0)
    tight = as_file(text.replace('"100ms"', '"50ms"', 1), hall.folder / "tight.toml")
    controller.await_that(lambda: control.run(CORVANE, "show", "diff", tight, "--controller", API).returncode == 0)
    assert "latency from 100ms to 50ms" in control.run(CORVANE, "show", "diff", tight, "--controller", API).stdout


@pytest.mark.parametrize("restarts", (False, True))
def test_a_show_that_was_renamed_twice_outlives_its_store(hall, restarts):
    plant = EditedPlant(hall, MUSIC, "")
    plant.start_controller()
    devices = [plant.start_device(name) for name in ("box", "amp")]
    plant.controller.await_that(lambda: plant.ask("route", "add", "music", "amp", "--id", "once").returncode == 0)
    text = plant.show.read_text()
    first = re.search('^name = (".*")$', text, re.MULTILINE)
    plant.apply(as_file(text.replace(first[0], f'name = "Friday"\nwas = {first[1]}', 1), plant.show))
    text = text.replace(first[0], 'name = "Saturday"\nwas = "Friday"', 1)
    refused = plant.ask("show", "apply", as_file(text, plant.show))
    assert refused.returncode != 0
    line = re.search("write (id = 0x[0-9a-f]{8})", refused.stdout + refused.stderr)[1]
    plant.apply(as_file(f"{line}\n{text}", plant.show))
    for node in [plant.controller] + devices * restarts:
        node.interrupt()
    for file in hall.folder.glob("control.db*"):
        if file.is_file():
            file.unlink()
    plant.start_controller()
    if restarts:
        devices = [plant.start_device(name) for name in ("box", "amp")]
    plant.controller.await_that(lambda: "1 acknowledged" in plant.ask("route", "list").stdout)
    plant.await_noise(devices[1], "amp", plant.noise)


def test_a_controller_whose_file_has_a_typo_goes_by_its_store(hall):
    plant = EditedPlant(hall, MUSIC, "")
    plant.start_controller()
    plant.start_device("box"), plant.start_device("amp")
    plant.controller.await_that(lambda: plant.ask("route", "add", "music", "amp", "--id", "once").returncode == 0)
    plant.controller.interrupt()
    typo = as_file("latancy = 1\n" + plant.show.read_text(), hall.folder / "typo.toml")
    plant.start_controller(typo)
    plant.controller.await_line("latancy")
    plant.controller.await_that(lambda: "1 acknowledged" in plant.ask("route", "list").stdout)


@pytest.mark.parametrize("mistake", ["latancy = 1", 'venue = "no end'])
def test_a_controller_on_etcd_whose_file_has_a_mistake_goes_by_its_store(hall, mistake):
    plant = EditedPlant(hall, MUSIC, "")
    plant.machines["control"].start("etcd", "--data-dir", hall.folder / "etcd")
    log, store = ("--show-log", hall.folder / "log.jsonl"), "etcd://localhost:2379"
    plant.start_controller(None, *log, store=store)
    plant.start_device("box"), plant.start_device("amp")
    plant.controller.await_that(lambda: plant.ask("route", "add", "music", "amp", "--id", "once").returncode == 0)
    plant.controller.interrupt()

    stranger = as_file(f'{mistake}\nname = "Another show"', hall.folder / "stranger.toml")
    assert plant.machines["control"].start_node("controller", stranger, "--store", store, *log).wait() == 2
    plant.start_controller(as_file(f"{mistake}\n{plant.show.read_text()}", hall.folder / "typo.toml"), *log, store=store)
    plant.controller.await_line("it goes by its store")
    plant.controller.await_that(lambda: "1 acknowledged" in plant.ask("route", "list").stdout)


def test_a_controller_that_was_renamed_twice_starts_with_the_file_that_was_applied(hall):
    plant = EditedPlant(hall, MUSIC, "")
    plant.start_controller()
    plant.start_device("box"), plant.start_device("amp")
    for names in '"main", was = "control"', '"foh", was = "main"':
        renamed = as_file(plant.show.read_text().replace('name = "control"', f"name = {names}"), hall.folder / "renamed.toml")
        assert "foh" in renamed.read_text() or "main" in renamed.read_text()
        plant.controller.await_that(lambda: plant.ask("show", "apply", renamed, "--id", names[1:4]).returncode == 0)
    plant.controller.interrupt()
    plant.start_controller(renamed)
    plant.controller.await_that(lambda: plant.ask("route", "list").returncode == 0)


def test_nmos_gives_the_port_that_a_senders_packets_come_from_though_its_address_changes(hall):
    plant = EditedPlant(hall, MUSIC, '{ stream = "music", to = "amp" }')
    plant.start_controller(None, "--nmos", "serve")
    plant.start_device("amp")

    def nmos(path, *options):
        return json.loads(plant.machines["control"].run("curl", "-s", *options, f"http://{API}/x-nmos/{path}").stdout)

    resource = lambda: nmos("node/v1.3/senders")[0]
    sender = "connection/v1.1/single/senders/" + resource()["id"]
    ports = lambda: {leg["source_port"] for end in ("active", "staged") for leg in nmos(f"{sender}/{end}")["transport_params"]}
    assert ports() == {0}

    seen = set()
    for address in "10.1.0.77", "10.1.0.78":
        plant.machines["box"].ip("address flush dev red", f"address add {address}/24 dev red")
        box = plant.start_device("box")
        sent_from = int(plant.machines["box"].run(sys.executable, "-c", SOURCE_PORT_OF_MEDIA, address).stdout)
        box.await_that(lambda: ports() == {sent_from})
        seen |= {sent_from, resource()["version"]}
        activation = json.dumps({"activation": {"mode": "activate_immediate"}})
        assert "error" not in nmos(f"{sender}/staged", "-X", "PATCH", "-H", "content-type: application/json", "-d", activation)
        box.interrupt()
    assert len(seen) == 4


def test_nmos_plays_our_stream_only_for_a_source_address_that_its_sender_has(hall):
    plant = EditedPlant(hall, MUSIC, "")
    plant.start_controller(None, "--nmos", "serve")
    plant.machines["box"].ip("address flush dev red", "address add 10.1.0.77/24 dev red")
    plant.start_device("amp")
    box = plant.start_device("box")

    def nmos(path, *options):
        return json.loads(plant.machines["control"].run("curl", "-s", *options, f"http://{API}/x-nmos/{path}").stdout)

    sender = "connection/v1.1/single/senders/" + nmos("node/v1.3/senders")[0]["id"]
    receiver = next(each["id"] for each in nmos("node/v1.3/receivers") if each["label"].startswith("amp:1"))
    red = lambda: nmos(f"{sender}/active")["transport_params"][0]
    box.await_that(lambda: red()["source_port"] != 0 and plant.ask("route", "list").returncode == 0)

    def activate(source):
        legs = [{"multicast_ip": red()["destination_ip"], "source_ip": source}, {"rtp_enabled": False}]
        patch = {"master_enable": True, "transport_params": legs, "activation": {"mode": "activate_immediate"}}
        options = "-X", "PATCH", "-H", "content-type: application/json", "-d", json.dumps(patch)
        return nmos(f"connection/v1.1/single/receivers/{receiver}/staged", *options)

    box.await_that(lambda: activate("10.1.0.200").get("code") != 503)
    assert "music" not in plant.ask("route", "list").stdout
    assert "source_ip" in activate("10.1.0.200")["error"]
    box.await_that(lambda: "error" not in activate("10.1.0.77"))
    assert "music" in plant.ask("route", "list").stdout


def test_nodes_with_a_show_file_start_though_a_wav_has_gone_and_the_sender_plays_it_once_it_is_back(hall):
    plant = EditedPlant(hall, MUSIC, '{ stream = "music", to = "amp" }')
    plant.start_controller()
    box = plant.start_device("box")
    box.await_that(lambda: plant.ask("route", "add", "music", "box").returncode == 0)
    box.interrupt()
    gone = (hall.folder / "music.wav").rename(hall.folder / "gone.wav")

    plant.start_device("box").await_line("its stream is not sent")
    with_channels = plant.write("export.toml", MUSIC.replace("}", ", channels = 2 }"), '{ stream = "music", to = "amp" }')
    amp = plant.machines["amp"].start_node("device", with_channels, "--listen", hall.folder)
    amp.await_line("grandmaster gm")
    gone.rename(hall.folder / "music.wav")
    plant.await_noise(amp, "amp", plant.noise)


def test_an_order_for_a_node_that_is_off_is_pending_and_is_logged_once(hall):
    plant = EditedPlant(hall, MUSIC, "")
    plant.start_controller()
    order = lambda: plant.ask("order", "accept-cable", "box", "--id", "once", "--wait", 0)
    plant.controller.await_that(lambda: "pending: box has not confirmed" in order().stdout)
    plant.start_device("box").await_that(lambda: order().returncode == 0)
    plant.controller.interrupt()
    assert (hall.folder / "control.jsonl").read_text().count('"title":"accept-cable"') == 1


def test_an_order_that_goes_to_the_next_grandmaster_is_logged_with_that_one_too(hall):
    two = '{ name = "gm", switch = "core", priority1 = 100 }, { name = "backup", switch = "core" }'
    plant = EditedPlant(hall, MUSIC, "", GEAR.replace('{ name = "gm", switch = "core" }', two))
    hall.add_machine("backup", 9).start_node("grandmaster", plant.show)
    plant.start_controller()
    plant.start_device("box"), plant.start_device("amp")
    order = lambda id: plant.ask("order", "declare-off", "--id", id, "--wait", 0).stdout
    probes = itertools.count()
    plant.controller.await_that(lambda: "gm took the order" in order(f"probe-{next(probes)}"))
    plant.grandmaster.process.kill()
    plant.controller.await_that(lambda: "backup took the order" in order("once"))
    plant.controller.interrupt()
    lines = map(json.loads, (hall.folder / "control.jsonl").read_text().splitlines())
    assert [line["name"] for line in lines if line["kind"] == "order" and line["id"] == "once"].count("backup") == 1


def test_a_controller_on_sqlite_starts_again_after_an_apply_has_added_another_which_leads_from_its_own_store_on_command(hall):
    plant = EditedPlant(hall, MUSIC, "")
    plant.start_controller()
    plant.start_device("box"), plant.start_device("amp")
    two = plant.write("two.toml", MUSIC, "", GEAR.replace('name = "control"', 'name = ["second", "control"]'))
    plant.apply(two)
    plant.controller.interrupt()
    plant.start_controller(two)
    plant.controller.interrupt()
    laptop = hall.add_machine("second", 9)
    later = plant.write("later.toml", MUSIC, "", GEAR.replace('name = "control"', 'name = ["control", "second"]'))
    second = laptop.start_node("controller", later, "--store", hall.folder / "second.db", "--api", API, "--nmos", "serve")
    second.await_line("takes over only on command")

    def ask(*words):
        return laptop.run(CORVANE, *words, "--controller", API).stdout

    second.await_that(lambda: "second leads" in ask("lead"))
    second.await_that(lambda: "acknowledged" in ask("route", "add", "music", "amp:1", "--id", "patch"))
    second.await_that(lambda: "lacks what NMOS clients staged or scheduled" in ask("status"))


def test_a_listening_device_starts_again_after_an_apply_has_taken_its_outputs(hall):
    plant = EditedPlant(hall, MUSIC, "")
    plant.start_controller()
    plant.start_device("box")
    amp = plant.start_device("amp")
    amp.await_line("grandmaster gm")
    bare = as_file(plant.show.read_text().replace("outputs = 8", "outputs = 0"), hall.folder / "bare.toml")
    applied = plant.ask("show", "apply", bare, "--remove-routes", "--wait", hall.pace.limit(30))
    assert applied.returncode == 0, applied.stdout + applied.stderr
    amp.interrupt()
    plant.start_device("amp").await_line("grandmaster gm")


def test_an_apply_that_gives_a_stream_the_name_or_group_of_a_patched_foreign_one_is_refused(hall):
    plant = EditedPlant(hall, MUSIC, "")
    plant.start_controller()
    amp = plant.start_device("amp")
    plant.start_device("box")
    sdp = as_file(sdp_by_hand("audio", "L16/48000/2", "239.1.69.1", "239.2.69.1"), plant.folder / "guest.sdp")
    amp.await_that(lambda: plant.ask("route", "export").returncode == 0)
    plant.ask("route", "add", "dj", "amp:3", "--sdp", sdp, "--wait", "0")
    amp.await_that(lambda: '"dj"' in plant.ask("route", "export").stdout)

    for keys in ('name = "dj"', 'name = "house", group = "239.1.69.1"'):
        more = plant.write("more.toml", f'{MUSIC}, {{ {keys}, from = "box" }}', "")
        done = plant.ask("show", "apply", more, "--wait", hall.pace.limit(30))
        assert done.returncode != 0 and 'the foreign stream "dj"' in done.stdout + done.stderr, done.stdout + done.stderr
    assert corvane("plan", as_file(plant.ask("route", "export").stdout, plant.folder / "exported.toml")).returncode == 0


def test_real_gear_plays_the_routes_of_a_rehearsals_store_at_the_shows_own_latency(hall):
    plant = EditedPlant(hall, MUSIC, "")
    text = plant.show.read_text().replace('latency = "2000ms"', 'latency = "1999ms"\nrehearsal_latency = "2s"')
    rehearsed = as_file(text, plant.show)
    with running("up", rehearsed, "--disks", hall.folder / "rig", rig=()) as rig:
        eventually(lambda: rig.ask("route", "add", "music", "amp", "--id", "once", "--wait", 300).returncode == 0)
        rig.interrupt()
    for file in (hall.folder / "rig").glob("control.db*"):
        shutil.copy(file, hall.folder)
    plant.start_controller(rehearsed)
    plant.start_device("box")
    amp = plant.start_device("amp")
    amp.await_line("plays music")
    plant.controller.await_that(lambda: "1 acknowledged" in plant.ask("route", "list").stdout)
    edited = as_file(text.replace("1999ms", "1998ms"), hall.folder / "edited.toml")
    assert "latency from 1.999s to 1.998s" in plant.ask("show", "diff", edited, "--wait", 300).stdout


def test_a_removal_ends_for_a_receiver_whose_machine_shows_that_it_has_stopped_and_for_no_other(hall):
    playing = ["paused", "cut", "walled", "red-walled", "ousted"]
    names = ["killed", *playing]
    amps = "".join(f'{{ name = "{name}", kind = "amplifier", switch = "core", outputs = 2, voter = false }},' for name in names)
    gear = GEAR.replace("\n]\n", f"\n{amps}]\n")
    plant = EditedPlant(hall, MUSIC, ", ".join(f'{{ stream = "music", to = "{name}" }}' for name in names), gear)
    without = plant.write("without.toml", MUSIC, "")
    machines = plant.machines
    machines |= {name: hall.add_machine(name, number) for number, name in enumerate([*names, "guest"], 20)}
    plant.start_controller()
    nodes = {name: plant.start_device(name) for name in ["box", "amp", *names]}
    plant.controller.await_that(lambda: f"{len(names)} acknowledged" in plant.ask("route", "list").stdout)

    def wall(name, *rules):
        inward = "".join(f"{rule}; " for rule in rules)
        chains = f"chain i {{ type filter hook input priority 0; {inward} }}; "
        chains += "chain o { type filter hook output priority 0; udp dport 5320 drop; };"
        machines[name].run("/usr/sbin/nft", "-f", "-", input=f"table ip wall {{ {chains} }}\n", check=True)

    nodes["paused"].process.send_signal(signal.SIGSTOP)
    hall.ip("link set dev cut-red down", "link set dev cut-blue down")
    wall("walled", "udp dport 5320 reject")
    wall("red-walled", 'iifname "red" meta l4proto udp reject', "udp dport 5320 drop")
    hall.ip("link set dev ousted-red down", "link set dev ousted-blue down")
    machines["guest"].ip(*(f"address add {address}/16 dev {leg}" for leg, address in machines["ousted"].addresses.items()))
    machines["control"].ip("neighbour flush all")
    nodes["killed"].process.kill()

    def outcomes():
        return {part["receiver"]: part["outcome"] for part in plant.get("requests/less").get("receivers", [])}

    def remove():
        plant.ask("show", "apply", without, "--remove-routes", "--id", "less", "--wait", 1)
        return outcomes()

    plant.controller.await_that(remove)
    plant.controller.await_that(lambda: outcomes()["killed"] == "acknowledged")
    hall.pace.sleep(5)
    assert {name: outcomes()[name] for name in playing} == dict.fromkeys(playing, "pending")
