"""The operator, who gives commands at random."""

import json
import random
import subprocess
import time
from pathlib import Path
from time import monotonic as now

import options
from calls import FILE_PASS, HUSH, JOB, OPTIONS, chance, log, stop
from judge_options import OLD
from readers import look, through_outages
from record import FILES, WORKERS

import paceline

PROGRAM = Path(paceline.__file__).parent / "bin" / "paceline"
WEIGHTS = {
    "set_mode": 24,
    "set_rate": 5,
    "status": 5,
    "evict": 3,
    "checkpoint": 7,
    "export": 6,
    "roll_back": 3,
    "set_expiry": 5,
    "drop": 6,
    "erase": 12,
    "erase_busy": 8,
    "replace_optimizer": 12,
    "hush": 6,
    "promote": 8,
    "exclude": 6,
}


def command(*words, kill_after=0, refusal=None):
    """Gives its report, or None if it has failed. It may take effect all the same.

    It gives the `refusal` if it has met that, and so has changed nothing.
    """
    began, timeout = now(), [] if words == ("status",) else ["--timeout", "8"]
    line = [PROGRAM, *words, *timeout, "--job", "job", "--json"]
    process = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    if kill_after:
        time.sleep(kill_after)
        process.kill()
    printed, errors = process.communicate()
    report = json.loads(printed) if process.returncode == 0 else None
    if report and words == ("status",):
        report = {key: report[key] for key in ("version", "examples", "can_commit", "promoted")}
    log("cli", args=words, t0=began, out=report, err=errors[-200:])
    return refusal if refusal and refusal in errors else report


class Operator:
    has_excluded = False

    def __init__(self):
        self.checkpoints, self.exports, self.erased = [], [], set()
        self.exported, self.narrowed = [], set()
        self.folder = Path("ops")
        self.folder.mkdir(exist_ok=True)

    def run(self):
        weights = {name: it for name, it in WEIGHTS.items() if name not in OPTIONS.without}
        while not stop.wait(random.uniform(0.3, 1.5) * OPTIONS.calm):
            getattr(self, *random.choices(list(weights), list(weights.values())))()

    def set_mode(self):
        command("mode", random.choice(OPTIONS.modes))

    def set_rate(self):
        command("lr", str(random.randint(1, 999)), "--table", "rated")

    def status(self):
        return command("status")

    def evict(self):
        command("evict", f"w{random.randrange(WORKERS)}")

    def set_expiry(self):
        clocks = random.choice(["none", "1000000", "2000000"])
        command("table", "set", random.choice(["hot", "emb", "bits"]), f"expire_after={clocks}")

    def drop(self):
        command("table", "drop", "scratch")

    def replace_optimizer(self):
        table = random.choice(["emb", "tower", "rough", "fenced", "fenced_tower"])
        rules = options.NOISY_OPTIMIZERS if "fenced" in table else options.EXACT_OPTIMIZERS
        command("table", "set", table, *random.choice(rules), "age_aware=False", "--reset-state")

    def erase(self):
        with through_outages():
            with paceline.observe(JOB).snapshot(timeout=4) as snapshot:
                held, version = set(snapshot.keys("gone", timeout=4).tolist()), snapshot.version
            left = sorted(key for key in held - self.erased if key < OLD)
            if keys := random.sample(left, min(len(left), 40)):
                self.erased.update(keys)
                began, report = now(), command("table", "erase", "gone", *map(str, keys))
                log("erase", keys=keys, t0=began, done=bool(report), v=version)

    def erase_busy(self):
        """These ids are pushed to all the while, so only the copies' bits are judged."""
        if (status := self.status()) and status["can_commit"]:
            began, keys = now(), map(str, random.sample(range(300), 60))
            report = command("table", "erase", "churn", *keys)
            log("erase", keys=[], t0=began, done=bool(report), v=status["version"])

    def snapshot(self):
        began = now()
        with through_outages(), paceline.observe(JOB).snapshot(timeout=8) as snapshot:
            look("snapshot", snapshot, began, now(), is_full=True, timeout=8)

    def checkpoint(self):
        began, series = now(), self.folder / "series"
        if not command("checkpoint", str(series), "--keep", "4"):
            return
        taken, path, file = now(), max(series.glob("checkpoint-*[0-9]")), self.folder / str(began)
        subprocess.run([PROGRAM, "export", file, "--from", path], check=True, capture_output=True)
        with paceline.load_export(file) as model:
            look("checkpoint", model, began, taken, is_full=True, name=str(path))
        file.unlink()
        self.checkpoints.append(path)

    def export(self):
        began, chain = now(), self.exports if len(self.exports) < 6 else []
        file = f"{self.folder}/{began}.safetensors"
        if command("export", file, *(["--since", chain[-1]] if chain else [])):
            taken, self.exports = now(), [*chain, file]
            with paceline.load_export(*self.exports) as model:
                look("export", model, began, taken, is_full=True, name=file)
            self.exported.append(file)

    def promote(self):
        if self.exported:
            command("promote", random.choice(self.exported))

    def exclude(self):
        self.has_excluded = True
        name = f"e{FILE_PASS.read_text()}"
        command("exclude", name, f"files/{random.randrange(1, FILES)}.txt")
        self.narrowed.add(name)

    def roll_back(self):
        kept = [str(path) for path in self.checkpoints[-2:] if path.exists()]
        if not (OPTIONS.rollbacks and kept):
            return
        log("rollback0", name=(path := random.choice(kept)))
        words = "restore", path, "--replace", "--undo-ended"
        # The judge then finds no era for it.
        excluded = "the checkpoint has trained on" if self.has_excluded else None
        while not command(*words, kill_after=random.choice([0, 0, 0, 0.1, 1]), refusal=excluded):
            time.sleep(0.5)
        while not ((status := self.status()) and status["can_commit"]):
            time.sleep(0.2)
        log("rollback1", name=path, version=status["version"])
        self.snapshot()
        for name in sorted(self.narrowed)[-3:]:
            command("exclude", name)

    def hush(self):
        HUSH.touch()
        time.sleep(1.5)
        for take in (self.snapshot, self.checkpoint, self.export):
            take()
            time.sleep(0.5)
        if chance(0.5):
            self.roll_back()
            time.sleep(1)
        HUSH.unlink()
