# CI runs its stages side by side

## Problem

CI took 41 minutes, one stage after another, and the README named another test command than CI ran. We timed release 3's stages once each on 32 cores, beside other work
(loads of 15 to 100), so these are rough:

| Stage | Wall time | CPU time | Where it went |
|---|---|---|---|
| Mutants | 5 min 9 s | 133 min | 134 mutants, each with 32 workers |
| The gate's bench | 1 min 10 s | 3.5 min | |
| Packages, with the race detector | 5 min 42 s | 48 min | The simulation was the longest, at 187 s |
| End to end | 15 min 48 s | 117 min | 570 s in tests that run one at a time, before any lab runs beside another |
| Chaos | Two runs of 3 min, by their flag | | |

Only the mutants filled the machine. We had guessed that the labs' waits were the cost of the end-to-end tests. They were not: all the labs together took about six minutes.

## What we did

- **Two phases.** The packages, the end-to-end tests, the mutants, the simulation and the statistics start together. The stages in virtual time run at the lowest priority.
  The packages end at about the time that the end-to-end tests leave their serial part, so the two no longer need to take turns. Then four tests with real deadlines and
  both chaos runs share a machine that is nearly idle. One pattern selects those four and skips them in the first phase, so no test can fall between.
- **Two workers a mutant.** Most mutants break within the first 50 seeds, and the last at seed 572. With 32 workers each ran at least 32 schedules, and 32 more were under way at the breach.
  `GOGC=800` took twelve schedules from 3.5 to 2.5 s; we set 400. We did not time the two changes apart.
- **The simulation leaves the race detector,** but for one seed of each line's scenario. A schedule is one goroutine. With the redesigns' new checks, the package had used 18 CPU-minutes under the detector and not ended.
- **One command.** `tools/test` installs what the tests need and runs them. `.ci/run` calls it, beside the linter and the Debian packages. Under 16 cores the stages run in turn.

One whole run on an otherwise idle machine, with warm caches, took 16 minutes: the end-to-end tests 675 s, and then chaos 284 s beside the four tests' 240 s.
Beside the first, the packages took 262 s, the statistics 222 s, the mutants 207 s and the simulation 168 s. It has not been run on two cores.

We did not split the end-to-end tests over several processes, or make the serial ones parallel. That could save about five more minutes, but the labs would then meet the packages' tests,
and replicas that get no core for seconds lose their leader.

## What failed

- **A mutant that nothing catches costs an hour,** since it plays all its 20,000 schedules on two workers. Eight survived the redesigns for a while. A random search that kills a mutant at
  some seed stops doing so when a change removes the fault that the seed drew. They needed a scenario or a fault of their own. Prefer a scenario for a new rule.
- **A double click that was none.** The test of the queue sent two single clicks. On a busy machine the second fell on the next part's page, and rightly labelled that part.
  It now sends the second half of a true double click to that page, and fails without the page's guard.
- **A checker that knew only the tripwire.** Chaos with seed 3 reported a wave that passed with no fresh report from a line of one-slot nodes. Their reports were fresh, but their plant had held
  the version 16 ms before the waived wave passed, and such a node cannot run it in shadow. The promise allows that. The checker looked for the tripwire's entry in the history, which a hold has replaced.
  It now looks for a hold that stands at the pass, and no other decision of the plant excuses a node. A second model found our first rule too lax: it also took a hold that was lifted within the wave. The failed run's record has no breach under that rule.
