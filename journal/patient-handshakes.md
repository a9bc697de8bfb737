# Greet at once, and wait for the rest

## The problem

Two bugs pulled in opposite directions. With TLS on five cores, [only 442 of 800 workers](bugs/workers_that_start_together_do_not_get_in.md) had joined after two minutes, which asked for more patience.
And [a replica that takes connections and never answers](bugs/deaf_replica_holds_a_worker_for_20_s.md) held a worker for 20 s, which asked for less.

Both came from one queue. A server's first greeting waited behind other clients' TLS, so a client could not tell a busy server from a deaf one. And a handshake got 5 s in all.
Handshakes take turns, and each needs three of them. Once a lap of the queue takes over 2 s, nearly all are thrown away after their dearest step, and begin again.

## The options

| option | verdict |
|---|---|
| Let only a few handshakes run at once | Each ends sooner, but a few slow clients, or strangers, then hold all places. Not built |
| A longer back-off | It thins the crowd, and delays every ordinary reconnection too. Not built |
| Complain as soon as a backup answers | [Turned down before](bugs/deaf_primary_holds_the_fleet.md): a swamped primary looked the same |
| Only wait longer | It was worse than before: all handshakes then go through each step together, and none ends for a minute. The old timeouts had thinned the crowd |
| **Greet from the thread that accepts, begin TLS in turn, and throw away no handshake that has been greeted** | Chosen |

A greeting costs one write, on the thread that also sends the heartbeats. So a server that has not greeted within 2.5 s is deaf, and the client's next dial is no longer excused.
A thread begins one TLS handshake in each turn of its loop, and serves all that are under way, so those end first and no slow client holds a place.
After the greeting, both ends wait for up to a minute, as long as the other's machine answers TCP's probes. No deadline counts against the other end while its bytes lie unread here.

## What it gains

600 workers started at once beside a local job of four shards, with TLS, and trained as soon as they were in. All shared a few cores of a crowded machine. Each row is one pair of runs, side by side.

| cores | joined after | before | now |
|---|---|---|---|
| 3 | 60 s | 190, with 6 false changes of primary | 471, with none |
| 2 | 92 s | 303 | 278 |
| 2, only waiting longer | 92 s | 258 | 140 |

On two cores the workers that are in probably leave the servers' greeters too little of a core for any order to help.

## What it costs

A stranger that has sent a greeting may keep one of a port's places for a minute and not 5 s. That holds only while places are free: a full port ends those that are over 5 s old.
A port has 4,096 places and not 1,024, since a client in the kernel's queue is not greeted. A server that greets and then says nothing still takes 20 s to count as cut off.
