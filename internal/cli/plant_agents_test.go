package cli

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/reference"
)

// agentWith gives that status, and leaves all else to the handler.
func agentWith(status api.SiteStatus, other http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathPlantStatus {
			answering(status)(w, r)
		} else {
			other(w, r)
		}
	}
}

func TestOnlyTheAgentThatKnowsMostGetsAnOrder(t *testing.T) {
	agent, rollback := pki.AgentName("p01", 1), []string{"plant", "rollback", "v2", "--reason", "x"}
	sound := api.SiteStatus{Agent: "the-sound-one", Epoch: 7, Account: api.Account{Nodes: []api.NodeStatus{{ID: "p01/l01/n1", State: health.Current}}}}
	var taken atomic.Bool
	takes := func(w http.ResponseWriter, r *http.Request) {
		taken.Store(true)
		answering(api.Audit{By: "dana"})(w, r)
	}
	for _, cutOff := range []api.SiteStatus{{Epoch: 6, Isolated: true}, {Epoch: 7, Isolated: true}, {Epoch: 8, Isolated: true}, {Epoch: 8}} {
		taken.Store(false)
		pretend(t, agent, agentWith(cutOff, takes), agentWith(sound, refusing(http.StatusConflict, "nothing was rolled back")))
		kestrel(t, "plant", "status").want(t, exitDone, sound.Agent)
		if kestrel(t, rollback...).want(t, exitFailed, "nothing was rolled back"); taken.Load() {
			t.Error("the agent that is cut off took an order that the other refused")
		}

		pretend(t, agent, agentWith(cutOff, refusing(http.StatusBadRequest, "no such version")), agentWith(sound, takes))
		kestrel(t, rollback...).want(t, exitDone, "Saved: dana")

		pretend(t, agent, agentWith(sound, refusing(http.StatusServiceUnavailable, "on one disk")), agentWith(cutOff, refusing(http.StatusBadRequest, "no such version")))
		kestrel(t, rollback...).want(t, exitUnknown, "on one disk", "no such version")
	}
}

func TestTheQueueAndLabelsGoToTheAgentThatKnowsMost(t *testing.T) {
	agent, stale, sound := pki.AgentName("p01", 1), api.SiteStatus{Epoch: 6, Isolated: true}, api.SiteStatus{Epoch: 7}
	pretend(t, agent, agentWith(stale, answering(part.Queue{})), agentWith(sound, answering(part.Queue{Parts: []part.Queued{{Part: "A-1"}}})))
	kestrel(t, "plant", "queue").want(t, exitDone, "A-1")

	path := filepath.Join(t.TempDir(), "audit.csv")
	mustSucceed(t, os.WriteFile(path, []byte("part,line,result,class\nA-1,l01,NOK,pit\n"), 0o600))
	saves := answering(part.Saved{Saved: 1})
	savesOnANode := func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(2 * agentHedge)
		saves(w, r)
	}
	noStatus := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathPlantStatus {
			refusing(http.StatusForbidden, "a lab's token")(w, r)
		} else {
			saves(w, r)
		}
	}
	for _, agents := range [][]http.HandlerFunc{
		{agentWith(stale, refusing(http.StatusBadRequest, "no class pit")), agentWith(sound, savesOnANode)},
		{agentWith(stale, saves), agentWith(sound, refusing(http.StatusServiceUnavailable, "no room"))},
		{nil, noStatus},
	} {
		pretend(t, agent, agents...)
		kestrel(t, "plant", "labels", path).want(t, exitDone)
	}
}

func TestAListOfReferencesThatMayLackSomeSaysSo(t *testing.T) {
	agent := pki.AgentName("p01", 1)
	partial := answering(reference.Listing{Partial: true, Lines: []reference.Summary{{Line: "some"}}})
	pretend(t, agent, partial, answering(reference.Listing{Lines: []reference.Summary{{Line: "all-of-them"}}}))
	kestrel(t, "plant", "references", "list").want(t, exitDone, "all-of-them")
	pretend(t, agent, partial, nil)
	kestrel(t, "plant", "references", "list").want(t, exitUnknown, "some", "there may be more")
}

// withoutStatus is for the second agent, so that a busy machine cannot make the command choose it.
func withoutStatus(queue http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == part.PathQueue {
			queue(w, r)
		} else {
			refusing(http.StatusInternalServerError, "busy")(w, r)
		}
	}
}

func TestTheQueueOfASplitPlantHasTheLinesOfBothSides(t *testing.T) {
	near, far := part.Queue{Parts: []part.Queued{}, Partial: true}, part.Queue{Parts: []part.Queued{{Part: "B-1", Line: "l02"}}, Partial: true}
	pretend(t, pki.AgentName("p01", 1), agentWith(api.SiteStatus{Epoch: 7}, answering(near)), withoutStatus(answering(far)))
	kestrel(t, "plant", "queue", "--line", "l02").want(t, exitDone, "B-1")
}

func TestAPartialQueueIsCompletedOrSaysSo(t *testing.T) {
	agentOf := func(partial bool, ids ...string) http.HandlerFunc {
		queue := part.Queue{Partial: partial}
		for _, id := range ids {
			queue.Parts = append(queue.Parts, part.Queued{Part: id, Judged: time.Unix(0, 0).UTC()})
		}
		return withoutStatus(answering(queue))
	}
	for name, c := range map[string]struct {
		agents []http.HandlerFunc
		exit   int
		want   string
	}{
		"two sides":            {[]http.HandlerFunc{agentOf(true, "old", "A1", "A2"), agentOf(true, "old", "B1", "B2")}, exitDone, "old A1 B1 A2"},
		"one is not aware yet": {[]http.HandlerFunc{agentOf(true, "A1"), agentOf(false, "B1")}, exitDone, "A1 B1"},
		"the other is off":     {[]http.HandlerFunc{agentOf(true, "A1"), nil}, exitUnknown, "A1"},
		"the other not named":  {[]http.HandlerFunc{agentOf(true, "A1")}, exitUnknown, "A1"},
	} {
		c.agents[0] = agentWith(api.SiteStatus{Epoch: 7}, c.agents[0])
		pretend(t, pki.AgentName("p01", 1), c.agents...)
		got := kestrel(t, "plant", "queue", "--limit", "4")
		got.want(t, c.exit)
		var ids []string
		for _, row := range strings.Fields(got.stdout)[1:] {
			id, _, _ := strings.Cut(row, ",")
			ids = append(ids, id)
		}
		if strings.Join(ids, " ") != c.want {
			t.Errorf("%s: got %v", name, ids)
		}
	}
}

func TestNoCommandTakesARevokedTokenToAnAgentThatHasNotHeardOfThat(t *testing.T) {
	stale := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.PathPlantStatus {
			t.Errorf("the stale agent was asked for %s", r.URL.Path)
		}
		refusing(http.StatusServiceUnavailable, "busy")(w, r) // a status would start a race with the other's answer
	}
	pretend(t, pki.AgentName("p01", 1), stale, refusing(http.StatusUnauthorized, api.TokenRevoked))
	for _, command := range []string{
		"status", "queue", "trace v2", "find A-1", "release-records v2", "rollback v2 --reason x",
		"references list", "references missed v2", "references remove --all --line l01",
	} {
		kestrel(t, strings.Fields("plant "+command)...).want(t, exitFailed, api.TokenRevoked)
	}
}

// Each agent dates a part by the view that reached it first.
func TestAMixedQueueListsAPartOnceAlthoughTheSplitPartsItsCameras(t *testing.T) {
	side := func(after ...time.Duration) http.HandlerFunc {
		queue := part.Queue{Partial: true}
		for _, d := range after {
			queue.Parts = append(queue.Parts, part.Queued{Part: "A-1", Line: "l01", Judged: time.Unix(0, 0).Add(d)})
		}
		return answering(queue)
	}
	pretend(t, pki.AgentName("p01", 1), agentWith(api.SiteStatus{Epoch: 7}, side(0)), withoutStatus(side(2*time.Second, time.Hour)))
	got := kestrel(t, "plant", "queue")
	got.want(t, exitDone, "T00:00:00Z", "T01:00:00Z")
	if strings.Count(got.stdout, "A-1") != 2 {
		t.Errorf("the part and a later one with its id are listed as %q", got.stdout)
	}
}
