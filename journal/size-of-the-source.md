# The size of the source

Release 3 had 103,656 lines of Go outside tests. This release was to be no larger, with all of its features, because its
redesigns would replace older rules. Before this attempt it had 133,112, and after it 133,037. **The target is missed by
about 30,000 lines.** The counts are of `git ls-files '*.go' | grep -v _test.go | xargs cat | wc -l`.

## Where the lines went

| Area | Packages | Release 3 | Added | What it pays for |
|---|---|---|---|---|
| Records | `site/ledger`, `plant/part`, `plant/export`, `site/backup` | 8,769 | 5,970 | Sealed files, labels bound to their parts, the feed, export, backup and restore |
| Nodes | `node`, without `runtime` | 6,806 | 2,723 | Several model names on a node, and changeovers |
| HQ's rules | `hq/rollout`, `tracker`, `trust`, `catchup`, `quality` | 12,622 | 2,593 | Tracks, holds, and an HQ that is behind its plants |
| Commands | `cli`, `api` | 9,221 | 2,588 | The commands and views of all this, and MLflow |
| Each line's watch | `plant/linewatch`, `site/watcher` | 0 | 2,441 | Alarms without a second version, and challenges |
| Labs | `lab`, `tools`, `examples` | 14,895 | 2,225 | Traffic, checkers and benchmarks for many names |
| Models and frames | `node/runtime`, `cmd`, `oip`, `runner`, `station` | 9,864 | 1,757 | More kinds of frame and model, and model names in the camera protocol |
| HQ's servers | the rest of `hq` | 8,370 | 1,522 | The plants' copies of the log, and opening from them |
| MQTT | `site/mqtt` | 0 | 1,410 | Status, alarms, verdicts and changeovers through a broker |
| Agents | the rest of `site` and `plant` | 5,102 | 1,240 | Wiring, the copy of the log, and nodes' logs |
| The gate | `gate`, `health` | 5,672 | 1,203 | Holds on suspicion |
| Plans | `plan`, `fleet`, `account` | 2,798 | 1,088 | Tracks, holds, and writing a fleet file |
| Label files | `plant/labelfile`, `site/mappings` | 1,394 | 959 | Questions in place of guesses, and saved answers |
| Pages | `ui`, `hq/web`, `site/web` | 5,265 | 691 | |
| References | `site/references`, `site/scoring`, `plant/reference` | 4,468 | 398 | |
| All else | | 8,410 | 573 | |

Of the added lines, 2,500 are the package and import lines of 210 more files, and 2,700 are comments.

## What was tried

The guess was that so many authors, working side by side, had left a lot of dead and repeated code. That was wrong.

| Search | Found |
|---|---|
| `deadcode` on every program | 19 functions. Two were wrappers that only tests called, and are gone. The others are in packages that exist for tests, in the example, or in the public `oip` and `runner`. |
| Every name and field, by who reads and writes it (`go/types`) | A few fields that nothing reads. Nearly all other hits are read by templates, by JSON, or as part of a map's key. |
| `unparam`, with exported functions | One result that only tests use |
| `modernize`, and patterns for loops that `slices` and `maps` have | Nothing that saves a line |
| Runs of five lines that two functions share | 183 pairs, of which 14 are the same to the letter. Most of the rest is the shape of a command's definition. |
| Functions that are alike as a whole | Commands' definitions again, and pairs of under 20 lines |
| Comments that name releases 1 or 2 | All concern data that those stored, which must still open. |
| A model read 43,000 lines: the commands, the labs and benchmarks, both servers and their pages, references, MQTT, plans | Three pieces of logic with several copies |

Those three are now written once: checking a plant's token before a call (`rpc.Admit`), sending a request and reading its
refusal (`rpc.Send`, `rpc.IsRefusal`), and showing a call's result (`showing` and `showLine` in `cli`). The ledger and the
watcher still check tokens by themselves. Four long files that had two jobs were split, which gave some lines back.

The ledger, the node, the gate and HQ's rules were searched only by the tools. They have 12,500 of the added lines, so a
simpler rule there is the one place where thousands might still go. That is a redesign, and changes behaviour.

## What was turned down

- **Joining each package's files.** Package and import lines are 12,200 of the total, so this would lower the count most. It
  removes no logic, and a file would no longer have one job.
- **One rig for the demo, the benchmarks, `chaos` and `products`.** They share `lab.Up` and the traffic already. Each has about 30
  lines of its own set-up, which differ in what a failure keeps. `tools/machines` drives only documented commands, so that it can
  time any release.
- **One layout for commands and pages.** They share their sentences through `ui/words`. The rest differs in substance.
- **One way for the agents to copy from each other.** References, mappings, scores, spares and sign-outs each have their own.
  They merge by different rules, and all but mappings must talk to an agent of release 3.
- **Moving the labs out of the count.** That is 17,000 lines, but `kestrel lab` and `kestrel demo` are part of the product, and
  release 3's figure has them too.
