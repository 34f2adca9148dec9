# A wave begins in each plant in its own window

## The problem

A plant takes changes only at certain hours, and a wave has many plants. The default waves put the whole fleet in shadow at once, and Berlin's night shift and Tokyo's have no hour in common.

## Options

Only the last was built. The others fail on the default waves, which needs no measuring.

| Option | Why not |
|---|---|
| Begin a wave when all of its plants are open | Never, for a fleet in several time zones |
| Refuse such a wave, and have the file split it | That refuses the default waves, and a later fleet file can still strand a running rollout |
| Split the wave into one for each window | Each part needs its own gate, which may outlast the next part's window. Wave numbers shift under approvals |
| Let agents or nodes hold the swap until their window | A decision by a plant's clock, which may be days off, in the rules that a rollback passes through |
| **HQ gives a closed plant the plan of the wave before** | Chosen. Plants know nothing of it, and one function says which wave a plant has reached |

The price is that a window only gates the beginning. A plant that is cut off through its window swaps when it returns.

We first forgot the promotion. It changes nodes too: the half of a one-slot line that kept the incumbent, and lines that joined late. It now counts as one more wave for those plants. The test
drives the default waves hour by hour for ten weeks, and fails if a plant's plan gives a node a new duty outside its window.

A freeze is a command and not a field of the fleet file, so that a job which applies the file cannot end one in passing.

## Daylight saving

`time.Date` picks either of two repeated hours, and moves a skipped one. So the next opening is never built from a date. We count the wait on the plant's clock, and
start again at the zone's next change if that comes first. A test compares this with reading the clock every quarter hour, in zones that change at midnight and by half an hour.
The zone data is compiled in, at about 450 kB by Go's own account.

A window must give its times. In YAML, `[Sat,Sun 02:00-06:00]` is two items, and a bare `Sat` would have opened the whole day.
