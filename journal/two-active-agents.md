# Both site agents do the whole job

## The problem

A plant needs two agents, so that losing one stops no rollback. The starting design had one that works and one that
stands by. That needs a verdict on when the first has failed, and every second spent reaching it is a second in which a
rollback or a confirmation does not get through. Two machines cannot reach that verdict safely in any case.

## Options

| Option | Cost of losing an agent | Price |
|---|---|---|
| One works, one stands by | The detection time, for reports and confirmations | A takeover protocol, and state to hand over |
| Both relay, report and count | Nothing | Every report crosses the LAN and the link twice |
| Both do everything, downloads too | Nothing | Two copies of each model cross the link |

The first and third were not built. We chose the second because nothing in it depends on knowing whether the other agent
is alive, except the download, where a wrong guess costs bytes and never safety.

## How the download is shared

`relay.Agent.Sources` leaves HQ to the other agent if that one holds the model, is pulling it, or has the lower number
and can reach HQ. An agent that is silent for 2.5 s, or whose call fails, loses its claim. Agents that are split from each
other both pull. HQ could arbitrate that, but it would put HQ in a decision that the plant can take alone.

Two cases were wrong on paper before they ran:

- Agents that start together each saw the other as dead, and both would have pulled. A peer that has never been heard now
  keeps its claim for the same 2.5 s.
- The agents can want different fallbacks, since each prefers one that it holds. The second agent would have waited for
  ever on a download that the first never starts. An idle peer at the same epoch now gives up its claim.

One showed only on a running lab: at the start of a rollout, a healthy plant reported that it could not get the model from
any source, because the mirror asked before the puller had the manifest. Trouble is now reported only after 3 s.

The hand-over rests on reported trouble, and a later reading found three holes in that. Each now has a test that failed:

| Case | What happened | Now |
|---|---|---|
| Every source refuses at once, always in the same words | The store told of trouble only when its text changed, so nothing came after those 3 s, and the mirror waited for ever | The store repeats it |
| The puller's disk hangs | It talks and has no trouble, so the mirror waited for ever | A mirror that gets nothing takes over after 30 s without progress. A wait for a cap is not taken for that, since it keeps the mirror's stream alive |
| The agents talk, but no model bytes pass | HQ's first chunk ended the trouble, so the mirror dropped HQ and waited 3 s again | HQ stays on the list, behind the other agent |

## One call instead of three

A node's poll carries its statement and its report, and the answer carries the plan or notice, the beacon and the
confirmation. Separate calls for reports and confirmations would have needed their own retries and their own rules for
staleness. Here one rule covers all: a node reads an answer only if its statement has not changed since it asked.
