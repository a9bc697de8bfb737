"""For a test that only looks at a loop's batches."""


def skipping(loop):
    """Yields what the loop does, and skips each batch that the caller has not pushed."""
    for step, batch in loop:
        yield step, batch
        if step.ticket is None:
            step.push()


def skip_all(loop):
    """Gives the batches."""
    return [batch for _, batch in skipping(loop)]
