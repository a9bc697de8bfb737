# Giving PyTorch's result

## The problem

The first adapter replaced embeddings by collections, and listed under "Limits" what else differed. Ports were short and
learnt well, but a dozen everyday habits silently trained another model: accumulation dropped three gradients in four,
an unchanged clip shrank updates by the batch size, and BatchNorm's statistics were in no export (log loss 0.54, not 0.34).
The rule became: PyTorch's result, or an error that says what to write.

## The choices

| Question | Options | Chosen, and why |
|---|---|---|
| What `convert` changes | Swap the modules; swap the class of the weight | The weight's class, in place. Libraries subclass `nn.Embedding`, tie weights and keep lists of them for penalties, and all of those hold the parameter itself |
| Parameters after `step()` | Leave them old; wait for the commit; wait at first use | At first use, by a class that traps it. Most loops never look, and load their next batch meanwhile. A tensor that shares a parameter's memory escapes the trap, so then `step()` waits |
| Finding changes by hand | Version counters; comparing values | Values, 0.3 ms a step for 550,000 weights. `.data` leaves no trace in a counter |
| `load_state_dict` | Always write; never | Write if this worker has trained or the job has not. A restarted worker runs its script's start again, and would undo the others' work |
| Accumulation | Push empty steps between; extend the step | Extend it, so that a pass saves the batches with their gradient |
| Buffers | One rank's; the mean | The mean, in tables that each step pushes to. No rank is special, and they get into checkpoints and exports with no further code |
| A scheduler's position | The job's clock; a table | A table. Clocks also count empty steps and earlier runs. An optimizer does not know its schedulers, so the garbage collector names them |
| Untouched rows under Adam | Imitate dense updates; refuse | Refuse until accepted by name. Imitating costs a pass over the table in each step |
| Rows of unseen ids under `torch.export` | The generator again in tensor operations; a custom operator | The operator, so that there is one generator. The price is an import where the program runs |

## What the search found

The differential test draws a model, an optimizer, a schedule and habits, and restarts on the way. Scripts in the style of
PyTorch's tutorials (`test_torch_loops.py`) did the rest.

| Found by | Fault |
|---|---|
| A seed | A step that `GradScaler` skipped kept its BatchNorm statistics for the next push, and lost them if it was the last. `update_bn` after training had the same hole |
| Two seeds | Likewise, a scheduler's position was lost if the loop broke off after a skipped step |
| A seed | The search for schedulers left its lists of referrers, with the running loop in them, to the garbage collector, so `break` did not end the loop |
| A seed with `torch.compile` | The compiler inspects each weight, `.grad` and strides included. It refused the gradient's shape, and had quietly read every table whole |
| Scripts | `backward(inputs=...)` trained tables that it did not name, and `autograd.grad` could give `None` for one |
| Reading the checkpoint tutorial | A saved optimizer state loaded into a new job without its moments |
| Reading trainers | `loader = optimizer.steps(loader)` served one epoch, and then nothing |
| A crash of the suite | A loop that was collected in one cycle with its model used handles that the collector had just freed |
| A rollback | Repeated batches were trained at later rates |

Eight models of three public libraries were then ported with `convert` alone, outside the project: torchfm 0.7's DeepFM,
xDeepFM and FFM, DeepCTR-Torch 0.3's DIN and DCN, and Torch-RecHub 0.9's DIN, DCN-v2 and DeepFM. After 12 steps of Adagrad in
lockstep, the trainer, `attach` and `load` all predicted within 4 × 10⁻⁶ of plain PyTorch, and showed no new fault.
DeepCTR's default L2 penalty reads each table whole in every step, which is right but suits only small tables.

## What still differs

A loop with `optimizer.backward` that never clears its gradients does not add them up across steps. The first release's docs told users to leave
`zero_grad` out, and nobody wants PyTorch's result there. With a plain `backward()` [it is refused](bugs/known_b11_no_zero_grad.md).
