"""TensorFlow's asynchronous parameter server, with the hash tables of Recommenders Addons.

TensorFlow holds the model, carries every read and push, updates the rows and sums the tower's
gradients. The workers' compute and the tower's step are those of `rpc`, so that it has the same
options. It needs NumPy 1, so give it an environment of its own:

    pip install '.[torch]' tensorflow==2.16.2 tf-keras==2.16.0 tensorflow-recommenders-addons==0.8.1
"""

import os
import threading

os.environ["NO_GCE_CHECK"] = "true"  # Or TensorFlow may ask a cloud's metadata service.

import tensorflow.compat.v1 as tf
import torch
from hosts import Site
from logs import Layout
from on_async_peers import (
    Calls,
    Push,
    Tower,
    claims_from_store,
    run_with_servers,
    sent_as,
    train,
    with_servers,
)
from race import ROW_RANGE, Race
from referee import referee
from tensorflow_recommenders_addons.dynamic_embedding import CuckooHashTable
from torch import Tensor

_PORTS_APART = 1000  # From the store's.
_NEVER_STALE = 1 << 30


class Shard:
    """A server's part of the graph. Each process that uses it builds it. They share it by name."""

    def __init__(self, race: Race, number: int, of: int) -> None:
        self.race, self.device = race, f"/job:ps/task:{number}"
        self.sent = tf.float32 if sent_as(race) == torch.float32 else tf.bfloat16
        self.size = len(range(number, Layout(race.model).rows, of))
        kinds, where = (tf.int64, tf.float32), {"init_size": self.size, "device": self.device}
        with tf.device(self.device):
            self.rows, self.squares = (
                CuckooHashTable(*kinds, [0.0] * race.width, f"{it}{number}", **where)
                for it in ("rows", "squares")
            )
            self.sum = tf.ConditionalAccumulator(tf.float32, shared_name=f"sum{number}")
            self.weights, self.ahead, self.rate = (
                tf.Variable(tf.zeros(0, kind), name=f"{it}{number}", shape=tf.TensorShape(None))
                for it, kind in (("tower", tf.float32), ("ahead", self.sent), ("rate", tf.float32))
            )

    def push(self, ids: tf.Tensor, gradients: tf.Tensor) -> tf.Operation:
        """Adagrad runs on the server, and adds as `bp_v2` does, so that no update is lost."""
        parts = [tf.size(ids) * self.race.width, -1]
        of_rows, of_tower = tf.split(tf.cast(gradients, tf.float32), parts)
        of_rows, known = tf.reshape(of_rows, [-1, self.race.width]), tf.ones_like(ids, tf.bool)
        squares, before = tf.square(of_rows), self.squares.lookup(ids)
        step = tf.where(tf.size(of_tower) > 0, _NEVER_STALE, -1)  # The sum drops an empty push.
        with tf.control_dependencies([before]):
            return tf.group(
                self.squares.accum(ids, squares, known),
                self.rows.accum(ids, -self.rate * of_rows * tf.rsqrt(before + squares), known),
                self.sum.apply_grad(of_tower, tf.cast(step, tf.int64)),
            )

    def read(self, ids: tf.Tensor, tower: tf.Variable) -> tf.Tensor:
        rows = tf.reshape(tf.cast(self.rows.lookup(ids), tower.dtype), [-1])
        return tf.concat([rows, tower.read_value()], 0)


def serve(session: tf.Session, site: Site, shard: Shard, tower: Tower) -> None:
    race, shape = shard.race, [shard.size, shard.race.width]
    with tf.device(shard.device):
        ids = tf.range(shard.size, dtype=tf.int64)  # As in `rpc`, all rows exist from the start.
        session.run(shard.rows.insert(ids, tf.random_uniform(shape, -ROW_RANGE, ROW_RANGE)))
        session.run(shard.squares.insert(ids, tf.fill(shape, race.accumulator / race.batch**2)))
        variables = shard.weights, shard.ahead, shard.rate
        fed = [tf.placeholder(tf.float32) for _ in variables]
        stores = [it.assign(tf.cast(new, it.dtype)) for it, new in zip(variables, fed, strict=True)]
        publish = session.make_callable(tf.group(stores), fed)
        mean = session.make_callable(shard.sum.take_grad(race.sums))
    pushes = 0
    while True:
        rate = race.row_rate * race.rate_factor((pushes + race.sums / 2) * race.batch)
        publish(tower.weights.numpy(), tower.ahead.float().numpy(), rate)
        if not pushes:
            site.store().set(shard.device, "serves")
        pushes = tower.push(torch.from_numpy(mean()) * race.sums, race.sums)


def over_grpc(session: tf.Session, race: Race, shards: list[Shard]) -> Calls:
    """One run of the graph a step. Each tensor that travels costs a call, so they are joined."""
    fed, fetched = [], {False: [], True: []}
    for shard in shards:
        fed += [ids := tf.placeholder(tf.int32, [None]), sent := tf.placeholder(shard.sent, [None])]
        with tf.device(shard.device):
            ids = tf.cast(ids, tf.int64)
            wanted, pushed = tf.split(ids[1:], [ids[0], -1])
            with tf.control_dependencies([shard.push(pushed, sent)]):
                fetched[False].append(shard.read(wanted, shard.weights))
                fetched[True].append(shard.read(wanted, shard.ahead))
    runs = {trains: session.make_callable(its, fed) for trains, its in fetched.items()}
    nothing = torch.zeros(0, dtype=sent_as(race))

    def calls(ids: list[Tensor], pushes: list[Push | None], trains: bool) -> list:
        values, answers = [], []
        for wanted, push in zip(ids, pushes, strict=True):
            of_tower, pushed, of_rows = push or (nothing, wanted[:0], nothing)
            values.append(torch.cat([wanted.new_tensor([len(wanted)]), wanted, pushed]).numpy())
            raw = torch.cat([of_rows.flatten(), of_tower]).view(torch.uint8).numpy()
            values.append(raw.view(shards[0].sent.as_numpy_dtype))  # NumPy has no bfloat16.
        for wanted, answer in zip(ids, runs[trains](*values), strict=True):
            both = torch.from_numpy(answer.view("u1")).view(
                sent_as(race) if trains else torch.float
            )
            rows, tower = both.tensor_split([len(wanted) * race.width])
            answers.append((tower, rows.view(-1, race.width)))
        return answers

    return calls


def join(rank: int, site: Site, race: Race, servers: int) -> None:
    """The servers have the first ranks, then comes the referee."""
    tf.disable_eager_execution()
    hosts = [site.host_of(site.servers, it, servers) for it in range(servers)] + [site.referee]
    hosts += [site.host_of(site.trainers, it, race.workers) for it in range(race.workers)]
    addresses = [f"{host}:{site.port + _PORTS_APART + it}" for it, host in enumerate(hosts)]
    cluster = {"ps": addresses[:servers], "worker": addresses[servers:]}
    job, task = ("ps", rank) if rank < servers else ("worker", rank - servers)
    config = tf.ConfigProto(
        intra_op_parallelism_threads=1,
        inter_op_parallelism_threads=4 if job == "ps" else 1,
        device_count={"GPU": 0},
        device_filters=[f"/job:{job}/task:{task}", *(["/job:ps"] if job == "worker" else [])],
    )
    server = tf.distribute.Server(cluster, job, task, config=config)
    session = tf.Session(server.target, config=config)
    if job == "ps":
        serve(session, site, Shard(race, rank, servers), Tower(race, rank, servers))
    shards = [Shard(race, it, servers) for it in range(servers)]
    site.store().wait([it.device for it in shards])
    with tf.device(f"/job:worker/task:{task}"):
        exchange = with_servers(race, servers, over_grpc(session, race, shards))
    for trains in False, True:  # The graphs are compiled before the clock starts.
        exchange(torch.arange(servers), None, trains)
    if task == 0:
        referee(site, race, lambda ids: exchange(ids, None, False))
    else:
        train(task - 1, site, race, exchange, claims_from_store(site))
    threading.Event().wait()  # Its host ends it.


def run(site: Site, race: Race) -> None:
    if race.whiten:
        raise ValueError("TensorFlow has no WhitenedAdagrad")
    run_with_servers(site, race, join)
