"""report.html, which a production manager gets as one file."""

import base64
import io
import re
import wave

import numpy
import pytest
from product import CLUB, rehearse
from test_listen import read_wav

NIGHT = """
duration = "14s"
event = [
  { at = "5s", for = "2s", do = "cut", link = "field-red.up" },
  { at = "10s", for = "500ms", do = "cut", node = "bar-amp" },
]
"""


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    listen = "--listen", "stage-array", "--listen", "field-array"
    return rehearse(tmp_path_factory.mktemp("night"), CLUB, NIGHT, "--sim", "--latency-ms", 3.5, *listen)


@pytest.fixture(scope="module")
def page(run):
    return (run.out / "report.html").read_text()


def boxes(page, kind):
    """The left and right edge of each."""
    found = re.findall(rf"<rect class={kind} x=([\d.]+) y=[\d.]+ width=([\d.]+)", page)
    return [(float(x), float(x) + float(width)) for x, width in found]


def test_it_needs_no_other_file(page):
    assert all(link.startswith("data:") for link in re.findall(r"(?:src|href)=['\"]?(.{5})", page))


def test_gaps_are_drawn_under_the_fault_that_made_them_and_under_no_other(page):
    assert "cut: field-red.up<" in page
    _, (began, ended) = boxes(page, "fault")
    gaps = boxes(page, "gap")
    assert gaps and all(right > began - 1 and left < ended + 1 for left, right in gaps)


def test_it_says_where_the_crowd_heard_a_gap_though_no_promise_broke(page):
    assert "No promise broke." in page
    longest = re.search(r"1 receiver had gaps. The longest was ([\d.]+) ms, at bar-amp.", page)
    assert 500 <= float(longest[1]) <= 510
    assert re.search(r"<th>bar-amp.*0:10<td>bar\n", page)


def test_the_player_has_both_arrays_in_step_so_their_sum_is_as_loud_as_either(run, page):
    with wave.open(io.BytesIO(base64.b64decode(re.search(r"base64,([^']+)", page)[1]))) as sound:
        summed = numpy.frombuffer(sound.readframes(sound.getnframes()), "<i2") / 2**15
    alone = read_wav(run.out / "listen" / "stage-array.wav")[-len(summed) :, 0] / 2**23
    assert len(summed) > 10 * 48_000
    assert summed.std() == pytest.approx(alone.std(), rel=0.01)
