# Transforms ahead of the loop

A `FilePass` decodes in one thread, and the script's own preprocessing ran in the loop. A transform of 100 ms made a step of 50 ms take 150.

A `DataLoader` cannot wrap the pass: it would take batches for steps that have not begun, and a step is what saves its items. But a worker holds more items than it takes, and early rows already cut batches from them without taking any.
So the transform runs on those cuts, and a result is found again by the places of its examples. Nothing is stored, and kills and rollbacks need no code: a result whose batch never comes is thrown away.

- **Threads** would not do, since such preprocessing is mostly Python. **Forking** lets the function be a closure, as in a `DataLoader`.
- A pickled slice of a table can carry its whole row group, so batches go in Arrow's own format.
- At first the loop's thread packed each batch and unpickled each result. With 3.4 MB each way that took 3 to 12 ms of a step, which then lasted 61 to 65 ms against 52. A thread for each process does it now.
- The processes were forked within the first step of each loop. With PyTorch loaded that took up to 1.5 s, and a tester's workers were declared dead 13 times in a run of short loops. They are now forked before the step begins.
- Forked processes would all draw the same random numbers, so each seeds NumPy and PyTorch afresh.

`benchmarks/transforms.py` makes the measurement.
