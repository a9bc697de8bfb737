"""What the script gives to steps(), for each word of a loop."""

import torch
from torch.utils.data import DataLoader

import paceline
from programs import data
from programs.program import BATCH


class Stateful:
    """As a StatefulDataLoader, it begins again once it has run out, unless it `goes_on`."""

    def __init__(self, batches, goes_on=False):
        self._batches, self._goes_on, self._at = batches, goes_on, 0

    def __iter__(self):
        while self._at < len(self._batches):
            self._at += 1
            yield self._batches[self._at - 1]
        self._at *= self._goes_on

    def extend_to(self, batches):
        self._batches = batches

    def state_dict(self):
        return {"at": self._at}

    def load_state_dict(self, state):
        self._at = state["at"]


def resuming_itself(batches, folder):
    folder.mkdir(exist_ok=True)
    for at, batch in enumerate(batches):
        if not (mark := folder / str(at)).exists():
            yield batch
            mark.touch()


def items_of(batch):
    is_from_files = hasattr(batch, "schema")
    return torch.tensor(batch["item"].to_pylist()) if is_from_files else torch.as_tensor(batch)


class Sources:
    """Of one launch."""

    def __init__(self, program, launch, fingerprint):
        self._program, self._launch, self._fingerprint = program, launch, fingerprint
        self._stream, self._reused = Stateful((), goes_on=True), Stateful(())
        self._buffer = torch.empty(BATCH, dtype=torch.int64)

    def of(self, loop):
        """Gives the batches, and the arguments that say how they resume."""
        program, word, name = self._program, loop.word, data.name_of(loop)
        limit = {"limit": program.limit} if word in data.LIMITED else {}
        load = {"load": self._load} if program.loads else {}
        if word in data.OVER_FILES:
            return paceline.FilePass(name, self._launch.folder / word, BATCH), limit | load
        if word == "shared":
            shuffles = program.order != "plain"
            return DataLoader(range(program.items), BATCH, shuffles), {"shared": True}
        if word in ("pass", "again", "fixed", "limited", "rest"):
            return self._pass(loop), limit if program.order == "loader" else limit | load
        return self._own(loop, data.own_batches(program, loop, self._launch.rank))

    def _load(self, batch):
        """It refills one buffer, so a batch that is loaded early must not spoil the one in hand."""
        return self._buffer[: len(batch)].copy_(items_of(batch))

    def _pass(self, loop):
        order, count = self._program.order, len(data.items_by(self._program, loop))
        name = loop.word if loop.word in ("again", "fixed") else data.name_of(loop)
        options = {"shuffle": None if order == "plain" else len(name)}
        if loop.word == "again":
            options["if_begun"] = "again"
        elif name == "long" and loop.run:
            options["if_begun"] = "continue"
        items = paceline.Pass(name, count, BATCH, fingerprint=self._fingerprint, **options)
        return DataLoader(range(count), batch_sampler=items) if order == "loader" else items

    def _own(self, loop, batches):
        match loop.word:
            case "source":
                return Stateful(batches), {}
            case "reused":
                self._reused.extend_to(batches)
                return self._reused, {}
            case "named":
                return Stateful(batches), {"name": data.name_of(loop)}
            case "stream":
                self._stream.extend_to(batches)
                return self._stream, {"name": "stream"}
            case "itself":
                marks = self._launch.folder / f"position {loop.index} {self._launch.rank}"
                return resuming_itself(batches, marks), {"resumes_itself": True}
        return DataLoader(torch.cat(batches), BATCH) if self._program.loader else batches, {}
