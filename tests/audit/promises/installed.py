"""The same clients and faults against `corvane up --installed`: the racks' own code on our switches, with keys, on the wall clock."""
from .day import DayCrew, DayShows
from .native import LATENCY_MS
from .night import Night


class InstalledNight(Night):
    world, latencies = "--installed", [LATENCY_MS, LATENCY_MS, LATENCY_MS + 3]

    def file_for(self, node, file):
        """An installed device refuses to start on a file that has lost the name on its box."""
        return file if f'"{node}"' in file.read_text() else self.shows.file(0)


class InstalledDay(InstalledNight):
    clients = DayCrew

    def write_shows(self):
        return DayShows(self.folder / "show", self.rng("shows"), self.controllers(), LATENCY_MS, [LATENCY_MS - 3, LATENCY_MS + 12])
