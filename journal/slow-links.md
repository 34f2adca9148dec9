# Links with round trips of seconds

## The problem

Enrolment failed at a round trip of 1.5 s, and no node started a version at 2 s. Each caller had a limit of its own, chosen on a 30 ms link:

| Limit | Why it failed |
|---|---|
| 4 s for a replica to enrol a machine | A new connection takes three round trips, and four or five through a proxy |
| 2 s for which an agent held a poll for HQ's confirmation, and 3 s of life for that | The exchange under way must end and a whole further one follow: up to two round trips |
| 5 s for the command line's first connection; 4 s for its pings; 8 s for `doctor`; 5 s for a sign-in link | The same handshakes |
| 5 s for an exchange; 9 s until an agent counted as cut off | A large report takes two round trips, and silence counts from the start of the last answered exchange |
| 3 s of silence from a download's source, doubled twice | It included connecting |
| 2 s for which a relay held a request for a manifest that it did not have yet | Its readers then went to other sources |

## Options

| Option | Verdict |
|---|---|
| Raise every limit to suit 4 s | Not built. An operator would wait 21 s to hear that HQ is unreachable, and every node could start a version on a word 10 s old |
| A setting for each plant | Not built. The link that needs it is the backup line that nobody measured |
| Derive the limits from one longest round trip, and scale those that cost a fast link something | Kept: package `timing` |

Three rules cover the cases:

- **A caller who waits gets time for each step of connecting**, not for the whole. A dead address still costs 5 s.
- **A slow machine is not given up for the next; the next is asked as well.** Enrolment used to cancel each replica after 4 s.
- **What bounds staleness grows with the measured round trip**, and only above 0.5 s. The measure is the shorter of the last two
  exchanges, capped at 4 s. With the last one alone, an answer that a partition had held up would have lengthened its own life.

## A wrong guess

We took each step of connecting for one round trip, and gave it 5 s. That passed on the lab's link at 4 s. Over real TCP, with
tinyproxy at HQ's end, enrolment never succeeded: the TLS handshake ran out of time. It probably took two round trips, with the proxy
holding back the second small write of HQ's answer, but we did not capture packets. A step now also gets twice what the steps before it took.

## Figures

At a round trip of 4 s, one run each, on a busy 32-core machine:

| Link | What | Seconds |
|---|---|---|
| The lab's | From an empty plant until its nodes judge | 63 |
| | From `rollout start` until a one-slot node and its mate serve 100 kB | 38 |
| Real TCP between network namespaces, 10 Mbps | From `rollout start`, run across the link, until a node holds 5 MB | 68; with 0.1% loss 72 |
| The same, through a proxy at HQ's end | 1 MB | 80 |

Nothing was tuned for speed here. Replicas still expect short round trips between each other.

## A head start from the stated rate

On a round trip of 3.8 s, the window took over a minute to fill 100 Mbps: it starts at 64 kB, and needs 47 MB. Growing faster for everyone is not safe. The window overshoots by one step,
so doubling queues a whole round trip more on a link that turns out slow, and reports and confirmations wait in that queue. Only a known rate tells a fast link from a slow one beforehand.
With `link_rate`, the second round has a quarter of what that rate holds, and the usual steps take it there within ten round trips. I first gave it a sixteenth, which reached only 33%: a step builds on the window that the last round met, and so lags. The whole rate at once would send 47 MB into
a link that may be shared or misstated. Below about 40 ms at 100 Mbps, a quarter is less than the second window, so nothing changes.

## Without a stated rate

"Only a known rate" was too strong. A request's bytes come no faster than the link carries them, so the time from its first byte to its last bounds what the link holds.
While that bound is above the window and there has been no queue, the window now also grows by what arrives. That doubles a large one each round trip, which before grew by half in two, and can triple one under 1 MB.
I did not jump to the measured rate, or quadruple: a shaper that lets bursts pass shows a rate that it does not sustain, and a rollback would wait behind the excess. Doubling risks one round trip of queue there. No such shaper was tried.

`BenchmarkADownloadOverALongLinkOfUnknownRate` runs on the lab's network at a round trip of 3.8 s. That has TCP connections and their handshakes, but no slow start and no loss. Three runs each, on a busy machine, in seconds:

| Design | 400 MB at 100 Mbps | Slowest call beside it | 40 MB at 10 Mbps | Slowest call beside it |
|---|---|---|---|---|
| Before | 121 to 125 | 5.2 | 86 | 6.3 |
| Only windows over 1 MB grow so | 93 | 6.0 | 77 | 5.4 |
| All do, and 15 connections open beside the manifest's | 85 | 6.0 | 70 | 6.5 |

A trace showed why the second was not enough: the window went 64, 96, 128, 160 kB, because most requests were waiting for a handshake. Letting a small window run three times ahead gained about 1.5 round trips, and lengthened the queue.
Opening all 64 connections at once would put their handshakes in the queue of a slow link, so I did not try it.

The wire alone needs 32 s. In one traced run of the second design at 100 Mbps, connecting and the manifest took about 26 s, and the link was full at about 75 s. With the rate stated it was full at 46 s, and the download took 64 s. So `link_rate` still pays.
