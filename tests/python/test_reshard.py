"""`paceline reshard` on real processes: what it carries, what it refuses, and what it survives."""

import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
from clusters import Cluster

import paceline

PROGRAM = Path(sys.executable).with_name("paceline")
KEYS = np.arange(3000)
DAY = paceline.Pass("day", 40, batch=1, fingerprint=paceline.fingerprint(KEYS))
SPARE = '[[server]]\nname = "x"\naddress = "{}:7100"\ndata_dir = "{}/x"\nspare = true\n'


def eventually(done):
    deadline = time.monotonic() + 120
    while not done():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def replicas(job):
    return [node for node in paceline.status(job)["nodes"] if node["role"] == "replica"]


def shards(job):
    return len({node["shard"] for node in replicas(job)})


def pid_of(job, name):
    return int((Path(job) / "run" / f"{name}.pid").read_text().split()[0])


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[0] != "Z"
    except OSError:
        return False


@contextmanager
def counting(job, workers=3, **options):
    """Workers add ones until the block ends. The job must then hold just their saved steps."""
    stop = threading.Event()
    saved = [0] * workers

    def count(rank):
        with paceline.connect(job, timeout=120, **options) as worker:
            rows, dense = worker.sparse("rows", dim=4), worker.dense("dense", size=300_001)
            for step in worker.steps():
                read = step.read({rows: KEYS, dense: None})
                assert min(read[rows].min(), read[dense].min()) >= saved[rank]
                ones = {rows: (KEYS, np.ones((len(KEYS), 4))), dense: np.ones(300_001)}
                step.push(ones).wait(timeout=120)
                saved[rank] += 1
                if stop.is_set():
                    return

    def go_on():
        goals = [steps + 2 for steps in saved]
        eventually(lambda: any(run.done() for run in runs) or all(np.less_equal(goals, saved)))
        for run in runs:
            assert not run.done(), run.exception()

    before = paceline.observe(job)
    tables = {table["name"] for table in paceline.list_tables(job)}
    start = before.read({"dense": None}, timeout=120)["dense"][0] if "dense" in tables else 0
    with ThreadPoolExecutor(workers) as pool:
        runs = [pool.submit(count, rank) for rank in range(workers)]
        try:
            go_on()
            yield go_on
            go_on()
        finally:
            stop.set()
        for run in runs:
            run.result()
    for observer in before, paceline.observe(job):
        read = observer.read({"rows": KEYS, "dense": None}, timeout=120)
        assert {*np.unique(read["rows"]), *np.unique(read["dense"])} == {start + sum(saved)}


@pytest.fixture
def patient(up):
    def start(**options):
        cluster = up(patient=True, **options)
        cluster.run("set", "stuck_timeout=600", "idle_timeout=600")
        return cluster

    return start


@pytest.mark.parametrize(("mode", "group"), [("lockstep", "off"), ("3", "together")])
def test_workers_train_through_moves_up_and_down(patient, mode, group):
    job = patient(shards=2, replicas=1, mode=mode).job
    first = [node["pid"] for node in replicas(job)]
    with counting(job, host_group=group) as go_on:
        for count in 9, 1, 3:
            assert paceline.reshard(count, job, timeout=120)["shards"] == count == shards(job)
            go_on()
    assert not any(map(is_running, first))
    servers = {path.name for path in (job / "data").glob("shard*")}
    assert servers == {"shard0-a.3", "shard1-a.3", "shard2-a.3"}


def test_previews_go_on_after_a_move(patient):
    job = patient(shards=2, replicas=1, mode="3", min_workers=4).job
    plain = {"optimizer": paceline.SGD(lr=1), "age_aware": False, "init": paceline.Constant(0)}
    keys, stop, ahead = np.arange(20_000), threading.Event(), []
    gradient = np.ones((len(keys), 64), np.float32)

    def train(_):
        steps = 0
        with paceline.connect(job, timeout=120) as worker:
            tower, rows = worker.dense("tower", 1000, **plain), worker.sparse("rows", 64, **plain)
            while not stop.is_set():
                step = worker.begin(timeout=120)
                seen = step.read({tower: None, rows: keys[:8]}, preview=True)[tower]
                if (seen < step.read({tower: None})[tower]).any():
                    ahead.append(step.clock)
                ticket = step.push({tower: np.ones(1000), rows: (keys, gradient)})
                steps += 1
            ticket.wait(timeout=120)
        return steps

    def await_previews():
        ahead.clear()
        eventually(lambda: len(ahead) > 8)

    with ThreadPoolExecutor(4) as pool:
        steps = pool.map(train, range(4))
        try:
            await_previews()
            paceline.reshard(3, job, timeout=120)
            await_previews()
        finally:
            stop.set()
    assert set(paceline.observe(job).read({"tower": None})["tower"]) == {-sum(steps)}


def train_every_kind(job, moves):
    """Returns all weights, after steps that depend on all of the tables' state."""
    random = np.random.default_rng(0)
    normal = paceline.Normal(0.1)
    with paceline.connect(job, name="w", timeout=120) as worker:
        sparse = [
            worker.sparse("adam", 3, optimizer=paceline.Adam(0.1), init=normal, average=0.8),
            worker.sparse("narrow", 4, optimizer=paceline.Adagrad(0.1), store_bf16=True),
            worker.sparse("brief", 2, optimizer=paceline.SGD(0.1), expire_after=3),
            worker.sparse("rare", 2, optimizer=paceline.SGD(0.1), min_count=3),
        ]
        dense = [
            worker.dense("blocks", 600, shape=(20, 30), optimizer=paceline.Shampoo(0.1, block=8)),
            worker.dense("flat", 7, optimizer=paceline.Adam(0.1), average=0.8),
        ]
        for step, items in worker.steps(DAY):
            keys = random.choice(200, 50, replace=False)
            push = {table: (keys, random.normal(size=(50, table.dim))) for table in sparse}
            push |= {table: random.normal(size=table.size) for table in dense}
            if items[0] in moves:
                paceline.reshard(moves[items[0]], job, timeout=120)
            step.push(push, examples=1, cursor=b"%d" % items[0]).wait(timeout=120)
    with paceline.connect(job, name="w", timeout=120) as worker:
        assert worker.cursor == b"39"
        assert not list(worker.steps(DAY))
    query = {table.name: np.arange(200) for table in sparse} | {table.name: None for table in dense}
    with paceline.observe(job).snapshot() as snapshot:
        reads = snapshot.read(query), snapshot.read(query, averaged=True)
        return [read[name].tobytes() for read in reads for name in query]


def test_lockstep_gives_the_bits_of_a_job_that_never_moved():
    options = {"replicas": 1, "mode": "lockstep", "silent_timeout": 600, "idle_timeout": 600}
    with paceline.local_cluster(2, **options) as job:
        still = train_every_kind(job, {})
    with paceline.local_cluster(2, **options) as job:
        assert train_every_kind(job, {7: 5, 23: 3}) == still
        pids = [node["pid"] for node in replicas(job)]
    assert not any(map(is_running, pids))


def test_snapshots_followers_and_old_credentials_carry_on(patient, tmp_path):
    cluster = patient(shards=2, replicas=1)
    job = cluster.job
    cluster.run("credentials", tmp_path / "workers")
    old = [node["pid"] for node in replicas(job)]
    with cluster.connect("w") as worker:
        table = worker.sparse("t", dim=1)
        ones = {table: (KEYS, np.ones(len(KEYS)))}
        worker.begin().push(ones).wait(timeout=60)
        paceline.checkpoint(tmp_path / "saved", job)
        paceline.export(tmp_path / "first.safetensors", job)
        with paceline.follow(job) as follower, paceline.observe(job).snapshot() as snapshot:
            served = follower.latest()
            eventually(lambda: move_within(job, 3, seconds=3))
            worker.begin().push(ones).wait(timeout=60)
            assert all(map(is_running, old))
            assert (snapshot.read({"t": KEYS}, timeout=60)["t"] == 1).all()
            assert sorted(snapshot.keys("t", timeout=60)) == list(KEYS)
            holder = f"process {os.getpid()} on "
            with pytest.raises(paceline.Error, match=f"--drop-snapshots.*{holder}"):
                paceline.reshard(4, job)
            assert any(holder in warning for warning in cluster.status()["warnings"])
            follower.wait(timeout=60)
            assert (follower.latest().read({"t": KEYS})["t"] == 2).all()
            assert (served.read({"t": KEYS})["t"] == 1).all()
        assert not paceline.reshard(3, job)["old_servers_needed"]
        assert not any(map(is_running, old))
    with paceline.connect(tmp_path / "workers", timeout=60) as worker:
        worker.erase(worker.table("t"), KEYS[:10])
        worker.begin().push({"t": (KEYS, np.ones(len(KEYS)))}).wait(timeout=60)
    assert cluster.observe("t", KEYS).ravel().tolist() == [1] * 10 + [3] * (len(KEYS) - 10)
    paceline.export(tmp_path / "next.safetensors", job, since=tmp_path / "first.safetensors")
    paceline.restore(tmp_path / "saved", job, replace=True, undo_ended=True)
    assert (cluster.observe("t", KEYS) == 1).all()


HOLDER = """
import time, paceline
snapshot = paceline.observe().snapshot()
print(flush=True)
time.sleep(300)
"""


def test_a_killed_holders_snapshot_lapses_while_the_job_idles_and_a_live_ones_lasts(patient):
    cluster = patient(shards=1, replicas=1)
    with cluster.connect("w") as worker:
        worker.assign({worker.dense("t", 1): [1]})
    with cluster.python("-c", HOLDER) as holder:
        holder.stdout.readline()
        holder.kill()
    with paceline.observe(cluster.job).snapshot() as kept:
        eventually(lambda: move_within(cluster.job, 2, seconds=3))
        assert f"process {holder.pid} on " in str(cluster.status()["warnings"])
        deadline = time.monotonic() + 150  # With only the other's renewals, it would take 240 s.
        while f"process {holder.pid} on " in str(cluster.status()["warnings"]):
            assert time.monotonic() < deadline
            time.sleep(2)
        assert kept.read({"t": None}, timeout=60)["t"] == 1


def move_within(job, count, seconds):
    try:
        return paceline.reshard(count, job, timeout=seconds)["old_servers_needed"]
    except paceline.Unavailable:
        return False


@pytest.mark.parametrize("victim", ["command", "coordinator", "old", "new", "power"])
def test_a_kill_in_the_move_loses_nothing_and_the_command_finishes_it(patient, victim):
    cluster = patient(shards=2)
    job = cluster.job
    with cluster.connect("loader") as worker:  # So that the first copy takes a while.
        worker.sparse("ballast", dim=64, values=(np.arange(100_000), np.ones((100_000, 64))))
    cluster.run("reshard", 3, "--prepare")
    nodes = paceline.status(job)["nodes"]
    leaders = {node["role"]: node["pid"] for node in nodes if node["leader"]}
    new = [pid_of(job, f"shard{shard}-{slot}.1") for shard in range(3) for slot in "abc"]
    with counting(job) as go_on:
        command = subprocess.Popen([PROGRAM, "reshard", "3", "--job", job, "--timeout", "120"])
        log = job / "logs" / "shard0-a.1.log"
        eventually(lambda: "copied" in log.read_text())
        pids = {
            "command": [],
            "coordinator": [leaders["coordinator"]],
            "old": [leaders["replica"]],
            "new": new[:1],
            "power": [*new, *(node["pid"] for node in nodes)],
        }[victim]
        command.kill()
        command.wait()
        for pid in filter(is_running, pids):
            os.kill(pid, signal.SIGKILL)
        eventually(lambda: not any(map(is_running, pids)))
        cluster.run("up")
        go_on()
        assert paceline.reshard(3, job, timeout=120)["shards"] == 3
    assert len(list((job / "data").glob("shard*"))) == 9


@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_a_moved_job_comes_up_again_also_as_a_copy(patient, durability, tmp_path):
    cluster = patient(shards=1, spares=1, durability=durability)
    with counting(cluster.job, workers=1):
        cluster.run("reshard", 2, "--timeout", 120)
        cluster.run("move", "shard1-b.1", "--timeout", 120)
    before = cluster.observe("rows", KEYS)
    cluster.run("down")
    subprocess.run(["cp", "-a", cluster.job, tmp_path / "copy"], check=True)
    for each in cluster, Cluster(tmp_path / "copy"):
        try:
            each.run("up", "--shards", 2)
            assert (each.observe("rows", KEYS) == before).all()
        finally:
            each.run("down")


def test_the_present_number_abandons_a_move(patient):
    cluster = patient(shards=2, replicas=1)
    job = cluster.job
    with counting(job, workers=1):
        paceline.reshard(4, job, prepare=True)
        prepared = pid_of(job, "shard3-a.1")
        with pytest.raises(paceline.Error, match="`paceline reshard 2` abandons it"):
            paceline.reshard(3, job)
        assert paceline.reshard(2, job)["abandoned"]
        assert not is_running(prepared)
        assert not list((job / "data").glob("*.1"))
        assert paceline.reshard(3, job, timeout=120)["shards"] == 3


def test_a_second_command_is_refused_while_the_first_is_at_work(patient):
    job = patient(shards=1, replicas=1).job
    paceline.reshard(2, job, prepare=True)
    os.kill(late := pid_of(job, "shard1-a.1"), signal.SIGSTOP)
    lock = f":{(job / '.reshard-lock').stat().st_ino} "
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(paceline.reshard, 2, job, timeout=120)
        try:
            eventually(lambda: lock in Path("/proc/locks").read_text() or first.done())
            with pytest.raises(paceline.Error, match="another `paceline reshard` is at work"):
                paceline.reshard(1, job)
        finally:
            os.kill(late, signal.SIGCONT)
        assert first.result()["shards"] == 2


def test_shards_that_would_be_too_full_are_refused_before_any_copy(patient):
    cluster = patient(shards=4, replicas=1)
    cluster.run("down")
    file = cluster.job / "job.toml"
    file.write_text(file.read_text().replace("memory_mb = 0", "memory_mb = 200"))
    cluster.run("up")
    with cluster.connect("w") as worker:
        worker.sparse("t", dim=64, max_rows=800_000)
    with pytest.raises(paceline.Error, match=r"keeps its 4 shards.*no room for 800000 rows"):
        paceline.reshard(1, cluster.job, timeout=120)
    assert "copied" not in (cluster.job / "logs" / "shard0-a.1.log").read_text()
    assert shards(cluster.job) == 4


def test_the_present_number_cannot_be_prepared(patient):
    job = patient(shards=1, replicas=1).job
    paceline.reshard(2, job, prepare=True)
    with pytest.raises(paceline.Error, match="nothing to prepare"):
        paceline.reshard(1, job, prepare=True)
    assert is_running(pid_of(job, "shard1-a.1"))


def test_down_judges_the_new_servers_after_a_move_without_its_command(patient):
    cluster = patient(shards=1, replicas=1, durability="memory")
    cluster.run("reshard", 2, "--prepare")
    prepared = (cluster.job / "job.toml").read_text()
    with counting(cluster.job, workers=1), paceline.observe(cluster.job).snapshot():
        cluster.run("reshard", 2, "--timeout", 10)  # The snapshot keeps the old server.
    (cluster.job / "job.toml").write_text(prepared)
    assert "Its data is kept" in cluster.run("down")


def test_what_was_set_aside_outlasts_its_server(patient):
    job = patient(shards=1, replicas=1).job
    (aside := job / "data/shard0-a/set-aside-7").mkdir()
    paceline.reshard(2, job, timeout=120)
    assert list(aside.parent.iterdir()) == [aside]


class Hosts:
    """A job of one shard on one host, with a second host at hand."""

    def __init__(self, folder):
        net = f"127.{os.getpid() % 250 + 1}.{os.getpid() // 250 % 250}"
        self.folder, self.names, self.running = folder, [f"{net}.1", f"{net}.2"], []
        self.own = Cluster(folder / "own")
        options = ["--shards", 1, "--replicas", 1, "--data-dir", folder / "data"]
        patience = [f"--set={name}_timeout=600" for name in ("silent", "stuck", "idle")]
        self.own.run("init", "--hosts", self.list(0), *options, *patience)
        self.own.run("credentials", folder / "workers")

    def list(self, *indices):
        (self.folder / "list").write_text("".join(f"{self.names[i]}\n" for i in indices))
        return self.folder / "list"

    def edit(self, old, new):
        file = self.own.job / "job.toml"
        assert old in file.read_text()
        file.write_text(file.read_text().replace(old, new))

    def hand_out(self):
        self.own.run("credentials", self.folder / "host", "--host")

    def start(self, index):
        command = [PROGRAM, "host", "--job", self.folder / "host", "--name", self.names[index]]
        self.running.append(subprocess.Popen(command))

    def found(self):
        self.hand_out()
        self.start(0)
        self.own.run("found", "--timeout", 120)

    def stop(self, count=None):
        for host in self.running[:count]:
            host.terminate()
            host.wait()


@pytest.fixture
def hosts(tmp_path):
    hosts = Hosts(tmp_path)
    yield hosts
    hosts.stop()


def test_a_job_on_hosts_moves_to_others(hosts):
    job = hosts.own.job
    hosts.found()
    with counting(hosts.folder / "workers") as go_on:
        with pytest.raises(paceline.Error, match="--prepare --hosts FILE"):
            paceline.reshard(2, job)
        paceline.reshard(2, job, prepare=True, hosts=hosts.list(0, 1))
        with pytest.raises(paceline.Unavailable, match=r"nothing has moved.*new job file"):
            paceline.reshard(2, job, timeout=2)
        hosts.hand_out()
        hosts.start(1)
        assert paceline.reshard(2, job, timeout=120)["shards"] == 2
        hosts.hand_out()
        go_on()
        hosts.stop(1)
        hosts.start(0)
    assert {node["address"].split(":")[0] for node in replicas(job)} == set(hosts.names)


def test_a_copy_of_the_folder_does_not_take_the_move_for_its_own_plan(hosts):
    job, copies = hosts.own.job, {hosts.folder / "three": 3, hosts.folder / "elsewhere": 2}
    hosts.found()
    for copy, count in copies.items():
        shutil.copytree(job, copy)
        paceline.reshard(count, copy, prepare=True, hosts=hosts.list(1))
    paceline.reshard(2, job, prepare=True, hosts=hosts.list(0))
    hosts.hand_out()
    paceline.reshard(2, job, timeout=120)
    for copy, cause in zip(copies, ("from before the job's last", "holds shard 0"), strict=True):
        before = (copy / "job.toml").read_text()
        with pytest.raises(paceline.Error, match=cause):
            paceline.reshard(2, copy)
        assert (copy / "job.toml").read_text() == before


def test_no_folder_that_is_to_be_deleted_holds_another(hosts):
    job, old = hosts.own.job, hosts.folder / "data/shard0-a"
    hosts.edit(f'"{old}"', f'"{old}/"')
    hosts.found()
    paceline.reshard(2, job, prepare=True, hosts=hosts.list(0))
    hosts.edit(f'"{old}.1"', f'"{old}/shard0-a.1"')
    with pytest.raises(paceline.Error, match=r"shard0-a\.1 is in .* would be deleted with it"):
        paceline.reshard(2, job)


def test_a_host_that_a_reshard_will_use_is_not_called_drained(hosts, capfd):
    hosts.edit("[[server]]", SPARE.format(hosts.names[1], hosts.folder) + "[[server]]")
    hosts.own.run("certs")
    hosts.hand_out()
    hosts.start(1)
    hosts.found()
    paceline.reshard(2, hosts.own.job, prepare=True, hosts=hosts.list(1))
    with pytest.raises(subprocess.CalledProcessError):
        hosts.own.run("drain", hosts.names[1])
    assert f"a reshard will put shard0-a.1 on {hosts.names[1]}" in capfd.readouterr().err
