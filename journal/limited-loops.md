# The next N steps of a long pass

**Problem.** The main job is one long pass that is validated every N steps, by hundreds of workers. A script that counts its own batches and leaves by
`break` counts only one launch's share of one worker. `counted_break_from_a_pass_counts_anew_after_a_restart` trained six batches in place of four.

## Options

| option | why not |
|---|---|
| Each worker leaves once `pass_progress().trained` has reached the limit | The first sketch, tried with one worker. With W workers, up to W - 1 steps pass the limit in lockstep, and a window of them each otherwise. That was reasoned, not run |
| A pass of its own for each part | Files have no numbered items, and the parts would need the data's size |
| The ledger caps the *items* that it hands out | It needs no change in the client, since a part's end then looks like the pass's. But a text file's items are bytes, so N steps would be an estimate, and each part would end in a short batch |
| The ledger refuses a step beyond the limit | A refused step ends a membership, and its compute is lost |
| **The ledger hands out permits for steps** | Chosen |

## Design

- A pass counts its saved steps (rules 11). A step counts if it trained any items. One that only sets items aside does not.
- A loop names an absolute count, `until`. Steps and permits together never exceed it. So the ledger needs no names for parts, and a worker that is a part
  behind can take no step of a later one.
- A worker has both permits and a share, or neither. My first design let it keep its share without a permit, to save decoding. Then each rule about
  idle workers, the last items and dead workers would have needed a twin for permits. Now whatever returns a share returns its permits. The price is that each
  worker decodes one piece again after each part.
- Near the limit a worker gets one permit at a time, and a laggard gives its permits back, so no slow worker holds more than its open step.
- The adapter records `until` under the loop's place, once, before any step of that loop. I first multiplied the limit by the epoch. That is wrong as soon as a part
  ends short, as at the end of a day's files, or a second run goes on in the pass.
- `optimizer.ran_out` compares the pass's steps with `until`, so a late worker gets the same answer as a prompt one. Ending `epochs()` by itself would be a
  guess, since an epoch may have several passes.

N counts the steps of all workers together, and not rounds. So a part is the same amount of data however many workers come and go.

## Evidence

`tests/python/test_pass_limit.py` has 8 workers that crash at random, in three modes, over numbered items, Parquet and text. Each part has exactly its steps,
also parts of 1 and 3 steps, and each item is saved once. `tests/ledger/pass_limit_test.cc` checks the invariants after each round. What the permits cost
in pace is not measured: in a part's last two steps for each worker, a step waits for the commit of the one before.
