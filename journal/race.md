# The race

## The problem

Our headline padded compute with sleep, used one small model, and compared us with ourselves. An outside run with a real DLRM then
found the default mode 0.8 to 1.9% above lockstep's loss, and barely ahead of a plain RPC server. We needed a benchmark that could
tell us so, frozen before any tuning. It was frozen at a48e837, by which time plain quorum rounds existed and nothing had been tuned on it.

## Decisions

- **Labels for scoring are the teacher's chances**, not clicks. That gives the expected loss, and 16,384 examples are enough for a paired comparison.
- **Systems that never stop are copied, and scored afterwards.** Scoring during the run would take cores from them. TorchRec and DDP score
  with their clock stopped, which favours them a little.
- **Laggards sleep in a hook at the end of the tower's backward pass**, for twice the CPU time that it took. A sleep after the step would
  have missed the collectives that DDP and TorchRec run inside backward.
- **The RPC peer is the best that we could write**: one joined table, one call to each server a step with the push riding on the next
  read, fused optimizers, and batches claimed a step ahead.
- **Every system warms up.** Without it Hogwild's first 24 Adagrad steps, all from one point, killed the tower: three runs ended at the
  loss of a constant. With it the RPC server was level with lockstep under Adagrad. We first gave it to the peers alone, which was unfair the other way.
- **No decay of the rate.** It would have cut the noise of the last iterate, 0.5% under Adagrad, but every system would then reach the
  target at the end of the pass, and the race would be one of throughput.

## The search for rates

Final loss on seed 101, as the tower's rate / the rows' rate. Lockstep's was searched with TorchRec, on 8 workers with the same joined batch.
One run each, so under Adagrad the differences are mostly noise. We chose by the last three probes.

| | system | tried |
|---|---|---|
| dcn, adagrad | rpc | 0.005/0.05: 0.5113; 0.01/0.025: 0.5106; 0.01/0.05: 0.5081; 0.01/0.1: 0.5110; 0.02/0.05: 0.5195 |
| dcn, adagrad | torchrec | 0.01/0.08: 0.5116; 0.02/0.04: 0.5148; 0.02/0.08: 0.5085; 0.02/0.16: 0.5078; 0.04/0.08: 0.5071 |
| dcn, adam | rpc | 0.00015/0.05: 0.5190; 0.0003/0.025: 0.5160; 0.0003/0.05: 0.5159; 0.0003/0.1: 0.5180; 0.0006/0.05: 0.5213 |
| dcn, adam | torchrec | 0.0025/0.08: 0.5043; 0.005/0.04: 0.5049; 0.005/0.08: 0.5043; 0.005/0.16: 0.5048; 0.01/0.08: 0.5048 |
| din, adagrad | rpc | 0.005/0.05: 0.5025; 0.01/0.025: 0.5087; 0.01/0.05: 0.5044; 0.01/0.1: 0.5165; 0.02/0.05: 0.5157 |
| din, adagrad | torchrec | 0.01/0.08: 0.5090; 0.02/0.04: 0.5058; 0.02/0.08: 0.5135; 0.02/0.16: 0.5132; 0.04/0.08: 0.5084 |
| din, adam | rpc | 0.00015/0.05: 0.5100; 0.0003/0.025: 0.5156; 0.0003/0.05: 0.5049; 0.0003/0.1: 0.5063; 0.0006/0.05: 0.5077 |
| din, adam | torchrec | 0.0025/0.08: 0.5042; 0.005/0.04: 0.5025; 0.005/0.08: 0.5036; 0.005/0.16: 0.5059; 0.01/0.08: 0.5037 |
| dlrm, adagrad | rpc | 0.005/0.05: 0.5273; 0.01/0.025: 0.5289; 0.01/0.05: 0.5293; 0.01/0.1: 0.5263; 0.02/0.05: 0.5393 |
| dlrm, adagrad | torchrec | 0.01/0.08: 0.5307; 0.02/0.04: 0.5278; 0.02/0.08: 0.5304; 0.02/0.16: 0.5289; 0.04/0.08: 0.5254 |
| dlrm, adam | rpc | 0.00015/0.05: 0.5405; 0.0003/0.025: 0.5397; 0.0003/0.05: 0.5349; 0.0003/0.1: 0.5376; 0.0006/0.05: 0.5337 |
| dlrm, adam | torchrec | 0.0025/0.08: 0.5197; 0.005/0.04: 0.5184; 0.005/0.08: 0.5194; 0.005/0.16: 0.5198; 0.01/0.08: 0.5201 |

An earlier search with Paceline's own lockstep and no warm-up did better for DIN with Adam (0.4965 at 0.003 / 0.05), and we took that rate.

## What it showed

The figures are in [the manual](figures-up-to-0.9.0.md). The goal was half of the best peer's time on every model. **It is missed.**

We expected the fresh tower to win back the peer's lead in throughput everywhere. It does where the loss flattens early, as the DLRM's
does under Adam. Where the loss falls steadily to the end of the pass, a target set by the peer's final loss is reached late by both, and
throughput decides. Under Adagrad the peer's 24 small updates a clock are no worse than one large one for most of the pass.

The bottleneck is the wave. On separate hosts a worker computes for 77 ms of 195, and then its host sends 10 to 14 MB, the primaries
send their deltas, and the host reads 5.4 MB, one after another. The ways round that we built (rows read early, previews, a smaller
quorum) are in [fresh-towers.md](fresh-towers.md): each bought speed with loss. Not tried: one batch a wave from each host, which sends
the tower once and not two or three times; uniting a host's keys before the wave is released; and previews of the hot rows.

With the quorum at 0.8 (`1a4e8e7`), two seeds on the same hosts gave speed-ups of 2.09 for the DLRM, 1.11 for DCN and 0.99 for DIN with Adam, and
0.76 for DCN with Adagrad: no change beyond the noise.

The peer does not scale as we do. With 128 workers each of its gradients is 128 updates old, and no rate that we tried kept it near lockstep.

The run on one machine was planned for five seeds and every peer, from a step time measured on faster cores. It ran out of time after two.

## Traps

- On clones of one virtual machine, TensorPipe takes every peer for a local one and hangs. It must be told to use TCP.
- The first run with 35 MB steps was refused new rows, rightly: 18 replicas shared three small disks.
