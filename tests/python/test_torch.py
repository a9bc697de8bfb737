import copy
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch.nn.functional import mse_loss
from torch.testing import assert_close
from torch.utils.data import DataLoader

import paceline
import paceline.torch

IDS, DIM, CLOCKS = 30, 4, 12
BATCH_SIZES = (5, 11)  # Of the two workers. Unequal, so that a mean of means would be wrong.
OPTIMIZERS = {
    "sgd": (torch.optim.SGD, torch.optim.SGD),
    "adagrad": (torch.optim.Adagrad, torch.optim.Adagrad),
    "adam": (torch.optim.Adam, torch.optim.SparseAdam),
}


def raw(ids):
    """Spreads small ids over all 64 bits, negative ones too."""
    return ids * 0x61C8864680B583EB


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.users = paceline.torch.EmbeddingCollection({"user": DIM})
        self.bags = paceline.torch.EmbeddingBagCollection({"tags": DIM}, mode="sum")
        self.tower = nn.Sequential(nn.Linear(2 * DIM, 8), nn.Tanh(), nn.Linear(8, 1))

    def forward(self, ids):
        offsets = torch.arange(len(ids)) * 2
        user = self.users({"user": raw(ids[:, 0])})["user"]
        tags = self.bags({"tags": (raw(ids[:, 1:]).flatten(), offsets)})["tags"]
        return self.tower(torch.cat([user, tags], 1))


def batch_of(worker, clock):
    random = torch.Generator().manual_seed(2 * clock + worker)
    ids = torch.randint(IDS, (BATCH_SIZES[worker], 3), generator=random)
    return ids, torch.randn(len(ids), 1, generator=random)


def rows_of(cluster, table):
    return torch.from_numpy(cluster.observe(table, raw(torch.arange(IDS))))


def train_alone(tower, user_rows, tag_rows, kinds):
    user = nn.Embedding.from_pretrained(user_rows, freeze=False, sparse=True)
    tags = nn.EmbeddingBag.from_pretrained(tag_rows, freeze=False, sparse=True, mode="sum")
    optimizers = (
        kinds[0](tower.parameters(), lr=0.05),
        kinds[1]([user.weight, tags.weight], lr=0.05),
    )
    schedules = [torch.optim.lr_scheduler.StepLR(each, 5, 0.5) for each in optimizers]
    for clock in range(CLOCKS):
        ids, targets = map(torch.cat, zip(batch_of(0, clock), batch_of(1, clock), strict=True))
        mse_loss(tower(torch.cat([user(ids[:, 0]), tags(ids[:, 1:])], 1)), targets).backward()
        for optimizer, schedule in zip(optimizers, schedules, strict=True):
            optimizer.step()
            optimizer.zero_grad()
            schedule.step()


@pytest.mark.filterwarnings("ignore:Sparse invariant checks")
@pytest.mark.parametrize("failover", [False, True])
@pytest.mark.parametrize("name", OPTIMIZERS)
def test_lockstep_matches_one_process(up, name, failover):
    cluster = up(mode="lockstep", min_workers=2)
    torch.manual_seed(0)
    models = Model(), Model()
    tower = copy.deepcopy(models[0].tower)
    optimizers = [
        paceline.torch.Optimizer(
            OPTIMIZERS[name][0](model.parameters(), lr=0.05), model, cluster.connect(f"w{index}")
        )
        for index, model in enumerate(models)
    ]
    user_rows, tag_rows = rows_of(cluster, "user"), rows_of(cluster, "tags")
    train_alone(tower, user_rows, tag_rows, OPTIMIZERS[name])

    def train(index):
        model, optimizer = models[index], optimizers[index]
        schedule = torch.optim.lr_scheduler.StepLR(optimizer, 5, 0.5)
        with optimizer.worker:
            for ids, targets in optimizer.steps(batch_of(index, clock) for clock in range(CLOCKS)):
                for part in (slice(2), slice(2, None)):
                    optimizer.backward(mse_loss(model(ids[part]), targets[part]), len(ids[part]))
                optimizer.step()
                schedule.step()
                if failover and index == 0 and optimizer.clock == CLOCKS // 2:
                    cluster.kill_primary()

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(train, range(2)))
    for model in models:
        assert_close(model.tower.state_dict(), tower.state_dict(), atol=1e-4, rtol=0)
    assert_close(rows_of(cluster, "user"), user_rows, atol=1e-4, rtol=0)
    assert_close(rows_of(cluster, "tags"), tag_rows, atol=1e-4, rtol=0)


def test_training_beside_forked_loaders_with_prefetch_and_a_plain_backward(up):
    torch.manual_seed(0)
    model = Model()
    ids = torch.randint(IDS, (2000, 3))
    targets = (ids[:, :1] % 2).float()
    loader = DataLoader(
        list(zip(ids, targets, strict=True)), 50, num_workers=2, multiprocessing_context="fork"
    )

    def ids_of(batch):
        return {"user": raw(batch[0][:, 0]), "tags": raw(batch[0][:, 1:])}

    with up().connect("w") as worker:
        optimizer = paceline.torch.Optimizer(
            torch.optim.Adagrad(model.parameters(), lr=0.2), model, worker
        )
        for _ in range(3):
            for batch_ids, batch_targets in optimizer.steps(loader, prefetch=ids_of):
                loss = mse_loss(model(batch_ids), batch_targets)
                optimizer.zero_grad()
                loss.backward()
                optimizer.step()
    assert mse_loss(model(ids), targets) < 0.05


def test_what_the_servers_cannot_run_is_refused(up):
    model = Model()
    with pytest.raises(paceline.Error, match="Optimizer"):
        model(batch_of(0, 0)[0])
    with up().connect("w") as worker:
        with pytest.raises(ValueError, match="not LBFGS"):
            paceline.torch.Optimizer(torch.optim.LBFGS(model.parameters()), model, worker)
        optimizer = paceline.torch.Optimizer(torch.optim.Adam(model.parameters()), model, worker)
        with pytest.raises(paceline.Error, match="steps"):
            optimizer.step()
        optimizer.param_groups[0]["betas"] = (0.5, 0.5)
        for _ in optimizer.steps([None]):
            with pytest.raises(ValueError, match="only lr"):
                optimizer.step()
