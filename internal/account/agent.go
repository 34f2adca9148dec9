package account

import (
	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Agent returns a site agent's row of the account. It has the plan of one epoch, and should have that of the other.
func Agent(number int, c Contact, has, intended plan.Epoch) api.AgentStatus {
	row := api.AgentStatus{Number: number, State: health.Unknown, Epoch: has, Age: Seconds(c.Age), Awaited: c.Awaited()}
	switch {
	case c.Fresh() && has >= intended:
		row.State = health.Current
	case c.Fresh():
		row.State = health.Pending
	}
	return row
}
