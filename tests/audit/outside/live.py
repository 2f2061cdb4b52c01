"""One seeded night on a running plant, driven through its commands and its API."""
import concurrent.futures
import contextlib
import json
import random
import signal
import subprocess
import time

from .claims import new_record
from .crew import Client, exchange
from .etcd import Etcd
from .mischief import draw_faults
from .plant import CORVANE, Plant, corvane

FAULTS_BEGIN, FAULTS_END, DURATION, PATIENCE, CLIENTS = 7, 42, 55, 25, 5
RESTORED = ("kept", "older", "empty")


def sleep_until(moment):
    time.sleep(max(0, moment - time.monotonic()))


def inject(faults, plant_id, zero):
    for at, fault in faults:
        sleep_until(zero + at)
        words = [f"{key}={json.dumps(value).strip(chr(34))}" for key, value in fault.items() if key != "do"]
        done = corvane("fault", fault["do"], *words, "--plant", plant_id)
        assert done.returncode in (0, 1), done.stderr


def harry(etcd, rng, zero, record, restores):
    """Kills and pauses one member at a time; or else all of them, which come back as they were, older, then empty."""
    for turn, at in enumerate(range(FAULTS_BEGIN + 2, FAULTS_END - 4, 12)):
        sleep_until(zero + at + rng.random())
        began, member = time.time_ns(), rng.randrange(3)
        if restores:
            etcd.restart_all(RESTORED[turn])
            record["store_losses"] += [began] * (turn > 0)
        else:
            harm, mend = rng.choice([(etcd.kill, etcd.start), (etcd.pause, etcd.resume)])
            harm(member)
            time.sleep(rng.uniform(0.5, 4))
            mend(member)
        record["store_outages"].append((began, time.time_ns()))


def watch(urls, plant_id, until, record):
    while time.monotonic() < until:
        record["statuses"].append(json.loads(corvane("status", "--json", "--plant", plant_id).stdout))
        for url in urls:
            asked = time.time_ns()
            if routes := (exchange(url, "GET", "/routes", timeout=0.3) or {}).get("routes"):
                record["listings"].append((asked, time.time_ns(), routes))
        time.sleep(0.3)


def crew_member(client, until, deadline, by_command):
    client.work(until, by_command)
    client.finish(deadline)


def work_the_night(rng, seed, plant, up, etcd, record, restores):
    zero, urls = time.monotonic(), [each["api"] for each in up["controllers"]]
    faults = list(draw_faults(rng, plant, FAULTS_BEGIN, FAULTS_END, seed))
    clients = [Client(f"crew{i}", random.Random(rng.random()), plant, urls, record) for i in range(CLIENTS)]
    sleep_until(zero + 4)
    for scene in "ab":
        clients[0].save(scene)
    clients[0].finish(zero + FAULTS_BEGIN)
    with concurrent.futures.ThreadPoolExecutor(CLIENTS + 3) as pool:
        until = zero + FAULTS_END
        jobs = [pool.submit(crew_member, client, until, until + PATIENCE, client is clients[-1]) for client in clients]
        jobs += [pool.submit(inject, faults, up["plant"], zero),
                 pool.submit(watch, urls, up["plant"], zero + DURATION, record)]
        jobs += [pool.submit(harry, etcd, rng, zero, record, restores)] if etcd else []
        for job in jobs:
            job.result()
    record["last_routes"], record["last_scenes"] = listing(up, "routes"), listing(up, "scenes")
    return clients


def listing(up, what):
    answers = [(exchange(each["api"], "GET", f"/{what}") or {}).get(what) for each in up["controllers"]]
    return next((answer for answer in answers if answer is not None), None)


@contextlib.contextmanager
def running(*words):
    launcher = subprocess.Popen([CORVANE, "up", "--json", *map(str, words)], stdout=subprocess.PIPE,
                                stderr=subprocess.DEVNULL, text=True)
    try:
        yield json.loads(launcher.stdout.readline())
    finally:
        launcher.send_signal(signal.SIGINT)
        launcher.communicate()


def next_morning(up, clients, record):
    """The same disks in a new plant, whose show time starts again from the beginning."""
    deadline, routes = time.monotonic() + PATIENCE, None
    while time.monotonic() < deadline and not (routes and all(route["standing"] == "acknowledged" for route in routes)):
        time.sleep(0.5)
        routes = listing(up, "routes")
    record["morning_routes"], record["morning_scenes"] = routes, listing(up, "scenes")
    for client in clients:
        client.urls = [each["api"] for each in up["controllers"]]
        client.call_the_roll()


def check_again(folder, zero):
    """`corvane check` saw nothing of what was done to etcd, so it is told, and writes its report afresh."""
    outages = json.loads((folder / "clients.json").read_text())["store_outages"]
    (folder / "faults.toml").write_text("".join(
        f'[[event]]\nat = "{(begin - zero) // 1000}us"\nfor = "{(end - begin) // 1000}us"\n'
        f'do = "power-off"\nstore = "etcd"\ndisk = "{disk}"\n' for (begin, end), disk in zip(outages, RESTORED)))
    done = corvane("check", folder, "--faults", folder / "faults.toml")
    assert done.returncode in (0, 1), done.stderr


def drive(show, seed, folder, restores=False, installed=False):
    plant = Plant(show, folder / "show")
    record = new_record()
    etcd = Etcd(folder / "etcd") if len(plant.names("controller")) > 1 else None
    words = [plant.file, "--seed", seed, "--disks", folder / "disks"] + (["--store", etcd.url] if etcd else [])
    words += ["--installed", "--latency-ms", 100] * installed
    try:
        with running(*words, "--out", folder, *(word for name in plant.busy for word in ("--listen", name))) as up:
            clients = work_the_night(random.Random(f"live {show} {seed}"), seed, plant, up, etcd, record, restores)
        with running(*words) as up:
            next_morning(up, clients, record)
    finally:
        if etcd:
            etcd.stop()
        (folder / "clients.json").write_text(json.dumps(record))
    return plant
