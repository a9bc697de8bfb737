"""What a loop tells the course about itself."""

from dataclasses import dataclass
from enum import Enum


class Kind(Enum):
    """How a loop resumes."""

    PASS = "pass"
    FILE_PASS = "pass over files"
    SHARED = "a shared loader"
    NAMED_SOURCE = "source"
    SOURCE = "a stateful source"
    RESUMES_ITSELF = "a source that resumes itself"
    UNNAMED = "batches with no name"


@dataclass(frozen=True, eq=False)
class Declared:
    kind: Kind
    name: str = ""  # A pass's name in the job, or a source's name=.
    limit: int | None = None
    batches: object = None  # The script's own object, by which a loop with no name is known again.

    @property
    def label(self) -> str:
        return f"{self.kind.value} {self.name!r}" if self.name else self.kind.value

    @property
    def is_resumable(self) -> bool:
        """Whether the job keeps its position."""
        return self.kind not in (Kind.RESUMES_ITSELF, Kind.UNNAMED)

    def is_same_as(self, other: "Declared") -> bool:
        is_alike = (self.kind, self.name, self.limit) == (other.kind, other.name, other.limit)
        return is_alike and (bool(self.name) or self.batches is other.batches)
