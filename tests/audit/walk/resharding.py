"""An operator who reshards again and again, as docs/resharding.md says, whatever else fails.

Its commands are killed at any point, and it abandons some moves, as it must if a host is lost.
"""

import contextlib
import random
import shutil
import subprocess
import threading
import time
from pathlib import Path

from rig import CLI, sh

PATIENCE = 180  # Seconds for one move, under all the faults.


class Resharder(threading.Thread):
    def __init__(self, hosts, counts, note):
        super().__init__(daemon=True)
        self.hosts, self.counts, self.note = hosts, counts, note
        self.ends = threading.Event()
        self.shards = self.count_shards()

    def run(self):
        while not self.ends.wait(random.uniform(1, 10)):
            began, wanted = time.monotonic(), random.choice(list({*self.counts} - {self.shards}))
            self.note("reshard0", before=self.shards, wanted=wanted)
            try:
                wanted = self.move(wanted)
            except Exception as error:
                self.note("no_reshard", msg=repr(error), status=self.hosts.status())
                return
            self.shards = self.count_shards()
            self.note("reshard1", t0=began, wanted=wanted, shards=self.shards)

    def count_shards(self):
        while not (status := self.hosts.status()).get("can_commit"):
            time.sleep(0.2)
        return len({node["shard"] for node in status["nodes"]} - {None})

    def move(self, wanted):
        """Gives the number of shards that the last command has reported."""
        self.deadline = time.monotonic() + PATIENCE
        self.delete_old_folders()
        listed = self.hosts.best_spread()
        self.hosts.list_hosts("next.txt", listed)
        self.insist(wanted, "--prepare", "--hosts", "next.txt")
        self.hand_out_folders()
        if random.random() < 0.6:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.command(wanted, kill_after=random.uniform(0.05, 3))
        is_finished = random.random() < 0.8 and self.insist(
            wanted, unless=lambda _: {*listed} - {*self.hosts.servers}
        )
        reached = wanted if is_finished else self.abandon(wanted)
        self.hand_out_folders()
        return reached

    def abandon(self, wanted):
        """It is too late for that if the job has moved meanwhile."""
        if self.insist(self.shards, unless=lambda error: "servers of their own" in error):
            return self.shards
        self.insist(wanted)
        return wanted

    def command(self, *words, kill_after):
        line = [CLI, "reshard", *map(str, words), "--drop-snapshots", "--timeout", "8"]
        line = ["nsenter", "--net=/run/netns/op", *line, "--job", "job"]
        return subprocess.run(line, capture_output=True, text=True, timeout=kill_after)

    def insist(self, *words, unless=lambda _: False):
        """Repeats a command until it succeeds. False if it has given up instead."""
        while (done := self.command(*words, kill_after=PATIENCE)).returncode:
            self.note("reshard_failed", args=words, err=done.stderr[-300:])
            if unless(done.stderr):
                return False
            if time.monotonic() > self.deadline:
                raise TimeoutError(done.stderr[-300:])
            time.sleep(0.5)
        return True

    def hand_out_folders(self):
        """A reshard onto the same hosts changes only the job file."""
        sh(f"{CLI} credentials host --host --job job")
        for host in list(self.hosts.servers):
            text = Path("host/job.toml").read_text()
            Path("job.tmp").write_text(text.replace("/run/rig/data", f"/run/rig/disk-{host}"))
            Path("job.tmp").rename(f"host-{host}/job.toml")

    def delete_old_folders(self):
        """Of servers that the job file no longer has, and that have stopped."""
        known = {*Path("job/job.toml").read_text().split('"'), *sh("ps -ewwo args").split()}
        for host in list(self.hosts.servers):
            with contextlib.suppress(OSError):
                for folder in Path(f"disk-{host}").iterdir():
                    if folder.name.startswith(("shard", "spare")) and folder.name not in known:
                        shutil.rmtree(folder)
