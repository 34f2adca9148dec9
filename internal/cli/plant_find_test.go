package cli

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
)

func TestFindShowsTheLabelsOfEveryAgentThatGaveTheVerdicts(t *testing.T) {
	agent := func(labels http.HandlerFunc, gaps ...part.Gap) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == part.PathLabels {
				labels(w, r)
			} else {
				tracing(true, gaps...)(w, r)
			}
		}
	}
	good := part.Label{Part: "A-1", Line: "l01", Received: 1}
	again, corrected, back := good, good, good
	again.Received = 2
	corrected.Correction, corrected.Defective, corrected.Received = true, true, 3
	back.Correction, back.Received = true, 4
	correctedAgain := corrected
	correctedAgain.Received = 5
	has := func(partial bool, labels ...part.Label) http.HandlerFunc {
		return answering(part.Labels{Labels: labels, Partial: partial})
	}
	cutOff := agent(has(false, again, corrected), part.Gap{Node: "p01/l01/n1", Cause: part.Unreachable})

	pretend(t, pki.AgentName("p01", 1), cutOff, agent(has(false, good, corrected, back, correctedAgain)))
	found := kestrel(t, "plant", "find", "A-1", "-o", "json")
	found.want(t, exitDone)
	var got part.History
	mustSucceed(t, json.Unmarshal([]byte(found.stdout), &got))
	if !slices.Equal(got.Labels, []part.Label{good, corrected, back, correctedAgain}) {
		t.Errorf("got %+v", got.Labels)
	}

	pretend(t, pki.AgentName("p01", 1), cutOff, agent(refusing(http.StatusServiceUnavailable, "busy")))
	kestrel(t, "plant", "find", "A-1").want(t, exitUnknown, "labels may be missing")
	pretend(t, pki.AgentName("p01", 1), agent(has(true)), nil)
	kestrel(t, "plant", "find", "A-1").want(t, exitUnknown, "labels may be missing")
	pretend(t, pki.AgentName("p01", 1), agent(has(true)), agent(has(false, good)))
	kestrel(t, "plant", "find", "A-1").want(t, exitDone, "good")
}

func TestFindExitsWithOneForAPartThatEveryNodeRefused(t *testing.T) {
	agent := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == part.PathLabels {
			answering(part.Labels{})(w, r)
			return
		}
		refusal := part.Record{ID: "A-1", Time: time.Now(), Other: "v2", Candidate: part.OtherSide, Failed: true}
		out := part.TraceWriter{W: w}
		_ = out.Begin(part.Account{})
		_ = out.Block(part.EncodeBlock(part.Header{Node: "p01/l01/n1"}, []part.Record{refusal}), part.ClockError{})
		_ = out.End(nil)
	}
	pretend(t, pki.AgentName("p01", 1), agent, nil)
	kestrel(t, "plant", "find", "A-1").want(t, 1, "p01/l01/n1", "no verdict")
}
