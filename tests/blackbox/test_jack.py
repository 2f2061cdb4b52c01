"""Sound in and out through JACK's dummy backend, whose periods keep to the machine's clock."""

import re
from pathlib import Path

import numpy as np
import pytest
from namespaces import open_hall
from pace import CONTENT, at_paces, at_real_limits
from product import CORVANE, as_file
from sound import RATE, read_so_far, read_sound, write_noise

SHOW = """
name = "Sound cards"
voters = "devices"
latency = "100ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core" },
  { name = "amp", kind = "amplifier", switch = "core", outputs = 2 },
]
stream = [{ name = "tone", from = "box" }]
route = [{ stream = "tone", to = "amp" }]
"""
HOSTS = {"gm": 3, "box": 4, "amp": 5}
TENTH = RATE // 10

# What jack_simple_client plays on its two ports.
PITCHES = (240, 720)
LEVEL = 0.2


@pytest.fixture
def hall(tmp_path, pace, monkeypatch):
    monkeypatch.setenv("JACK_NO_START_SERVER", "1")
    with open_hall(tmp_path, pace, own_mounts=True) as opened:
        # JACK keeps its servers here. So the test meets no other, and leaves nothing behind.
        if (mounted := opened.run("mount", "-t", "tmpfs", "jack", "/dev/shm")).returncode != 0:
            pytest.skip(f"this machine gives no private /dev/shm: {mounted.stderr.strip()}")
        opened.add_bridges()
        yield opened


def start_jackd(hall, *options, inputs=2, outputs=2):
    timeout_ms = hall.pace.timeout(2) * 1000
    card = ("-d", "dummy", "--rate", RATE, "--period", "2048", "--capture", inputs, "--playback", outputs)
    server = hall.start("jackd", "--sync", "--timeout", timeout_ms, *options, *card)
    assert hall.run("jack_wait", "--wait", "--timeout", hall.pace.timeout(20)).returncode == 0, server.log.read_text()
    return server


@pytest.fixture
def jackd(hall):
    return start_jackd(hall)


def levels(sound):
    """A row for each channel."""
    return (np.pad(sound, ((0, 0), (0, 0), (1, 0))).view("<i4")[..., 0] / 2**31).T


def worst_click(tone, pitch):
    """The furthest that a sample is from where the two before it point. A dropped sample gives up to 0.006 at 240 Hz."""
    return np.abs(tone[2:] - 2 * np.cos(2 * np.pi * pitch / RATE) * tone[1:-1] + tone[:-2]).max()


def sharpness_ppm(tone, pitch):
    tenths = (tone * np.exp(-2j * np.pi * pitch / RATE * np.arange(len(tone)))).reshape(-1, TENTH).sum(axis=1)
    return np.polyfit(np.arange(len(tenths)) / 10, np.unwrap(np.angle(tenths)), 1)[0] / (2 * np.pi * pitch) * 1e6


def is_clean(tone, pitch):
    return tone.std() == pytest.approx(LEVEL / np.sqrt(2), rel=0.01) and worst_click(tone, pitch) < 1e-4


def start_tone(hall, *box_options):
    """From JACK into the box, and from the amplifier into JACK. Returns the two."""
    show = as_file(hall.pace.show(SHOW), hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    # Show time, and so each device's clock, runs 20 ppm faster than the card.
    machines["gm"].start_node("grandmaster", show, "--error-ppm", "20")
    box = machines["box"].start_node("device", show, "--jack", "--error-ppm", "-20", *box_options)
    amp = machines["amp"].start_node("device", show, "--jack", "--verbose", "--listen", hall.folder)
    sine = hall.start("jack_simple_client", "sine")
    amp.await_line("plays tone")
    box.await_line("JACK has")
    for channel in (1, 2):
        sine.await_that(lambda: hall.run("jack_connect", f"sine:output{channel}", f"box:tone_{channel}").returncode == 0, 0)
    return box, amp


def record(hall, seconds):
    options = ("-f", hall.folder / "out.wav", "-d", seconds, "-b", 24, "-B", 1 << 20)
    return hall.start("jack_rec", *options, "amp:output_1", "amp:output_2")


EACH_LEG_WAS_CUT = r"lost on red \d{3,}, lost on blue \d{3,}"
BOTH_LEGS_CARRIED_IT_ALONE = "gaps 0, " + EACH_LEG_WAS_CUT


@at_real_limits
def test_a_tone_passes_from_jack_over_red_and_blue_to_jack_without_a_click(hall, jackd):
    box, amp = start_tone(hall)
    hall.pace.sleep(4)

    recorder = record(hall, 12)
    for leg in ("red", "blue"):
        hall.pace.sleep(3)
        hall.ip(f"link set dev amp-{leg} down")
        hall.pace.sleep(1)
        hall.ip(f"link set dev amp-{leg} up")
    assert recorder.wait() == 0
    for device in (amp, box):
        device.interrupt()

    lines = (box.log.read_text() + amp.log.read_text() + jackd.log.read_text()).splitlines()
    logs = "\n".join(line for line in lines if " clock " not in line)
    assert re.search(BOTH_LEGS_CARRIED_IT_ALONE, logs) and "gap: " not in logs, logs
    outs, carrieds = (levels(read_sound(hall.folder / name)) for name in ("out.wav", "amp.wav"))
    for out, carried, pitch in zip(outs, carrieds, PITCHES, strict=True):
        out = out[RATE // 2 : 11 * RATE + RATE // 2]  # the recorder begins before its ports are connected
        flat = -sharpness_ppm(carried[-11 * RATE :], pitch)
        click, sharp = worst_click(out, pitch), sharpness_ppm(out, pitch)
        print(f"{pitch} Hz: worst click {click:.1e}; {flat:.1f} ppm flat in show time, and {sharp:.1f} sharp after it")
        assert is_clean(out, pitch), logs
        assert flat == pytest.approx(20, abs=10), "each second of the card's fills more samples of show time\n" + logs
        assert sharp == pytest.approx(0, abs=10), logs


@at_paces("content", "deadlines")
def test_a_tone_passes_from_jack_to_jack_over_each_leg_alone(hall, jackd):
    """Clean sound on each leg alone, at the longest latency. The dummy card loses the time for which its host stalls, which
    no buffer can hide and is rightly reported as a gap. So it is on the fake clock that there may be no gap of any kind."""
    hall.pace.latency_ms = CONTENT.latency_ms
    box, amp = start_tone(hall)
    recorder = record(hall, 3600)

    def await_clean_sound():
        sent_from_now = len(read_so_far(hall.folder / "out.wav")) + (hall.pace.latency_ms + 500) * RATE // 1000

        def has_come():
            sound = read_so_far(hall.folder / "out.wav")[sent_from_now:][-RATE // 2 :]
            return len(sound) == RATE // 2 and all(map(is_clean, levels(sound), PITCHES))

        recorder.await_that(has_come)

    await_clean_sound()
    for leg in ("red", "blue"):
        hall.ip(f"link set dev amp-{leg} down")
        await_clean_sound()
        hall.ip(f"link set dev amp-{leg} up")
        await_clean_sound()
    amp.await_that(lambda: re.search(EACH_LEG_WAS_CUT, amp.log.read_text()))
    for device in (amp, box):
        device.interrupt()
    if hall.pace.strict:
        log = amp.log.read_text()
        assert re.search(BOTH_LEGS_CARRIED_IT_ALONE, log) and "gap: " not in log, log


def test_a_sender_whose_server_has_died_is_named_and_its_silence_is_a_gap(hall, jackd):
    show = as_file(hall.pace.show(SHOW) + 'controller = [{ name = "control", switch = "core" }]\n', hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in {**HOSTS, "control": 6}.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db")
    machines["box"].start_node("device", show, "--jack", "--disk", hall.folder / "box")
    amp = machines["amp"].start_node("device", show, "--disk", hall.folder / "amp")
    amp.await_line("plays tone")

    jackd.process.kill()

    def is_named():
        status = machines["control"].run(CORVANE, "status").stdout
        return "1 failing" in status and "source cannot be read by box" in status

    amp.await_that(is_named)


@pytest.mark.parametrize("end", ["kill", "terminate"])
def test_when_the_server_returns_the_ports_are_joined_as_they_were_and_carry_sound(hall, jackd, end):
    box, amp = start_tone(hall, "--verbose")
    box.await_line("box:tone_1 is joined to sine:output1")
    box.await_line("box:tone_2 is joined to sine:output2")
    for output, playback in (1, 2), (2, 1):
        assert hall.run("jack_connect", f"amp:output_{output}", f"system:playback_{playback}").returncode == 0
        amp.await_line(f"amp:output_{output} is joined")
    assert hall.run("jack_disconnect", "amp:output_2", "system:playback_1").returncode == 0
    amp.await_line("amp:output_2 is parted")

    getattr(jackd.process, end)()
    jackd.wait()
    amp.await_line("the JACK server has gone")
    start_jackd(hall)
    amp.await_that(lambda: hall.run("jack_lsp", "-c", "amp:").stdout.split() == ["amp:output_1", "system:playback_2", "amp:output_2"])
    box.await_line("JACK has 2 inputs", times=2)
    hall.start("jack_simple_client", "sine")
    recorder = record(hall, 3600)

    def has_come():
        sound = read_so_far(hall.folder / "out.wav")[-RATE // 2 :]
        return len(sound) == RATE // 2 and all(map(is_clean, levels(sound), PITCHES))

    recorder.await_that(has_come)
    for device in (amp, box):
        device.interrupt()


def test_an_output_that_the_returning_servers_card_lacks_has_gaps(hall, jackd):
    show = as_file(hall.pace.show(SHOW), hall.folder / "show.toml")
    hall.add_machine("gm", 3).start_node("grandmaster", show)
    hall.add_machine("box", 4).start_node("device", show)
    amp = hall.add_machine("amp", 5).start_node("device", show, "--jack", "--connect")
    amp.await_line("plays tone")
    jackd.process.kill()
    jackd.wait()
    amp.await_line("the JACK server has gone")
    start_jackd(hall, outputs=1)
    amp.await_line("the sound card takes only 1 of its 2 outputs")
    amp.await_line("gap: ", times=amp.log.read_text().count("gap: ") + 5)


@pytest.mark.parametrize("name, port, peer", [("amp", "amp:output_2", "card:out_2"), ("box", "box:tone_2", "card:in_2")])
def test_a_card_is_joined_whenever_it_is_plugged_into_a_running_server_and_its_absence_is_a_gap(hall, name, port, peer):
    start_jackd(hall, inputs=0, outputs=0)
    show = as_file(hall.pace.show(SHOW), hall.folder / "show.toml")
    hall.add_machine("gm", 3).start_node("grandmaster", show)
    options = {"box": (), "amp": (), name: ("--jack", "--connect", "--verbose")}
    devices = {each: hall.add_machine(each, HOSTS[each]).start_node("device", show, *options[each]) for each in options}
    device, amp = devices[name], devices["amp"]
    device.await_line("the sound card takes only 0")
    for time in 1, 2:
        card = hall.start(Path(CORVANE).with_name("jack_card"))
        device.await_that(lambda: hall.run("jack_lsp", "-c", port).stdout.split() == [port, peer])
        device.await_line(f"{port} has its sound card", times=time)
        amp.await_line("plays tone")
        card.interrupt()
        device.await_line(f"{port} waits for its sound card", times=time)
        amp.await_line("gap: ", times=amp.log.read_text().count("gap: ") + 3)


def test_a_second_card_that_is_listed_first_brings_no_other_output_to_the_first_card(hall):
    def plug(name):
        card = hall.start(Path(CORVANE).with_name("jack_card"), name)
        card.await_line("plugged in")
        return card

    def peers(port):
        return hall.run("jack_lsp", "-c", port).stdout.split()[1:]

    start_jackd(hall, inputs=0, outputs=0)
    earlier, card = plug("earlier"), plug("card")
    earlier.interrupt()  # which frees the first slots
    show = as_file(hall.pace.show(SHOW).replace("outputs = 2", "outputs = 4"), hall.folder / "show.toml")
    amp = hall.add_machine("amp", 5).start_node("device", show, "--jack", "--connect")
    amp.await_line("the sound card takes only 2 of its 4 outputs")
    plug("headset")

    # By the time that the device has joined the first card again, it has seen the second.
    card.interrupt()
    for output in 1, 2:
        amp.await_line(f"amp:output_{output} waits for its sound card")
    plug("card")
    for output in 1, 2:
        amp.await_line(f"amp:output_{output} has its sound card")
    assert [peers(f"amp:output_{output}") for output in (1, 2, 3, 4)] == [["card:out_1"], ["card:out_2"], [], []]


def plug_card(hall, name="card"):
    card = hall.start(Path(CORVANE).with_name("jack_card"), name)
    card.await_line("plugged in")
    return card


def peers_of(hall, *ports):
    return [hall.run("jack_lsp", "-c", port).stdout.split()[1:] for port in ports]


def start_amp_on_a_card(hall):
    server, card = start_jackd(hall, inputs=0, outputs=0), plug_card(hall)
    show = as_file(hall.pace.show(SHOW), hall.folder / "show.toml")
    amp = hall.add_machine("amp", 5).start_node("device", show, "--jack", "--connect", "--verbose")
    amp.await_line("JACK has")
    return server, card, amp


def test_an_output_that_the_crew_parted_stays_so_when_the_card_returns_after_the_server(hall):
    server, card, amp = start_amp_on_a_card(hall)
    assert hall.run("jack_disconnect", "amp:output_1", "card:out_1").returncode == 0
    amp.await_line("amp:output_1 is parted")
    for each in server, card:
        each.process.kill()
        each.wait()
    start_jackd(hall, inputs=0, outputs=0)
    amp.await_line("JACK has", times=2)
    # By the second return, the device has made every connection that it meant to.
    card = plug_card(hall)
    amp.await_line("amp:output_2 has its sound card")
    card.interrupt()
    amp.await_line("amp:output_2 waits for its sound card", times=2)
    plug_card(hall)
    amp.await_line("amp:output_2 has its sound card", times=2)
    assert peers_of(hall, "amp:output_1", "amp:output_2") == [[], ["card:out_2"]]


def test_a_recorder_does_not_hide_that_the_card_has_gone(hall):
    _, card, amp = start_amp_on_a_card(hall)
    record(hall, 3600)
    amp.await_line("amp:output_2 is joined to jackrec")
    card.interrupt()
    amp.await_line("amp:output_2 waits for its sound card")


def test_a_card_that_is_away_is_replaced_by_a_processor_but_not_by_a_recorder(hall):
    _, card, amp = start_amp_on_a_card(hall)
    card.interrupt()
    amp.await_line("amp:output_2 waits for its sound card")
    record(hall, 3600)
    amp.await_line("amp:output_2 is joined to jackrec")
    plug_card(hall, "other")
    hall.start("jack_latent_client", 1)  # which joins itself to that card
    amp.await_that(lambda: hall.run("jack_connect", "amp:output_1", "latent:input").returncode == 0)
    amp.await_line("amp:output_1 has its sound card, or another peer")
    plug_card(hall)
    amp.await_that(lambda: "card:out_2" in peers_of(hall, "amp:output_2")[0])
    assert "card:out_1" not in peers_of(hall, "amp:output_1")[0]


def test_a_card_that_was_joined_before_the_old_one_went_replaces_it(hall):
    _, card, amp = start_amp_on_a_card(hall)
    plug_card(hall, "other")
    assert hall.run("jack_connect", "amp:output_1", "other:out_1").returncode == 0
    amp.await_line("amp:output_1 is joined to other")
    card.interrupt()
    amp.await_line("amp:output_2 waits for its sound card")
    plug_card(hall)
    amp.await_line("amp:output_2 has its sound card")
    assert "amp:output_1 waits" not in amp.log.read_text()


def start_amp_that_will_grow(hall):
    """Returns an amplifier with one output, a function that applies a second output and an input, and one that gives the status."""
    text = hall.pace.show(SHOW).replace('to = "amp"', 'to = "amp", channels = 1')
    text += 'controller = [{ name = "control", switch = "core" }]\n'
    show = as_file(text.replace("outputs = 2", "outputs = 1"), hall.folder / "show.toml")
    after = text.replace('from = "box" }', 'from = "box" }, { name = "talk", from = "amp", channels = 1 }')
    machines = {name: hall.add_machine(name, number) for name, number in {**HOSTS, "control": 6}.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db")
    machines["box"].start_node("device", show, "--disk", hall.folder / "box")
    amp = machines["amp"].start_node("device", show, "--jack", "--connect", "--verbose", "--disk", hall.folder / "amp")
    amp.await_line("plays tone")

    def grow(of_talk=""):
        grown = after.replace('from = "amp"', 'from = "amp"' + of_talk)
        machines["control"].run(CORVANE, "show", "apply", as_file(grown, hall.folder / "after.toml"))
        amp.await_line("JACK now has 1 inputs and 2 outputs")

    return amp, grow, lambda: machines["control"].run(CORVANE, "status").stdout


def test_a_second_card_on_an_output_does_not_hide_the_loss_of_the_first(hall):
    start_jackd(hall, inputs=0, outputs=0)
    card = plug_card(hall)
    amp, _, status = start_amp_that_will_grow(hall)
    amp.await_line("JACK has")
    plug_card(hall, "headset")
    assert hall.run("jack_connect", "amp:output_1", "headset:out_1").returncode == 0
    amp.await_line("amp:output_1 is joined to headset")
    card.interrupt()
    amp.await_that(lambda: "A sound card has gone from amp:1" in status())
    plug_card(hall)
    amp.await_that(lambda: "A sound card has gone" not in status())


def test_ports_that_an_apply_adds_go_to_the_card_that_replaced_the_first(hall):
    start_jackd(hall, inputs=0, outputs=0)
    card = plug_card(hall)
    amp, grow, _ = start_amp_that_will_grow(hall)
    amp.await_line("JACK has")
    card.interrupt()
    amp.await_line("amp:output_1 waits for its sound card")
    plug_card(hall, "headset")
    plug_card(hall, "other")
    assert hall.run("jack_connect", "amp:output_1", "other:out_1").returncode == 0
    amp.await_line("amp:output_1 has its sound card")
    grow()
    assert peers_of(hall, "amp:output_2", "amp:talk_1") == [["other:out_2"], ["other:in_1"]]


def test_an_apply_that_moves_a_card_input_parts_the_one_that_the_crew_had_joined(hall):
    start_jackd(hall, inputs=0, outputs=0)
    plug_card(hall)
    amp, grow, _ = start_amp_that_will_grow(hall)
    plug_card(hall, "headset")
    grow()
    assert hall.run("jack_disconnect", "card:in_1", "amp:talk_1").returncode == 0
    assert hall.run("jack_connect", "headset:in_1", "amp:talk_1").returncode == 0
    grow(', card_inputs = "2"')
    amp.await_that(lambda: "card:in_2" in peers_of(hall, "amp:talk_1")[0])
    assert peers_of(hall, "amp:talk_1") == [["card:in_2"]]


def test_ports_that_an_apply_adds_go_to_the_same_card_though_another_is_now_listed_first(hall):
    start_jackd(hall, inputs=0, outputs=0)
    earlier, _ = plug_card(hall, "earlier"), plug_card(hall)
    earlier.interrupt()  # which frees the first slots
    _, grow, _ = start_amp_that_will_grow(hall)
    plug_card(hall, "headset")
    grow()
    assert peers_of(hall, "amp:output_2", "amp:talk_1") == [["card:out_2"], ["card:in_1"]]


def test_a_server_that_freewheels_is_silenced_and_named(hall, jackd):
    show = as_file(hall.pace.show(SHOW) + 'controller = [{ name = "control", switch = "core" }]\n', hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in {**HOSTS, "control": 6}.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db")
    machines["box"].start_node("device", show, "--jack", "--disk", hall.folder / "box")
    amp = machines["amp"].start_node("device", show, "--disk", hall.folder / "amp")
    amp.await_line("plays tone")

    def says(*parts):
        status = machines["control"].run(CORVANE, "status").stdout
        return all(part in status for part in parts)

    assert hall.run("jack_freewheel", "y").returncode == 0
    amp.await_that(lambda: says("1 failing", "sound card of box"))
    assert "freewheeling" in machines["control"].run(CORVANE, "status", "--json").stdout
    assert hall.run("jack_freewheel", "n").returncode == 0
    amp.await_that(lambda: says("0 failing"))


def test_a_stream_whose_port_cannot_be_made_is_named_too(hall, jackd):
    before = hall.pace.show(SHOW) + 'controller = [{ name = "control", switch = "core" }]\n'
    after = before.replace('from = "box" }', 'from = "box" }, { name = "talk", from = "amp" }')
    show = as_file(before, hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in {**HOSTS, "control": 6}.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db")
    machines["box"].start_node("device", show, "--disk", hall.folder / "box")
    amp = machines["amp"].start_node("device", show, "--jack", "--disk", hall.folder / "amp")
    amp.await_line("plays tone")

    jackd.process.kill()
    machines["control"].run(CORVANE, "show", "apply", as_file(after, hall.folder / "after.toml"))
    amp.await_that(lambda: "source cannot be read by amp" in machines["control"].run(CORVANE, "status").stdout)


def test_a_route_to_an_output_whose_port_cannot_be_made_is_failing(hall):
    before = hall.pace.show(SHOW) + 'controller = [{ name = "control", switch = "core" }]\n'
    after = before.replace("outputs = 2", "outputs = 24").replace('stream = "tone"', 'stream = "tone", output = 23')
    start_jackd(hall, "--port-max", 16)
    show = as_file(before, hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in {**HOSTS, "control": 6}.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db")
    machines["box"].start_node("device", show, "--disk", hall.folder / "box")
    amp = machines["amp"].start_node("device", show, "--jack", "--disk", hall.folder / "amp")
    amp.await_line("plays tone")

    machines["control"].run(CORVANE, "show", "apply", as_file(after, hall.folder / "after.toml"), "--remove-routes")
    amp.await_line("the server refuses a port")
    amp.await_that(lambda: "0 routes protected, 0 unprotected, 1 failing" in machines["control"].run(CORVANE, "status").stdout)


def test_a_route_to_an_output_that_the_card_lacks_has_gaps_until_that_port_is_joined(hall, jackd):
    text = hall.pace.show(SHOW).replace("outputs = 2", "outputs = 4").replace('stream = "tone"', 'stream = "tone", output = 3')
    show = as_file(text, hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in HOSTS.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["box"].start_node("device", show)
    amp = machines["amp"].start_node("device", show, "--jack", "--connect")
    gap = "packets of tone were not played"
    amp.await_line(gap, times=5)

    def has_no_gap_for_a_while():
        before = amp.log.read_text().count(gap)
        hall.pace.sleep(2)
        return amp.log.read_text().count(gap) == before

    for output in 3, 4:
        assert hall.run("jack_connect", f"amp:output_{output}", f"system:playback_{output - 2}").returncode == 0
    amp.await_that(has_no_gap_for_a_while)


def test_a_route_that_is_wider_than_the_card_has_meters(hall, jackd):
    text = hall.pace.show(SHOW).replace("outputs = 2", "outputs = 4").replace('from = "box"', 'from = "box", channels = 4')
    show = as_file(text + 'controller = [{ name = "control", switch = "core" }]\n', hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in {**HOSTS, "control": 6}.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db")
    machines["box"].start_node("device", show, "--disk", hall.folder / "box")
    amp = machines["amp"].start_node("device", show, "--jack", "--connect", "--disk", hall.folder / "amp")
    amp.await_line("packets of tone were not played", times=5)
    meters = lambda: machines["control"].run("curl", "-s", "127.0.0.1:8480/api/v1/devices/amp/meters").stdout
    amp.await_that(lambda: re.search(r'"peaks_dbfs":\[-?\d', meters()))


def test_a_stream_that_is_called_output_takes_no_output_ports_name(hall, jackd):
    text = hall.pace.show(SHOW).replace('from = "box" }', 'from = "box" }, { name = "output", from = "amp" }')
    amp = hall.add_machine("amp", HOSTS["amp"]).start_node("device", as_file(text, hall.folder / "show.toml"), "--jack")
    amp.await_line("inputs and 2 outputs")


def test_an_apply_adds_and_renames_ports_and_the_new_ones_carry_sound(hall, jackd):
    before = hall.pace.show(SHOW) + 'controller = [{ name = "control", switch = "core" }]\n'
    after = before.replace("outputs = 2", "outputs = 4").replace('stream = "tone"', 'stream = "guest", output = 3')
    after = after.replace('name = "tone"', 'name = "old", was = "tone", from = "box" }, { name = "guest"')
    show = as_file(before, hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in {**HOSTS, "control": 6}.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db")
    box, amp = (machines[name].start_node("device", show, "--jack", "--disk", hall.folder / name) for name in ("box", "amp"))
    sine = hall.start("jack_simple_client", "sine")
    amp.await_line("plays tone")

    applied = machines["control"].run(CORVANE, "show", "apply", as_file(after, hall.folder / "after.toml"), "--remove-routes")
    assert applied.returncode == 0, applied
    box.await_line("JACK now has 4 inputs")
    amp.await_line("JACK now has 0 inputs and 4 outputs")
    assert "box:old_1" in hall.run("jack_lsp").stdout.split()
    sine.await_that(lambda: hall.run("jack_connect", "sine:output1", "box:guest_1").returncode == 0, 0)
    recorder = hall.start("jack_rec", "-f", hall.folder / "out.wav", "-d", 3600, "-b", 24, "-B", 1 << 20, "amp:output_3", "amp:output_4")

    def has_come():
        sound = read_so_far(hall.folder / "out.wav")[-RATE // 2 :]
        return len(sound) == RATE // 2 and is_clean(levels(sound)[0], PITCHES[0])

    recorder.await_that(has_come)


def test_labels_are_the_pretty_names_of_ports_which_keep_their_own_names(hall, jackd):
    text = hall.pace.show(SHOW).replace('from = "box"', 'from = "box", labels = ["Бочка", "Snare"]')
    show = as_file(text + 'controller = [{ name = "control", switch = "core" }]\n', hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in {**HOSTS, "control": 6}.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db")
    box, amp = (machines[name].start_node("device", show, "--jack", "--disk", hall.folder / name) for name in ("box", "amp"))
    amp.await_line("plays tone")

    def shown(port):
        return hall.run("jack_property", "--port", "--list", port).stdout

    box.await_that(lambda: "Бочка" in shown("box:tone_1") and "Snare" in shown("box:tone_2"))
    for place, label in (("amp:2", "右"), ("tone:2", "")):
        assert machines["control"].run(CORVANE, "label", place, label, "--wait", 300).returncode == 0
    box.await_that(lambda: "右" in shown("amp:output_2") and "Snare" not in shown("box:tone_2"))


def test_each_channel_keeps_its_card_input_through_an_apply_a_restart_and_the_loss_of_the_disk(hall):
    hall.start("jackd", "--sync", "--timeout", hall.pace.timeout(2) * 1000, "-d", "dummy", "--period", "2048", "--capture", 8)
    assert hall.run("jack_wait", "--wait", "--timeout", hall.pace.timeout(20)).returncode == 0
    before = hall.pace.show(SHOW) + 'controller = [{ name = "control", switch = "core" }]\n'
    before = before.replace('from = "box" }', 'from = "box", channels = 2 }, { name = "vocal", from = "box", channels = 1 }')
    before = before.replace("outputs = 2", "outputs = 4")
    show = as_file(before, hall.folder / "show.toml")
    after = as_file(before.replace("channels = 2", "channels = 3"), hall.folder / "after.toml")
    machines = {name: hall.add_machine(name, number) for name, number in {**HOSTS, "control": 6}.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db")
    box = machines["box"].start_node("device", show, "--jack", "--connect", "--disk", hall.folder / "box")
    machines["amp"].start_node("device", show, "--disk", hall.folder / "amp").await_line("plays tone")

    def is_wired():
        wiring = dict(re.findall(r"box:(\w+)\n((?:\s+\S+\n)*)", hall.run("jack_lsp", "-c", "box:").stdout))
        inputs = {"tone_1": 1, "tone_2": 2, "vocal_1": 3, "tone_3": 4}
        return all(wiring.get(port, "").split() == [f"system:capture_{number}"] for port, number in inputs.items())

    applied = machines["control"].run(CORVANE, "show", "apply", after, "--wait", 300)
    assert applied.returncode == 0, applied
    box.await_that(is_wired)
    for file, disk in ((show, "box"), (after, "empty")):
        box.interrupt()
        box = machines["box"].start_node("device", file, "--jack", "--connect", "--disk", hall.folder / disk)
        box.await_line("JACK has 4 inputs")
        box.await_that(is_wired)


def test_no_receiver_plays_a_stream_that_an_applied_file_alone_takes_from_another_card_input(hall):
    hall.start("jackd", "--sync", "--timeout", hall.pace.timeout(2) * 1000, "-d", "dummy", "--period", "2048", "--capture", 8)
    assert hall.run("jack_wait", "--wait", "--timeout", hall.pace.timeout(20)).returncode == 0
    before = hall.pace.show(SHOW) + 'controller = [{ name = "control", switch = "core" }]\n'
    before = before.replace('from = "box" }', 'from = "box", channels = 2 }, { name = "vocal", from = "box", channels = 1 }')
    before = before.replace("outputs = 2", "outputs = 4").replace('"amp" }]', '"amp" }, { stream = "vocal", to = "amp", output = 4 }]')
    show = as_file(before, hall.folder / "show.toml")
    after = as_file(before.replace("channels = 2", "channels = 3"), hall.folder / "after.toml")
    machines = {name: hall.add_machine(name, number) for name, number in {**HOSTS, "control": 6}.items()}
    machines["gm"].start_node("grandmaster", show)
    controller = machines["control"].start_node("controller", show, "--store", hall.folder / "control.db")
    box = machines["box"].start_node("device", show, "--jack", "--connect", "--disk", hall.folder / "box")
    amp = machines["amp"].start_node("device", show, "--disk", hall.folder / "amp")
    amp.await_line("plays vocal")
    assert machines["control"].run(CORVANE, "show", "apply", after, "--wait", 300).returncode == 0
    controller.interrupt()
    box.interrupt()

    machines["box"].start_node("device", after, "--jack", "--connect", "--disk", hall.folder / "empty")
    amp.await_line("packets of vocal were not played, because its group carries another stream")


def test_a_box_with_only_an_edited_file_has_no_channel_played_from_another_card_input(hall):
    hall.start("jackd", "--sync", "--timeout", hall.pace.timeout(2) * 1000, "-d", "dummy", "--period", "2048", "--capture", 8)
    assert hall.run("jack_wait", "--wait", "--timeout", hall.pace.timeout(20)).returncode == 0
    before = hall.pace.show(SHOW) + 'controller = [{ name = "control", switch = "core" }]\n'
    before = before.replace('from = "box" }', 'from = "box", channels = 2 }, { name = "vocal", from = "box", channels = 1 }')
    before = before.replace("outputs = 2", "outputs = 4").replace('"amp" }]', '"amp" }, { stream = "vocal", to = "amp", output = 4 }]')
    show = as_file(before, hall.folder / "show.toml")
    after = as_file(before.replace("channels = 2", "channels = 3"), hall.folder / "after.toml")
    machines = {name: hall.add_machine(name, number) for name, number in {**HOSTS, "control": 6}.items()}
    machines["gm"].start_node("grandmaster", show)
    controller = machines["control"].start_node("controller", show, "--store", hall.folder / "control.db")
    box = machines["box"].start_node("device", show, "--jack", "--connect", "--disk", hall.folder / "box")
    amp = machines["amp"].start_node("device", show, "--disk", hall.folder / "amp")
    amp.await_line("plays vocal")
    assert machines["control"].run(CORVANE, "show", "apply", after, "--wait", 300).returncode == 0
    controller.interrupt()
    box.interrupt()

    box = machines["box"].start_node("device", after, "--jack", "--connect", "--disk", hall.folder / "empty")
    box.await_that(lambda: "system:capture" in hall.run("jack_lsp", "-c", "box:vocal_1").stdout)
    amp.await_that(lambda: any("vocal" in line and "carries another stream" in line for line in amp.log.read_text().splitlines()))


@pytest.mark.parametrize(
    "first, later",
    [
        pytest.param('wav = "music.wav"', "channels = 2", id="loses-its-file"),
        pytest.param("channels = 2", "packet_samples = 24", id="has-shorter-packets"),
        pytest.param("channels = 2", "channels = 4", id="is-widened"),
    ],
)
def test_a_stream_that_an_apply_alters_carries_what_jack_gives_it(hall, jackd, first, later):
    write_noise(hall.folder / "music.wav")
    text = hall.pace.show(SHOW).replace('to = "amp"', 'to = "amp", channels = 2')
    text += 'controller = [{ name = "control", switch = "core" }]\n'
    before, after = (text.replace('from = "box"', f'from = "box", {keys}') for keys in (first, later))
    show = as_file(before, hall.folder / "show.toml")
    machines = {name: hall.add_machine(name, number) for name, number in {**HOSTS, "control": 6}.items()}
    machines["gm"].start_node("grandmaster", show)
    machines["control"].start_node("controller", show, "--store", hall.folder / "control.db")
    machines["box"].start_node("device", show, "--jack", "--disk", hall.folder / "box")
    amp = machines["amp"].start_node("device", show, "--listen", hall.folder, "--disk", hall.folder / "amp")
    sine = hall.start("jack_simple_client", "sine")
    amp.await_line("plays tone")

    wait = ("--wait", hall.pace.limit(30))
    applied = machines["control"].run(CORVANE, "show", "apply", as_file(after, hall.folder / "after.toml"), *wait)
    assert applied.returncode == 0, applied
    sine.await_that(lambda: hall.run("jack_connect", "sine:output1", "box:tone_1").returncode == 0, 0)

    def has_come():
        sound = read_so_far(hall.folder / "amp.wav")[-TENTH:]
        return len(sound) == TENTH and is_clean(levels(sound)[0], PITCHES[0]) and not levels(sound)[1].any()

    amp.await_that(has_come)


TWO_RACKS = """
name = "Two racks"
latency = "100ms"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [
  { name = "box", kind = "stage-box", switch = "core" },
  { name = "near", kind = "amplifier", switch = "core", outputs = 1 },
  { name = "far", kind = "amplifier", switch = "core", outputs = 1 },
]
stream = [{ name = "pulse", from = "box", channels = 1 }]
route = [{ stream = "pulse", to = "near" }, { stream = "pulse", to = "far" }]
"""


class Rack:
    """A JACK server, with a stopwatch beside its card."""

    def __init__(self, hall, name, period):
        self.hall, self.period, self.file = hall, period, hall.folder / f"{name}.stopwatch"
        self.on = ("env", f"JACK_DEFAULT_SERVER=rack-{name}")
        timeout_ms = hall.pace.timeout(2) * 1000
        hall.start("jackd", "-n", f"rack-{name}", "--sync", "--timeout", timeout_ms, "-d", "dummy", "--rate", RATE, "--period", period)
        assert hall.run(*self.on, "jack_wait", "--wait", "--timeout", hall.pace.timeout(20)).returncode == 0
        hall.start(*self.on, Path(CORVANE).with_name("jack_stopwatch"), self.file)
        self.delays = iter(("latent", "latent-01"))

    def join(self, source, frames, sink):
        """Through a client that really delays the sound by `frames`, and declares that. It joins itself to the card too."""
        self.hall.start(*self.on, "jack_latent_client", frames)
        delay = next(self.delays)
        for ends in ((source, f"{delay}:input"), (f"{delay}:output", sink)):
            self.hall.pace.wait_for(lambda: self.hall.run(*self.on, "jack_connect", *ends).returncode == 0, 30, self.describe)

    def describe(self):
        """The server's ports, and each program's last words."""
        logs = (f"{log.name}: {log.read_text()[-300:]}" for log in sorted(self.hall.folder.glob("*.log")))
        return "\n".join((self.hall.run(*self.on, "jack_lsp").stdout, *logs))

    def pulses(self, which):
        """When each was "played" into the card's input or "heard" at its output, in samples of the machine's clock."""
        layout = np.dtype([("began", "<i8"), ("played", "<f4", self.period), ("heard", "<f4", self.period)])
        periods = np.fromfile(self.file, layout, self.file.stat().st_size // layout.itemsize)
        sound = periods[which].ravel()
        # A period is only ever noticed late, so the earliest of its neighbours says best when it began.
        # The dummy card keeps to a straight line, but on the wall clock it is woken 2 to 5 samples late.
        lateness = periods["began"] * (RATE / 1e9) - np.arange(len(periods)) * self.period
        lateness += self.period if which == "heard" else -self.period  # as the dummy card declares
        reach, around = 8 * RATE // self.period, np.arange(-30, 31)
        return np.array([
            np.average(peak + around, weights=sound[peak + around]) + lateness[max(0, peak // self.period - reach) : peak // self.period + reach].min()
            for peak in np.flatnonzero((sound[1:-1] > 0.4) & (sound[1:-1] > sound[:-2]) & (sound[1:-1] >= sound[2:])) + 1
            if RATE // 4 < peak < len(sound) - RATE // 4
        ])  # fmt: skip


@at_real_limits
def test_two_racks_with_different_periods_and_delays_put_a_sample_out_together_one_latency_after_it_came_in(hall):
    show = as_file(TWO_RACKS, hall.folder / "show.toml")
    racks = {"near": Rack(hall, "near", 256), "far": Rack(hall, "far", 1024)}
    undeclared = 37  # samples in the far rack's converter

    def start(name, number, rack, *options):
        node = (CORVANE, "device", name, "--show", show, "--red", "red", "--blue", "blue", "--jack", "--verbose")
        return hall.add_machine(name, number).start(*rack.on, *node, *options)

    hall.add_machine("gm", 3).start_node("grandmaster", show, "--error-ppm", "20")
    start("box", 4, racks["near"], "--error-ppm", "-20")
    near = start("near", 5, racks["near"], "--error-ppm", "10")
    far = start("far", 6, racks["far"], "--error-ppm", "-10", "--output-trim", undeclared)
    racks["near"].join("stopwatch:out", 300, "box:pulse_1")
    racks["near"].join("near:output_1", 128, "stopwatch:in")
    racks["far"].join("far:output_1", 1500, "stopwatch:in")
    for amplifier in (near, far):
        amplifier.await_line("plays pulse")
    hall.pace.sleep(20)

    def since(earlier, later):
        return later - earlier[np.abs(later[:, None] - earlier).argmin(axis=1)]

    in_far = racks["far"].pulses("heard")[-22:-2] + undeclared
    apart = since(racks["near"].pulses("heard"), in_far)
    late = since(racks["near"].pulses("played") + RATE // 10, in_far)
    bounds = [re.findall(r"clock [hul].*", amplifier.log.read_text())[-1] for amplifier in (near, far)]
    print(f"{np.abs(apart).max():.2f} samples apart, and {np.abs(late).max():.2f} from the latency; {bounds}")
    assert len(in_far) == 20 and np.diff(in_far) == pytest.approx(RATE / 4, abs=1)
    assert np.abs(apart).max() < 1 and np.abs(late).max() < 1, (apart, late)
    assert "takes 0.0 ms coming in and 75.2 ms going out" in far.log.read_text()


@at_paces("deadlines")
def test_sound_goes_from_port_to_port_in_a_period_and_6_ms_with_no_gap(hall):
    # The card takes a period of 21.3 ms more at each end. Half of the 6 ms is for the fake clock's ticks.
    show, rack = as_file(TWO_RACKS.replace("100ms", "70ms"), hall.folder / "show.toml"), Rack(hall, "near", 1024)
    hall.add_machine("gm", 3).start_node("grandmaster", show, "--error-ppm", "20")
    options = ("--show", show, "--red", "red", "--blue", "blue", "--jack", "--connect")
    box, near = (hall.add_machine(name, number).start(*rack.on, CORVANE, "device", name, *options) for name, number in (("box", 4), ("near", 5)))
    for ends in (("stopwatch:out", "box:pulse_1"), ("near:output_1", "stopwatch:in")):
        box.await_that(lambda: hall.run(*rack.on, "jack_connect", *ends).returncode == 0)
    near.await_line("plays pulse")
    hall.pace.sleep(3)
    at_first = near.log.read_text()
    hall.pace.sleep(3)

    played, heard = rack.pulses("played"), rack.pulses("heard")[-10:-2]
    assert np.abs(heard[:, None] - played).min(axis=1) == pytest.approx([0.070 * RATE] * 8, abs=1)
    assert "gap: " not in near.log.read_text()[len(at_first) :]


def test_a_device_with_no_server_or_too_long_a_period_is_refused_with_the_fix(hall, request):
    show = as_file(SHOW.replace("100ms", "10ms"), hall.folder / "show.toml")
    amp = hall.add_machine("amp", HOSTS["amp"])
    command = (CORVANE, "device", "amp", "--show", show, "--red", "red", "--blue", "blue", "--jack")
    assert "start jackd" in amp.run(*command).stderr
    request.getfixturevalue("jackd")
    assert "a period of 2048 frames takes 43.4 ms" in amp.run(*command).stderr
