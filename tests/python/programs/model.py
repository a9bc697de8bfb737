"""The examples, the model, its optimizer and its edits, which the script and the replay share."""

import math

import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss
from torch.optim import lr_scheduler as rates

import paceline
import paceline.torch as pt

EXAMPLES, VOCABULARY, DIM = 251, 30, 4
CLIP_NORM, CLIP_VALUE = 0.05, 0.01
BUFFERS = {"seen": "sum", "level": "mean"}
# Outside lockstep no weight can be replayed, so the model keeps count: of its examples, of its
# edits, and of the examples that each edit came after.
COUNTS = ("seen", "edits", "seen_by_edits")
USER_INIT = paceline.Normal(0.5)
# A batch that has the first is skipped, and in every third loop one that has the second overflows.
SKIPPED_ITEM, OVERFLOWING_ITEM = 13, 4
OPERATORS_RATE, NEW_RATES_FACTOR = 0.004, 0.7

_source = torch.Generator().manual_seed(0)
IDS = torch.randint(VOCABULARY, (EXAMPLES, 4), generator=_source)
CLICKS = torch.rand(EXAMPLES, generator=_source)


class Model(nn.Module):
    def __init__(self, program, is_plain):
        super().__init__()
        self.tags = nn.EmbeddingBag(VOCABULARY, DIM, mode="sum")
        self.norm = nn.BatchNorm1d(2 * DIM) if program.batch_norm else nn.Identity()
        self.hidden, self.out = nn.Linear(2 * DIM, 5), nn.Linear(5, 1)
        self.edits, self.seen_by_edits = (nn.Parameter(torch.zeros(1), False) for _ in range(2))
        self.register_buffer("constant", torch.zeros(1))  # No step changes it, so it has no table.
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
    rows = [model.user.weight, model.tags.weight]
    tower = [it for part in (model.norm, model.hidden, model.out) for it in part.parameters()]
    if program.formula == "adam":
        groups = [{"params": rows, "lr": 0.02}, {"params": tower}]
        return torch.optim.Adam(groups, 0.01, eps=1e-4)
    if program.formula == "adagrad":
        groups = [{"params": rows, "lr": 0.2}, {"params": tower}]
        return torch.optim.Adagrad(groups, 0.1, initial_accumulator_value=0.01)
    return torch.optim.SGD([{"params": rows, "lr": 0.2}, {"params": tower, "momentum": 0.9}], 0.1)


def scale_rates(optimizer, factor):
    for group in optimizer.param_groups:
        group["lr"] *= factor


def make_scheduler(program, optimizer, period):
    """Those that move by step come round again, so neighbouring steps always differ."""
    match program.schedule:
        case "warm_cosine":
            warm_up = rates.LinearLR(optimizer, 0.1, total_iters=3)
            decay = rates.CosineAnnealingWarmRestarts(optimizer, period, eta_min=0.002)
            return rates.SequentialLR(optimizer, [warm_up, decay], [3])
        case "cycle":
            low = [group["lr"] for group in optimizer.param_groups]
            high, has_momentum = [2 * it for it in low], program.formula == "adam"
            return rates.CyclicLR(optimizer, low, high, period, cycle_momentum=has_momentum)
        case "by_epoch":
            return rates.StepLR(optimizer, 1, period / 10)
        case "plateau":  # No epoch halves the loss, so each one after the first lowers the rate.
            return rates.ReduceLROnPlateau(optimizer, patience=0, threshold=0.5, factor=period / 10)
    return None


def loss_of(program, model, items, loop, is_other_data):
    """Each loop's items are other examples."""
    examples = (items + 37 * loop.index + is_other_data) % EXAMPLES
    loss = log_loss(model(IDS[examples]), CLICKS[examples])
    overflows = program.scaler and loop.index % 3 == 1 and OVERFLOWING_ITEM in items
    return loss * math.inf if overflows else loss


def mask_gradient(model):
    model.hidden.weight.grad[:, ::2] = 0


def masked(gradient):
    return gradient.index_fill(1, torch.arange(0, gradient.shape[1], 2), 0)


def validate(model):
    with torch.no_grad():
        loss = log_loss(model.eval()(IDS), CLICKS).item()
    model.train()
    return loss


def edit(model, statement):
    if statement.word == "load":
        source = torch.Generator().manual_seed(statement.index)
        rows = torch.randn(VOCABULARY, DIM, generator=source)
        model.load_state_dict({"tags.weight": rows}, strict=False)
    else:
        model.tags.weight.data[3:20] *= 0.5
        model.hidden.weight.data.mul_(0.9)
        if model.is_user_whole:
            model.user.weight.data.mul_(0.8)
    model.edits += 1
    model.constant += 1
    if model.has_buffers:
        model.seen_by_edits += model.seen


def weights_of(model):
    """The same for every kind of table. How BatchNorm counts depends on who had a batch."""
    state = model.state_dict()
    kept = [name for name in state if not name.startswith("user.") and "num_batches" not in name]
    with torch.no_grad():
        users = model.user_rows(torch.arange(VOCABULARY))
    return {name: state[name].clone() for name in kept} | {"user.weight": users}
