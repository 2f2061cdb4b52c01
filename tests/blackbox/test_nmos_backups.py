"""What NMOS says of a route with a backup source, and leaves of it."""

from live import eventually, rig_module
from nmos import NOW, Client
from patching import add, patchable

pytestmark = rig_module("nmos-backups")

GUEST = "v=0\no=- 1 1 IN IP4 10.1.200.1\ns=guest\nt=0 0\nm=audio 5004 RTP/AVP 96\nc=IN IP4 239.69.0.1/32\na=rtpmap:96 L16/48000/2\n"
BACKUP = {"action": "backup", "stream": "keys", "receiver": "wedge-1", "output": 1}


def sources(api):
    routes = api.get("/routes?receiver=wedge-1")["routes"]
    return [(route["stream"], route.get("backup")) for route in routes]


def activate(nmos, **more):
    answer = nmos.patch("wedge-1:1", {"activation": NOW, **more})
    assert answer.status == 200, answer.text


def test_a_receiver_that_is_switched_off_and_on_has_its_backup_source_again(tmp_path):
    with patchable(tmp_path, "--nmos", "serve") as (_, api):
        nmos = Client(api)
        api.acknowledged(add("main", "wedge-1"), BACKUP)
        activate(nmos, master_enable=False)
        assert sources(api) == []
        activate(nmos, master_enable=True)
        assert sources(api) == [("main", "keys")]
        activate(nmos, master_enable=False)
        activate(nmos, **nmos.connection_to("vocal"))
        assert sources(api) == [("vocal", None)]


def test_a_silent_guests_route_names_its_backup_and_outlasts_activations(tmp_path):
    with patchable(tmp_path, "--nmos", "serve") as (_, api):
        nmos = Client(api)
        api.acknowledged(add("vocal", "wedge-2"))
        api.patch(add("dj", "wedge-1", sdp=GUEST), BACKUP, wait_ms=0)
        keys = nmos.resource("senders", "keys")["id"]
        eventually(lambda: nmos.active("wedge-1:1")["sender_id"] == keys)
        assert nmos.resource("receivers", "wedge-1:1")["subscription"]["sender_id"] == keys
        activate(nmos)
        assert sources(api) == [("dj", "keys")]
        activate(nmos, master_enable=False)
        activate(nmos, master_enable=True)
        assert sources(api) == [("dj", "keys")]
