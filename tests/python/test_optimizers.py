"""The servers' optimizers against PyTorch's own, through a cluster in lockstep."""

import numpy as np
import pytest
import torch

import paceline

STEPS, ROWS, DIM = 40, 6, 5
SETTINGS = [
    ("SGD", {"momentum": 0.9, "weight_decay": 0.1}),
    ("SGD", {"momentum": 0.8, "dampening": 0.3}),
    ("SGD", {"momentum": 0.9, "nesterov": True}),
    ("Adagrad", {"lr_decay": 0.1, "initial_accumulator_value": 0.2}),
    ("Adam", {"eps": 0.01, "weight_decay": 0.1}),
    ("Adam", {"amsgrad": True, "betas": (0.5, 0.6)}),
    ("AdamW", {}),
    ("AdamW", {"weight_decay": 0.5, "eps": 0.01, "amsgrad": True, "betas": (0.9, 0.7)}),
    ("RMSprop", {"eps": 0.01, "weight_decay": 0.1}),
    ("RMSprop", {"momentum": 0.5}),
    ("RMSprop", {"centered": True, "alpha": 0.8}),
    ("RMSprop", {"centered": True, "momentum": 0.9}),
    ("SparseAdam", {"eps": 0.01}),
]


class Twin:
    """One table, and the same weights under PyTorch's optimizer."""

    def __init__(self, worker, name, kind, options, *, sparse, cycled):
        self.name, self.sparse = name, sparse
        self.lazy = kind == "SparseAdam"
        self.lr = 0.05
        start = torch.randn(ROWS, DIM)
        self.weight = torch.nn.Parameter(start.clone())
        self.optimizer = getattr(torch.optim, kind)([self.weight], lr=self.lr, **options)
        self.group = self.optimizer.param_groups[0]
        self.cycles_momentum = cycled and ("betas" in self.group or "momentum" in options)
        self.schedule = cycled and torch.optim.lr_scheduler.OneCycleLR(
            self.optimizer, 0.1, total_steps=STEPS + 1, cycle_momentum=self.cycles_momentum
        )
        ours = getattr(paceline, kind)(self.lr, **options)
        if sparse:
            worker.sparse(name, DIM, optimizer=ours, values=(np.arange(ROWS), start.numpy()))
        else:
            worker.dense(name, ROWS * DIM, optimizer=ours, values=start.numpy().ravel())

    def step(self, updates, lr_scale, momentum):
        rows = torch.randperm(ROWS)[: int(torch.randint(3, ())) if self.lazy else ROWS]
        values = torch.randn(len(rows), DIM) * torch.rand(())
        gradient = torch.zeros(ROWS, DIM).index_add_(0, rows, values)
        self.weight.grad = gradient.to_sparse(1) if self.lazy else gradient
        sparse_update = rows.numpy(), values.numpy()
        updates[self.name] = sparse_update if self.sparse else gradient.numpy().ravel()
        lr_scale[self.name] = self.group["lr"] / self.lr
        if self.cycles_momentum:
            momentum[self.name] = self.group.get("momentum") or self.group["betas"][0]
        self.optimizer.step()
        if self.schedule:
            self.schedule.step()


def test_each_optimizer_gives_pytorchs_weights_on_its_own_schedule(up):
    cluster = up(mode="lockstep", shards=3)
    torch.manual_seed(0)
    with cluster.connect("worker") as worker:
        twins = [
            Twin(
                worker, f"{i} {kind} {sparse} {cycled}", kind, options, sparse=sparse, cycled=cycled
            )
            for i, (kind, options) in enumerate(SETTINGS)
            # On a sparse table, Adam is SparseAdam.
            for sparse in {"Adam": [False], "SparseAdam": [True]}.get(kind, [False, True])
            for cycled in (False, True)
        ]
        for clock in range(STEPS):
            if clock == STEPS // 2:
                cluster.kill_primary()
            updates, lr_scale, momentum = {}, {}, {}
            for twin in twins:
                if torch.rand(()) < 0.7:  # PyTorch does not count a step without a gradient.
                    twin.step(updates, lr_scale, momentum)
            worker.begin().push(updates, lr_scale=lr_scale, momentum=momentum).wait(60)
    for twin in twins:
        got = cluster.observe(twin.name, np.arange(ROWS) if twin.sparse else None)
        want = twin.weight.detach().numpy()
        np.testing.assert_allclose(got.reshape(want.shape), want, 1e-4, 1e-5, err_msg=twin.name)


@pytest.mark.parametrize("host_group", [None, "group"])
def test_a_huge_gradient_is_refused_and_the_weight_trains_on(up, host_group):
    cluster = up(mode="lockstep")
    options = {"host_group": f"{cluster.job}"[-20:]} if host_group else {}
    with cluster.connect("careless", **options) as worker:
        rules = paceline.Adagrad(0.5), paceline.Adam(0.05), paceline.FTRL(0.5), paceline.RMSprop()
        names = [type(rule).__name__ for rule in rules]
        for name, rule in zip(names, rules, strict=True):
            worker.dense(name, 2, optimizer=rule, bf16=name == "Adam")
        step = worker.begin()
        for name in names:
            with pytest.raises(paceline.InvalidArgument, match=f"careless.*'{name}'.*overflow"):
                step.push({name: [1e30, 1]})
            with pytest.raises(paceline.InvalidArgument, match=f"'{name}'.*learning rate"):
                step.push({name: [1, 1]}, lr_scale=1e30)
        step.push({name: [1, 1] for name in names}).wait(60)
    for name in names:
        spared, healthy = cluster.observe(name)
        assert spared == healthy < 0


def test_a_table_with_expiry_outlives_empty_steps(up):
    cluster = up(mode="async")
    with cluster.connect("worker") as worker:
        worker.sparse("rows", 1, expire_after=3)
        worker.begin().push({"rows": ([1], [[7]])}).wait(60)
        for _ in range(20):
            worker.begin().push({}).wait(60)
        for key in range(2, 6):
            assert cluster.observe("rows", [1]) == 7
            worker.begin().push({"rows": ([key], [[1]])}).wait(60)
        assert cluster.observe("rows", [1]) == 0


@pytest.mark.parametrize("options", [{}, {"store_bf16": True}, {"average": 0.5}])
def test_ftrl_goes_on_from_starting_values_and_assignments(up, tmp_path, options):
    cluster, ftrl = up(patient=True, replicas=1), paceline.FTRL(l1=0.5, l2=0.1)
    everything, start = {"rows": [1], "drawn": [1], "tower": None}, np.array([3.0, -2, 0])

    def after_a_small_push(worker):
        small = np.full(3, 1e-3)
        updates = {"rows": ([1], small), "drawn": ([1], small), "tower": small}
        worker.begin().push(updates, examples=1).wait(60)
        return np.array([it.ravel() for it in worker_read(worker).values()])

    def worker_read(worker):
        return paceline.observe(worker.job).read(everything)

    with cluster.connect("w") as worker:
        worker.sparse("rows", 3, optimizer=ftrl, values=([1], start), **options)
        worker.sparse("drawn", 3, optimizer=ftrl, init=paceline.Constant(1), **options)
        worker.dense("tower", 3, optimizer=ftrl, values=start, average=options.get("average"))
        np.testing.assert_allclose(after_a_small_push(worker), [start, [1] * 3, start], atol=0.02)
        large = np.full(3, 50.0)
        worker.begin().push({"rows": ([1], large), "tower": large}, examples=1).wait(60)
        worker.assign({"rows": ([1], -start), "drawn": ([1], -start), "tower": -start})
        paceline.checkpoint(tmp_path / "saved", cluster.job)
        went_on = after_a_small_push(worker)
        np.testing.assert_allclose(went_on, [-start] * 3, atol=0.02)
    paceline.restore(tmp_path / "saved", cluster.job, replace=True)
    with cluster.connect("w") as worker:
        np.testing.assert_array_equal(after_a_small_push(worker), went_on)


def test_ftrl_keeps_its_state_if_weights_are_assigned_as_they_are(up):
    with up(patient=True, replicas=1).connect("w") as worker:
        observer = paceline.observe(worker.job)
        for name in "edited", "twin":
            worker.dense(name, 2, optimizer=paceline.FTRL(lr=0.1, l1=5))
        for _ in range(8):
            worker.begin().push({"edited": [1, -10], "twin": [1, -10]}, examples=1).wait(60)
            read = observer.read({"edited": None, "twin": None})
            worker.assign({"edited": read["edited"]})
    assert read["edited"].tolist() == read["twin"].tolist()
    assert read["edited"].all()


@pytest.mark.parametrize("limit", [{"clamp": (-1, 1)}, {"max_norm": 2}])
def test_ftrl_goes_on_from_dense_weights_as_their_constraint_leaves_them(up, limit):
    with up(patient=True, replicas=1).connect("w") as worker:
        ftrl = paceline.FTRL(lr=0.1)
        worker.dense("tower", 12, shape=(3, 4), optimizer=ftrl, values=np.full(12, 5), **limit)
        for expected in 0.95, 1 - 0.1 / (1 + 2**0.5):
            worker.begin().push({"tower": np.ones(12)}, examples=1).wait(60)
            read = paceline.observe(worker.job).read({"tower": None})
            np.testing.assert_allclose(read["tower"], expected, rtol=1e-5)
            worker.assign({"tower": np.full(12, 5)})
