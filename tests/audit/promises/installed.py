"""The same clients and faults against `corvane up --installed`: the racks' own code on our switches, with keys, on the wall clock."""
import shutil

from .day import DayCrew, DayShows
from .native import LATENCY_MS
from .night import Night


class InstalledNight(Night):
    world, latencies = "--installed", [LATENCY_MS, LATENCY_MS, LATENCY_MS + 3]

    def change_keys(self):
        """Each installed controller has its own copy of the key file."""
        super().change_keys()
        for name in self.shows.controllers:
            shutil.copy(self.key, self.folder / "new.key").replace(self.folder / f"disks/{name}.key")

    def file_for(self, node, file):
        """An installed device refuses to start on a file that has lost the name on its box."""
        return file if f'"{node}"' in file.read_text() else self.shows.file(0)


class InstalledDay(InstalledNight):
    clients = DayCrew

    def write_shows(self):
        return DayShows(self.folder / "show", self.rng("shows"), self.controllers(), LATENCY_MS, [LATENCY_MS - 3, LATENCY_MS + 12])
