# The adapter's CPU in a step, again

## The problem

Beside the tower's two passes, a step of the race's DCN cost the script's thread 11 ms on a quiet machine. The aim was half of that. [Earlier](step-cpu.md) [work](preview-to-push.md) was made for an adapter that has since been replaced.

**The floor.** The tower is 2 MB and the rows 0.85 MB, and the compute leaves them in no cache. The tower must be widened, copied into the parameters, compared once, and taken into the push. The rows must be gathered and summed. That is about 2.5 ms on the busy machine below,
where a pass over the tower takes 0.45. The script's own split and `cat` of 26 tables take 1 more.

## How it was measured

Each version of the package was a worker of one job, all on one core and with the same library, so the machine's drift falls on all alike. Figures are medians of the thread's CPU time over up to 57 steps with previews, early rows and 8 bits, at a batch of 512.
Workers that missed the wave had as few as 6 such steps. The machine had a load of 40 to 120 on 32 cores, which makes all about 1.4 times as slow as above. Two copies of one version agree within 0.3 ms.

| ms outside the tower | before | after |
|---|---|---|
| One collection of 26 tables | 15.2, 14.9 | 12.5, 12.6, 12.5 |
| Of that, in `step()` | 6.4, 6.5 | 4.7, 4.7, 4.7 |
| Of that, in the read and the lookups | 5.9, 5.4 | 5.1, 5.1, 5.0 |
| 26 converted embeddings, without the last change below | 17.5, 17.6 | 15.3, 15.3 |

**The aim was missed:** the gain is a sixth. The library's own threads took 1.3 ms before and after.

## The changes

Only the last was timed by itself. For the others, this is what a profile of the step lost, which overstates Python's part by half. The first profile had a collection and the second 26 embeddings, which these parts do not notice.

| Change | ms in the profile |
|---|---|
| A push gives the library each gradient's address and factor. NumPy had first multiplied all into a new array | 1.96 to 0.79 |
| A gradient is kept by PyTorch's copy-on-write, where it was copied after `backward()` and compared in `step()` | 1.50 to 0.98 |
| Weights that a push has just checked are not compared again at the next read. Any use in between loads them first | 1.39 to 0.81 |
| A read's small arrays are copied, where each had a handle of its own | 1.52 to 1.13 |
| A request's tables are looked up once, and its C form is built by columns | 1.23 to 0.37 |
| One embedding's ids need no join or split, and few keys are compared as bytes | 0.6, with 26 embeddings |

**Copy-on-write.** The adapter must find a gradient that was changed through `.data` or NumPy, which no version counter shows. After `torch._lazy_clone`, whoever asks for a writable pointer gets new memory. So equal addresses prove equal values, and anything else is compared as before.
It is used only on the host, for a gradient that is new and has its memory to itself, since a pointer that another library took earlier would not be seen.

## Not kept, or not built

| Idea | Why not |
|---|---|
| All of a read's arrays keep the whole read alive | It needs no copy and no handle. But a script that keeps one table's rows would keep all tables' and the tower, at every step |
| Copy-on-write for the parameters too, which would save the last comparison | 0.45 ms. A parameter's memory would move under anybody who holds its address |
| Giving rows their ids' shape before autograd sees them | The view that it saves comes back in `backward()`. By estimate 0.15 ms |
| All tables in one call of the library | They already were: one read, one prefetch and one push |

## What stands in the way

In a sample of the step as it was, the interpreter had 7.3 ms of 17, the library with `malloc` 4.5, and copies and comparisons 3.3. The Python that is left is flat: no function of the adapter has much over 0.5 ms of its own. It is some 20 small calls for each of 38 tensors,
each of which makes or inspects a tensor of PyTorch. Our library cannot take that over, since it is not built against PyTorch. An extension for each release of PyTorch could.

With 400 workers a clock takes 150 ms, of which 108 are spent waiting ([the table](where-the-time-goes.md)). So these milliseconds are about 2% of it.
