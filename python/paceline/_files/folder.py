"""Plain files as the source of a pass. The workers share out the first read of each."""

import time
from collections.abc import Iterator
from pathlib import Path

from paceline._errors import InvalidArgument
from paceline._files.data_file import DataFile, Pulse, Unusable, describe
from paceline._files.failures import Failures
from paceline._files.filters import STRAY, in_window
from paceline._files.finding import DANGLING, find_files
from paceline._files.finding_objects import BucketPlace
from paceline._files.formats import TEXT
from paceline._files.found import UNFINISHED, Found, Troubles
from paceline._files.kin import FirstRead, TextKin
from paceline._files.options import FilePass
from paceline._files.paths import FilePath, is_there, path_of
from paceline._files.reading import Hashed, Reader
from paceline._files.resting import RESTLESS, Rest, is_as_found, refuse_download
from paceline._files.s3 import S3, SCHEME
from paceline._files.source import Part, Source, place_in_shuffle
from paceline._files.survey import Findings, Halted, Message, Survey, encode, fault, shown

_STAMPS_A_QUESTION = 4096
# Small files are claimed together, since each claim takes a round.
_FILES_A_CLAIM, _BYTES_A_CLAIM = 256, 16 << 20
_CLAIMS_OFFERED = 16  # Other workers may have taken the first few by then.
_SECONDS_BETWEEN_RENEWALS = 2.0
_SECONDS_TO_DOUBT_A_CLAIM = 4.0
_SHORTEST_NAP, _LONGEST_NAP = 0.005, 0.25
_MOST_SECONDS_BETWEEN_PAID_LOOKS = 30.0  # Each worker's listing of a bucket costs money.
_MOVED = "has the bytes of a file that the pass had in another partition"  # As in file_rules.cc.
_UNDONE = "was undone by a rollback, and this loop's filters or path leave it out"


class Folder(Source):
    def __init__(self, options: FilePass) -> None:
        super().__init__()
        self.fingerprint = options.fingerprint()
        self.place = str(options.files) + (f" with {options.filters}" if options.filters else "")
        self._outside: set[str] = set()  # Of the filters' window.
        self._options, self._rest = options, Rest()
        self._s3 = S3()
        urls = [place for place in options.places() if place.startswith(SCHEME)]
        self._in_buckets = {url: BucketPlace(url, self._s3) for url in urls}
        self.most_seconds_unseen = _MOST_SECONDS_BETWEEN_PAID_LOOKS if urls else 0.0
        self._files: list[Found] | None = None  # In the order in which the pass is to take them.
        self._hashed = Hashed()
        self._reader = Reader(options, [], [], self._hashed)
        self._by_shown: dict[str, FilePath] = {}
        self._surveyed: set[int] = set()  # Stamps.
        self._failures = Failures()
        self._restless: set[str] = set()
        self._changed: list[str] = []  # Paths, since the look.
        self._rolled_back_at: int | None = None
        self._named_before: set[tuple[str, int]] = set()  # This loop, or the latest rollback.
        self._kind = ""
        # Paths that were unfinished when the job began to await a whole listing.
        self._late: set[str] | None = None

    def look(self) -> bool:
        troubles: Troubles = {}
        listed = find_files(self._options, self._in_buckets, troubles, is_first=self._files is None)
        if (seed := self._options.shuffle) is not None:
            listed.sort(key=lambda it: place_in_shuffle(Path(*it.folders, it.path.name), seed))
        filters = self._options.filters
        files = in_window(listed, filters, troubles, self._options.wait) if filters else listed
        self._outside = {file.shown for file in listed} - {file.shown for file in files}
        self._files, self._reader = files, Reader(self._options, files, listed, self._hashed)
        self._by_shown = {file.shown: file.path for file in files}
        earlier_troubles = self.troubles
        self.troubles = {shown(str(path)): cause for path, cause in troubles.items()}
        self.paths = [file.shown for file in files if file.status.st_size]
        self._rest.look(files)
        self._failures.look(file.stamp for file in files)
        self._changed = []
        restless = set(self._restless)
        self._note_unfinished()
        has_faults = self._restless != restless or self.troubles != earlier_troubles
        return has_faults or self._surveyed != {each.stamp for each in self._ready()}

    def survey(self, survey: Survey) -> None:
        self._reader.verify_wanted(survey.check)
        findings = survey.ask()
        if self._rolled_back_at != survey.rolled_back_at:
            # A rollback makes the job forget the faults that it was told of.
            self._rolled_back_at, self._failures = survey.rolled_back_at, Failures()
            self._named_before = {each.key for each in findings.named}
        self._end_needless_rests(survey)
        self._tell_of_faults(survey, findings)
        try:
            self._read_unknown(survey)
        except Halted:
            survey.tell()  # Or the others would wait for its claims to lapse.
            raise
        self._note_unfinished()
        self._surveyed = {file.stamp for file in self._ready()}
        self._tell_if_whole(survey)

    def open(self, part: Part) -> DataFile:
        if part.path in self._outside:
            raise InvalidArgument(
                f"pass '{self._options.name}' has taken {part.path} and not finished it, but this "
                "loop's filters leave it out. Widen them, or run `paceline exclude` on it"
            )
        return self._reader.open(part, self._by_shown.get(part.path, path_of(part.path, self._s3)))

    def distrust(self, part: Part) -> None:
        self._failures.note(part.stamp, is_proved_bad=False)

    def is_sound(self, cause: str) -> bool:
        return cause in (STRAY, UNFINISHED, _UNDONE, _MOVED)

    def _end_needless_rests(self, survey: Survey) -> None:
        """A file that the job knows as it is has rested before."""
        stamps = [file.stamp for file in self._files or () if self._rest.is_unfinished(file)]
        for first in range(0, len(stamps), _STAMPS_A_QUESTION):
            asked = stamps[first : first + _STAMPS_A_QUESTION]
            for stamp, state in zip(asked, survey.ask(asked).states, strict=True):
                if state == "k":
                    self._rest.note_rested(stamp)

    def _is_ready(self, file: Found) -> bool:
        """An empty file has nothing to train, and leaves its path unused."""
        is_due = self._failures.is_due(file.stamp)
        return file.status.st_size > 0 and is_due and not self._rest.is_unfinished(file)

    def _ready(self) -> list[Found]:
        return list(filter(self._is_ready, self._files or ()))

    def _note_unfinished(self) -> None:
        changed = set(self._changed)
        unfinished = [
            file
            for file in self._files or ()
            if self._rest.is_unfinished(file) or file.shown in changed
        ]
        self._restless = {file.shown for file in unfinished if self._rest.is_restless(file)}
        self.unfinished = [file.shown for file in unfinished if file.shown not in self._restless]

    def _tell_of_faults(self, survey: Survey, findings: Findings) -> None:
        """Those that no read will find, and those that have gone with their files."""
        named = [each.path for each in findings.named if each.is_unusable]
        readings = [fault(path, RESTLESS, is_passing=True) for path in sorted(self._restless)]
        readings += [
            fault(path, cause, is_passing=True)
            for path, cause in self.troubles.items()
            if cause in (DANGLING, STRAY, UNFINISHED)
        ]
        readings += [
            fault(path, "")
            for path in named
            if path not in self._by_shown and not is_there(path_of(path, self._s3))
        ]
        if readings or survey.lost:
            self._tell(survey, readings=readings, lost=list(map(encode, survey.lost)))

    def _tell_if_whole(self, survey: Survey) -> None:
        """Lets the job name what a rollback has lost, and end the upgrade of a pass."""
        findings = survey.ask()
        if not findings.awaits_whole_listing:
            self._late = None
            return
        unfinished = {*self.unfinished, *self._restless}
        self._late = unfinished if self._late is None else self._late & unfinished
        if not self._late and (self._files or not findings.is_upgrading):
            unlisted = (path for path in survey.paths("undone") if path not in self._by_shown)
            outside = [path for path in unlisted if is_there(path_of(path, self._s3))]
            readings = [fault(path, _UNDONE, is_passing=True) for path in outside]
            self._tell(survey, listed_all=True, outside=outside, readings=readings)
            self._late = None
            survey.ask()

    def _read_unknown(self, survey: Survey) -> None:
        """Until each file is known to the pass, or has a fault."""
        pending = self._ready()
        read: set[int] = set()
        naps = _Naps(survey)
        texts = TextKin(survey)
        if len(pending) > _STAMPS_A_QUESTION:
            survey.tell()  # Or each question would fetch the pass from the archive again.
        while pending:
            asked = pending[:_STAMPS_A_QUESTION]
            findings = survey.ask([file.stamp for file in asked])
            self._note_faults_of_others(findings)
            if self._adopt_kind(findings):
                pending, read = self._ready(), set()
                continue
            states = list(zip(asked, findings.states, strict=True))
            free = [
                file
                for file, state in states
                if state == "f" and file.stamp not in read and self._is_ready(file)
            ]
            waited_for = {file.stamp for file in free}
            waited_for |= {file.stamp for file, state in states if state == "c"}
            pending[: len(asked)] = [file for file in asked if file.stamp in waited_for]
            if free and (claimed := self._claim(survey, free)):
                self._read_claimed(survey, claimed, findings.has_former_keys, texts)
                read |= {file.stamp for file in claimed}
                naps = _Naps(survey)
            elif waited_for:
                naps.take(findings)

    def _note_faults_of_others(self, findings: Findings) -> None:
        """Each loop tries again what was faulty before it began, since its options may differ."""
        for named in findings.named:
            is_fresh = named.key not in self._named_before
            if named.is_unusable and is_fresh and not named.is_passing:
                self._failures.note(named.stamp, is_proved_bad=True)

    def _adopt_kind(self, findings: Findings) -> bool:
        """Returns whether files were read as another kind than the pass turns out to be over."""
        before, self._kind = self._kind, findings.kind or self._reader.likely_kind
        if before in ("", self._kind):
            return False
        self._failures = Failures()
        return True

    def _claim(self, survey: Survey, free: list[Found]) -> list[Found]:
        survey.await_room()
        count = size = 0
        while count < min(len(free), _FILES_A_CLAIM) and size < _BYTES_A_CLAIM:
            count, size = count + 1, size + free[count].status.st_size
        wanted = {file.stamp: file for file in free[: count * _CLAIMS_OFFERED]}
        return [wanted[stamp] for stamp in self._tell(survey, wanted=list(wanted), most=count)]

    def _read_claimed(
        self, survey: Survey, files: list[Found], with_former_keys: bool, texts: TextKin
    ) -> None:
        readings: list[Message] = []
        holding, renewed = [file.stamp for file in files], time.monotonic()

        def pulse() -> None:
            nonlocal renewed
            survey.check()
            if time.monotonic() > renewed + _SECONDS_BETWEEN_RENEWALS:
                self._tell(survey, readings=readings, holding=holding)
                readings.clear()
                renewed = time.monotonic()

        for file in files:
            pulse()
            readings += list(self._read(file, with_former_keys, texts, pulse))
        self._tell(survey, readings=readings)

    def _read(
        self, file: Found, with_former_keys: bool, texts: TextKin, pulse: Pulse
    ) -> Iterator[Message]:
        """Gives its reading, unless it is still being written, or has changed since the look."""
        is_young = self._rest.is_young(file)
        try:
            refuse_download(file)
            read = self._reader.read_through(file, self._kind, with_former_keys, pulse)
            if self._kind == TEXT:
                texts.complete(read, pulse)
            if read.summary and read.summary.ends_in_mid_line:
                self._rest.watch(file, pulse)
            is_whole = True
        except (Unusable, OSError) as error:
            is_passing = isinstance(error, OSError)
            read = FirstRead(file, fault(file.shown, describe(error), file.stamp, is_passing))
            is_whole = False
        if not is_as_found(file):
            self._changed.append(file.shown)
        elif is_young and not is_whole:
            self._rest.note_unfinished(file)
        else:
            if not is_whole:
                self._failures.note(file.stamp, is_proved_bad=not read.reading["is_passing"])
            yield read.reading

    def _tell(self, survey: Survey, **news: object) -> list[int]:
        kind = self._kind or survey.findings.kind
        return survey.tell(kind=kind, reuse_paths=bool(self._options.reuse_paths), **news)


class _Naps:
    """Waits for other workers' claims."""

    def __init__(self, survey: Survey) -> None:
        self._survey, self._seconds = survey, _SHORTEST_NAP
        self._first_claim_millis, self._since = 0, time.monotonic()

    def take(self, findings: Findings) -> None:
        now = time.monotonic()
        if findings.first_claim_millis != self._first_claim_millis:
            self._first_claim_millis, self._since = findings.first_claim_millis, now
        elif now > self._since + _SECONDS_TO_DOUBT_A_CLAIM:
            self._survey.tell()  # Only a round can find that a claim has lapsed.
            self._since = now
        self._survey.sleep(self._seconds)
        self._seconds = min(2 * self._seconds, _LONGEST_NAP)
