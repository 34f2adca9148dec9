package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/plant/labelfile"
	"kestrel/internal/plant/part"
)

// tracing answers with two passed parts and the gaps, and breaks off before the end unless whole is set.
func tracing(whole bool, gaps ...part.Gap) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		at := time.Date(2026, 3, 2, 6, 0, 30, 7e6, time.UTC)
		out := part.TraceWriter{W: w}
		_ = out.Begin(part.Account{Gaps: gaps})
		_ = out.Block(part.EncodeBlock(part.Header{Node: "p01/l01/n1"}, []part.Record{
			{ID: "A-1", Time: at, Version: "v2", Other: "v1", Score: 0.125, Scored: true},
			{ID: "A-2", Time: at, Version: "v2", Reject: true},
			{ID: "=A-3", Time: at.Add(time.Minute), Version: "v2", Other: "v1", OtherReject: true},
		}), part.ClockError{})
		if whole {
			_ = out.End(nil)
		}
	}
}

func TestPlantTrace(t *testing.T) {
	const header = "part,time,line,node,second_opinion\n"
	const first, third = "A-1,2026-03-02T06:00:30.007Z,p01/l01,p01/l01/n1,pass\n", "'=A-3,2026-03-02T06:01:30.007Z,p01/l01,p01/l01/n1,reject\n"
	agent, gap := pki.AgentName("p01", 1), part.Gap{Node: "p01/l01/n2", Cause: part.Unreachable}
	pretend(t, agent, tracing(true, gap), nil, tracing(true))
	for flags, want := range map[string]string{
		"": first + third, "--suspect": third, "--part A-1": first, "--to 2026-03-02T06:00Z": first, "--from 2026-03-02T07:01:00+01:00": third,
	} {
		got := kestrel(t, strings.Fields("plant trace v2 "+flags)...)
		if got.want(t, exitDone); got.stdout != header+want {
			t.Errorf("%s: got %s", flags, got.stdout)
		}
	}
	kestrel(t, "plant", "trace", "v2", "--scores").want(t, exitDone, "second_opinion,score\n", ",pass,0.125\n", ",reject,\n")
	kestrel(t, "plant", "trace", "v2", "--from", "03/02/2026").want(t, exitBadInput, "is not a time")

	pretend(t, agent, tracing(true, gap, gap), tracing(true, gap))
	kestrel(t, "plant", "trace", "v2").want(t, exitUnknown, first, "gap: p01/l01/n2: the node cannot be reached")
	var got struct{ Parts, Gaps []map[string]any }
	mustSucceed(t, json.Unmarshal([]byte(kestrel(t, "plant", "trace", "v2", "-o", "json").stdout), &got))
	if len(got.Parts) != 2 || got.Parts[1]["part"] != "=A-3" || got.Parts[0]["score"] != 0.125 || len(got.Gaps) != 1 {
		t.Errorf("got %v", got)
	}

	pretend(t, agent, tracing(false))
	kestrel(t, "plant", "trace", "v2").want(t, exitUnknown, "cut short")
}

func TestPlantLabels(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.csv")
	mustSucceed(t, os.WriteFile(path, []byte("part;line;result\nA-1;l01;NOK\nA-2;l01;OK\nA-3;l09;OK\n"), 0o600))
	pretend(t, pki.AgentName("p01", 1), answering(part.Saved{Saved: 3, Contradicted: 1, ContradictedLabels: []int{1}}))
	kestrel(t, "plant", "labels", path).want(t, exitDone, "2 (0 defective, 2 good)", "Ignored: 1 that contradict", `line 2: "A-1" is defective here, and stands as good`)
	pretend(t, pki.AgentName("p01", 1), func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != part.PathLabels {
			answering(labelfile.Known{})(w, r)
			return
		}
		refusing(http.StatusBadRequest, `label 3: plant p01 has no line "l09"`)(w, r)
	})
	kestrel(t, "plant", "labels", path).want(t, exitBadInput, `audit.csv:4: plant p01 has no line "l09"`)
}

func TestPlantLabelsSendsEverythingAndNamesTheRefusedRows(t *testing.T) {
	path, text := filepath.Join(t.TempDir(), "audit.csv"), "part,line,defective\n"
	for n := range 2*labelfile.BatchSize + 1 {
		text += fmt.Sprintf("A-%d,l01,yes\n", n)
	}
	mustSucceed(t, os.WriteFile(path, []byte(text), 0o600))
	pretend(t, pki.AgentName("p01", 1), func(w http.ResponseWriter, r *http.Request) {
		var batch part.Batch
		var saved part.Saved
		_ = json.NewDecoder(r.Body).Decode(&batch) // an empty batch fails the counts below
		for i, label := range batch.Labels {
			if saved.Saved++; slices.Contains([]string{"A-1", "A-7", "A-6000"}, label.Part) {
				saved.Saved, saved.Refused = saved.Saved-1, append(saved.Refused, part.Refusal{Label: i + 1, Why: label.Part + " is in doubt"})
			}
		}
		if len(saved.Refused) > 0 && !batch.Partial {
			refusing(http.StatusConflict, "label 2: A-1 is in doubt")(w, r)
			return
		}
		answering(saved)(w, r)
	})
	kestrel(t, "plant", "labels", path).want(t, exitBadInput, "9998 (9998 defective, 0 good)",
		"audit.csv:3: A-1 is in doubt", "audit.csv:9: A-7 is in doubt", "audit.csv:6002: A-6000 is in doubt", "3 labels")
}

func TestPlantReleaseRecords(t *testing.T) {
	var got part.Release
	pretend(t, pki.AgentName("p01", 1), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == part.PathRelease && json.NewDecoder(r.Body).Decode(&got) == nil {
			_, _ = w.Write([]byte("{}"))
		}
	}))
	kestrel(t, "plant", "release-records", "v2").want(t, exitDone, "passes of v2 now expire")
	if got.Version != "v2" {
		t.Errorf("the agent got %+v", got)
	}
}
