"""Text that never comes to rest. Its whole lines are taken now and then."""

import os
import time
from dataclasses import dataclass, field

from paceline._files.text import PlainText

_SECONDS_BETWEEN_CUTS = 10.0
_LOOKS_AT_A_LOG = 5
_BITS_OF_A_CUT = 10  # So that workers who look at about the same time agree.
_SEARCHED_BYTES = 1 << 20


@dataclass
class Growth:
    """Of one file, for as long as each look finds it longer."""

    since: float = field(default_factory=time.monotonic)
    size: int = 0
    whole_looks: int = 0  # In a row, at which it ended with a line.
    was_cut: bool = False

    @property
    def is_a_log(self) -> bool:
        """A copy or a download would end in mid-line. Those come to an end, so they are awaited."""
        return self.was_cut and self.whole_looks >= _LOOKS_AT_A_LOG

    def look_at(self, file: PlainText) -> int:
        """Returns how many of its bytes to take now, if any."""
        if file.size > self.size:
            self.size = file.size
            self.whole_looks = self.whole_looks + 1 if file.seems_whole() else 0
        if time.monotonic() < self.since + _SECONDS_BETWEEN_CUTS:
            return 0
        self.since, self.was_cut = time.monotonic(), True
        spare_bits = max(file.size.bit_length() - _BITS_OF_A_CUT, 0)
        end = file.size >> spare_bits << spare_bits
        begin = max(end - _SEARCHED_BYTES, 0)
        with file.path.open("rb", buffering=0) as data:
            if os.lseek(data.fileno(), 0, os.SEEK_HOLE) < file.size:
                return 0
            newline = os.pread(data.fileno(), end - begin, begin).rfind(b"\n")
        return 0 if newline < 0 else begin + newline + 1
