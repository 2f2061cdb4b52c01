"""`what-if` on a plant whose store is an etcd of three members."""

import pytest
from etcd_cluster import NAMES
from live import eventually
from test_leaderless_mutes import two_controllers

pytestmark = pytest.mark.rig


def test_no_machine_is_safe_to_switch_off_while_a_member_of_etcd_is_away(tmp_path):
    with two_controllers(tmp_path) as plant:
        def verdict_on_an_idle_rack():
            return plant.leader().send("GET", "/what-if?event=power-off%20node%3Dthin").json.get("verdict")

        eventually(lambda: verdict_on_an_idle_rack() == "protected")
        plant.etcd.kill(NAMES[0])
        eventually(lambda: verdict_on_an_idle_rack() == "unknown")
