"""Three etcd members of the audit's own, so that it may kill, pause and restore them."""
import shutil
import signal
import socket
import subprocess


def free_urls(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    urls = [f"http://127.0.0.1:{each.getsockname()[1]}" for each in sockets]
    for each in sockets:
        each.close()
    return urls


class Etcd:
    def __init__(self, folder):
        urls = free_urls(6)
        self.folder, self.clients, self.peers, self.members = folder, urls[:3], urls[3:], {}
        self.url = "etcd://" + ",".join(url.removeprefix("http://") for url in self.clients)
        for m in range(3):
            self.start(m)

    def start(self, m):
        cluster = ",".join(f"m{i}={url}" for i, url in enumerate(self.peers))
        self.members[m] = subprocess.Popen(
            ["etcd", f"--name=m{m}", f"--data-dir={self.folder}/now/m{m}", "--pre-vote", f"--initial-cluster={cluster}",
             f"--listen-client-urls={self.clients[m]}", f"--advertise-client-urls={self.clients[m]}",
             f"--listen-peer-urls={self.peers[m]}", f"--initial-advertise-peer-urls={self.peers[m]}"],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def kill(self, m):
        self.members[m].kill()
        self.members[m].wait()

    def pause(self, m):
        self.members[m].send_signal(signal.SIGSTOP)

    def resume(self, m):
        self.members[m].send_signal(signal.SIGCONT)

    def stop(self):
        for m in self.members:
            self.kill(m)

    def restart_all(self, disk):
        """Kills every member, and starts them on disks that are `kept` (and backed up), `older` or `empty`."""
        self.stop()
        now, backup = self.folder / "now", self.folder / "backup"
        if disk == "kept":
            subprocess.run(["cp", "-a", "--sparse=always", now, backup], check=True)
        else:
            shutil.rmtree(now)
        if disk == "older":
            backup.rename(now)
        for m in range(3):
            self.start(m)
