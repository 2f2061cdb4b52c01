"""One night on several machines. Nothing here reaches another machine: tests/audit/README.md says what to run on each."""
import argparse
import concurrent.futures
import json
import os
import pathlib
import random
import shutil
import sys
import time

from . import claims, nights
from .crew import OPERATOR, VIEWER, Client, exchange
from .live import CLIENTS, crew_member, listing, sleep_until
from .mischief import draw_edit, draw_faults
from .plant import CORVANE, SHOWS, Plant, corvane
from .run import S
from .simulated import write_events

KEY, WRONG_KEY, PORT = "a-key-for-the-audit" * 2, "not-the-audit's-key" * 2, 8480
FAULTS_BEGIN, HEALING, TO_START = 10, 35, 70


def prepare(asked, key=KEY):
    """Every machine writes the same files from the seed. Its nodes meet drawn faults, as on any other night."""
    folder = asked.night / "files" / asked.machine / ("show" if key == KEY else "impostor")
    plant = Plant(asked.show, folder, key)
    rng = random.Random(f"fleet {asked.show} {asked.seed}")
    faults = draw_faults(rng, plant, FAULTS_BEGIN, asked.seconds - HEALING, asked.seed)
    write_events(faults, asked.seconds, folder / "scenario.toml")
    (folder / "tokens").write_text(f"operator crew {OPERATOR}\nviewer guest {VIEWER}\n")
    return plant


def change_disks(disks, disk):
    """A machine that returns with its disks `kept` is also backed up, and an `older` one comes from that backup."""
    backup = disks.with_name("backup")
    if disk != "kept":
        shutil.rmtree(disks)
    if disk == "older":
        shutil.copytree(backup, disks)
    elif disk == "kept" and disks.exists():
        shutil.rmtree(backup, ignore_errors=True)
        shutil.copytree(disks, backup)
    os.sync()


def play(asked):
    """Becomes this machine's launcher. An impostor has its name and its files, but another key."""
    plant, own = prepare(asked, WRONG_KEY if asked.impostor else KEY), asked.night / "machines" / asked.machine
    out, disks, files = own / f"life-{len(list(own.glob('life-*')))}", own / "disks", plant.file.parent
    if asked.impostor:
        out, disks = own / "impostor", files / "disks"
    change_disks(disks, asked.disk)
    words = [plant.file, files / "scenario.toml", "--machines", asked.machines, "--machine", asked.machine,
             "--seed", asked.seed, "--latency-ms", asked.latency_ms, "--out", out, "--disks", disks,
             "--api", f"{asked.listen}:{PORT}", "--tokens", files / "tokens", "--key", files / "show.key"]
    words += [word for name in plant.busy for word in ("--listen", name)]
    os.execv(CORVANE, [CORVANE, "rehearse", *map(str, words)])


def watch(url, rng, plant, until, record):
    """Lists the routes; and tries to patch as a viewer and as a stranger, with a delay that no client asks for."""
    while time.monotonic() < until:
        asked = time.time_ns()
        if routes := (exchange(url, "GET", "/routes", token=VIEWER) or {}).get("routes"):
            record["listings"].append((asked, time.time_ns(), [r for r in routes if r["receiver"] in plant.busy]))
        edit = {**draw_edit(rng, plant), "action": "add", "stream": min(plant.audio), "delay_samples": 999}
        token = rng.choice([VIEWER, OPERATOR[:-1], ""])
        if reply := exchange(url, "POST", "/routes", {"edits": [edit]}, token=token):
            record["trespasses"].append(reply)
        time.sleep(0.5)


def crew(asked):
    """The clients. They share a machine's wall clock with the plant, so no fault may kill or pause that one."""
    plant, url = Plant(asked.show, asked.night / "crew"), f"http://{asked.controller}:{PORT}"
    rng, record = random.Random(f"crew {asked.show} {asked.seed}"), claims.new_record()
    own = asked.night / "machines" / asked.machine / "life-0/evidence/machine.json"
    patience = time.monotonic() + TO_START
    while not own.exists():
        assert time.monotonic() < patience, f"{asked.machine} has not started: see what its launcher said"
        time.sleep(0.1)
    record["zero"] = json.loads(own.read_text())["began_unix"]
    zero = time.monotonic() + (record["zero"] - time.time_ns()) / S
    until, end = zero + asked.seconds - HEALING, zero + asked.seconds - 12
    clients = [Client(f"crew{i}", random.Random(rng.random()), plant, [url], record) for i in range(CLIENTS)]
    sleep_until(zero + 6)
    for scene in "ab":
        clients[0].save(scene)
    clients[0].finish(zero + FAULTS_BEGIN)
    with concurrent.futures.ThreadPoolExecutor(CLIENTS + 1) as pool:
        jobs = [pool.submit(crew_member, client, until, end, client is clients[-1]) for client in clients]
        for job in jobs + [pool.submit(watch, url, rng, plant, end, record)]:
            job.result()
        up = {"controllers": [{"api": url}]}
        record["last_routes"], record["last_scenes"] = listing(up, "routes"), listing(up, "scenes")
        list(pool.map(Client.call_the_roll, clients))
    (asked.night / "clients.json").write_text(json.dumps(record))


def judge(asked):
    """Needs every machine's folder, the crew's clients.json and faults.toml together in the night's folder."""
    run = claims.judge(asked.night, Plant(asked.show, asked.night / "crew"))
    lives = [share.folder for share in run.shares]
    done = corvane("check", *lives, "--faults", asked.night / "faults.toml")
    assert done.returncode in (0, 1), done.stderr
    for impostor in asked.night.glob("machines/*/impostor"):
        run.figures["impostors"] += 1
        if any(path.stat().st_size for path in impostor.glob("evidence/nodes/*")):
            run.breaks("keys", f"{impostor.parent.name} was let in with the wrong key")
    lines = nights.findings(run, json.loads((lives[0] / "report.json").read_text()))
    print(done.stdout, "BROKEN" if lines else "held", *lines, nights.in_words(run.figures), sep="\n")
    return bool(lines)


def main():
    parser = argparse.ArgumentParser(prog="outside.fleet", description=__doc__)
    parser.add_argument("part", choices=["play", "crew", "judge"])
    parser.add_argument("show", choices=SHOWS)
    parser.add_argument("seed", type=int)
    parser.add_argument("night", type=pathlib.Path, help="the night's folder")
    parser.add_argument("--seconds", type=int, default=160, help=f"all faults must end {HEALING} s sooner")
    parser.add_argument("--latency-ms", default=1000)
    parser.add_argument("--machines", help="the machines file")
    parser.add_argument("--machine", help="which of them this one is")
    parser.add_argument("--disk", choices=["kept", "older", "empty"], default="kept")
    parser.add_argument("--impostor", action="store_true")
    parser.add_argument("--listen", default="0.0.0.0", help="where the API listens")
    parser.add_argument("--controller", help="the host of the controller's machine")
    asked = parser.parse_args()
    return {"play": play, "crew": crew, "judge": judge}[asked.part](asked)


if __name__ == "__main__":
    sys.exit(main())
