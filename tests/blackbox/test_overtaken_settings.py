"""A request is `superseded` only if a later one has changed something that it set."""

from product import rehearse
from test_check_lost_copies import mute
from test_check_requests import SHOW
from test_check_restores import crew


def test_a_mute_does_not_supersede_a_restore_that_set_only_the_mute_of_another_output(tmp_path):
    events = [mute(3, "true"), crew(4, "back-up"), mute(5, "false"), crew(7, "cut", ', for = "3s", link = "amp.red"'), crew(7.5, "restore"),
              mute(9, "true").replace("output = 1", "output = 2")]
    run = rehearse(tmp_path, SHOW, f'duration = "14s"\nevent = [{", ".join(events)}]', "--sim")
    run.assert_holds("play", "ack")
