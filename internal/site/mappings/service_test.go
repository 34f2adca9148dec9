package mappings

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/labelfile"
	"kestrel/internal/site/otheragents"
)

// otherAgent answers every call with that status and no edits. Zero is one that is down.
type otherAgent int

func (status otherAgent) RoundTrip(*http.Request) (*http.Response, error) {
	if status == 0 {
		return nil, errors.New("connection refused")
	}
	answer := httptest.NewRecorder()
	answer.WriteHeader(int(status))
	_, err := answer.WriteString("[]")
	return answer.Result(), err
}

// startBeside returns what an agent knows once it has started on the data folder.
func startBeside(t *testing.T, data string, other otherAgent) labelfile.Known {
	agents := otheragents.Set{Addrs: []string{"own:7401", "other:7401"}, Self: 1}
	s, err := Open(Options{Data: data, Agents: agents, LAN: &http.Client{Transport: other}, Plan: func() *plan.Plan { return &plan.Plan{} }})
	if err != nil {
		t.Fatal(err)
	}
	return s.Known(t.Context())
}

func TestANewAgentAsksAboutFilesUntilItHasHeardTheOtherOnce(t *testing.T) {
	data := t.TempDir()
	startAndRead := func(other otherAgent) error {
		_, err := labelfile.Read("f.csv", strings.NewReader("Ort,part,line,result\nGraz,A-1,l01,OK\n"), labelfile.Options{Known: startBeside(t, data, other)})
		return err
	}
	for range 2 {
		if q, asks := errors.AsType[*labelfile.Question](startAndRead(0)); !asks || len(q.Answers) != 1 {
			t.Fatalf("a new agent that is alone: got %v", q)
		}
	}
	if err := errors.Join(startAndRead(http.StatusOK), startAndRead(0)); err != nil {
		t.Errorf("after an answer: %v", err)
	}
}

func TestTheListOfMappingsSaysSoWhileTheOtherAgentIsSilent(t *testing.T) {
	data := t.TempDir()
	for _, other := range []otherAgent{http.StatusOK, 0} {
		if err := startBeside(t, data, other).Err(); (err != nil) != (other == 0) {
			t.Errorf("after an answer %d: %v", other, err)
		}
	}
}

func TestACallerWithNoEditsShowsThatNoneIsMissing(t *testing.T) {
	s, err := Open(Options{Data: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	for _, have := range [][]string{{"k3v7q2m5xa"}, nil} {
		if _, err := s.answer(t.Context(), pki.Name{}, offer{Have: have}); err != nil || s.whole.Load() != (have == nil) {
			t.Errorf("after a caller with %q: whole is %t, %v", have, s.whole.Load(), err)
		}
	}
}
