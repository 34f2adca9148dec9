package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// service is what one version has done in the plant. It is counted for every version, since any may be withdrawn later,
// when its oldest records have expired.
type service struct {
	Lines map[fleet.LineID]*lineService `json:"lines,omitempty"`
	// Needed is the state's Age when the version last gave a verdict or was in the plan.
	Needed time.Duration `json:"needed"`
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

// publishServices works out what may leave the plant of each withdrawn version. It needs the turn.
func (l *Ledger) publishServices(p *plan.Plan) {
	if p == nil {
		return
	}
	for v := range p.Models {
		l.state.service(v) // so that a version which gave no verdict is reported too
	}
	maps.DeleteFunc(l.state.Services, func(_ plan.Version, s *service) bool { return l.state.Age-s.Needed > holdFor })
	var tallies []health.Tally
	withdrawn := l.withdrawn()
	for _, v := range p.Withdrawn {
		if s := l.state.Services[v]; s != nil {
			key := health.Key{Scope: fleet.Scope(p.Plant), Version: v, Withdrawn: true}
			tallies = append(tallies, health.Tally{Key: key, Served: s.served(p, withdrawn)})
		}
	}
	l.services.Store(&tallies)
}

// served names only the plan's lines. Those that have left it are summed under no name.
func (s *service) served(p *plan.Plan, withdrawn map[plan.Version]bool) (lines []health.Served) {
	var retired health.Served
	for _, id := range slices.Sorted(maps.Keys(s.Lines)) {
		line := s.Lines[id]
		served := health.Served{Line: id, Epoch: line.Epoch, Minutes: int64(line.Last.Sub(line.First)/time.Minute) + 1, Passed: line.Passed, Suspect: line.Passed}
		for other, n := range line.Agreed {
			if !withdrawn[other] {
				served.Suspect -= n
			}
		}
		if p.Line(id) != nil {
			lines = append(lines, served)
			continue
		}
		retired.Epoch = min(served.Epoch, cmp.Or(retired.Epoch, served.Epoch))
		retired.Minutes = max(retired.Minutes, served.Minutes)
		retired.Passed, retired.Suspect = retired.Passed+served.Passed, retired.Suspect+served.Suspect
	}
	if retired.Minutes > 0 {
		lines = append(lines, retired)
	}
	for i := range lines {
		lines[i].Passed, lines[i].Suspect = wholeBatches(lines[i].Passed), wholeBatches(lines[i].Suspect)
	}
	return lines
}

// wholeBatches rounds up, so that a report never has fewer suspect parts than there are.
func wholeBatches(n int64) int64 { return (n + health.Batch - 1) / health.Batch * health.Batch }
