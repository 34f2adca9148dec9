package join

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

// shares has one part pass the stations of some models, and keeps each model's share of it.
type shares struct {
	*counted
	of map[fleet.ModelName]Part
}

func newShares() *shares {
	s := &shares{newCounted(), map[fleet.ModelName]Part{}}
	count := s.Changed
	s.Changed = func(c Change) {
		count(c)
		s.of[c.Model] = c.After
	}
	return s
}

func (s *shares) pass(t *testing.T, station int, model fleet.ModelName) {
	r := paired("1", start.Add(time.Duration(station)*time.Second), model == "top", model == "top")
	r.Model = model
	s.verdict(t, r, r.Time, 0)
}

func TestEachModelIsCountedOnItsShareOfAPartsLabels(t *testing.T) {
	const none, good, bad = gate.Unlabelled, gate.Good, gate.Defective
	label := func(model string, defective bool) part.Entry {
		return part.Entry{Label: part.Label{Part: "1", Line: "l01", Judged: start, Model: model, Defective: defective}}
	}
	correction := func(e part.Entry) part.Entry { e.Correction = true; return e }
	look := func(e part.Entry) part.Entry { e.SecondLook = true; return e }
	burr := label("", true)
	burr.Class, burr.Owners = "burr", []fleet.ModelName{"bore"}
	crack := label("", true)
	crack.Class, crack.Owners = "crack", []fleet.ModelName{"top"}
	for name, c := range map[string]struct {
		labels []part.Entry
		// want has the label and the second look of top, and then of bore.
		want [4]gate.Label
	}{
		"a good part":                     {[]part.Entry{label("", false)}, [4]gate.Label{good, none, good}},
		"a defect somewhere":              {[]part.Entry{label("", true), look(label("", true))}, [4]gate.Label{}},
		"a class of one model":            {[]part.Entry{burr, look(label("", true))}, [4]gate.Label{none, none, bad, bad}},
		"a defect for each":               {[]part.Entry{burr, crack}, [4]gate.Label{bad, none, bad}},
		"a class that is corrected":       {[]part.Entry{burr, correction(crack)}, [4]gate.Label{bad}},
		"corrected twice":                 {[]part.Entry{label("top", true), correction(label("", false)), correction(burr)}, [4]gate.Label{none, none, bad}},
		"one label for each":              {[]part.Entry{label("top", true), label("bore", false)}, [4]gate.Label{bad, none, good}},
		"a defect, and then whose it is":  {[]part.Entry{label("", true), label("top", true)}, [4]gate.Label{bad}},
		"good but for one model":          {[]part.Entry{label("top", true), label("", false)}, [4]gate.Label{bad, none, good}},
		"corrected to good":               {[]part.Entry{label("top", true), correction(label("", false))}, [4]gate.Label{good, none, good}},
		"corrected to a defect somewhere": {[]part.Entry{label("", false), label("bore", false), correction(label("", true))}, [4]gate.Label{none, none, good}},
		"corrected for each":              {[]part.Entry{correction(label("top", true)), correction(label("bore", false))}, [4]gate.Label{bad, none, good}},
		"a second look at the whole":      {[]part.Entry{label("top", true), label("bore", false), look(label("", true))}, [4]gate.Label{bad, bad, good}},
	} {
		taker := newShares()
		taker.pass(t, 0, "top")
		var entries []part.Entry
		for _, e := range c.labels {
			placed := taker.place(t, e)
			if !placed.New {
				t.Errorf("%s: got %+v", name, placed)
			}
			taker.store(t, placed.Entry)
			entries = append(entries, placed.Entry)
		}
		models := []fleet.ModelName{"top", "bore"}
		for _, order := range orders(len(models) + len(entries)) {
			s := newShares()
			for _, i := range order {
				if i < len(models) {
					s.pass(t, i, models[i])
				} else {
					s.store(t, entries[i-len(models)])
				}
			}
			top, bore := s.of["top"].Observation("p01/l01"), s.of["bore"].Observation("p01/l01")
			if got := [4]gate.Label{top.Label, top.SecondLook, bore.Label, bore.SecondLook}; got != c.want {
				t.Errorf("%s, in the order %v: got %v", name, order, got)
			}
			if top.Candidate != gate.Reject || bore.Candidate != gate.Pass || len(s.parts) != 2 || !s.of["bore"].rejectedElsewhere || s.of["top"].rejectedElsewhere {
				t.Errorf("%s, in the order %v: the gate has %v", name, order, s.parts)
			}
		}
	}
}

func TestADefectCountsForTheOnlyModelThatJudgedThePart(t *testing.T) {
	s := newShares()
	s.pass(t, 0, "top")
	s.take(t, part.Label{Part: "1", Defective: true}, minute(1))
	if got, _, _ := s.of["top"].found(); got != gate.Defective {
		t.Errorf("got %v", got)
	}
}

func TestAFirstTrayThroughEightModelsIsNoCounter(t *testing.T) {
	c := newCounted()
	for station := range 8 {
		for id := range 40 {
			r := paired(fmt.Sprint(id), start.Add(time.Duration(40*station+id)*time.Second), false, false)
			r.Model = fleet.ModelName(fmt.Sprint("m", station))
			if c.verdict(t, r, r.Time, 0) == Overrun {
				t.Fatalf("station %d overran the id %d", station, id)
			}
		}
	}
}

func TestAModelsLabelThatComesAgainUndoesNoCorrectionOfThePart(t *testing.T) {
	s := newShares()
	s.pass(t, 0, "top")
	s.pass(t, 1, "bore")
	s.take(t, part.Label{Part: "1", Model: "top", Defective: true}, minute(1))
	s.take(t, part.Label{Part: "1", Correction: true}, minute(2))
	for _, defective := range []bool{true, false} {
		if placed := s.take(t, part.Label{Part: "1", Model: "top", Defective: defective}, minute(3)); placed.New || placed.Contradicted != defective {
			t.Errorf("got %+v", placed)
		}
	}
}

// The two labels are of one run, which was put back with its memory between them.
func TestADisputeOverAPartEndsOnceEachModelHasItsSecondLook(t *testing.T) {
	s := newShares()
	s.pass(t, 0, "top")
	s.pass(t, 1, "bore")
	whole := part.Label{Part: "1", Line: "l01", Judged: start}
	good := s.place(t, part.Entry{Label: whole}).Entry
	whole.Defective = true
	s.store(t, s.place(t, part.Entry{Label: whole}).Entry)
	s.store(t, good)
	for _, model := range []string{"top", "bore", ""} {
		if disputed, err := s.Disputed(whole); disputed != (model != "") || err != nil {
			t.Errorf("before the second look for %q, disputed is %t: %v", model, disputed, err)
		}
		s.take(t, part.Label{Part: "1", Model: model, SecondLook: true}, minute(1))
	}
}

func TestAFindingThatKnowsOfOtherModelsOutcountsOneThatDidNot(t *testing.T) {
	s := newShares()
	s.pass(t, 0, "top")
	s.take(t, part.Label{Part: "1", Model: "top"}, minute(1))
	s.take(t, part.Label{Part: "1", Defective: true, Correction: true}, minute(2))
	alone, _ := s.of["top"].finding("1")
	s.pass(t, 1, "bore")
	if shared, _ := s.of["top"].finding("1"); !alone.Defective || shared.Defective || shared.Labels <= alone.Labels {
		t.Errorf("got %+v, and then %+v", alone, shared)
	}
}

func TestALabelOnTheWholePartIsContradictedByAModelsOppositeOne(t *testing.T) {
	type labels = []part.Entry
	label := func(model string, defective bool, owners ...fleet.ModelName) part.Entry {
		e := part.Entry{Label: part.Label{Part: "1", Line: "l01", Judged: start, Model: model, Defective: defective}, Owners: owners}
		if len(owners) > 0 {
			e.Class = "crack"
		}
		return e
	}
	look := func(e part.Entry) part.Entry { e.SecondLook = true; return e }
	challenge := func(e part.Entry) part.Entry { e.Challenge = true; return e }
	good, crack := label("", false), label("", true, "top")
	for name, c := range map[string]struct {
		before       labels
		sent         part.Entry
		contradicted bool
	}{
		"a defect of a good view":        {labels{label("top", false)}, crack, true},
		"a repeat of that defect":        {labels{crack, label("top", false)}, crack, true},
		"a defect of both, one is good":  {labels{label("top", false)}, label("", true, "top", "bore"), true},
		"good, where both are defective": {labels{label("top", true), label("bore", true)}, good, true},
		"good, where one is defective":   {labels{label("top", true)}, good, true},
		"an opposite second look":        {labels{look(label("top", true))}, look(good), true},
		"a defect of the other view":     {labels{label("bore", false)}, crack, false},
		"a defect somewhere":             {labels{label("top", false)}, label("", true), false},
		"the same defect":                {labels{label("top", true), label("bore", false)}, crack, false},
		"a second look at a first label": {labels{label("top", true)}, look(good), false},
		"a challenge":                    {labels{label("top", false)}, challenge(crack), false},
		"a model's, after the whole":     {labels{good}, label("top", true), false},
	} {
		s := newShares()
		s.pass(t, 0, "top")
		s.pass(t, 1, "bore")
		send := func(e part.Entry) Placed {
			placed := s.place(t, e)
			if placed.New {
				s.store(t, placed.Entry)
			}
			return placed
		}
		for _, e := range c.before {
			send(e)
		}
		if placed := send(c.sent); placed.Contradicted != c.contradicted {
			t.Errorf("%s: contradicted is %t", name, placed.Contradicted)
		}
		if !c.contradicted || c.sent.SecondLook {
			continue
		}
		// Its sender is told to send it as a correction.
		corrected := c.sent
		corrected.Correction = true
		if send(corrected).Contradicted || send(c.sent).Contradicted {
			t.Errorf("%s: it is contradicted even as a correction, or after one", name)
		}
		if got, _, _ := s.of["top"].found(); got != gate.LabelOf(c.sent.Defective) {
			t.Errorf("%s: after the correction, top has %v", name, got)
		}
	}
}

func TestALabelOnTheWholePartMeetsTheDisputeOverAModelsView(t *testing.T) {
	s := newShares()
	s.pass(t, 0, "top")
	s.pass(t, 1, "bore")
	view := part.Label{Part: "1", Line: "l01", Judged: start, Model: "top"}
	good := s.place(t, part.Entry{Label: view}).Entry
	view.Defective = true
	s.store(t, s.place(t, part.Entry{Label: view}).Entry)
	s.store(t, good)
	if placed := s.take(t, part.Label{Part: "1"}, minute(1)); !placed.Disputed || placed.Contradicted {
		t.Errorf("got %+v", placed)
	}
	s.take(t, part.Label{Part: "1", Model: "top", Defective: true, SecondLook: true}, minute(2))
	if placed := s.take(t, part.Label{Part: "1"}, minute(3)); placed.Disputed || !placed.Contradicted {
		t.Errorf("after the second look, got %+v", placed)
	}
}

func TestASecondLookAtTheWholePartCountsOrIsReported(t *testing.T) {
	heeded := func(model string) bool {
		s := newShares()
		s.pass(t, 0, "top")
		s.pass(t, 1, "bore")
		s.take(t, part.Label{Part: "1", Model: "top"}, minute(1))
		look := part.Label{Part: "1", Line: "l01", Judged: start, Model: model, Defective: true, Class: "crack", SecondLook: true}
		placed := s.place(t, part.Entry{Label: look, Owners: []fleet.ModelName{"top"}})
		s.store(t, placed.Entry)
		_, second, _ := s.of["top"].found()
		return second == gate.Defective || placed.Contradicted || placed.Disputed || placed.Unattributed
	}
	if !heeded("top") {
		t.Fatal("a second look that names the model counts for nothing either")
	}
	if !heeded("") {
		t.Errorf("a second look that finds top's crack counts for nothing against its good label, and its sender is not told")
	}
}

func TestOnlyASecondLookThatNoModelCountsIsUnattributed(t *testing.T) {
	for name, c := range map[string]struct {
		first  part.Label
		owners []fleet.ModelName
		want   bool
	}{
		"after a good label on the whole part": {part.Label{}, nil, false},
		"after a model's defect":               {part.Label{Model: "top", Defective: true}, nil, false},
		"after a model's good label":           {part.Label{Model: "top"}, nil, true},
		"after a defect of no model":           {part.Label{Defective: true}, nil, true},
		"with the class of another model":      {part.Label{Model: "top", Defective: true}, []fleet.ModelName{"bore"}, true},
	} {
		s := newShares()
		s.pass(t, 0, "top")
		s.pass(t, 1, "bore")
		c.first.Part = "1"
		s.take(t, c.first, minute(1))
		look := part.Entry{Label: part.Label{Part: "1", Line: "l01", Judged: start, Defective: true, SecondLook: true}, Owners: c.owners}
		placed := s.place(t, look)
		s.store(t, placed.Entry)
		if again := s.place(t, look); placed.Unattributed != c.want || again.Unattributed != c.want {
			t.Errorf("%s: unattributed is %t, and for a repeat %t", name, placed.Unattributed, again.Unattributed)
		}
	}
}
