package rollout

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// withVersions adds so many, with the files of v2 if they are to be twins.
func withVersions(t *testing.T, count int, twins bool) (*State, []plan.Version) {
	s, models, names := founded(t, grid(1, 1)), map[plan.Version]api.ModelRecord{}, []plan.Version{"v2"}
	for i := range count {
		m := s.Models["v2"]
		if m.Version = plan.Version(fmt.Sprint("old", i)); !twins {
			m.Digest = fingerprint(m.Version)
		}
		models[m.Version], names = m, append(names, m.Version)
	}
	s, _ = s.Apply(&Change{After: s.Seq, Patches: []Patch{{Models: models}}})
	return s, names
}

func TestWithdrawingManyVersionsCopiesTheStateOnce(t *testing.T) {
	for _, twins := range []bool{true, false} {
		allocated := func(count int) uint64 {
			s, names := withVersions(t, count, twins)
			s = commit(t, s, Rollback{Version: "v1", WithoutFallback: true})
			before, command := encoded(s), Rollback{Version: "v2"}
			if !twins {
				command = Rollback{Versions: names, unworded: true}
			}
			var from, to runtime.MemStats
			runtime.ReadMemStats(&from)
			next, _, err := s.Enact(request(command))
			runtime.ReadMemStats(&to)
			if err != nil || len(next.Withdrawn) != count+2 || !bytes.Equal(before, encoded(s)) {
				t.Fatalf("the state before has %d withdrawals, and the rollback gives %v", len(s.Withdrawn), err)
			}
			return to.TotalAlloc - from.TotalAlloc
		}
		if few, many := allocated(200), allocated(1600); many > 16*few {
			t.Errorf("twins=%v: 200 versions take %d bytes, and eight times as many %d", twins, few, many)
		}
	}
}

func encoded(s *State) []byte {
	data, err := encode(s)
	if err != nil {
		panic(err)
	}
	return data
}
