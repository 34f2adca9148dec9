package lab_test

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/lab/bench"
)

func TestNodesThatShareProcessesAreAllAccountedFor(t *testing.T) {
	t.Parallel()
	setup := benchSetup(t)
	setup.Plants, setup.Nodes, setup.Quiet, setup.ShareProcesses = 2, 8, 0.5, true
	result, err := bench.Rollback{Setup: setup, Runs: 1, Fault: "none", Idle: 4 * time.Second}.Run(t.Context())
	must(t, err)
	// Of the lines of 3, 1, 3 and 1 nodes, the second and fourth get no traffic.
	census := result.Runs[0].Census
	if census.Asked != 2 || census.LastSwitchMS <= 0 || census.LastSwitchMS > census.ConfirmedMS || result.WorstMS < census.LastSwitchMS {
		t.Errorf("%+v, %+v", result, census)
	}
	if result.Rest.MeanLinkKbits == 0 || result.Leader.PeakMB == 0 {
		t.Errorf("%+v", result)
	}
}

func TestCommandsBenchmark(t *testing.T) {
	t.Parallel()
	setup := benchSetup(t)
	setup.Plants, setup.Nodes, setup.Rate = 3, 9, 2
	result, err := bench.Commands{Setup: setup, Weeks: 4, Runs: 1}.Run(t.Context())
	must(t, err)
	restored := slices.ContainsFunc(result.Timings, func(timing bench.Timing) bool { return timing.Name == "hq restore FILE --reason R" })
	// Each week has a publish, a start and three waves.
	if !restored || result.Entries < 4*5 || result.BackupMB == 0 {
		t.Errorf("%+v", result)
	}
}

func TestNodeBenchmark(t *testing.T) {
	t.Parallel()
	result, err := bench.Node{Setup: benchSetup(t), Busy: 2 * time.Second, Idle: time.Second}.Run(t.Context())
	must(t, err)
	if result.Parts == 0 || result.P99MS < result.P50MS || result.PrivateMB == 0 || result.PSSMB < result.PrivateMB {
		t.Errorf("%+v", result)
	}
}
