package mappings

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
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

func TestANewAgentSaysThatItMayLackAFilesMappingUntilItHasHeardTheOtherOnce(t *testing.T) {
	data := t.TempDir()
	for _, c := range []struct {
		other otherAgent
		isNew bool
	}{{0, true}, {0, true}, {http.StatusOK, false}, {0, false}} {
		_, err := labelfile.Read("f.csv", strings.NewReader("Ort,part,line,result\nGraz,A-1,l01,OK\n"), labelfile.Options{Known: startBeside(t, data, c.other)})
		if q, asks := errors.AsType[*labelfile.Question](err); !asks || strings.Contains(q.Error(), "is new") != c.isNew {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestAnUpgradedAgentGetsTheIgnoredColumnsThatItHadDropped(t *testing.T) {
	change := labelfile.Change{Header: labelfile.Header{"part", "result", "date"}, Mapping: labelfile.Mapping{Ignored: []string{"date"}}}
	whole, err := history{}.changed("quentin", change)
	if err != nil {
		t.Fatal(err)
	}
	dropped := slices.Clone(whole)
	dropped[0].Mapping.Ignored = nil
	first, upgraded := &Service{}, &Service{}
	first.path, upgraded.path = filepath.Join(t.TempDir(), File), filepath.Join(t.TempDir(), File)
	if err := errors.Join(first.merge(whole), first.merge(dropped), upgraded.merge(dropped)); err != nil {
		t.Fatal(err)
	}
	lacking, err := first.answer(t.Context(), pki.Name{}, offer{Have: []string{whole[0].ID}, Ignoring: upgraded.get().ignoring()})
	if err := errors.Join(err, upgraded.merge(lacking)); err != nil || len(upgraded.get().standing()) != 1 {
		t.Errorf("it has %+v, %v", upgraded.get(), err)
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
