"""An earlier build runs a plant with every kind of setting. The build under test opens its disks, its store and its backup, each alone too."""
import shutil
import time

from outside.plant import CORVANE

from .racks import AMPS, BOXES, MARKS, SILENT, soon
from .venue import enter, now

CONNECTION = "/x-nmos/connection/v1.1/single"
SETTINGS = ("show apply edited.toml --id edit", "route add side:1-1 amp-1:5 --id early", "scene save first --id save",
            "route add main:1-1 amp-1:5 --delay 480", "route add side:1-1 amp-1:6", "route backup main:2-2 amp-1:6",
            "output gain amp-1:6 -12", "output lock amp-1:6", "output mute amp-1:4", "output polarity amp-3:6 inverted",
            "output watch amp-1:5 --silence 30s", "label amp-1:5 Åsa", "label main:1 キック", "scene save second")
# The first activation's stream covers outputs 5 and 6 of amp-2.
OWED = {("amp-1", 4): SILENT, ("amp-1", 5): (MARKS["main"], 0), ("amp-1", 6): (MARKS["side"], -12), ("amp-2", 4): (MARKS["extra"], 0),
        ("amp-2", 5): (MARKS["side"], 0), ("amp-2", 6): (MARKS["side"] + 1, 0), ("amp-3", 5): SILENT}
LISTS = {"/routes": "routes", "/outputs": "outputs", "/labels": "labels", "/scenes": "scenes", "/scenes/first": "routes",
         "/scenes/second": "routes", "/show": "streams", "/armed": "changes"}
PASSING = {"standing", "reason", "who"}  # Only the log has `who`.


def nmos_id(racks, kind, label):
    return next(each["id"] for each in racks.http("GET", f"/x-nmos/node/v1.3/{kind}")[1]["list"] if each["label"] == label)


def stage(racks, receiver, stream, **activation):
    sender = nmos_id(racks, "senders", stream)
    sdp = racks.http("GET", f"{CONNECTION}/senders/{sender}/transportfile")[1]["text"]
    body = {"master_enable": True, "sender_id": sender, "transport_file": {"type": "application/sdp", "data": sdp}, "activation": activation}
    code, reply = racks.http("PATCH", f"{CONNECTION}/receivers/{nmos_id(racks, 'receivers', receiver)}/staged", body)
    racks.expect("D63", code in (200, 202), f"{stream} for {receiver}, {activation}: {code} {reply.get('error', '')}")


def listings(racks):
    found = {}
    for path, key in LISTS.items():
        found[path] = [{name: value for name, value in each.items() if name not in PASSING} for each in racks.http("GET", path)[1].get(key, [{}])]
    for receiver, side in ("amp-2:5", "active"), ("amp-2:5", "staged"), ("amp-3:5", "staged"), ("amp-3:6", "staged"):
        reply = racks.http("GET", f"{CONNECTION}/receivers/{nmos_id(racks, 'receivers', receiver)}/{side}")[1]
        keys = "sender_id", "master_enable", "transport_params", *["activation"] * (side == "staged")
        found[f"{side} {receiver}"] = [{key: reply.get(key) for key in keys}]
    return found


def differences(old, new, without):
    """A later build may list more fields."""
    return [(path, [(key, value, after.get(key)) for before, after in zip(rows, new[path]) for key, value in before.items() if after.get(key) != value][:3])
            for path, rows in old.items() if not path.startswith(without)
            if len(rows) != len(new[path]) or any(after | before != after for before, after in zip(rows, new[path]))]


def is_whole(racks, what, old=None, without=()):
    """`without` names the lists that this copy is not promised to hold."""
    racks.plays("amp-1", 5, "main", 30)
    racks.plays("amp-2", 5, "side")
    time.sleep(1.5)
    heard = {place: states for place, owed in OWED.items() if (states := racks.states(*place))[-1:] != [owed] or old is None and set(states) - {owed, SILENT}}
    racks.expect("S3", not heard, f"{what}: {len(OWED)} outputs were heard, and these were wrong: {heard}")
    if old:
        soon(lambda: racks.http("GET", "/show")[0] == 200 and not differences(old, listings(racks), without), 15)
        wrong = differences(old, listings(racks), without)
        racks.expect("S3", not wrong, f"{what}: {sum(map(len, old.values()))} rows were listed, and these differ: {wrong}")


def put_back(racks, store):
    """Stops everything, and starts the controller on the earlier build's store, or on an empty one."""
    racks.stop(*racks.running.copy())
    if racks.etcd:
        enter("control")
        racks.etcd.stop()
        shutil.rmtree("etcd/now")
        if store == "earlier":
            shutil.copytree("earlier/etcd", "etcd/now")
        for member in range(3):
            racks.etcd.start(member)
    racks.start("control", disk=store)


def upgrade_whole(racks):
    racks.does(*SETTINGS)
    stage(racks, "amp-2:5", "side", mode="activate_immediate")
    stage(racks, "amp-3:5", "main", mode=None)
    stage(racks, "amp-3:6", "side", mode="activate_scheduled_relative", requested_time="7200:0")
    racks.unload()
    racks.says("D35", "pending", "scene", "recall", "first", "--at", "+3600s", wait=1)
    racks.command("backup", "earlier.backup")
    time.sleep(2)
    old = listings(racks)
    racks.expect("D58", all(rows and all(rows) for rows in old.values()), {path: len(rows) for path, rows in old.items()})
    is_whole(racks, "the earlier build", old)
    racks.stop("control", *BOXES)
    shutil.copytree("disks", "earlier")
    if racks.etcd:
        racks.etcd.stop()
        shutil.copytree("etcd/now", "earlier/etcd")
    racks.program = CORVANE
    racks.start(*BOXES)
    is_whole(racks, "the disks, with no controller")
    for store, disks in ("empty", "earlier"), ("earlier", "empty"), ("earlier", "earlier"):
        put_back(racks, store)
        racks.start(*BOXES, disk=disks)
        is_whole(racks, what := f"an {store} store and {disks} disks", old, ("staged",) * (store == "empty"))
        for command in SETTINGS[:3]:
            racks.says("D29", "acknowledged", *command.split())
        is_whole(racks, f"{what}, after late copies")
    racks.stop(*BOXES)
    racks.start(*BOXES)
    racks.stop("control")
    is_whole(racks, "the upgraded disks, with no controller")
    racks.unjudged += [(amp, now(), now() + 600) for amp in AMPS]
    put_back(racks, "empty")
    racks.start(*BOXES, disk="empty")
    racks.plays("amp-1", 1, "main", 30)
    racks.says("D162", "acknowledged", "restore", "earlier.backup", wait=40)
    is_whole(racks, "the backup, on blank boxes", old, ("staged", "/armed"))


def upgrade_whole_on_etcd(racks):
    upgrade_whole(racks)


TRIALS = upgrade_whole, upgrade_whole_on_etcd
