package health

import "math"

// Sums are counts of labels, weighted inside the plant so that uneven labelling favours neither version.
type Sums struct {
	// Recall sets the defects that only the incumbent rejected against those that only the candidate did, out of those
	// that either did. Rise sets the good parts that only the candidate rejected against the reverse, out of all good parts.
	Recall Balance `json:"recall,omitzero"`
	Rise   Balance `json:"rise,omitzero"`
	// Misses is the defects that the candidate passed, out of all. Rejects is the good parts that it rejected, out of all.
	Misses  Balance `json:"misses,omitzero"`
	Rejects Balance `json:"rejects,omitzero"`
	// Split sets the defects caught by nodes that kept the incumbent against those caught by the candidate alone, in
	// equally many parts.
	Split Balance `json:"split,omitzero"`
	// GoodRejects is the parts labelled good that either version rejected, with the weights of Recall.
	GoodRejects float64 `json:"good_rejects,omitempty"`
}

// ClassSums is Sums.Recall for one class of defect.
type ClassSums struct {
	Class  string  `json:"class"`
	Recall Balance `json:"recall"`
}

// Balance is the parts that speak against the candidate and for it. The harm is (Against - For) / Base.
type Balance struct {
	Against float64 `json:"against,omitempty"`
	For     float64 `json:"for,omitempty"`
	Base    float64 `json:"base,omitempty"`
	// UnsureAgainst and UnsureFor are those of Against and For that still wait for a second look or a further view.
	// UnsureAgainst also has what rests only on weights that the order of the labels could have skewed.
	UnsureAgainst float64 `json:"unsure_against,omitempty"`
	UnsureFor     float64 `json:"unsure_for,omitempty"`
	// SkewedFor is the further part of For that rests only on such weights. It counts against an alarm, and not for a pass.
	SkewedFor float64 `json:"skewed_for,omitempty"`
	// Wrong is how much of Against - For wrong labels could explain, and Lean how much more inspectors could who lean
	// towards the verdict that they have seen.
	Wrong float64 `json:"wrong,omitempty"`
	Lean  float64 `json:"lean,omitempty"`
	// Runs is the variance that runs of like parts add to Against + For, and BaseRuns that which they add to Base.
	Runs     float64 `json:"runs,omitempty"`
	BaseRuns float64 `json:"base_runs,omitempty"`
	// Allowed is how many of Base the version may lose because its lines' files raised max_recall_drop.
	Allowed float64 `json:"allowed,omitempty"`
}

// Add adds other so many times.
func (b *Balance) Add(other *Balance, times float64) {
	b.Against += times * other.Against
	b.For += times * other.For
	b.Base += times * other.Base
	b.UnsureAgainst += times * other.UnsureAgainst
	b.UnsureFor += times * other.UnsureFor
	b.SkewedFor += times * other.SkewedFor
	b.Wrong += times * other.Wrong
	b.Lean += times * other.Lean
	b.Runs += times * other.Runs
	b.BaseRuns += times * other.BaseRuns
	b.Allowed += times * other.Allowed
}

// Rounded returns the balance to a hundredth of a part, which keeps reports short.
func (b Balance) Rounded() Balance {
	for _, x := range [...]*float64{&b.Against, &b.For, &b.Base, &b.UnsureAgainst, &b.UnsureFor, &b.SkewedFor, &b.Wrong, &b.Lean, &b.Runs, &b.BaseRuns, &b.Allowed} {
		*x = round(*x)
	}
	return b
}

func round(x float64) float64 { return math.Round(100*x) / 100 }

// Balances returns the five balances, for code that treats them alike.
func (s *Sums) Balances() [5]*Balance {
	return [...]*Balance{&s.Recall, &s.Rise, &s.Misses, &s.Rejects, &s.Split}
}

// Add adds other so many times.
func (s *Sums) Add(other *Sums, times float64) {
	theirs := other.Balances()
	for i, b := range s.Balances() {
		b.Add(theirs[i], times)
	}
	s.GoodRejects += times * other.GoodRejects
}

// Rounded returns the sums to a hundredth of a part.
func (s Sums) Rounded() Sums {
	for _, b := range s.Balances() {
		*b = b.Rounded()
	}
	s.GoodRejects = round(s.GoodRejects)
	return s
}
