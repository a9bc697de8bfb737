# A read that its worker may change, in a host group

## The problem

The C API hands out `float*` and says that the values belong to the read. In a host group, dense values lay in the
steward's shared memory. A write in the steward changed its neighbours' weights, and a write in a neighbour crashed it,
since its mapping is read-only. Python was safe only because it copied every dense table, and so gave up the sharing.

## The options

Milliseconds of CPU to get one table and use it once, as medians of 40 on a busy 32-core VM, so good to a factor of 1.5.
A NumPy script made them, on a `memfd`.

| table | copy, then read | map, then read | copy, then write all | map, then write all |
|---|---|---|---|---|
| 64 KiB | 0.004 | 0.022 | 0.005 | 0.12 |
| 1 MiB | 0.06 | 0.12 | 0.06 | 1.8 |
| 4 MiB | 0.68 | 0.81 | 0.18 | 6.0 |
| 40 MiB | 19 | 15 | 9.4 | 40 |

| option | verdict |
|---|---|
| Make the C pointer `const` | Breaks released callers, and Python would go on copying |
| Copy for C as for Python | Simplest, but each worker holds its own copy of every table |
| Map privately for everyone | C++ reads are `const`, and would pay page faults for nothing |
| **Map privately when a writable pointer is asked for, and copy below 4 MiB** | Chosen |

We expected the mapping to save time, and first set the limit at 1 MiB. It does not: page faults cost about what the
copy did. What it saves is memory, one copy a host in place of one a worker. A caller that rewrites a whole large table
in place pays four times a copy. PyTorch's adapter only reads it.

## Two traps

- Untouched pages of a private mapping still follow the file. That is safe while the steward's loan is held, but a forked
  child inherits the mapping without the loan. Python's copies used to survive a fork, so a `pthread_atfork` handler now
  makes every page private first.
- A closed steward no longer tracks its loans, so `allocate` could have reused memory that neighbours still read. It now
  fails on a closed worker.
