"""Requests as a client saw them, and what each writes to which output."""
import collections
import ctypes
import dataclasses

from .run import NEVER

SILENCE = "silence"
XXH3 = ctypes.CFUNCTYPE(ctypes.c_uint64, ctypes.c_char_p, ctypes.c_size_t)(("XXH3_64bits", ctypes.CDLL("libxxhash.so.0")))


@dataclasses.dataclass
class Request:
    name: str
    deed: str
    asked: int
    scene: object = None
    edits: list = dataclasses.field(default_factory=list)  # (verb, receiver, output, channels, stream, first, delay)
    includes: list = dataclasses.field(default_factory=list)
    answered: int = NEVER
    outcome: str = "pending"
    order: int = 0
    stamp: int = 0
    late: dict = dataclasses.field(default_factory=dict)  # for each receiver in the reply

    def promised(self):
        return self.outcome in ("acknowledged", "unprotected")


def key_of(name):
    """What the evidence calls a request."""
    field = bytes([10, len(name.encode())]) + name.encode()
    return XXH3(field, len(field))


def effects(edits):
    """((receiver, output, field), value, whether it overwrites silence). Only mono routes are swapped or delayed."""
    for verb, receiver, output, channels, stream, first, delay in edits:
        for i in range(max(channels, 1)):
            if verb != "delay":
                source = SILENCE if verb == "remove" else (stream, first + i)
                yield (receiver, output + i, "source"), source, verb != "swap"
            if verb in ("add", "delay"):
                yield (receiver, output + i, "delay"), delay, True


def recorded_last_words(run):
    """For each request, every (time, last word) that any controller gave."""
    words = collections.defaultdict(list)
    for life in (life for n in run.role("controller") for life in run.lives[n]):
        for t, request, _, outcome, *_ in life.said["reply"]:
            words[request] += [(t, outcome)] * (outcome != "pending")
    return words


def recorded_requests(run):
    """The scenario's crew: what it asked is in the controllers' files, and what it was told in the conductor's."""
    requests = {}
    lives = [life for n in run.role("controller") for life in run.lives[n]]
    for life in sorted(lives, key=lambda life: life.on):
        for t, word, *f in life.api_records:
            if word == "request":
                request = requests.setdefault(f[0], Request(str(f[0]), f[1], t, f[2]))
                request.asked, fresh = min(request.asked, t), not (request.edits or request.includes)
            elif word == "edit" and fresh:
                request.edits.append(tuple(f))
            elif word == "include" and fresh:
                request.includes.append(f[0])
    replies = collections.defaultdict(list)
    for life in lives:
        for t, word, *f in life.api_records:
            if word == "reply":
                late = {}
                replies[f[0]].append((t, f[2], f[1], f[4], late))
            elif word == "settled":
                late[f[0]] = bool(f[2])
    for name, request in requests.items():
        if name in run.told:
            request.outcome, request.asked, request.answered = run.told[name]
            for t, outcome, order, stamp, late in sorted(replies[name], key=lambda reply: reply[0]):
                if outcome == request.outcome and t <= request.answered:
                    request.order, request.stamp, request.late = order, stamp if stamp != "-" else 0, late
    return list(requests.values())
