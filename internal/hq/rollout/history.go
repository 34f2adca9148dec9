package rollout

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// History is the audit trail, oldest first. It lacks the old entries about versions that are in the archive.
type History []*api.Entry

func (h History) find(seq uint64) (int, bool) {
	return slices.BinarySearchFunc(h, seq, func(e *api.Entry, seq uint64) int { return cmp.Compare(e.Seq, seq) })
}

// At returns the entry with that Seq, or nil.
func (h History) At(seq uint64) *api.Entry {
	if i, found := h.find(seq); found {
		return h[i]
	}
	return nil
}

// After returns the entries with a higher Seq.
func (h History) After(seq uint64) History {
	i, found := h.find(seq)
	if found {
		i++
	}
	return h[i:]
}

// replace changes a history that no state shares.
func (h History) replace(e *api.Entry) {
	if i, found := h.find(e.Seq); found {
		h[i] = e
	}
}

// with returns a new history, in which the entries are added or take the place of their like.
func (h History) with(entries []*api.Entry) History {
	all := slices.Concat(History(entries), h)
	slices.SortStableFunc(all, func(a, b *api.Entry) int { return cmp.Compare(a.Seq, b.Seq) })
	return slices.CompactFunc(all, func(a, b *api.Entry) bool { return a.Seq == b.Seq })
}

// addToHistory appends in place, which the earlier states cannot see. Only a second successor of one state must copy.
func (s *State) addToHistory(e *api.Entry) {
	n := int64(len(s.History))
	if s.index.historyUsed == nil || !s.index.historyUsed.CompareAndSwap(n, n+1) {
		s.History, s.index.historyUsed = slices.Clip(s.History), new(atomic.Int64)
		s.index.historyUsed.Store(n + 1)
	}
	s.History = append(s.History, e)
}

// MadeBy returns the change that the request with the given id made, or nil.
func (s *State) MadeBy(request string) *api.Entry {
	if i := slices.IndexFunc(s.History, func(e *api.Entry) bool { return e.Request == request }); i >= 0 && request != "" {
		return s.History[i]
	}
	return nil
}

// Entries returns up to limit entries from before the one numbered before, oldest first. A before of zero means the
// newest entries, and a version other than "" keeps only those about it.
func (s *State) Entries(version plan.Version, before uint64, limit int) []*api.Entry {
	return Search(s, s.History, api.HistoryQuery{Version: version, Before: before, Limit: limit})
}

// Search is Entries for some of the state's entries, and a query that may also have words to look for.
func Search(s *State, entries History, q api.HistoryQuery) []*api.Entry {
	page, words := []*api.Entry{}, strings.Fields(strings.ToLower(withISODates(q.Search)))
	for i, word := range words {
		words[i] = stem(word)
	}
	for _, e := range slices.Backward(entries) {
		if len(page) >= q.Limit {
			break
		}
		if (q.Before == 0 || e.Seq < q.Before) && (q.Version == "" || s.concerns(e, q.Version)) && mentions(e, words) {
			page = append(page, e)
		}
	}
	slices.Reverse(page)
	return page
}

// concerns reports whether the entry is about the version, or moved its rollout or withdrew it along the way.
func (s *State) concerns(e *api.Entry, v plan.Version) bool {
	if e.Version == v || slices.ContainsFunc(e.Moves, func(m api.Move) bool { return m.Version == v }) {
		return true
	}
	w, withdrawn := s.Withdrawn[v]
	if !withdrawn || w.Epoch != e.Epoch {
		return false
	}
	return s.BeganEpoch(e)
}

// pageDate matches a date as the pages write it.
var pageDate = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\b\d\d? +[A-Za-z]{3} +\d{4}\b,?`) })

// withISODates rewrites such dates in the form that mentions looks in. As three words, "9 Jan 2027" would also find the 19th.
func withISODates(search string) string {
	return pageDate().ReplaceAllStringFunc(search, func(text string) string {
		day, err := time.Parse("2 Jan 2006", strings.TrimSuffix(text, ","))
		if err != nil {
			return text
		}
		return day.Format(time.DateOnly)
	})
}

// stem drops an English word's ending, so that "approval" finds "approved".
func stem(word string) string {
	const shortest = 4
	for _, ending := range []string{"lation", "ation", "ing", "al", "ed", "s"} {
		if stem, ok := strings.CutSuffix(word, ending); ok && len(stem) >= shortest {
			return stem
		}
	}
	return word
}

func mentions(e *api.Entry, words []string) bool {
	if len(words) == 0 {
		return true
	}
	text := strings.ToLower(strings.Join(append([]string{e.Time.Local().Format(time.DateTime + " MST"), e.By, string(e.Action), string(e.Version), e.Summary, e.Reason}, e.Details...), " "))
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
}

const (
	// fullDecisions is how many of the newest decisions keep their evidence on every stratum.
	fullDecisions = 100
	// thinParts is how many strata and lines an older one keeps.
	thinParts = 3
)

// keepEvidence attaches evidence to the change. To keep years of history small, it also cuts one old decision's evidence
// down to the wave as a whole, the strata that proved a loss and the worst lines.
func (d *draft) keepEvidence(e gate.Evidence) {
	d.entry.Evidence = new(e.Brief())
	newer := 0
	for _, entry := range slices.Backward(d.History) {
		if entry.Evidence == nil {
			continue
		}
		if newer++; newer < fullDecisions {
			continue
		}
		old, thin := *entry, *entry.Evidence
		failed := without(thin.Strata, func(f gate.Finding) bool {
			return !slices.ContainsFunc(f.Tests, func(t gate.Test) bool { return t.Fail.Proven() })
		})
		thin.Strata, thin.Lines = slices.Clone(first(failed, thinParts)), slices.Clone(first(thin.Lines, thinParts))
		thin.Bases, thin.Classes = nil, slices.Clone(first(thin.Classes, thinParts))
		old.Evidence = &thin
		d.put(Patch{Thinned: &old})
		return
	}
}
