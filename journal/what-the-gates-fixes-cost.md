# What the gate's fixes cost, against release 2

Both builds ran `kestrel lab bench gate` on the seeds 61001, 61002 and 61003, on which nothing was tuned. The minutes are simulated, and the same on any machine, so the builds ran one after the other.
Each was built with a line of output for every run. Release 2 also got today's two rows for an equal model with fixed delays and with small labs. No rule of either gate was changed. All rows have second looks.

| Minutes to | Runs a seed | Release 2: medians | Worst run | Now: medians | Worst run |
|---|---|---|---|---|---|
| Stop 0.90 | 30 | 8 / 8 / 8 | 14 | 10.5 / 10.5 / 10.5 | 16.5 |
| The same, with references | 30 | 0.8 / 0.8 / 0.8 | 1 | 0.8 / 0.8 / 0.8 | 1 |
| The same, fixed delays | 30 | 13 / 12.5 / 13 | 19.5 | 15 / 15 / 15 | 24 |
| Stop 0.90 in one plant | 20 | 41 / 41 / 45.5 | 113.5 | 41 / 41.5 / 45.5 | 122 |
| The fleet falls to 0.50 | 10 | 3.5 / 3.5 / 3.5 | 4.5 | 4 / 4 / 4 | 5 |
| The fleet falls to 0.90 | 10 | 10.5 / 10.5 / 12 | 15 | 11.5 / 12 / 12.5 | 17 |
| One plant falls to 0.90 | 10 | 26 / 34.5 / 29.5 | 62.5 | 26 / 37 / 29.5 | 64.5 |
| Ship an equal model | 70 | 68 / 66 / 68 | 92 | 228 / 222 / 230 | 302 |
| The same, with references | 10 | 48 / 46 / 46 | 52 | 232 / 226 / 216 | 262 |
| The same, fixed delays | 10 | 248 / 238 / 244 | 282 | 302 / 294 / 298 | 348 |
| The same, small labs | 5 | 226 / 178 / 204 | 262 | 1,282 / 1,434 / 1,206 | 1,676 |

Stopping a model that is bad everywhere takes about two minutes longer. Shipping takes 3.4 times as long, five times with references, and six with small labs, since every line now needs labels of its own.
Which change costs the two minutes was not measured.

## Wrong decisions

These are on seed 62417, the seed of [the manual's tables](../docs/gate-figures.md).

| Case | Release 2 | Now |
|---|---|---|
| Equal model rolled back | 0 of 100 | 0 of 200 |
| Better model rolled back | 0 of 100 | 0 of 200 |
| One blind line of 600 passed | 45 of 200 | 0 of 200 |
| The same, with stale references | 13 of 30 | 0 of 30 |
| One plant at 0.90 passed, with stale references | 11 of 30 | 0 of 30 |
| One line at 0.90 passed | 20 of 20 | 14 of 20 |
| One canary line at 0.95 passed | 19 of 20 | 8 of 20 |
| The same, with references | 1 of 30 | 1 of 30 |

No other row of wrong decisions that both benches have is worse. Those of the uniform lines have the same figures; release 2 had 50 runs of their whole rollouts, and none of their days after promotion.
The rows for an equal model on one-slot nodes were not compared, since release 2 needs `min_recall` there.

Two times are poor, and were so before the last changes. A line that falls to 0.50 in a small lab took a median of 1,020 minutes in ten runs, and 1,010 in release 2, where another seed had given 540.
Without second looks, a line that came to pass every part stayed for the whole week in one run of 15. That run was not looked into.

## The final rules, on a fresh seed

The gate's owner, a model, ran the final rules on seed 73901, which nobody had used. The manual's tables have the figures. It was a build that picks a row by its exact name, with no rule changed.

| Case | With second looks | Without |
|---|---|---|
| Equal model rolled back | 0 of 200 | 0 of 200 |
| Recall 0.995, allowed by its file, rolled back | 0 of 200 | Not run |
| Half the false rejects rolled back | 0 of 200 | Not run |
| One blind line of 600 passed | 0 of 200 | 0 of 200 |
| The same, on one-slot nodes | 0 of 200 | 0 of 200 |

Every row of the uniform lines had 200 runs. Of the realistic fleet's other rows, most of those with a worse model had 200, and those with an equal or better one 10 to 40, for want of time. The cells that the manual marks †
rest on seed 62417 alone, but for five rows that also had 10 or 40 runs here. They are from before the last changes to the rules, which concern a blind line without second looks and files that allow a loss.

These are all the rows with a wrong decision on this seed:

| Case | Release 2 | Now |
|---|---|---|
| One canary line at 0.95 passed, with references | 2 of 200 | 1 of 200 |
| Recall 0.96 passed, runs of 5 | 2 of 200 | 2 of 200 |
| Recall 0.96 passed, slow labels, biased, fourfold | 1 of 200 | 1 of 200 |
| One line of 6 at 0.95 passed | 150 of 200 | 150 of 200 |
| One line of 600 at 0.90 passed | 91%, by its manual | 22 of 40 |
| It gave verdicts there, with only the old version's catches | 96%, by its manual | 28 of 40 |
| One canary line at 0.95 passed | 97%, by its manual | 12 of 40 |
| One line of 600 at 0.50 passed | No such row; 27% of blind lines passed | 1 of 40 |

The last is at the very limit of what a line's own labels must rule out, and the manual now lists it under what gets through. The four figures that the undo of the excuse for late second looks had restored were
measured again on seed 62417, and were right: 11.5, 44.5 and 100 minutes, and 31.6 escaped defects.
