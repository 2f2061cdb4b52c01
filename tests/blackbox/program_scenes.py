"""Saves 256 scenes of every output at the controller on this machine's loopback, and prints how many keys its etcd then has."""

import base64
import http.client
import json
import time

SCENES = 256
# The log swings between one and three times its contents. A key holds up to 256 KiB, so this is about twice.
KEYS = 440


def exchange(port, method, path, body=None):
    client = http.client.HTTPConnection("127.0.0.1", port)
    client.request(method, path, body)
    answer = client.getresponse()
    return answer.status, json.load(answer)


def ask(method, path, body=None):
    """Until a leader answers."""
    while True:
        try:
            status, answer = exchange(8480, method, path, body)
            if status != 503:
                assert status in (200, 202), answer
                return answer
        except ConnectionError:
            pass
        time.sleep(0.05)


def keys():
    span = {"key": base64.b64encode(b"corvane/").decode(), "range_end": base64.b64encode(b"corvane0").decode()}
    return int(exchange(2379, "POST", "/v3/kv/range", json.dumps(span | {"count_only": True, "serializable": True}))[1].get("count", 0))


def fill():
    routes = [{"receiver": device["name"], "output": output + 1, "stream": "main-feed", "first_channel": output % 4 + 1, "channels": 1}
              for device in ask("GET", "/api/v1/show?unconfirmed=true")["devices"] if device["kind"] != "led-processor"
              for output in range(device["outputs"])]
    text = json.dumps(routes)

    def saving(scene):
        """With no id, so that it is known to be no repeat, and waits for no rack."""
        return "PUT", f"/api/v1/scenes/{scene}?wait_ms=0", f'{{"routes": {text}}}'

    for number in range(SCENES):
        ask(*saving(f"act-{number}"))
    while (count := keys()) < KEYS:
        exchange(8480, *saving("act-1"))
    return count


if __name__ == "__main__":
    print(fill())
