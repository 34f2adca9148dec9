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

These are on seed 62417, the seed of [the manual's tables](../docs/gate.md#measured).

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
