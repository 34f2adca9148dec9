# What metrics cost

Every node runs the same binary as HQ, so each pays for the Prometheus client library whether or not anyone scrapes it.

Measured on a shared and busy 32-core AMD EPYC machine, with one commit built with and without the client library.

| | Without | With | Method |
|---|---|---|---|
| Package initialisation | 1.9 ms | 2.6 ms | `GODEBUG=inittrace=1 kestrel version`, median of 60 |
| An idle node's memory | 4.4 MB | 4.7 MB | Median PSS in a lab of 40 nodes that nobody scrapes |
| An idle node's CPU | 0.011% | 0.012% | Of one core, over 30 s in that lab |

With 30,000 nodes in 240 plants, all required by one wave, the leader has 5,288 series. A scrape holds up reports for 30 to
40 ms and then takes 10 ms more (`go test ./internal/metrics -bench .`).
