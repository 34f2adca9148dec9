// Package sim runs the production rules of HQ, site agents and nodes against each other in virtual time, under seeded
// faults, and checks every promise after every step. It has only tests.
//
// It stands in for all I/O: the network, disks, downloads, loads, the plants' counts, and Raft, which appears as one
// log with lagging readers, changing leaders and slow commits.
//
//	go test ./internal/lab/sim -schedules 100000     many schedules
//	go test ./internal/lab/sim -seed 4711 -v         replay one, with its trace
//	go test ./internal/lab/sim -tags mutants         remove each safety rule in turn, and expect a breach
package sim
