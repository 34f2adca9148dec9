package runtime

import "time"

// Workload is what a model has lately been asked, and how fast it works.
type Workload struct {
	// Rate is in parts a second, with the refused ones. SteadyRate leaves out a burst, such as follows a pause.
	Rate, SteadyRate float64
	// SteadyPerPart is PerPart without a short spell of slowness, such as a few heavy frames or a stutter of the machine.
	PerPart, SteadyPerPart time.Duration
	// MeanPerPart is taken over hundreds of parts. It is zero until the model has had a few.
	MeanPerPart time.Duration
}

// RelievedBy reports whether parts keep coming too fast for this model, and not for the other. That must be clearly faster
// on recent parts, so that an equal model is not blamed for its line's overload.
func (w Workload) RelievedBy(other Workload) bool {
	// A model that has just taken over has seen too few parts to tell their pace.
	overloaded := max(w.SteadyRate, other.SteadyRate)*w.SteadyPerPart.Seconds() >= fullLoad
	otherHasTime := other.Rate > 0 && max(w.Rate, other.Rate)*other.PerPart.Seconds() < fullLoad
	return overloaded && otherHasTime && w.SteadyPerPart > other.PerPart*4/3
}

// RelievedAt is RelievedBy for a model that is not loaded, and had this MeanPerPart.
func (w Workload) RelievedAt(perPart time.Duration) bool {
	w.SteadyPerPart = min(w.SteadyPerPart, w.MeanPerPart)
	return perPart > 0 && w.RelievedBy(Workload{Rate: w.Rate, PerPart: perPart})
}

// SharedBy returns the workload of one of so many nodes, if these were all of their line's parts. No share is less.
func (w Workload) SharedBy(nodes int) Workload {
	w.Rate, w.SteadyRate = w.Rate/float64(nodes), w.SteadyRate/float64(nodes)
	return w
}

// Overloads reports whether parts come too fast for a model that takes so long over each.
func (w Workload) Overloads(perPart time.Duration) bool { return w.Rate*perPart.Seconds() >= fullLoad }

// AsFastAs reports whether the model has time for all parts that do not overload one with this MeanPerPart.
func (w Workload) AsFastAs(perPart time.Duration) bool {
	return w.MeanPerPart > 0 && w.MeanPerPart.Seconds()*fullLoad <= perPart.Seconds()
}
