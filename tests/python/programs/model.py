"""The data, the model and the edits, which the script and the replay share."""

import math

import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss
from torch.optim import lr_scheduler as rates

import paceline
import paceline.torch as pt
from programs.program import EPOCHS, ITEMS

VOCABULARY, DIM = 30, 4
CLIP_NORM, CLIP_VALUE, CLAMP = 0.05, 0.01, 0.25
BUFFERS = {"seen": "sum", "level": "mean"}
USER_INIT = paceline.Normal(0.5)
# A batch that has the first is skipped, and in epoch 1 one that has the second overflows.
SKIPPED_ITEM, OVERFLOWING_ITEM = 13, 40

_source = torch.Generator().manual_seed(0)
IDS = torch.randint(VOCABULARY, (ITEMS, 4), generator=_source)
CLICKS = torch.rand(ITEMS, generator=_source)
OPERATORS_RATE, NEW_RATES_FACTOR = 0.004, 0.7


class Model(nn.Module):
    def __init__(self, program, is_plain):
        super().__init__()
        self.tags = nn.EmbeddingBag(VOCABULARY, DIM, mode="sum")
        self.norm = nn.BatchNorm1d(2 * DIM) if program.batch_norm else nn.Identity()
        self.hidden, self.out = nn.Linear(2 * DIM, 5), nn.Linear(5, 1)
        # Under a bound nothing can be replayed, so the model itself keeps count: an item moves its
        # row of `tally` in each epoch, and an edit counts itself and the rows that are unmoved.
        self.tally = nn.Embedding.from_pretrained(torch.zeros(EPOCHS * ITEMS, 1), freeze=False)
        self.register_buffer("edits", torch.zeros(1))
        self.register_buffer("missed", torch.zeros(1))
        self.has_buffers = program.buffers
        if self.has_buffers:
            self.register_buffer("seen", torch.zeros(1))
            self.register_buffer("level", torch.zeros(2 * DIM))
        self.is_user_whole = program.table != "collection"
        self.user = _user_table(program, is_plain)

    def user_rows(self, ids):
        is_plain = isinstance(self.user, nn.Embedding)
        return self.user(ids) if is_plain else self.user({"user": ids})["user"]

    def forward(self, ids):
        inputs = torch.cat([self.user_rows(ids[:, 0]), self.tags(ids[:, 1:])], 1)
        if self.has_buffers:
            inputs = inputs - self.level.clone()
            if self.training:
                self.seen += len(ids)
                self.level += 0.1 * inputs.detach().mean(0)
        return self.out(self.hidden(self.norm(inputs)).tanh()).squeeze(1)


def user_table_name(program):
    return "user" if program.table == "collection" else "user.weight"


def _user_table(program, is_plain):
    if program.table == "embedding":
        return nn.Embedding(VOCABULARY, DIM, padding_idx=0)
    if is_plain:
        rows = paceline.initial_rows(user_table_name(program), DIM, USER_INIT, range(VOCABULARY))
        return nn.Embedding.from_pretrained(torch.from_numpy(rows), freeze=False)
    if program.table == "meta":
        return nn.Embedding(VOCABULARY, DIM, device="meta")
    return pt.EmbeddingCollection({"user": DIM}, init=USER_INIT)


def make_model(program, seed, is_plain=False):
    torch.manual_seed(seed)
    return Model(program, is_plain)


def make_optimizer(program, model):
    rows = [model.user.weight, model.tags.weight, model.tally.weight]
    tower = [it for part in (model.norm, model.hidden, model.out) for it in part.parameters()]
    if program.formula == "adam":
        groups = [{"params": rows, "lr": 0.02}, {"params": tower}]
        return torch.optim.Adam(groups, 0.01, eps=1e-4)
    if program.formula == "adagrad":
        groups = [{"params": rows, "lr": 0.2}, {"params": tower}]
        return torch.optim.Adagrad(groups, 0.1, initial_accumulator_value=0.01)
    return torch.optim.SGD([{"params": rows, "lr": 0.2}, {"params": tower, "momentum": 0.9}], 0.1)


def name_new_rates(optimizer):
    for group in optimizer.param_groups:
        group["lr"] *= NEW_RATES_FACTOR


def make_scheduler(program, optimizer):
    steps = EPOCHS * program.steps_per_epoch
    match program.schedule:
        case "warm_cosine":
            warm_up = rates.LinearLR(optimizer, 0.1, total_iters=3)
            decay = rates.CosineAnnealingLR(optimizer, steps - 3)
            return rates.SequentialLR(optimizer, [warm_up, decay], [3])
        case "cycle":
            has_momentum = program.formula == "adam"
            return rates.OneCycleLR(optimizer, 0.05, steps + 1, cycle_momentum=has_momentum)
        case "by_epoch":
            return rates.StepLR(optimizer, 1, 0.5)
        case "plateau":  # No epoch halves the loss, so each one after the first lowers the rate.
            return rates.ReduceLROnPlateau(optimizer, patience=0, threshold=0.5, factor=0.3)
    return None


def loss_of(program, model, items, epoch):
    loss = log_loss(model(IDS[items]), CLICKS[items])
    loss = loss + 0.1 * model.tally(items + epoch * ITEMS).mean()
    overflows = program.scaler and epoch == 1 and OVERFLOWING_ITEM in items
    return loss * math.inf if overflows else loss


def mask_gradient(model):
    model.hidden.weight.grad[:, ::2] = 0


def masked(gradient):
    return gradient.index_fill(1, torch.arange(0, gradient.shape[1], 2), 0)


def begins_afresh(program, items):
    """Whether the script clears the gradient before this batch."""
    return program.forgets and sum(map(int, items)) % 5 < 2


def validate(model):
    with torch.no_grad():
        loss = log_loss(model.eval()(IDS), CLICKS).item()
    model.train()
    return loss


def note_loss(state, loss):
    """Early stopping. No epoch halves the loss, so the second is the first bad one."""
    state["losses"] = [*state["losses"], loss]
    state["bad"] += loss > state["best"] / 2
    state["best"] = min(state["best"], loss)


def first_state():
    return {"losses": [], "best": math.inf, "bad": 0}


def end_epoch(program, scheduler, state):
    if program.schedule == "by_epoch":
        scheduler.step()
    elif program.schedule == "plateau":
        scheduler.step(state["losses"][-1])


def clamp(model):
    model.out.weight.data.clamp_(-CLAMP, CLAMP)


def decay(model, epoch):
    model.tags.weight.data[3:20] *= 0.5
    model.hidden.weight.data.mul_(0.9)
    if model.is_user_whole:
        model.user.weight.data.mul_(0.8)
    model.edits += 1
    model.missed += (model.tally.weight.data[: (epoch + 1) * ITEMS] == 0).sum()


def load(model, epoch):
    rows = torch.randn(VOCABULARY, DIM, generator=torch.Generator().manual_seed(epoch))
    model.load_state_dict({"tags.weight": rows, "edits": model.edits + 1}, strict=False)


def edits_after(program, epoch):
    chosen = [edit for edit in (decay, load) if program.edit in (edit.__name__, "both")]
    return chosen if epoch < EPOCHS - 1 else []


def weights_of(model):
    """The same for every kind of table. How BatchNorm counts depends on who had a batch."""
    state = model.state_dict()
    kept = [name for name in state if not name.startswith("user.") and "num_batches" not in name]
    with torch.no_grad():
        users = model.user_rows(torch.arange(VOCABULARY))
    return {name: state[name].clone() for name in kept} | {"user.weight": users}
