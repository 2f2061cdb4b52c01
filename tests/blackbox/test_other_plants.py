"""Two plants that began from copies of one show file have the same groups and sessions, and other keys."""

import re

import pytest
from nmos import NOW, Client
from patching import add, patchable

pytestmark = pytest.mark.rig


def test_another_plants_sdp_never_plays_our_stream_and_our_own_does(tmp_path):
    for name in "ours", "theirs":
        (tmp_path / name).mkdir()
    with patchable(tmp_path / "theirs") as (_, api):
        theirs = api.send("GET", "/streams/keys/sdp").body.decode()
    with patchable(tmp_path / "ours", "--nmos", "serve") as (_, api):
        client, ours = Client(api), api.send("GET", "/streams/keys/sdp").body.decode()

        def activate(sdp):
            return client.patch("wedge-2:1", {"master_enable": True, "activation": NOW, "transport_file": {"type": "application/sdp", "data": sdp}})

        refused = api.patch(add("stage-two", "wedge-1", sdp=theirs))
        assert refused.json["outcome"] == "refused" and "another plant's" in refused.json["reason"]
        assert activate(theirs).status == 400
        saved_earlier = "".join(line for line in ours.splitlines(True) if "x-corvane-plant" not in line)
        refused = api.patch(add("stage-one", "wedge-1", sdp=re.sub(r"a=source-filter.*\n", "", saved_earlier)))
        assert refused.json["outcome"] == "refused" and "names no plant" in refused.json["reason"]
        assert not api.routes("wedge-*")
        api.acknowledged(add("stage-one", "wedge-1", sdp=saved_earlier))
        api.acknowledged(add("stage-one", "wedge-1", sdp=ours))
        assert activate(ours).status == 200
        assert api.routes("wedge-*") == {("wedge-1", 1, "keys"), ("wedge-2", 1, "keys")}
