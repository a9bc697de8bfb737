"""Finds the tables in which a job keeps a model's tensors, however the model was wrapped."""

from collections.abc import Mapping
from typing import NamedTuple

from paceline._errors import InvalidArgument
from paceline._stored_model import Description
from paceline.torch.tables.convert import plain_name


class _Wrapper(NamedTuple):
    """A change of prefix. Each is empty, or ends with a dot."""

    ours: str
    theirs: str

    def spans(self, name: str, table: str) -> bool:
        return name.startswith(self.ours) and plain_name(table).startswith(self.theirs)

    def their_name(self, name: str) -> str:
        return self.theirs + name.removeprefix(self.ours) if name.startswith(self.ours) else ""


def match_names(
    wanted: Mapping[str, set[int]],
    stored: Mapping[str, int],
    given: Mapping[str, str],
    described: Description | None,
    strict: bool,
) -> dict[str, str]:
    """The table for each name in `wanted`. A size is a dense table's, or minus a row's width.

    `wanted` has the sizes that would fit. Raises rather than restart what the job seems to hold.
    """
    if unknown := sorted(set(given) - set(wanted)):
        raise InvalidArgument(f"names= has {unknown}, but the model has {list(wanted)}")
    # 0.1.0 kept the wrappers in its names.
    by_plain = {plain_name(table): table for table in stored} | {table: table for table in stored}
    found = {name: by_plain[name] for name in wanted if name in by_plain} | dict(given)
    taken = {plain_name(table) for table in found.values()}
    spare = {name: by_plain[name] for name in map(plain_name, stored) if name not in taken}
    missing = [name for name in wanted if name not in found]
    suspects = [
        (name, other)
        for name in missing
        for other, table in spare.items()
        if stored[table] in wanted[name] and _last(name) == _last(other)
    ]
    if suspects:
        wrapper, pairs = _rewrapped(suspects)
        pairs = {name: spare[other] for name, other in pairs.items()}
        renamed = {name for name, it in given.items() if name != it and wrapper.spans(name, it)}
        others = {name: table for name, table in found.items() if name not in renamed}
        if described and not _is_certain(wrapper, pairs, others, described, strict):
            raise _in_doubt(pairs)
        found |= pairs
    return {name: found.get(name, name) for name in wanted}


def _is_certain(
    wrapper: _Wrapper,
    pairs: Mapping[str, str],
    others: Mapping[str, str],
    described: Description,
    strict: bool,
) -> bool:
    """A wrapper renames all of a model. If `others` keep their names, `pairs` may be new layers."""
    if described.aliases is None and strict:  # Only the script can say that it is the same model.
        return True
    aliases, held = described.aliases or {}, described.held_tables | described.held_entries
    return bool(pairs.items() & aliases.items()) or all(
        aliases.get(wrapper.their_name(name)) == table
        for name, table in others.items()
        if table in held
    )


def _rewrapped(suspects: list[tuple[str, str]]) -> tuple[_Wrapper, dict[str, str]]:
    """The pairs that one change of prefix explains, if it leaves nothing in doubt."""
    by_prefixes: dict[_Wrapper, dict[str, str]] = {}
    for name, other in suspects:
        ours, theirs = name.split("."), other.split(".")
        for depth in range(1, min(len(ours), len(theirs)) + 1):
            if ours[-depth] != theirs[-depth]:
                break
            prefixes = _Wrapper(".".join([*ours[:-depth], ""]), ".".join([*theirs[:-depth], ""]))
            by_prefixes.setdefault(prefixes, {})[name] = other
    complete = [
        (prefixes, pairs)
        for prefixes, pairs in by_prefixes.items()
        if not all(prefixes) and _explains(pairs, suspects)
    ]
    if len(complete) != 1:
        raise _in_doubt(dict(suspects[:1]))
    return complete[0]


def _in_doubt(pairs: dict[str, str]) -> InvalidArgument:
    (name, other), afresh = next(iter(pairs.items())), {name: name for name in pairs}
    return InvalidArgument(
        f"the job has no table for {name}, but has '{other}' of the same size, which the model "
        f"does not use. Pass names={pairs} to go on from it, or names={afresh} to start afresh"
    )


def _explains(pairs: Mapping[str, str], suspects: list[tuple[str, str]]) -> bool:
    used = set(pairs.values())
    return all(name in pairs or other in used for name, other in suspects)


def _last(name: str) -> str:
    return name.rpartition(".")[2]
