"""Scenes with so many routes that the controller lists them in the background."""

from patching import patchable

RECEIVERS = ("array", "wedge-1", "wedge-2", "wedge-3")


def route(stream, receiver, output=1, **more):
    return {"stream": stream, "receiver": receiver, "output": output, **more}


def test_large_scenes_are_listed_whole_and_a_bad_backup_source_alters_none(tmp_path):
    routes = [route("vocal", receiver, output) for receiver in RECEIVERS for output in range(1, 9)]
    names = [f"s{number:02}" for number in range(64)]
    with patchable(tmp_path) as (_, api):
        for name in names[:-1]:
            assert api.send("PUT", f"/scenes/{name}?wait_ms=0", {"routes": routes}).status in (200, 202)
        assert api.send("PUT", f"/scenes/{names[-1]}?wait_ms=10000", {"routes": routes}).status == 200

        unfit = [route("keys", "array"), route("keys", "wedge-1", backup="keys")]
        refused = api.send("PUT", "/scenes/s00?wait_ms=10000", {"routes": unfit})
        assert refused.json["outcome"] == "refused" and b"its own backup" in refused.body

        assert api.get("/scenes")["scenes"] == [{"name": name, "receivers": 4, "routes": 32} for name in names]
        assert [each["stream"] for each in api.get("/scenes/s00")["routes"]] == ["vocal"] * 32
        assert api.send("GET", "/scenes/missing").status == 404
