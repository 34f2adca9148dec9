package ledger

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/site/ledger/coverage"
)

// service is what one version has done in the plant. It is counted for every version, since any may be withdrawn later,
// when its oldest records have expired.
type service struct {
	Lines map[fleet.LineID]*lineService `json:"lines,omitempty"`
	// Needed is the state's Age when the version last gave a verdict or was in the plan.
	Needed time.Duration `json:"needed"`
	// Uncounted says that some of its records expired before this index was built.
	Uncounted bool `json:"uncounted,omitempty"`
	// Proof is set if this agent withdrew the version on a loss.
	Proof health.Proof `json:"proof,omitzero"`
}

type lineService struct {
	Epoch plan.Epoch `json:"epoch"`
	// First and Last are the times of its verdicts, by the agents' clocks.
	First  time.Time `json:"first"`
	Last   time.Time `json:"last"`
	Passed int64     `json:"passed"`
	// Agreed counts the passes that each other version passed too.
	Agreed map[plan.Version]int64 `json:"agreed"`
}

func (s *state) service(v plan.Version) *service {
	if s.Services == nil {
		s.Services = map[plan.Version]*service{}
	}
	if s.Services[v] == nil {
		s.Services[v] = &service{}
	}
	s.Services[v].Needed = s.Age
	return s.Services[v]
}

// countVerdicts takes a block of a line's records. behind is how far their node's clock was behind.
func (s *state) countVerdicts(id fleet.LineID, records []part.Record, behind time.Duration) {
	var line *lineService
	for i := range records {
		r := &records[i]
		if r.Version == "" {
			continue
		}
		at := r.Time.Add(behind).UTC()
		if i == 0 || r.Version != records[i-1].Version {
			line = s.service(r.Version).line(id, r.Epoch, at)
		}
		line.Epoch = min(line.Epoch, r.Epoch)
		if at.Before(line.First) {
			line.First = at
		}
		if at.After(line.Last) {
			line.Last = at
		}
		if r.Reject {
			continue
		}
		line.Passed++
		if r.HasSecond() && !r.OtherReject {
			line.Agreed[r.Other]++
		}
	}
}

func (s *service) line(id fleet.LineID, epoch plan.Epoch, at time.Time) *lineService {
	if s.Lines == nil {
		s.Lines = map[fleet.LineID]*lineService{}
	}
	if s.Lines[id] == nil {
		s.Lines[id] = &lineService{Epoch: epoch, First: at, Last: at, Agreed: map[plan.Version]int64{}}
	}
	return s.Lines[id]
}

// noteUncounted is for when the index learns of blocks that expired before it could count them, as in a rebuild.
// The history says which versions had passes in such blocks, unless those are held.
func (l *Ledger) noteUncounted() {
	for _, v := range slices.Concat(slices.Collect(maps.Keys(l.history.Expired)), slices.Collect(maps.Keys(l.recalls))) {
		l.state.service(v).Uncounted = true
	}
}

// publishServices works out what may leave the plant of each withdrawn version. It needs the turn.
func (l *Ledger) publishServices(p *plan.Plan) {
	if p == nil {
		return
	}
	for v := range p.Models {
		s := l.state.service(v) // so that a version which gave no verdict is reported too
		// The plant may be cut off from HQ for longer than this agent runs.
		s.Proof = cmp.Or(s.Proof, l.alarms.proof(v))
	}
	maps.DeleteFunc(l.state.Services, func(_ plan.Version, s *service) bool { return l.state.Age-s.Needed > recallFor })
	var tallies []health.Tally
	withdrawn := l.withdrawn()
	holes := sync.OnceValue(func() []coverage.Hole {
		_, holes := l.unreceived(p, nil)
		return holes
	})
	for _, v := range p.Withdrawn {
		if s := l.state.Services[v]; s != nil {
			s.Proof = cmp.Or(s.Proof, l.alarms.proof(v))
			key := health.Key{Scope: fleet.Scope(p.Plant), Version: v, Withdrawn: true}
			gaps := l.history.Versions[v].linesWithGaps(holes(), p)
			tallies = append(tallies, health.Tally{Key: key, Served: s.served(p, withdrawn, gaps), Proof: s.Proof})
		}
	}
	l.services.Store(&tallies)
}

// linesWithGaps returns the lines on which the version may have given verdicts whose records have not come.
// Those that have left the plan are under no name.
func (v lifetime) linesWithGaps(holes []coverage.Hole, p *plan.Plan) map[fleet.LineID]bool {
	lines := map[fleet.LineID]bool{}
	for _, h := range holes {
		switch {
		case !v.meets(h):
		case h.Node == "":
			for _, line := range p.Lines {
				lines[line.ID] = true
			}
		case p.Line(h.Node.Line()) != nil:
			lines[h.Node.Line()] = true
		default:
			lines[""] = true
		}
	}
	return lines
}

// served has each of the plan's lines. Those that have left it are summed under no name.
func (s *service) served(p *plan.Plan, withdrawn map[plan.Version]bool, gaps map[fleet.LineID]bool) (lines []health.Served) {
	for _, line := range p.Lines {
		served := s.Lines[line.ID].served(withdrawn)
		served.Line = line.ID
		lines = append(lines, served)
	}
	var retired health.Served
	for id, line := range s.Lines {
		if p.Line(id) == nil {
			served := line.served(withdrawn)
			retired.Epoch = coverage.Earlier(retired.Epoch, served.Epoch)
			retired.Minutes = max(retired.Minutes, served.Minutes)
			retired.Passed, retired.Suspect = retired.Passed+served.Passed, retired.Suspect+served.Suspect
		}
	}
	if retired.Minutes > 0 || gaps[""] {
		lines = append(lines, retired)
	}
	for i := range lines {
		line := &lines[i]
		line.Passed, line.Suspect = wholeBatches(line.Passed), wholeBatches(line.Suspect)
		line.Whole = !s.Uncounted && !gaps[line.Line]
	}
	return lines
}

// served returns the exact counts. s is nil for a line with no verdict.
func (s *lineService) served(withdrawn map[plan.Version]bool) health.Served {
	if s == nil {
		return health.Served{}
	}
	served := health.Served{Epoch: s.Epoch, Minutes: int64(s.Last.Sub(s.First)/time.Minute) + 1, Passed: s.Passed, Suspect: s.Passed}
	for other, n := range s.Agreed {
		if !withdrawn[other] {
			served.Suspect -= n
		}
	}
	return served
}

// wholeBatches rounds up, so that a report never has fewer suspect parts than there are.
func wholeBatches(n int64) int64 { return (n + health.Batch - 1) / health.Batch * health.Batch }
