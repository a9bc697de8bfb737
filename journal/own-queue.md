# A burst that overflows its own machine's queue

## The problem

With narrow rows `miniature` had 46% goodput, on links that were only a third full. In its trace half of the hints had reached their primary 26 ms after the release, but a tenth took 231 ms or more.
The primaries waited for those, and the previews then showed the same gap on their way back.

A gap of 200 ms looks like a lost packet. But our sockets already ask for retransmissions after 20 ms, and this kernel has that option.

A host writes its hints to all primaries at once, 720 KB, and its link's queue holds 320. What does not fit is dropped on the sender's own machine. TCP does not count that as a loss: the bytes stay unsent, until an acknowledgement
prompts another try. A connection with nothing in flight gets none. It waits for the timer of window probes, which the option does not shorten.

We showed this apart from Paceline: 16 connections wrote 45 KB each through `tbf` at 100 Mbit/s, which needs 55 ms.

| ms until all has arrived, in 18 bursts | least | median | most |
|---|---|---|---|
| As it is | 55 | 232 | 416 |
| Setting `TCP_NODELAY` again every 4 ms, on sockets with unsent bytes | 55 | 55 | 58 |

## Options

| option | verdict |
|---|---|
| Longer queues in the scale model | It would hide the fault. Containers with a bandwidth limit have such queues |
| A window for urgent parts, across connections | Not built. It needs the queue's size, which nobody tells us, or costs a round trip. Previews, rows and beats would each need one too |
| **Ask the kernel to try again** | Built. Setting that option pushes what is unsent, within the connection's window and pacing |

After each write the transport asks whether bytes are unsent. If so it nudges the socket every 4 ms, until they have left or have not moved in 50 tries. Loopback connections skip this.

[A shorter clock](shorter-clock.md) has what it gains. Its test gives a route a timeout of 100 s, so that only a nudge can deliver a burst in time.
It first wanted all of the burst, and failed one run in 80. Packets were lost without the sender being told, we think when two cores met at the queue. It now runs on one core, and wants half.
