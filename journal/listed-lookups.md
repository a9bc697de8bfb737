# Tables take a listed set of lookups

A review of 0.9.0 found six faults in how tables are looked up and served.

| Fault | Cause | Fix, and what else we weighed |
|---|---|---|
| An exported program scored ids beyond its table | It draws any row that it lacks | The ids pass through a small `index_select` that fails for those. We expect a trace to drop an assertion that nothing depends on |
| Jagged ids, `index_select` and `weight[ids, :]` were refused | Only three forms were known | Every indexing that copies rows in PyTorch is a lookup, in training and in exports. A slice or one id stays refused, since it is a view and a write to it would be lost |
| Repeated ids counted towards the limit of 1 GiB | The library counts before it merges | Above 256 MB the adapter merges reads, prefetches and pushes itself. Doing so always would put a sort into every step |
| A collection's first call took quadratic time | Each table's ids were compared with every input | Inputs are sifted by their size and their first and last id, and 32 are tried at most. A miss costs only a read |
| Crossed ids warned of an overflow | A difference of NumPy scalars | Arrays wrap in silence, as the model's ids do |
| A meta table needed `convert` to be served | Only `convert` took it over | `load`, `attach` and `follow` do too |

A jagged tensor answers `F.embedding` before a table is asked, and its backward pass would make a gradient of the table's full size. So the module's `forward` unpacks jagged ids, and the bare function is refused.

The first call's CPU time, for 128 ids a table, on a busy machine:

| Tables | 0.9.0 | Now |
|---|---|---|
| 250 | 172, 187 ms | 23, 36, 25 ms |
| 1,000 | 2,852, 2,245 ms | 433, 384, 383 ms |

What is left at 1,000 looked quadratic too. With the garbage collector off it took 167 ms under a profiler, and no function stood out.
