package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"
)

// Nine nodes of host a go back in 10 to 90 ms, and the one of host b, which loses half of its cores, in 500.
func TestPhasesGiveTheTailAndWhatItsHostDid(t *testing.T) {
	zero := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	nodeLog := func(back time.Duration) *fstest.MapFile {
		return &fstest.MapFile{Data: fmt.Appendf(nil, "time=2027-01-01T00:00:00.200Z level=INFO msg=serving version=bad1 was=v1 epoch=3\n"+
			"time=%s level=INFO msg=serving version=v1 was=bad1 epoch=3\n", zero.Add(time.Second+back).Format(time.RFC3339Nano))}
	}
	logs := map[string]fstest.MapFS{
		"a": {"p01/site/1/log": {Data: []byte("time=2027-01-01T00:00:00.100Z level=INFO msg=downloaded version=bad1 took=80ms\n")}},
		"b": {"p02/l01/n1/log": nodeLog(500 * time.Millisecond)},
	}
	for n := 1; n <= 9; n++ {
		logs["a"][fmt.Sprintf("p01/l01/n%d/log", n)] = nodeLog(time.Duration(n) * 10 * time.Millisecond)
	}
	spent := map[string]usage{"a": {At: 2 * time.Second, Programs: 1, Idle: 3, Received: 1e6}, "b": {At: 2 * time.Second, Kernel: 2, Stolen: 2}}
	r := &results{Commands: []commandResult{{Round: 1, Case: plain, Version: "bad1", Began: time.Second}}}
	for host, work := range logs {
		ended, err := readPhases(work, zero)
		if err != nil {
			t.Fatal(err)
		}
		r.Timelines = append(r.Timelines, &timeline{Host: host, Ended: ended, Usage: []usage{{}, spent[host]}})
	}
	text, _ := json.Marshal(r)
	path := filepath.Join(t.TempDir(), "results.json")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	if err := reportPhases(&out, []string{path}); err != nil {
		t.Fatal(err)
	}
	var rows []string
	for row := range strings.Lines(out.String()) {
		rows = append(rows, strings.Join(strings.Fields(row), " "))
	}
	want := []string{
		"1 plain agent has it 1 100 100 100 25 0 0 0 75 0 4.0 0.0",
		"1 plain serves 10 200 200 200",
		"1 plain went back 10 50 90 500 12 25 25 0 38 0 2.0 0.0 1 on b (50, 50)",
	}
	if !slices.EqualFunc(rows[1:], want, strings.HasPrefix) {
		t.Errorf("the phases are\n%s", &out)
	}
}
