"""A script with early stopping whose score rises in each of 8 epochs, so it must end at 40."""

import os
import signal

from one_weight import Script, a_pass, is_refused, is_wrong, launch

import paceline

import forks
import verdict


def train(script, fault=lambda epoch, item: None, has_epochs=True):
    """`fault` is called before each batch, and with no item at each epoch's top."""
    state = {"best": 0, "bad": 0}
    for epoch in script.optimizer.epochs("run", 8, state) if has_epochs else range(8):
        fault(epoch, None)
        for (item,) in script.optimizer.steps(a_pass(f"epoch {epoch}", 5)):
            fault(epoch, item)
            script.step()
        score = script.weight.item()
        state["bad"] = 0 if score > state["best"] else state["bad"] + 1
        state["best"] = max(state["best"], score)
        if state["bad"] == 2:
            break


def with_no_block(job, *fault):
    train(Script(paceline.connect(job, "trainer")), *fault)


def is_broken(job, first_launch, restart=with_no_block):
    """With a plain `for`, its first launch must be refused. In epochs(), a restart must go on."""
    with paceline.local_cluster(1, replicas=1) as other:

        def plain_for():
            with launch(other) as script:
                train(script, has_epochs=False)

        if in_fork(is_refused, "optimizer.epochs(", plain_for) is not True:
            return True
    forks.start(first_launch, job).join()
    forks.finish(forks.start(restart, job))
    return is_wrong(job, 40)


def in_fork(function, *arguments):
    results = forks.mp.SimpleQueue()
    forks.finish(forks.start(lambda: results.put(function(*arguments))))
    return results.get()


def kill_at(*place):
    """A fault for train(). The control has none."""

    def fault(*at):
        if at == place and not verdict.CONTROL:
            os.kill(os.getpid(), signal.SIGKILL)

    return fault
