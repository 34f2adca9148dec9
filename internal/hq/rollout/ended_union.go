package rollout

// Union returns what either replica knows to have ended.
func (e Ended) Union(other Ended) Ended {
	e.Tokens = overlay(e.Tokens, missing(other.Tokens, e.Tokens))
	e.Machines = overlay(e.Machines, missing(other.Machines, e.Machines))
	e.Barred = overlay(e.Barred, laterThan(other.Barred, e.Barred))
	e.SignedOut = overlay(e.SignedOut, laterThan(other.SignedOut, e.SignedOut))
	e.PlanKey, e.Epoch = max(e.PlanKey, other.PlanKey), max(e.Epoch, other.Epoch)
	return e
}
