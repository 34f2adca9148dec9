package rollout

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/hq/past"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// The past leaves the state in two steps. Seal names new segments of the archive, and Release drops what they have once plants
// hold them. A version leaves when it is over, and takes the entries about it along. Other old entries lose only their evidence.
// So the rules see all that concerns the versions they can meet, and a command that names another one has it recalled first.

// Segment is the contents of one file of the archive.
type Segment struct {
	// Entries follow each other in the history.
	Entries  []*api.Entry `json:"entries"`
	Versions []Archived   `json:"versions,omitempty"`
}

// Archived is all that the state has of one version, besides the history.
type Archived struct {
	Model     api.ModelRecord   `json:"model"`
	Rollout   *Rollout          `json:"rollout,omitempty"`
	First     *plan.Epoch       `json:"first,omitempty"`
	FirstGood *plan.Epoch       `json:"first_good,omitempty"`
	Holds     []plan.HoldRecord `json:"holds,omitempty"`
	// Good has its releases, one in each item.
	Good []GoodLines `json:"good,omitempty"`
}

// Encode returns the segment as it is stored, before compression.
func (g *Segment) Encode() ([]byte, error) { return encode(g) }

// DecodeSegment reads what Segment.Encode wrote.
func DecodeSegment(data []byte) (*Segment, error) { return decode[Segment](data) }

// Describe returns what the state keeps of the segment, which must be from that state.
func (g *Segment) Describe(s *State) past.Segment {
	var names []string
	places := make([]past.Place, len(g.Entries))
	for i, e := range g.Entries {
		places[i] = past.Place{Epoch: e.Epoch, Mark: markOf(e)}
		if e.Request != "" {
			names = append(names, e.Request)
		}
		for _, v := range Subjects(e) {
			names = append(names, string(v))
		}
	}
	for v, w := range s.Withdrawn { // the rollback may have been of another name for its files
		if w.Epoch >= places[0].Epoch && w.Epoch <= places[len(places)-1].Epoch {
			names = append(names, string(v))
		}
	}
	for _, a := range g.Versions {
		m := &a.Model
		names = append(names, string(m.Version), m.Digest.String(), recordKey(m.Version), filesKey(m.Version, plan.Files{Model: m.Name, Digest: m.Digest}))
		names = append(names, MetadataPairs(m.Metadata)...)
	}
	return past.Describe(g.Entries[len(g.Entries)-1].Seq, places, names)
}

// A segment knows these two names for each version whose record it has.
func recordKey(v plan.Version) string { return "record of " + string(v) }
func filesKey(v plan.Version, f plan.Files) string {
	return fmt.Sprintf("%s of %s is %s", v, f.Model, f.Digest)
}

// archived reports whether the version has left the state, and if so, whether it has those files. It reads nothing, and so
// serves the rules that cannot wait for a recall: an opening, and a stop order. It errs only if two hashes collide at once.
func archived(s *State, v plan.Version, files plan.Files) (left, same bool) {
	if _, known := s.Models[v]; known {
		return false, false
	}
	for _, g := range s.Past.Out() {
		if g.MayKnow(string(v)) && g.MayKnow(recordKey(v)) {
			return true, g.MayKnow(filesKey(v, files))
		}
	}
	return false, false
}

// Subjects returns the versions that an entry is about.
func Subjects(e *api.Entry) []plan.Version {
	return slices.Collect(maps.Keys(past.MentionsIn(withoutEvidence(e)).Versions))
}

func withoutEvidence(e *api.Entry) *api.Entry {
	brief := *e
	brief.Evidence = nil
	return &brief
}

// Over returns the versions that may leave the state with the entries up to seq: HQ has deleted their files, and nothing but
// their own records names them. Versions with the same files leave together. A withdrawn one stays, since plans list it.
func Over(s *State, seq uint64) map[plan.Version]bool {
	over := map[plan.Version]bool{}
	for v, m := range s.Models {
		if m.Deleted {
			over[v] = true
		}
	}
	rest := *s
	rest.Models, rest.Rollouts, rest.First, rest.FirstGood, rest.Good, rest.Past = nil, nil, nil, nil, nil, past.Index{}
	rest.Holds = without(s.Holds, func(h plan.HoldRecord) bool { return h.Ended != 0 })
	rest.History = nil
	needs := []any{&rest}
	for _, e := range s.History.After(seq) {
		needs = append(needs, withoutEvidence(e))
	}
	for _, lines := range s.Good {
		for line, releases := range lines {
			needs = append(needs, s.recent(line, releases))
		}
	}
	for v, m := range s.Models {
		if !m.Deleted || s.IsWithdrawn(v) {
			needs = append(needs, m, s.Rollouts[v])
		}
	}
	for v := range past.MentionsIn(needs...).Versions {
		delete(over, v)
	}
	return withTwins(s, over)
}

// withTwins returns those of the versions whose files have no name outside the set.
func withTwins(s *State, set map[plan.Version]bool) map[plan.Version]bool {
	staying := map[plan.Digest]bool{}
	for v, m := range s.Models {
		if !set[v] {
			staying[m.Digest] = true
		}
	}
	maps.DeleteFunc(set, func(v plan.Version, _ bool) bool { return staying[s.Models[v].Digest] })
	return set
}

// Archive returns the version's records.
func Archive(s *State, v plan.Version) Archived {
	a := Archived{Model: s.Models[v], Rollout: s.Rollouts[v], Holds: without(s.Holds, func(h plan.HoldRecord) bool { return h.Version != v })}
	if epoch, noted := s.First[v]; noted {
		a.First = &epoch
	}
	if epoch, noted := s.FirstGood[v]; noted {
		a.FirstGood = &epoch
	}
	lines := s.Good[a.Model.Name]
	for _, line := range slices.Sorted(maps.Keys(lines)) {
		for _, r := range lines[line] {
			if r.Version != v {
				continue
			}
			i := slices.IndexFunc(a.Good, func(g GoodLines) bool { return sameJSON(g.Releases[0], r) })
			if i < 0 {
				i, a.Good = len(a.Good), append(a.Good, GoodLines{Model: a.Model.Name, Releases: []plan.Release{r}})
			}
			a.Good[i].Lines = append(a.Good[i].Lines, line)
		}
	}
	return a
}

func sameJSON(a, b any) bool {
	x, _ := json.Marshal(a) // the state holds only plain values
	y, _ := json.Marshal(b)
	return bytes.Equal(x, y)
}

// Seal names new segments, whose files a majority of replicas holds. They take the place of any that are pending.
type Seal struct {
	// After is the Seq of the entry that they follow.
	After    uint64
	Segments []past.Segment
}

func (c Seal) decide(d *draft) error {
	if c.After != d.Past.Through() {
		return refused("the archive has grown meanwhile")
	}
	d.needLevel(1, "the archive")
	d.put(Patch{Past: &PastPatch{Sealed: c.Segments}})
	d.say(api.ActionArchive, "", "copied the history up to change %d into the archive", d.Past.Sealed())
	return nil
}

// Release drops from the state what the oldest pending segment has. Plants must hold its file.
type Release struct {
	File    plan.Digest
	Segment *Segment `json:"-"`
}

func (c Release) decide(d *draft) error {
	pending := d.Past.Pending()
	if len(pending) == 0 || pending[0].File.Digest != c.File {
		return refused("that part of the archive is not the next to be released")
	}
	over, leaving := Over(&d.State, d.Past.Sealed()), map[plan.Version]bool{}
	for _, a := range c.Segment.Versions {
		if v := a.Model.Version; over[v] && sameJSON(a, Archive(&d.State, v)) {
			leaving[v] = true
		}
	}
	patch := PastPatch{Released: d.Past.Released + 1, Versions: slices.Sorted(maps.Keys(withTwins(&d.State, leaving)))}
	patch.Entries, patch.Evidence = oldEntries(&d.State, pending[0].Last, leaving)
	if len(leaving) > 0 {
		d.raise() // plans list a line's old versions, and their lifted holds
	}
	d.put(Patch{Past: &patch})
	d.say(api.ActionArchive, "", "moved %s into the archive", prose.Count(len(leaving), "old version"))
	return nil
}

// oldEntries returns those of the entries up to seq that leave the state with the versions, and those that lose their evidence.
func oldEntries(s *State, seq uint64, leaving map[plan.Version]bool) (gone, brief []uint64) {
	stays := func(v plan.Version) bool {
		_, known := s.Models[v]
		return known && !leaving[v] || s.IsWithdrawn(v)
	}
	type login struct{ by, subject, claimed string }
	logins, kept := map[login]bool{}, map[uint64]bool{}
	for i, e := range s.History {
		subjects, who := Subjects(e), login{e.By, e.Login.Subject, e.Login.Claimed}
		// The rule of two people knows a person's other names from the first change under each.
		firstLogin := who.subject != "" && !logins[who]
		logins[who] = true
		if i > 0 && e.Seq <= seq && len(subjects) > 0 && !slices.ContainsFunc(subjects, stays) && !firstLogin {
			continue
		}
		opening, _ := s.opening(e.Epoch)
		kept[e.Seq], kept[e.Seconded], kept[s.History[opening].Seq] = true, true, true
	}
	// A plan has the mark and time of the entry that began its epoch.
	for _, epoch := range slices.AppendSeq([]plan.Epoch{s.PlanEpochs.All}, maps.Values(s.PlanEpochs.Later)) {
		if opening, found := s.opening(epoch); found {
			kept[s.History[opening].Seq] = true
		}
	}
	for _, e := range s.History {
		switch {
		case !kept[e.Seq]:
			gone = append(gone, e.Seq)
		case e.Seq <= seq && e.Evidence != nil && s.Targets[e.Version] == nil:
			brief = append(brief, e.Seq)
		}
	}
	return gone, brief
}
