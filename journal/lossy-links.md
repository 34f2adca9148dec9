# Filling a link that loses packets

## The problem

A model crossed the link as one TCP stream. Our figures had come from the lab's link, which loses nothing, and from machines with BBR.
With CUBIC, Debian's default, 600 MB at 100 Mbps and 0.1% loss took about 7 times the wire time at a round trip of 30 ms, and 17 at 150 ms.
Without loss the stream filled the link's queue, and a rollback waited behind it.

## Two designs

- **One stream with BBR, set on HQ's sockets** (commit 99343fa). About 20 lines.
- **Many small requests under one window** (kept). The agent bounds the bytes that it has asked for and not received, spreads them over up to
  64 connections, and steers by the time to each answer's first byte.

aria2 with 16 connections stands for a third, many long streams. The method is in [the earlier figures](earlier-figures.md#lossy-links).
Times are over wire time, for 600 MB at 100 Mbps and 150 ms, with what the download added to the round trip:

| | One stream with BBR | 16 long streams | The window |
|---|---|---|---|
| 0.1% loss, BBR allowed | 1.29, 1.30; 5 to 8 ms | | 1.13 to 1.15; 20 to 24 ms |
| 1% loss, BBR allowed | 1.48, 1.50; 2 to 4 ms | 1.12 with BBR as the host's default; 98 ms | 1.16 to 1.36; 10 to 20 ms |
| 0.1% loss, no BBR | Not run: it is release 1's stream, 15 to 18 | 1.46 to 1.58; 2 ms | 1.13 to 1.27; 18 to 24 ms |
| The same, with a proxy at HQ's end | Likewise, 20 to 24 | 1.41 to 1.52; 3 ms | 1.16 to 1.44; 14 to 23 ms |

BBR is a module that a stock Debian host has not loaded, and a service without privileges cannot load it. It does nothing for a leg that a
proxy sends. Even where it runs, one stream misses the targets, probably for the 4 MB that Linux allows a socket to buffer. Long streams
either leave the link idle or fill its queue. The window needs nothing from either kernel, so it won. It borrows BBR for heavy loss.

## What went wrong on the way

Each row is one run of 200 MB, on a busy machine.

| Version | Seen | Change |
|---|---|---|
| The window was bounded by 2.5 times the measured rate | 4 s to reach full speed at 150 ms, since new connections bring nothing for three round trips. At 1% loss it sank to 10 Mbps | Bound it by the round trips that a request takes, and shrink requests before adding to them |
| The first queue seen ended the fast start for good | One late round left it growing by a tenth a round | It doubles again after four quiet rounds |
| Each round multiplied the present size, by the round's shortest round trip | It swung between 0.5 and 1.7 MB at 30 ms, and overshot to 10 MB at 150 ms; 1.18 at 30 ms. Pacing the requests did not cure that | Start from the window that the round's requests met, and use a low quantile: 1.10 to 1.13 |
| The lower quartile | 40 ms of jitter left a quarter of a simulated link idle | The lowest eighth |
| BBR on every download connection | 600 MB at 0.1% loss and 150 ms took 1.14 to 1.23, against 1.13 with CUBIC. A request took about 1.6 round trips, not 1.3 | The agent asks for BBR once a link has proved lossy |

The link emulator once delivered a packet 75 ms early, and the window believed that round trip. A route that gets longer would look the same,
and leave one connection in use for ever. So a download starts anew after 30 rounds on one connection.

Two ways to ignore a busy machine's delays were tried and dropped. Shrinking only on a queue seen in two rounds gained about 3% at a load
average of 300, but raised a simulated slow link's queue from 18 to 31 ms. A target that grows with the noise gained 1%, and passed 30 ms.

## Known weak spots

- **A short queue hides a full link.** With 20 ms of queue, another TCP download that began later got 2 to 14 Mbps of 100, against 40 beside
  release 1 and 5 beside aria2. Aiming at 7 or 10 ms did not help. Its bursts overflow the queue before a delay shows, and to the window
  that loss looks like the link's own. We considered falling back to one connection when a link that has been clean starts to lose packets.
  We did not build it: a false alarm on a lossy link would cost half a minute at a twentieth of the rate. Under a `link_cap` of 50 Mbps the other download got 37.
- **With a long queue it is too polite.** Beside one endless download it gets 13 to 31 Mbps.
- **A busy machine looks like a queue.** At load averages near 300 on 32 cores, the runs took 1.27 to 1.44, where quieter ones took 1.08 to 1.17.
  In the lab at such loads, 100 MB took about twice as long as with release 1.
- **A clean link is a little slower.** Headers add 0.7%, and reaching full speed takes about ten round trips.
- `model publish` still uploads as one stream.
