"""What a pass over a Delta table must do once rows were deleted and written again."""

from deltalake import DeltaTable

import paceline

from skips import skipping


def rows_of(job, name, table, **options):
    """Trains the pass, and returns its rows."""
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.TablePass(name, table, 256, **options))
        return [row for _, batch in skipping(loop) for row in batch.to_pylist()]


def is_refused(job, name, table, **options):
    """Whether the pass stops before it gives a row, and names both ways to go on."""
    try:
        with paceline.connect(job) as worker:
            for _, batch in skipping(worker.steps(paceline.TablePass(name, table, 256, **options))):
                print(f"the pass went on with {len(batch)} rows")
                return False
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return "skip_through" in str(error) and "skip_changes" in str(error)
    return False


def trains_a_backfill(job, name, table, **options):
    """Whether the pass does not stop, or skip_through does not lead past the backfill."""
    if not is_refused(job, name, table, **options):
        return True
    return bool(rows_of(job, name, table, skip_through=DeltaTable(table).version(), **options))
