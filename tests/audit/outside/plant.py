"""A show, rewritten so that every sample names its stream, its channel and its place."""
import os
import pathlib
import hashlib
import re
import subprocess
import tomllib
import wave

import numpy as np

ROOT = pathlib.Path(__file__).resolve().parents[3]
CORVANE = os.environ.get("CORVANE", str(ROOT / "build/corvane"))
os.environ["CORVANE_INSECURE"] = "1"  # Some nights are played without keys.
SHOWS = {"club": [ROOT / "shows/club.toml"], "hall": [pathlib.Path(__file__).with_name("hall.toml")],
         "stenholt": [ROOT / "shows/stenholt.toml"], "narrow": [ROOT / "shows/stenholt.toml", "--narrow"]}
LOOP, MARKS = 2**16, 2**8


def corvane(*words, **options):
    return subprocess.run([CORVANE, *map(str, words)], capture_output=True, text=True, **options)


def write_counter(path, first_mark, channels):
    samples = (np.arange(LOOP)[:, None] + (first_mark + np.arange(channels)) * LOOP).astype("<u4")
    with wave.open(str(path), "wb") as file:
        file.setparams((channels, 3, 48000, 0, "NONE", ""))
        file.writeframes(samples.view(np.uint8).reshape(-1, 4)[:, :3].tobytes())


class Plant:
    def __init__(self, name, folder, key=None):
        folder.mkdir(parents=True, exist_ok=True)
        listed = corvane("plan", *SHOWS[name], "--listed", check=True).stdout
        self.show, blocks = tomllib.loads(listed), re.split(r"(?m)^(?=\[\[)", listed)
        self.amplifiers = [d["name"] for d in self.show["device"] if d["kind"] == "amplifier"]
        self.busy = self.amplifiers[::max(1, len(self.amplifiers) // 4)][:4]  # listened to, fought over and often hit
        # The last output is kept for mono routes, so that what a swap or a delay touches is never in doubt.
        self.stage, self.last_output = ("main-stage", 8) if name in ("stenholt", "narrow") else ("stage", 4)
        self.file, self.marks, self.audio, mark = folder / "show.toml", {}, {}, 1
        marked = self.streams_to_mark()
        for i, block in enumerate(blocks):
            stream = tomllib.loads(block).get("stream", [{}])[0]
            if stream.get("name") in marked:
                channels = stream.get("channels", 2)
                write_counter(folder / f"{stream['name']}.wav", mark, channels)
                self.marks[stream["name"]], self.audio[stream["name"]] = mark, (stream["from"], channels)
                blocks[i] = re.sub(r"(?m)^(wav|channels) = .*\n", "", block) + f'wav = "{stream["name"]}.wav"\n'
                mark += channels
        self.file.write_text("".join(blocks))
        if key:
            (folder / "show.key").touch(0o600)
            (folder / "show.key").write_text(hashlib.sha256(key.encode()).hexdigest())

    def streams_to_mark(self):
        """All the audio; or if a sample has too few bits for that, what we listen to and every tenth of the rest."""
        audio = {each["name"]: each.get("channels", 2) for each in self.show["stream"] if "picture" not in each}
        if sum(audio.values()) < MARKS:
            return set(audio)
        return {route["stream"] for route in self.show["route"] if route["to"] in self.busy} | set(list(audio)[::10])

    def names(self, role):
        return [node["name"] for node in self.show[role]]
