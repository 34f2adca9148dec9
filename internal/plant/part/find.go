package part

import (
	"cmp"
	"encoding/json"
	"io"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// QueryOfPart asks for every verdict on an id, by any version and on any line.
func QueryOfPart(id string) Query { return Query{Part: id, Others: true} }

// OfPart reports whether the query is one that QueryOfPart returns. It selects nothing, so all verdicts are Others.
func (q *Query) OfPart() bool { return q.Version == "" && q.Others && NormalID(q.Part) != "" }

// Labels is what an agent answers to a GET of PathLabels with the parameter part: the labels for that id, as they came.
type Labels struct {
	Labels []Label `json:"labels"`
	// Partial says that another machine may have more. An agent that has never copied the other's answers only a call with
	// the parameter partial=true.
	Partial bool `json:"partial,omitempty"`
}

// History is all that a plant knows of one id.
type History struct {
	Part     string    `json:"part"`
	Verdicts []Verdict `json:"verdicts"`
	// More says that the id has more than MaxOthers verdicts, of which Verdicts has the latest.
	More   bool    `json:"more,omitempty"`
	Labels []Label `json:"labels"`
	Gaps   []Gap   `json:"gaps"`
}

// Verdict is one record as people and their programs see it.
type Verdict struct {
	// A History sets Part only if the plant has two ids, one of which is how a trace spells the other.
	Part string       `json:"part,omitempty"`
	Time time.Time    `json:"time"`
	Node fleet.NodeID `json:"node"`
	// Model is left out for the default name.
	Model fleet.ModelName `json:"model,omitempty"`
	// Version is empty, and Verdict "none", for a part that no version could judge.
	Version   plan.Version     `json:"version"`
	Variant   plan.VariantName `json:"variant,omitempty"`
	Runner    string           `json:"runner,omitempty"`
	Verdict   string           `json:"verdict"`
	Score     string           `json:"score,omitempty"`
	Reinspect bool             `json:"reinspect,omitempty"`
	// Second is the opinion of the version Other, if it gave one.
	Other  plan.Version `json:"other,omitempty"`
	Second string       `json:"second_opinion,omitempty"`
}

// Verdict returns the record of a part that the node has judged.
func (r *Record) Verdict(node fleet.NodeID) Verdict {
	v := Verdict{Part: r.ID, Time: r.Time.UTC(), Node: node, Model: r.Model, Version: r.Version, Verdict: "pass", Score: r.ScoreText(), Reinspect: r.Reinspect}
	v.Variant, v.Runner = r.Variant, r.Runner
	switch {
	case r.Version == "":
		v.Verdict = "none"
	case r.Reject:
		v.Verdict = "reject"
	}
	if r.HasSecond() {
		v.Other, v.Second = r.Other, r.SecondOpinion()
	}
	return v
}

// History reads a trace of a QueryOfPart to its end, and then has get fetch the labels of each agent that gave it. Those
// agents have by then heard the nodes, which hold a label's second copy while an agent is away.
func (t *Trace) History(get func(agent, path string) (io.ReadCloser, error)) (History, error) {
	if err := t.Each(func(fleet.NodeID, *Record) error { return nil }); err != nil {
		return History{}, err
	}
	labels, err := t.labels(get)
	if err != nil {
		return History{}, err
	}
	h := History{Part: t.query.Part, Verdicts: []Verdict{}, More: t.MoreOthers, Labels: labels.Labels, Gaps: append([]Gap{}, t.Gaps...)}
	if labels.Partial {
		h.Gaps = append(h.Gaps, Gap{Cause: Uncopied})
	}
	several := slices.ContainsFunc(t.Others, func(o Other) bool { return NormalID(o.ID) != NormalID(t.Others[0].ID) })
	for _, o := range t.Others {
		v := o.Verdict(o.Node)
		if !several {
			v.Part = ""
		}
		h.Verdicts = append(h.Verdicts, v)
	}
	return h, nil
}

// labels is Partial if an agent fails: the trace's account may be that one's, and holds for no other's labels.
func (t *Trace) labels(get func(agent, path string) (io.ReadCloser, error)) (Labels, error) {
	path := PathLabels + "?" + url.Values{"part": {t.query.Part}, "partial": {"true"}}.Encode()
	answers, faults := make([]Labels, len(t.agents)), make([]error, len(t.agents))
	var calls sync.WaitGroup
	for i, reader := range t.agents {
		calls.Go(func() {
			body, err := get(reader.agent, path)
			if err == nil {
				defer body.Close()
				err = json.NewDecoder(body).Decode(&answers[i])
			}
			faults[i] = err
		})
	}
	calls.Wait()
	if !slices.Contains(faults, nil) {
		return Labels{}, cmp.Or(faults...)
	}
	all, copied := []Label{}, false
	for _, answer := range answers {
		all = mergeLabels(all, answer.Labels)
		copied = copied || !answer.Partial
	}
	return Labels{Labels: all[max(0, len(all)-MaxOthers):], Partial: !copied || cmp.Or(faults...) != nil}, nil
}

// mergeLabels returns two agents' labels in the order in which they came, and one that both have only once. Each agent's
// own are distinct, however alike they look: an id that comes round names several parts within minutes.
func mergeLabels(one, other []Label) []Label {
	one, other, paired := slices.Clone(one), slices.Clone(other), make([]bool, len(one))
	for _, exactly := range []bool{true, false} {
		other = slices.DeleteFunc(other, func(l Label) bool {
			for i := range one {
				if !paired[i] && l.isCopyOf(one[i]) && (!exactly || l.Judged.Equal(one[i].Judged)) {
					paired[i] = true
					one[i].Judged, one[i].Disputed = cmp.Or(one[i].Judged, l.Judged), one[i].Disputed || l.Disputed
					return true
				}
			}
			return false
		})
	}
	one = append(one, other...)
	slices.SortStableFunc(one, func(a, b Label) int { return cmp.Compare(a.Received, b.Received) })
	return one
}

// isCopyOf allows that one agent has yet to hear of the label's binding, or has bound its own copy to another view of the
// part. Two corrections that were taken at different times are two.
func (l Label) isCopyOf(other Label) bool {
	together, oneUnbound := l.Received == other.Received, l.Judged.IsZero() != other.Judged.IsZero()
	samePart := l.Line == other.Line && NormalID(l.Part) == NormalID(other.Part) &&
		(l.Judged.Sub(other.Judged).Abs() <= Rest || together && oneUnbound)
	return samePart && l.SaysTheSame(other) && l.Challenge == other.Challenge && (together || !l.Correction)
}

// MaxOthers bounds a trace's Others.
const MaxOthers = 100

// addOther keeps the latest in the order of their times.
func (t *Trace) addOther(other Other) {
	i, _ := slices.BinarySearchFunc(t.Others, other.Time, func(o Other, at time.Time) int { return o.Time.Compare(at) })
	t.Others = slices.Insert(t.Others, i, other)
	if len(t.Others) > MaxOthers {
		t.Others, t.MoreOthers = t.Others[1:], true
	}
}

// Kind names what sort of label it is.
func (l Label) Kind() string {
	switch {
	case l.Disputed && l.Correction:
		return "disputed correction"
	case l.Disputed:
		return "disputed label"
	case l.Correction:
		return "correction"
	case l.SecondLook:
		return "second look"
	case l.Challenge:
		return "challenge"
	}
	return "label"
}

// Result returns "defective" or "good".
func (l Label) Result() string {
	if l.Defective {
		return "defective"
	}
	return "good"
}

// ReceivedAt returns Received as a time.
func (l Label) ReceivedAt() time.Time { return time.UnixMilli(l.Received) }

// JudgedBy names the version, with its variant and its own runner if it has those.
func (v Verdict) JudgedBy() string {
	if files := slices.DeleteFunc([]string{string(v.Variant), v.Runner}, func(name string) bool { return name == "" }); len(files) > 0 {
		return string(v.Version) + " (" + strings.Join(files, ", ") + ")"
	}
	return string(v.Version)
}
