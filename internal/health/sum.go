package health

import "kestrel/internal/plan"

// Sum counts the parts that two versions have judged in one scope since a hold began, and their labels. An agent works
// it out from its records, so HQ replaces a plant's last one and never takes a difference.
type Sum struct {
	SumKey
	// Lost has the parts that only the other version rejected, Gained those that only the held one did, and Joint
	// those that both did.
	Lost   Cell `json:"lost,omitzero"`
	Gained Cell `json:"gained,omitzero"`
	Joint  Cell `json:"joint,omitzero"`
}

// SumKey says which parts a Sum counts. A version has one model name, so the hold's scope and version give the tracks.
type SumKey struct {
	Hold plan.Hold `json:"hold"`
	// Other is the version that the held one was compared with. Only a sum against the baseline decides anything.
	Other plan.Version `json:"other"`
}
