# The transport

## The problem

One layer serves very different loads: 40 MB steps, a coordinator with thousands of chatty clients, and
about 100,000 mostly idle connections when 800 workers and 192 replicas share a machine. Heartbeats must
not wait behind bulk data, or busy workers are declared dead. The protocol already survives lost, late
and repeated messages, so the transport may drop a connection whenever that is the quick way out.

Figures are from `net_benchmark` on a 32-core AMD EPYC virtual machine, over loopback, with a load
average of 50 to 120 from other work. Only large differences mean anything.

## The shape

We did not try gRPC or ZeroMQ. We wanted payloads to land in our own pooled buffers, and to decide what a
connection may hold. Asio supplies the event loop, timers and name
lookups. We make the system calls ourselves, because its sockets cannot be written from another thread
and are inherited by a trainer's child processes.

A connection has no read buffer. One `recvmsg` fills the place where the decoder wants the next bytes,
and spills the rest onto the stack. An idle connection holds 1.1 KB of heap at each end, and four
threads took in 14 to 32 GiB/s of 625 KB messages.

One thread answers 38,000 to 50,000 small messages a second. In a profile of both ends, 40% of the time
went to two kernel functions that wake and switch threads, and no function of ours reached 1%. So a
coordinator gains from fewer messages, not from a leaner decoder.

## Noticing a partition

TCP doubles its retransmission timeout, so the longer a partition lasts, the later a connection notices
that it has healed. We dropped all packets in a network namespace while a client sent every 50 ms, and
timed the first message after the heal, once for each cell.

| Partition lasts | 0.5 s | 2 s | 4 s | 7 s | 15 s | A reader stalls for 3 s |
|---|---|---|---|---|---|---|
| Leave it to TCP | 0.18 | 1.11 | 2.49 | 6.10 | 11.58 | Not run |
| `TCP_USER_TIMEOUT` of 1.5 s | 0.10 | 0.76 | 0.00 | 0.77 | 0.14 | **Connection dropped, messages lost** |
| **Drop after three ignored retransmissions** | 0.10 | 0.71 | 0.00 | 0.54 | 0.95 | All delivered |

`TCP_USER_TIMEOUT` is the obvious tool, but it also fires on a full window. An overloaded replica would
lose its connections, and be sent the same 40 MB again. `TCP_INFO` tells the two apart, since a slow
process's kernel still acknowledges. It is asked only about connections that have sent something and
heard nothing for a second. The timeout remains for dials, where no window can be full.

## Writing from the caller's thread

A send of up to 256 KB is written at once if the socket is idle. Our first comparison with always posting
to the connection's thread showed nothing, because it sent from that very thread, where posting wakes
nobody. From another thread, as a trainer sends, three alternating runs gave round trips of 62, 83 and
89 us, against 94, 84 and 114 us with posting.

## TLS

TLS starts after a greeting in the clear. The other order gives a client with an old job file "wrong
version number" or a reset, where this one says "it requires TLS" or "it belongs to another job". It also
spends no handshake on a stranger who does not know the job's id. The proofs of the secret cover both
greetings and the TLS session, so nothing in the greeting can be altered.

TLS halves the throughput of a cluster that is short of cores ([figures](figures-up-to-0.9.0.md#what-tls-costs)).
AES-GCM itself runs at 3 GB/s a core here, which is over half of what TLS adds.
We guessed that one `send` for each 16 KB record was much of the rest, and set `MSG_MORE` on all but a batch's
last record. In three alternating runs one connection went from 837-926 to 929-949 MiB/s, and eight
connections from 2.6-4.1 to 2.2-3.7 GiB/s. That was not worth the code. Kernel TLS is untried.

A later profile put 40% in the cipher, 33% in the kernel and 18% in `memmove`. So `TlsWire` now gathers a turn's records for one `send`, and reads ahead by itself.
These are medians of five runs in turn, in CPU-seconds of both ends for a GB, at a load average of 50 to 130. Runs of one build spread by a quarter.

| | 625 KB messages, OpenSSL 3.0 | 3.6 | 40 MB messages, 3.0 | 3.6 |
|---|---|---|---|---|
| Before | 2.09 | 1.85 | 2.5 | 1.8 |
| One `send` for 256 KB | 1.98 | 1.62 | 2.1 | 1.6 |
| That, with OpenSSL's smallest read-ahead | 2.03 | Not run | 2.4 | Not run |
| **That, with our own read-ahead of 128 KB** | 1.97 | 1.54 | 2.2 | 1.3 |
| No TLS | 0.50 | | 0.9 | |

The read-ahead shows only once the cipher is quick. OpenSSL still copies each byte once on each side, and we once more. Only kernel TLS, which this machine's kernel lacks, or a record
layer of our own would spare that, and we will not write one.

A handshake costs 6 ms of CPU, and a fleet makes all of its handshakes at once. We started 800 workers on
4 x 3 replicas (`paceline bench laggards`), with the load average at 130 to 320:

| Handshakes run | Workers declared dead, in each run | Failovers |
|---|---|---|
| No TLS | 0 | 0 |
| On the connection's thread | 79 | 0 |
| On a listener's two threads of their own | 87, 117, 84 | 1, 2, 0 |
| **On threads of their own at both ends, at low priority** | 4, 7 | 1, 1 |

We had guessed that the coordinator's one thread was the bottleneck, but moving the work changed nothing.
It seems that the whole machine was short of CPU, and heartbeats queued with the handshakes. The rows are
from builds some minutes apart, with other changes between them. No run broke a promise. Resuming sessions
would remove the cost instead of deferring it, and is untried.

Without TLS a listener proves itself with the dialler's own key, so one worker could pose as a node to
another, given the node's address. A signature in each handshake would close that, but not the theft of a
connection by anyone on the path. We left both to TLS, where a worker's certificate cannot serve.

## What testing found

- The fuzzer's first 584,000 runs passed, and meant little: its corpus held 1,927 farewell frames and no
  message. It had found one four-byte tag and not the other. The two now differ in one byte.
- The dashboard first took goodput from one second's totals. With 800 workers in lockstep it swung between
  7% and 100%, since workers report their time in lumps. It now spans six steps.

## HTTP

cpp-httplib's server gives each connection a thread and times only single reads, so a few slow strangers
would silence a health check. Our listener reads the request, within the same limits as any stranger's
greeting, and the library only parses and routes it.
