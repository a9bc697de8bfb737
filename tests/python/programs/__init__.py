"""Random training scripts under random faults, held to the contract in docs/pytorch.md.

What a seed draws:
    program.py      a script's choices, and a fault
    shape.py        its statements, and the text that stands for them
    grammar.py      the shapes that are legal
    crashes.py      small programs, killed at each of their writes
    illegal.py      programs with one thing changed anywhere
    breaches.py     ways to break one rule, and what the error must say

The script:
    model.py        the examples, the model and the edits
    data.py         the items of each loop
    walk.py         the statements that are the same with the adapter and without
    script.py       the drawn program, as a user would write it
    sources.py      what it gives to steps()
    breaking.py     the script with a breach in it

Running it:
    cluster.py      a fresh job, cheaply
    fleet.py        starts the script's processes, and restarts those that die
    launch.py       one of those processes
    faults.py       the points at which a fault can strike, and the faults
    stalls.py       stops processes for moments, if asked to
    audit.py        the record of which round saved which batches

Judging it:
    replay.py       plain PyTorch on the recorded rounds
    check.py        what must hold of weights, state and files
    check_items.py  what must hold of the rounds

The commands:
    command.py      runs seeds
    processes.py    runs them side by side
    shrinking.py    makes a failing program plainer
    refusals.py     where the adapter refuses, and its source without that
    mutation.py     can these tests fail?
"""
