"""Sound and pictures to and from Debian's ffmpeg and GStreamer, over two snooping Linux bridges.

A peer's socket holds under half a second of 64 channels, and a sender with a clock of its own may not run over 200 ms
ahead of where it was first heard. So on the real clock no latency keeps a stall from most of these tests.
"""

import json
import re
import subprocess
import sys

import numpy as np
import pytest
from guests import API, Plant, sdp_by_hand
from pace import at_every_pace, at_paces, at_real_limits
from product import as_file
from sound import assert_played, assert_unbroken, write_noise
from test_successor_clients import StillOpen

FFMPEG = ("ffmpeg", "-nostdin", "-loglevel", "warning", "-y")
FROM_SDP = ("-protocol_whitelist", "file,udp,rtp", "-buffer_size", "4000000", "-i")

TIMED_S = 1  # ffmpeg is silent until its pace is proved

WIDTH, HEIGHT = 128, 72
PICTURE_BYTES = WIDTH * HEIGHT * 5 // 2

narrow_and_wide = pytest.mark.parametrize("channels", [2, 64], ids=["stereo in 1 ms packets", "64 channels in 125 us packets"])


def gstreamer(pipeline):
    return ("gst-launch-1.0", "-q", "-e", *pipeline.split())


@pytest.fixture(scope="module", autouse=True)
def plugins_are_scanned():
    """GStreamer's first run can take half a minute, which would come out of a test's sound."""
    subprocess.run(("gst-inspect-1.0", "sdpdemux"), capture_output=True, check=True)


def await_end(program):
    assert program.wait(60) == 0, program.log.read_text()


def await_sdp(pace, file):
    pace.wait_for(lambda: file.exists() and "a=rtpmap" in file.read_text(), 30, lambda: "ffmpeg wrote no SDP")
    return file


def legs_by_sdpdemux(sdp):
    return f"filesrc location={sdp} ! sdpdemux name=legs udpsrc0::buffer-size=4000000 udpsrc2::buffer-size=4000000 legs. ! both. legs."


def legs_by_udpsrc(sdp):
    """Of a stereo stream."""
    red, blue = re.findall(r"c=IN IP4 ([.\d]+)", sdp.read_text())
    leg = "port=5004 buffer-size=4000000 caps=application/x-rtp,media=audio,encoding-name=L24,clock-rate=48000,channels=2"
    return f"udpsrc address={red} {leg} ! both. udpsrc address={blue} {leg}"


def start_gstreamer(plant, sdp, depayloader, file, legs=legs_by_sdpdemux, environment=()):
    """On a machine of its own, so that it hears only what it has joined itself."""
    merge = "funnel name=both forward-sticky-events=false ! rtpjitterbuffer"
    pipeline = f"{legs(sdp)} ! {merge} ! {depayloader} ! filesink location={file}"
    machine = plant.add_guest("gstreamer", 98)
    # Its two sockets share a port with SO_REUSEPORT, and this short cut of the kernel's then picks one at random.
    machine.run("sh", "-c", "echo 0 > /proc/sys/net/ipv4/udp_early_demux", check=True)
    return machine.start("env", *environment, *gstreamer(pipeline))


def await_recording(program, file, size):
    program.await_that(lambda: file.exists() and file.stat().st_size >= size, 60)
    return np.fromfile(file, np.uint8, size)


def pack(planar):
    """ffmpeg's yuv422p10le, as RFC 4175's pixel groups."""
    luma, cb, cr = np.split(planar.astype(np.uint64), [WIDTH * HEIGHT, WIDTH * HEIGHT * 3 // 2])
    groups = cb << np.uint64(30) | luma[0::2] << np.uint64(20) | cr << np.uint64(10) | luma[1::2]
    return groups.astype(">u8").view(np.uint8).reshape(-1, 8)[:, 3:].tobytes()


@at_real_limits
@narrow_and_wide
def test_ffmpeg_plays_our_audio_bit_exact_from_our_sdp_and_finds_it_by_sap(hall, channels):
    noise = write_noise(hall.folder / "music.wav", channels)
    plant = Plant(hall)

    def record(name, *source):
        return plant.guest.start(*FFMPEG, *source, "-t", "2", "-f", "s24le", hall.folder / name)

    recorders = {"found": record("found", "-i", "sap://239.255.255.255", "-map", "0:0")}
    plant.start()
    sdp = plant.save_sdp("music")
    await_end(recorders["found"])
    recorders |= {leg: record(leg, *FROM_SDP, sdp, "-map", f"0:{index}") for index, leg in enumerate(("red", "blue"))}
    for name, program in recorders.items():
        await_end(program)
        recorded = np.fromfile(hall.folder / name, np.uint8).reshape(-1, channels, 3)
        assert_unbroken(recorded, noise, seconds=1.99)


@at_real_limits
@narrow_and_wide
def test_gstreamer_plays_our_audio_bit_exact_from_our_sdp_also_when_it_loses_red(hall, channels):
    noise = write_noise(hall.folder / "music.wav", channels)
    plant = Plant(hall)
    plant.start()
    file, second = hall.folder / "gst", 48_000 * channels * 3
    program = start_gstreamer(plant, plant.save_sdp("music"), "rtpL24depay", file)
    await_recording(program, file, second)
    hall.ip("link set dev gstreamer-red down")
    big_endian = await_recording(program, file, 3 * second)
    assert_unbroken(big_endian.reshape(-1, channels, 3)[..., ::-1], noise, seconds=3)


@at_real_limits
def test_ffmpeg_and_gstreamer_step_over_the_tags_of_a_plant_with_keys(hall):
    noise = write_noise(hall.folder / "music.wav")
    plant = Plant(hall, keys=True)
    plant.start()
    sdp, file = plant.save_sdp("music"), hall.folder / "gst"
    big_endian = await_recording(start_gstreamer(plant, sdp, "rtpL24depay", file), file, 48_000 * 6)
    assert_unbroken(big_endian.reshape(-1, 2, 3)[..., ::-1], noise, seconds=1)
    await_end(plant.guest.start(*FFMPEG, *FROM_SDP, sdp, "-map", "0:0", "-t", "1", "-f", "s24le", hall.folder / "ffmpeg"))
    assert_unbroken(np.fromfile(hall.folder / "ffmpeg", np.uint8).reshape(-1, 2, 3), noise, seconds=0.99)


@at_real_limits
def test_gstreamer_plays_on_in_a_plant_with_keys_if_it_has_no_rtp_session(hall):
    noise = write_noise(hall.folder / "music.wav")
    plant = Plant(hall, keys=True)
    plant.start()
    file = hall.folder / "gst"
    program = start_gstreamer(plant, plant.save_sdp("music"), "rtpL24depay", file, legs_by_udpsrc)
    await_recording(program, file, 48_000 * 6)
    hall.ip("link set dev gstreamer-red down")
    assert_unbroken(await_recording(program, file, 8 * 48_000 * 6).reshape(-1, 2, 3)[..., ::-1], noise, seconds=8)


@pytest.mark.xfail(reason="an open bug", strict=True, raises=StillOpen)
def test_gstreamers_rtp_session_does_not_take_each_tag_for_a_new_source(hall):
    """It keeps them all, and after a few seconds it cannot keep up."""
    write_noise(hall.folder / "music.wav")
    plant = Plant(hall, keys=True)
    plant.start()
    file = hall.folder / "gst"
    program = start_gstreamer(plant, plant.save_sdp("music"), "rtpL24depay", file, environment=["GST_DEBUG=rtpsession:5"])
    await_recording(program, file, 24_000 * 6)
    if (sources := program.log.read_text().count("created new CSRC")) > 100:
        raise StillOpen(f"{sources} sources in half a second")


@at_real_limits
def test_we_play_ffmpegs_and_gstreamers_audio_bit_exact_and_the_routes_outlive_a_power_cut(hall):
    write_noise(hall.folder / "music.wav")
    deep = write_noise(hall.folder / "24.wav", frames=40 * 48_000)
    shallow = write_noise(hall.folder / "16.wav", width=2, frames=40 * 48_000)
    plant = Plant(hall)
    plant.start()

    def play(bits):
        return (*FFMPEG, "-re", "-i", hall.folder / f"{bits}.wav", "-c:a", f"pcm_s{bits}be")

    def payload(bits, packet_ns):
        source = f"filesrc location={hall.folder}/{bits}.wav ! wavparse ! audioconvert dithering=none"
        return f"{source} ! rtpL{bits}pay pt=96 min-ptime={packet_ns} max-ptime={packet_ns}"

    written = hall.folder / "ffmpeg.sdp"
    plant.guest.start(*play(24), "-sdp_file", written, "-f", "rtp", "rtp://239.69.0.1:5004")
    plant.guest.start(*play(16), "-metadata", "title=dj", "-f", "sap", "sap://239.69.0.2:5006")
    both = "multiudpsink clients=239.69.0.3:5004,239.2.69.3:5004 auto-multicast=false"
    plant.guest.start(*gstreamer(f"{payload(24, 1_000_000)} ! {both}"))
    plant.guest.start(*gstreamer(f"{payload(16, 4_000_000)} ! udpsink host=239.2.69.4 port=5004 auto-multicast=false"))
    twins = as_file(sdp_by_hand("audio", "L24/48000/2", "239.69.0.3", "239.2.69.3"), hall.folder / "twins.sdp")
    lone = as_file(sdp_by_hand("audio", "L16/48000/2", "239.2.69.4"), hall.folder / "lone.sdp")

    plant.await_streams(lambda listed: any(stream["name"] == "dj" for stream in listed["streams"]))
    plant.patch("twins", "amp:5", "--sdp", twins, outcome="acknowledged")
    plant.patch("lone", "amp:7", "--sdp", lone)
    plant.patch("laptop", "amp:1", "--sdp", await_sdp(hall.pace, written))
    plant.patch("dj", "amp:3", "--sap")
    hall.pace.sleep(TIMED_S + 3)
    routes = json.loads(plant.ask("route", "list", "--json").stdout)["routes"]
    assert [route["standing"] for route in routes] == ["unprotected", "unprotected", "acknowledged", "unprotected"]
    assert all("has its own clock" in route["reason"] for route in routes)

    def assert_all_were_heard(seconds):
        heard = plant.heard()
        for pair, noise in enumerate((deep, shallow, deep, shallow)):
            assert_unbroken(heard[:, 2 * pair : 2 * pair + 2], noise, seconds)

    assert_all_were_heard(seconds=2.5)
    plant.controller.process.kill()
    plant.start_amp()
    plant.amp.await_line("plays a foreign stream", times=4)
    hall.pace.sleep(TIMED_S + 1.5)
    assert_all_were_heard(seconds=1)


# Gear that is locked to our clock, as neither peer can be here: it sends our own stream back in its own dialect.
RELAY = """
import socket, struct
ear, mouth = socket.socket(2, 2), socket.socket(2, 2)
ear.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
ear.bind(("239.1.0.1", 5004))
ear.setsockopt(0, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.1.0.1") + bytes(4))
held = b""
while packet := ear.recv(1500):
    stamp = int.from_bytes(packet[4:8], "big") - len(held) // 4 + 4_000_000_007
    start = 12 + 4 * (packet[0] & 15)
    if packet[0] & 16:
        start += 4 + 4 * int.from_bytes(packet[start + 2 : start + 4], "big")
    held += b"".join(packet[at : at + 2] for at in range(start, len(packet), 3))
    if len(held) >= 4 * 77:
        mouth.sendto(struct.pack("!BBHII", 128, 96, 0, stamp % 2**32, 1) + held[: 4 * 77], ("239.69.0.1", 6000))
        held = held[4 * 77 :]
"""

FETCH = "import sys, urllib.request; print(urllib.request.urlopen(sys.argv[1]).read().decode())"


@at_every_pace
def test_a_foreign_stream_on_our_clock_plays_on_the_very_sample_that_ours_does(hall):
    noise = write_noise(hall.folder / "music.wav", width=2)
    plant = Plant(hall)
    plant.start()
    plant.guest.start(sys.executable, "-c", RELAY)
    more = "a=source-filter: incl IN IP4 239.69.0.1 10.1.0.99\na=ts-refclk:ptp=IEEE1588-2008:traceable\n"
    sdp = sdp_by_hand("audio", "L16/48000/2", "239.69.0.1", more=more + "a=mediaclk:direct=4000000007\n")
    plant.patch("music", "amp:1", outcome="acknowledged")
    plant.patch("relayed", "amp:3", "--sdp", as_file(sdp.replace("5004", "6000"), hall.folder / "relay.sdp"))
    hall.pace.sleep(2.5)
    for path, text in [("/metrics", "a foreign stream"), ("/api/v1/devices/amp", "relayed has only one leg")]:
        fetch = (sys.executable, "-c", FETCH, f"http://{API}{path}")
        hall.pace.wait_for(lambda: text in plant.machines["control"].run(*fetch).stdout, 0, lambda: text)

    heard = plant.heard()
    for pair in (slice(0, 2), slice(2, 4)):
        assert_played(hall.pace, heard[:, pair], noise, seconds=2)
    ours, theirs = heard[:, 0:2], heard[:, 2:4]
    both = ours.any(axis=(1, 2)) & theirs.any(axis=(1, 2))
    assert both.any() and (ours[both] == theirs[both]).all()


@at_paces("deadlines")
@pytest.mark.parametrize("ahead_ms, said", [(400, "ahead of show time"), (-400, "behind show time")])
def test_a_feed_on_another_time_raises_an_alarm_that_names_its_clock_and_no_path(hall, ahead_ms, said):
    write_noise(hall.folder / "music.wav", width=2)
    plant = Plant(hall)
    plant.start()
    plant.guest.start(sys.executable, "-c", RELAY)
    more = "a=source-filter: incl IN IP4 239.69.0.1 10.1.0.99\na=ts-refclk:ptp=IEEE1588-2008:traceable\n"
    sdp = sdp_by_hand("audio", "L16/48000/2", "239.69.0.1", more=more + f"a=mediaclk:direct={4_000_000_007 - 48 * ahead_ms}\n")
    plant.ask("route", "add", "relayed", "amp:3", "--sdp", as_file(sdp.replace("5004", "6000"), hall.folder / "relay.sdp"), "--wait", 0)

    def alarms():
        listed = json.loads(plant.ask("status", "--json").stdout).get("alarms", [])
        return {each["key"]: each for each in listed if each["cause"] in ("feed-clock", "gaps", "loss", "margin")}

    alarm = hall.pace.wait_for(lambda: list(now := alarms()) == ["feed-clock relayed"] and now, 30, alarms)["feed-clock relayed"]
    assert alarm["severity"] == "failing" and alarm["receivers"] == ["amp"]
    assert alarm["title"].startswith("The clock of relayed is") and said in alarm["title"]
    assert "its sender's clock is off show time" in plant.ask("route", "list").stdout


def slowed(relay):
    """It leaves out one sample in each 480, and its timestamps go on unbroken."""
    slow = relay.replace('held = b""', 'held, count = b"", 0').replace("+ 4_000_000_007", "+ 4_000_000_007 - count // 10")
    return slow.replace("    if len(held) >=", "    count += 1\n    held = held[4 * (count % 10 == 0):]\n    if len(held) >=")


def sdp_of_relay(folder):
    more = "a=ts-refclk:ptp=IEEE1588-2008:00-11-22-FF-FE-33-44-55:0\na=mediaclk:direct=4000000007\n"
    return as_file(sdp_by_hand("audio", "L16/48000/2", "239.69.0.1", more=more).replace("5004", "6000"), folder / "relay.sdp")


@at_paces("deadlines")
def test_a_stream_that_claims_ptp_and_drifts_is_named_before_its_first_gap_and_then_refused(hall):
    write_noise(hall.folder / "music.wav", width=2)
    plant = Plant(hall)
    plant.start()
    plant.guest.start(sys.executable, "-c", slowed(RELAY))
    sdp = sdp_of_relay(hall.folder)
    plant.patch("relayed", "amp:3", "--sdp", sdp)

    def alarms():
        return {each["cause"]: each for each in json.loads(plant.ask("status", "--json").stdout).get("alarms", [])}

    found = hall.pace.wait_for(lambda: "ppm slow" in (now := alarms()).get("feed-clock", {}).get("effect", "") and now, 15, alarms)
    alarm = found["feed-clock"]
    assert "The clock of relayed" in alarm["title"] and "corvane stream add" in alarm["advice"] and alarm["severity"] == "warning"
    refused = plant.ask("route", "add", "again", "amp:5", "--sdp", sdp)
    assert refused.returncode == 2 and "ppm slow; take it in with `corvane stream add" in refused.stderr, refused.stdout + refused.stderr
    sounds = np.trim_zeros(plant.heard()[:, 2].any(axis=1))
    assert len(sounds) > 96_000 and np.convolve(sounds, np.ones(8), "valid").all()


@at_paces("deadlines")
@pytest.mark.parametrize("drifts", [False, True])
def test_a_stream_that_claims_ptp_and_is_taken_in_as_a_feed_is_refused_only_if_it_drifts(hall, drifts):
    write_noise(hall.folder / "music.wav", width=2)
    plant = Plant(hall)
    plant.start(keeps_disks=True)
    relay = RELAY.replace("96, 0, stamp", "96, stamp // 77 % 2**16, stamp")
    plant.guest.start(sys.executable, "-c", slowed(relay) if drifts else relay)
    sdp = sdp_of_relay(hall.folder)
    assert "ppm" in (added := plant.ask("stream", "add", "taken", "--from", "box", "--sdp", sdp)).stdout, added.stdout + added.stderr
    hall.pace.sleep(2)
    direct = plant.ask("route", "add", "relayed", "amp:3", "--sdp", sdp)
    assert ("takes in as taken" if drifts else "has only one leg") in direct.stdout + direct.stderr


@at_real_limits
def test_ffmpeg_and_gstreamer_show_the_same_pixels_as_our_own_display(hall):
    plant = Plant(hall, f'name = "view", picture = "{WIDTH}x{HEIGHT}", rate = 25', displays=range(1, 2))
    plant.start()
    plant.patch("view", "amp:1", outcome="acknowledged")
    sdp = plant.save_sdp("view")
    planar = ("-map", "0:0", "-frames:v", "75", "-fps_mode", "passthrough", "-pix_fmt", "yuv422p10le", "-f", "rawvideo")
    ffmpeg = plant.guest.start(*FFMPEG, *FROM_SDP, sdp, *planar, hall.folder / "ffmpeg")
    file = hall.folder / "gst"
    shown = await_recording(start_gstreamer(plant, sdp, "rtpvrawdepay", file), file, 75 * PICTURE_BYTES)
    await_end(ffmpeg)
    hall.pace.sleep(0.5)
    plant.amp.interrupt()

    # Every picture differs, and our display keeps one in 25. The first that a peer joins may be only part of one.
    ours = set(plant.shown(1))
    by_ffmpeg = list(map(pack, np.fromfile(hall.folder / "ffmpeg", "<u2").reshape(75, -1)))[1:]
    by_gstreamer = list(map(bytes, shown.reshape(75, -1)))[1:]
    for pictures in (by_ffmpeg, by_gstreamer):
        same = [picture in ours for picture in pictures]
        assert sum(same[:25]) == 1 and same[:-25] == same[25:]
    early, late = (by_ffmpeg, by_gstreamer) if by_gstreamer[0] in by_ffmpeg else (by_gstreamer, by_ffmpeg)
    overlap = early[early.index(late[0]) :]
    assert len(overlap) >= 25 and overlap == late[: len(overlap)], "and so are the pictures in between"


@at_real_limits
def test_we_show_the_same_pixels_as_ffmpeg_and_gstreamer_send(hall):
    write_noise(hall.folder / "music.wav")
    planar = np.random.default_rng().integers(4, 1020, (7, 2 * WIDTH * HEIGHT), dtype="<u2")
    planar.tofile(hall.folder / "planar")
    pictures = {10: [pack(picture) for picture in planar], 8: [pack(picture & 0x3FC) for picture in planar]}
    (hall.folder / "packed").write_bytes(b"".join(pictures[10]) * 150)
    luma, cb, cr = np.split((planar >> 2).astype(np.uint8), [WIDTH * HEIGHT, WIDTH * HEIGHT * 3 // 2], axis=1)
    np.stack([cb, luma[:, 0::2], cr, luma[:, 1::2]], axis=2).tofile(hall.folder / "uyvy")
    plant = Plant(hall, displays=range(1, 4))
    plant.start()

    depths = [("planar", "yuv422p10le", "bitpacked"), ("uyvy", "uyvy422", "rawvideo")]
    for number, (file, pixels, codec) in enumerate(depths, 1):
        raw = ("-f", "rawvideo", "-pixel_format", pixels, "-video_size", f"{WIDTH}x{HEIGHT}", "-framerate", "25")
        out = ("-c:v", codec, "-sdp_file", hall.folder / f"{file}.sdp", "-f", "rtp", f"rtp://239.69.1.{number}:5004")
        plant.guest.start(*FFMPEG, "-re", "-stream_loop", "-1", *raw, "-i", hall.folder / file, *out)
    frames = f"rawvideoparse format=uyvp width={WIDTH} height={HEIGHT} framerate=25/1"
    sink = "rtpvrawpay pt=96 ! udpsink host=239.69.1.3 port=5004 auto-multicast=false"
    plant.guest.start(*gstreamer(f"filesrc location={hall.folder}/packed ! {frames} ! {sink}"))
    fmtp = f"a=fmtp:96 sampling=YCbCr-4:2:2; width={WIDTH}; height={HEIGHT}; depth=10; exactframerate=25\n"
    by_hand = as_file(sdp_by_hand("video", "raw/90000", "239.69.1.3", more=fmtp), hall.folder / "gst.sdp")
    plant.patch("gst", "amp:3", "--sdp", by_hand)
    for display, file in enumerate(("planar", "uyvy"), 1):
        written = await_sdp(hall.pace, hall.folder / f"{file}.sdp")
        # This ffmpeg does not say its frame rate.
        written.write_text(written.read_text() + "a=framerate:25\n")
        plant.patch(file, f"amp:{display}", "--sdp", written)
    hall.pace.sleep(4.5)
    plant.amp.interrupt()

    for display, bits in ((1, 10), (2, 8), (3, 10)):
        order = [pictures[bits].index(picture) for picture in plant.shown(display)[1:]]
        assert len(order) >= 3 and set(np.diff(order) % 7) == {25 % 7}


VANDAL = """
import os, random, socket, sys
mouth = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
good = b"\\x20\\0\\0\\1\\x0a\\1\\0\\x63application/sdp\\0" + sys.argv[1].encode()
for packet in [os.urandom(random.randrange(99)) for _ in range(200)] + [good.replace(b"48000", b"\\x1b[2J\\xff"), good]:
    mouth.sendto(packet, ("239.255.255.255", 9875))
"""


@at_every_pace
def test_a_bad_sdp_or_sap_gets_a_clear_error_and_changes_nothing(hall):
    noise = write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.start()
    plant.patch("music", "amp:1", "--sdp", plant.save_sdp("music"), outcome="acknowledged")
    before = plant.ask("log").stdout

    good = sdp_by_hand("audio", "L24/48000/2", "239.69.0.9")
    for text, error in [
        ("GET / HTTP/1.1", "line 1 of the SDP"),
        (good.replace("48000", "44100"), 'line 7 of the SDP, "a=rtpmap:96 L24/44100/2": audio must be sampled at 48000'),
        (good.replace("239.69.0.9", "224.0.1.129"), "224.0.1.129 port 5004 is not for media"),
        (good.replace("239.69.0.9", "239.1.0.1").replace("5004", "5006"), "carries the show's own music"),
        (good * 1000, "at most 16384 bytes"),
    ]:
        done = plant.ask("route", "add", "bad", "amp:1", "--sdp", as_file(text, hall.folder / "bad.sdp"))
        assert done.returncode == 2 and error in done.stdout + done.stderr, done.stdout + done.stderr

    plant.guest.run(sys.executable, "-c", VANDAL, good.replace("s=guest", "s=music"), check=True)
    listed = plant.await_streams(lambda listed: len(listed["streams"]) == 2)
    assert listed["refused"][-1] == {
        "from": "10.1.0.99",
        "error": 'line 7 of the SDP, "a=rtpmap:96 L24/?[2J?/2": audio must be sampled at 48000 Hz',
    }
    assert "239.1.0.1" in plant.ask("stream", "sdp", "music").stdout
    assert plant.ask("log").stdout == before
    hall.pace.sleep(1)
    assert_played(hall.pace, plant.heard()[:, :2], noise, seconds=1)


def test_a_name_that_one_stream_is_routed_under_and_another_announces_gives_neither(hall):
    write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.start()
    announced = sdp_by_hand("audio", "L24/48000/2", "239.69.0.9")
    plant.guest.run(sys.executable, "-c", VANDAL, announced, check=True)
    plant.await_streams(lambda listed: len(listed["streams"]) == 2)
    for group, said in ("239.69.0.9", "c=IN IP4 239.69.0.9"), ("239.69.0.8", "another is announced"):
        file = as_file(announced.replace("239.69.0.9", group), hall.folder / "guest.sdp")
        plant.ask("route", "add", "guest", "amp:1", "--sdp", file, "--wait", "1")
        done = plant.ask("stream", "sdp", "guest")
        assert said in done.stdout + done.stderr


def test_a_feed_to_a_port_of_the_plants_own_is_refused(hall):
    write_noise(hall.folder / "music.wav")
    plant = Plant(hall)
    plant.start()
    file = as_file(sdp_by_hand("audio", "L24/48000/2", "239.69.0.9").replace("5004", "5320"), hall.folder / "dj.sdp")
    done = plant.ask("stream", "add", "dj", "--from", "amp", "--sdp", file)
    assert done.returncode != 0 and "the plant's own control or timing" in done.stdout + done.stderr, done.stdout + done.stderr


def test_the_alarm_for_a_cut_cable_counts_a_foreign_route_with_one_leg(hall):
    write_noise(hall.folder / "music.wav", width=2)
    plant = Plant(hall)
    plant.start()
    plant.guest.start(sys.executable, "-c", RELAY)
    sdp = sdp_by_hand("audio", "L16/48000/2", "239.69.0.1").replace("5004", "6000")
    plant.patch("relayed", "amp:1", "--sdp", as_file(sdp, hall.folder / "relay.sdp"))

    def fetch(path):
        return json.loads(plant.machines["control"].run(sys.executable, "-c", FETCH, f"http://{API}/api/v1{path}").stdout or "{}")

    def has_counted():
        return any(route["counters"] and route["counters"]["red"]["received"] for route in fetch("/devices/amp").get("device", {}).get("routes", []))

    hall.pace.wait_for(has_counted, 5, lambda: fetch("/devices/amp"))
    hall.ip("link set dev amp-red down")
    hall.pace.wait_for(lambda: any(it["cause"] == "cable-cut" and it["routes"] == 1 for it in fetch("/health").get("alarms", [])),
                       10, lambda: str([(it["cause"], it["routes"]) for it in fetch("/health")["alarms"]]))
