"""What `show diff` says of the crew's own edits is what an apply does to them."""

import pytest
from patching import ask, patchable, show_file

pytestmark = pytest.mark.rig


def test_the_preview_names_a_delay_of_the_crews_that_the_file_replaces(tmp_path):
    with patchable(tmp_path) as (plant, _):
        ask(plant, "route", "add", "vocal:1", "array:2", "--delay", "30ms")
        file = show_file(tmp_path)
        assert "does replace" not in ask(plant, "show", "diff", file)
        file.write_text(file.read_text().replace('to = "array"', 'to = "array", delay = "20ms"'))
        told = ask(plant, "show", "apply", file)
        assert told.count("the apply does replace its live delay of 30ms") == 1, told
        assert "30.00 ms" not in ask(plant, "route", "list")
