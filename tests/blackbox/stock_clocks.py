"""Other people's PTP daemons, run so that they cannot touch the machine's clock."""

import os
import re
import subprocess
from pathlib import Path

# Set LINUXPTP to the folder of another version's ptp4l and pmc, to try that one.
LINUXPTP = Path(os.environ.get("LINUXPTP", "/usr/sbin"))

# Each is also told to adjust nothing, and its namespace has no say over the clock either.
POWERLESS = ("setpriv", "--bounding-set=-sys_time", "--inh-caps=-sys_time")

# The defaults of each profile. Intervals are log2 seconds.
PROFILES = {
    "st2059-2": {"domainNumber": 127, "logAnnounceInterval": -2, "logSyncInterval": -3, "logMinDelayReqInterval": -3},
    "aes67": {"domainNumber": 0, "logAnnounceInterval": 1, "logSyncInterval": -3, "logMinDelayReqInterval": 0},
}


def start_ptp4l(machine, profile, ports=("red",), **settings):
    """With several ports it is a boundary clock."""
    name = f"{machine.name}.{ports[0]}"
    settings = {**PROFILES[profile], "summary_interval": -7, "freq_est_interval": 0, "tx_timestamp_timeout": 100, **settings}
    if not machine.hall.pace.strict:  # A stall must not pass for a faulty card.
        settings |= {"tx_timestamp_timeout": 10_000, "fault_reset_interval": "ASAP"}
    settings |= {"free_running": 1, "time_stamping": "software", "uds_address": name}
    if not subprocess.check_output([LINUXPTP / "ptp4l", "-v"], text=True).startswith("3."):
        settings["uds_ro_address"] = f"{name}.ro"
    file = machine.hall.folder / f"{name}.cfg"
    file.write_text("[global]\n" + "".join(f"{key} {value}\n" for key, value in settings.items()))
    # Its sockets are named from inside the folder, because a socket's path must be short.
    inside = ("env", "-C", machine.hall.folder, *POWERLESS)
    ptp4l = machine.start(*inside, LINUXPTP / "ptp4l", "-f", file, *(f"-i{port}" for port in ports), "-m", "-q")
    pmc = (*inside, LINUXPTP / "pmc", "-f", file, "-u", "-b", 0, "-i", f"{name}.pmc")
    ptp4l.ask = lambda dataset: machine.run(*pmc, f"GET {dataset}").stdout
    return ptp4l


def start_ptpd(machine, profile, leads=False):
    timers = PROFILES[profile]
    leader = ("--masteronly", "--ptpengine:priority1=1", f"--ptpengine:log_sync_interval={timers['logSyncInterval']}")
    leader += (f"--ptpengine:log_delayreq_interval={timers['logMinDelayReqInterval']}",)
    return machine.start(
        *(*POWERLESS, "stdbuf", "-oL", "/usr/sbin/ptpd", "--noadjust", "--clock:no_reset=y"),
        *(leader if leads else ("--slaveonly",)),
        *("--verbose", "--ignore-lock", "--interface", "red", "--domain", timers["domainNumber"]),
        f"--ptpengine:log_announce_interval={timers['logAnnounceInterval']}",
    )


def ptp4l_choice(ptp4l):
    """The grandmaster that it has chosen, in sixteen digits."""
    chosen = re.findall(r"grandmasterIdentity +(\S+)", ptp4l.ask("PARENT_DATA_SET"))
    return chosen[-1].replace(".", "") if chosen else None


def ptp4l_offsets(ptp4l):
    """Of the machine's clock from its grandmaster, in seconds."""
    return [int(ns) / 1e9 for ns in re.findall(r"master offset +(-?\d+)", ptp4l.log.read_text())]


def ptpd_choice(ptpd):
    # It names its parent, and then the grandmaster if that is another clock.
    chosen = re.findall(r", slv, [^,]*([0-9a-f]{16})[^,]*,", ptpd.log.read_text())
    return chosen[-1] if chosen else None


def ptpd_offsets(ptpd):
    """Only those since it measured the path's delay."""
    rows = re.findall(r", slv, [^,]+, +(-?[\d.]+), +(-?[\d.]+),", ptpd.log.read_text())
    return [float(offset) for delay, offset in rows if float(delay) != 0]


def await_that(holds, *programs, seconds=30):
    """With no `seconds`, it must hold at once. A content test waits in any case."""
    programs[0].pace.wait_for(holds, seconds, lambda: "\n".join(program.log.read_text()[-2000:] for program in programs))
