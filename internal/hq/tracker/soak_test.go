package tracker

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
)

// soakingLine is a wave of one line, whose parts count as fresh throughout. Its two nodes renew their dates every ten seconds,
// and its counts are complete up to the older one.
type soakingLine struct {
	waveWatch
	// The second node renews its date so many seconds after the first, and HQ gets the counts every so many.
	apart, every int64
	// stuck keeps the dates where they are.
	stuck               bool
	now, worked, judged int64
	dates               [2]int64
}

func eachSoakingLine(test func(*soakingLine)) {
	for apart := range int64(10) {
		for _, every := range []int64{1, 2, 3} {
			test(&soakingLine{waveWatch: waveWatch{lines: map[fleet.LineID]*lineWork{}, judged: map[fleet.LineID]int64{}}, apart: apart, every: every})
		}
	}
}

// run has the line judge so many parts a second.
func (s *soakingLine) run(seconds, rate int64) {
	const line = "p01/l01"
	for range seconds {
		s.now, s.worked, s.judged = s.now+1, s.worked+min(1, rate), s.judged+rate
		for node, offset := range []int64{0, s.apart} {
			if s.now%10 == offset && !s.stuck {
				s.dates[node] = s.now
			}
		}
		if now := time.Duration(s.now) * time.Second; s.now%s.every == 0 {
			s.waveWatch.judged[line] = s.judged
			s.note(line, time.Duration(min(s.dates[0], s.dates[1]))*time.Second, now)
			s.tick([]lineState{{id: line, working: s.judged > 0}}, now)
		}
	}
}

func (s *soakingLine) wantSoak(t *testing.T, least, most int64) {
	t.Helper()
	if got := int64(s.soaked.Seconds()); got < least || got > most {
		t.Fatalf("with dates %d s apart and counts every %d s, %d s of work in %d soak for %d, want %d to %d", s.apart, s.every, s.worked, s.now, got, least, most)
	}
}

func TestALineThatNeverRestsSoaksAllTheTime(t *testing.T) {
	eachSoakingLine(func(s *soakingLine) {
		s.run(19, 0)
		for range 300 {
			s.run(1, 40)
			s.wantSoak(t, s.worked-20, s.worked)
		}
	})
}

func TestALineWhoseCountsComeSeldomSoaksAllTheTime(t *testing.T) {
	eachSoakingLine(func(s *soakingLine) {
		s.every *= 12
		s.run(3600, 40)
		s.wantSoak(t, s.worked-3*s.every, s.worked)
	})
}

func TestABreakIsNoSoakHoweverTheDatesFall(t *testing.T) {
	for _, rest := range []int64{12, 25, 70} {
		eachSoakingLine(func(s *soakingLine) {
			for range 20 {
				s.run(15, 40)
				s.wantSoak(t, 0, s.worked)
				s.run(rest, 0)
				s.wantSoak(t, 0, s.worked)
			}
			s.wantSoak(t, s.worked-20, s.worked)
		})
	}
}

func TestABacklogThatTricklesInIsNoSoak(t *testing.T) {
	eachSoakingLine(func(s *soakingLine) {
		s.run(15, 40)
		s.stuck = true
		s.run(240, 1)
		s.wantSoak(t, 0, 15)
	})
}
