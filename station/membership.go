package station

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"kestrel/oip"
)

const (
	// maxSurvey is the longest that the first part waits for the nodes to say which line they belong to.
	maxSurvey = 250 * time.Millisecond
	// surveyEvery is how often those that have not said are asked again, until most have.
	surveyEvery = time.Second
)

// membership is which line a station's nodes belong to. An address can pass to a node of another line, whose model is
// for other parts.
//
// Unless the station names its line, that is the one which most addresses named when they first answered.
type membership struct {
	addresses int
	// first makes parts wait for the first survey.
	first sync.Once

	mu sync.Mutex
	// line is empty while no node has named one, or if as many have named one as another.
	line string
	// settled says that nothing can change it any more.
	settled bool
	// said has each address's first answer, which is empty if the node did not say.
	said     map[*node]string
	surveyed time.Time
}

// line returns the name to send with a part, which is empty if no node gives one.
func (l *Line) line(ctx context.Context) (string, error) {
	m := l.membership
	m.first.Do(func() {
		select {
		case <-l.survey(ctx):
		case <-time.After(min(l.options.Deadline/4, maxSurvey)):
		}
	})
	l.survey(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.decide()
}

// survey asks the nodes whose line is in doubt, if that is due. The channel is closed when enough have answered.
func (l *Line) survey(ctx context.Context) <-chan struct{} {
	m, enough := l.membership, make(chan struct{})
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.settled || time.Since(m.surveyed) < surveyEvery {
		close(enough)
		return enough
	}
	m.surveyed = time.Now()
	finish, out := sync.OnceFunc(func() { close(enough) }), 0
	for _, n := range l.all {
		if said, known := m.said[n]; known && (said == "" || m.line != "") {
			continue
		}
		out++
		l.probe(ctx, n, func(line string, err error) {
			m.mu.Lock()
			defer m.mu.Unlock()
			if err == nil {
				m.hear(n, line)
			}
			out--
			if out == 0 || m.settled {
				finish()
			}
		})
	}
	return enough
}

// hear needs m.mu.
func (m *membership) hear(n *node, line string) {
	// Only a tie lets an address change its vote. A node of release 1 names its line only in verdicts, so an answer
	// without a name takes no vote back.
	if m.settled || m.said[n] != "" && (m.line != "" || line == "") {
		return
	}
	m.said[n] = line
	if line != "" && 2*m.votes()[line] > m.addresses {
		m.line, m.settled = line, true
	}
}

func (m *membership) votes() map[string]int {
	votes := map[string]int{}
	for _, line := range m.said {
		if line != "" {
			votes[line]++
		}
	}
	return votes
}

// decide needs m.mu. In a tie nothing says whose verdicts are right: either node may have been up first.
func (m *membership) decide() (string, error) {
	if m.settled {
		return m.line, nil
	}
	votes := m.votes()
	lines := slices.SortedFunc(maps.Keys(votes), func(a, b string) int { return votes[b] - votes[a] })
	switch {
	case len(lines) == 1 || len(lines) > 1 && votes[lines[0]] > votes[lines[1]]:
		m.line = lines[0]
	case len(lines) > 1:
		m.line = ""
		slices.Sort(lines)
		return "", fmt.Errorf("the addresses lead to nodes of the lines %q: correct them, or set Options.Line", lines)
	}
	return m.line, nil
}

// check refuses the verdict of another line's node. A node of an earlier release does not check the name that it is sent.
func (m *membership) check(n *node, v oip.Verdict) error {
	theirs := v.Line()
	if theirs == "" {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hear(n, theirs)
	ours, err := m.decide()
	if err == nil && !oip.SameLine(theirs, ours) {
		err = fmt.Errorf("this is node %s, which is not of line %s: check the station's addresses", v.Node, ours)
	}
	return err
}
