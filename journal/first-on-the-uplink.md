# Who goes first on HQ's uplink

**The problem.** Without `uplink_cap`, all plants shared a narrow uplink evenly. With 24 plants, 20 MB and 100 Mbps, the canaries had their model after 39 s, with the last plants, and after 4.7 s with the cap. A rollback's target had no precedence even then.

HQ cannot measure its uplink, and cannot tell from its state whether a good version is wanted for a rollback or for a product that is not running. The agent knows, so each of its requests now states one of three ranks.

| Option | Why, or why not |
|---|---|
| Hold the lower ranks while a higher one downloads | One plant on a slow link would stop every other download for an hour, on an uplink with room for all |
| Take the highest rate ever sent for the cap | A replica that has just started has sent nothing, and one that holds streams back never learns more |
| Lower ranks back off when they see a queue | They could not tell a canary's bytes from their own link's other traffic |
| **Double the lower ranks' allowance for as long as the higher keep their rate** | Chosen |

Only the last was built. These are single runs in virtual time, with eight plants on 8 Mbps:

| | No order | Now | Floor |
|---|---|---|---|
| The canary gets 5 MB beside six prefetches | 40.6 s | 5.4 s | 5 s |
| A rollback gets 10 MB beside those | 40.6 s | 11.3 s | 10 s |

**What failed first.** The higher ranks' best rate was the highest of any half second. On a link of 2 Mbps, whole requests make that vary by a third, so most periods looked harmed: seven plants with free links got 1.5 MB in 12 s. It is now a mean over the periods in which little else was sent, and they get all 42 MB.
Trying again straight after each harm cost the canary a fifth of the uplink. With a rest of 2.5 s it is a tenth.

**Cost.** On a wide uplink a prefetch takes about 5 s to reach full speed, and a lower rank takes about 3 s to return once a higher has ended.
Each replica orders only its own bytes, which is enough while agents fetch from the leader. Within a plant, each machine fetches a rollback's target first, but a port serves its readers alike.

## What a tester found

A model that had written none of this gave the canary's plant a link of 2 Mbit/s, and then 300 kbit/s, on real processes. Another plant's prefetch of 150 MB took 17 to 19 s beside either, against 12.5 s in release 5. So a slow plant costs the others only the first 5 s.

## A slow reader looked harmed

`TestACanaryOnASlowLinkHoldsUpNoOtherPlantsDownload` failed in 6 of 24 runs. A reader on a slow link asks in bursts, so periods showed twice its rate, and then nothing. The bursts became its best rate, and each later period looked like harm.
The test is unchanged. Each row below was run on it, and on the test of a narrow uplink. The constants are tuned on those two, and no third case was run.

| Rule | Slow link fails | Narrow uplink fails |
|---|---|---|
| Measure over the pauses too, and blame no stream for over twice what it took | 7 of 32 | 0 of 16 |
| And a rise of the best rate must last two periods | 2 of 64 | 1 of 32 |
| Instead, take a rise back if a pause follows | 8 of 64 | 0 of 48 |
| And blame only a loss that fits a full uplink | 4 of 64 | 11 of 32 |
| **The second, with 2 s to learn the best rate first, slower learning afterwards, and larger steps where they are safe** | 0 of 96 | 0 of 96 |
