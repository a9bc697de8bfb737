# Pushing from Python without a copy

## The problem

A push must be kept until it is saved, to be sent again after a failover. C++ can name an owner and skip the copy,
and the library drops that owner on one of its own threads. Python had no such way.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| A deleter that calls back into Python | It needs the GIL on a library thread, so a busy interpreter would stall the network, and one that is shutting down would end the thread |
| Keep the array until its ticket is settled | A socket's queue may still point to it then, as when it was sent to a primary that has been replaced |
| Lend any array that is read-only | Its base may be writable, so the default would not be safe |
| **A loan that Python polls, on `copy=False`** | No Python runs on the library's threads. An array is freed a push late |

The set of loans is never freed, so the arrays outlast the interpreter's shutdown. A lent array stays read-only for
good: nobody can predict when it comes back, and code that reused it would fail only sometimes.

## What it gained, and what we had wrong

On a 40 MB dense step the caller's CPU fell from 5.4 to 2.8 ms, much as in C++, and the step from 37 to 32 ms.

We took this for Python's worst gap. It was not: with a copy on both sides, large steps were level already. With 240
small sparse tables Python took 17.4 ms to C++'s 9.2, at 34 µs more CPU a table. Skipping `np.errstate` for float32,
the checks of a known table, and a `getpid` for each table brought that to 24 µs and 15.7 ms. The rest is spread over NumPy's
`ctypes.data` and the calls themselves. A compiled extension could remove it, at the price of tying the wheel to
Python's and NumPy's C interfaces.
