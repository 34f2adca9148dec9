package health

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Confirmation is HQ's answer to a report. It says that the plant's plan of Epoch was its newest at some moment after the
// report was sent. The fleet's epoch may be higher.
type Confirmation struct {
	// Nonce is that of the exchange which this answers.
	Nonce uint64 `json:"nonce"`
	// Epoch is zero if HQ can vouch for no plan of this plant.
	Epoch  plan.Epoch `json:"epoch"`
	Beacon Beacon     `json:"beacon"`
	// Terms, if the agent has asked for them, are those of the plant's plan at such a moment.
	Terms plan.Digest `json:"terms,omitzero"`
	// Tenure is random for each spell of leadership. A new one means that HQ has forgotten every report.
	Tenure uint64 `json:"tenure"`
	// Starts lists the versions that any line which has them may start to serve, and StartsOn those that only some may.
	// That is HQ's lease. Withheld says why a version has none, where a person can change that.
	Starts   []plan.Version                  `json:"starts,omitempty"`
	StartsOn map[plan.Version][]fleet.LineID `json:"starts_on,omitempty"`
	Withheld map[plan.Version]Cause          `json:"withheld,omitempty"`
	// Renews says that this leader reads Renewals, which one of release 5 does not. Unknown has the marks that it has no report for.
	Renews  bool   `json:"renews,omitempty"`
	Unknown []Mark `json:"unknown,omitempty"`
	// Rush is the least time that HQ wants between an agent's exchanges. It grows with the number of plants that are changing.
	Rush time.Duration `json:"rush,omitempty"`
	// Gap grows with the fleet, and spaces out the counts that have no new miss. An agent of release 5 also takes it for Rush.
	Gap time.Duration `json:"gap,omitempty"`
	// Witnessed has the starts that HQ keeps for the plant. It is nil if the report's Witness has seen them.
	Witnessed *Witnessed `json:"witnessed,omitzero"`
	// OtherTold is how long ago, at most, another of the plant's agents last sent this leader counts. Zero is never.
	OtherTold time.Duration `json:"other_told,omitempty"`
	// Leading is for how long this leader has taken reports. It knows of no counts from before.
	Leading time.Duration `json:"leading,omitempty"`
	// EarlierTotals is the highest TotalsSerial of the agent's earlier boots, or nil if HQ cannot tell.
	EarlierTotals *uint64 `json:"earlier_totals,omitempty"`
	// Record is what HQ has on record of the plant's nodes. It is not in the plan, since it changes with no new epoch.
	Record *Record `json:"record,omitempty"`
	// Alarms comes with that, and has those that HQ has saved for the plant's lines.
	Alarms []Alarm `json:"line_alarms,omitempty"`
	// ClockUnix is the leader's wall clock in seconds, by which join tokens expire.
	ClockUnix int64 `json:"clock_unix,omitempty"`
	// Recorded says that HQ's log has all that it wants of the decisions in the report.
	Recorded bool `json:"recorded,omitempty"`
	// WantPlan asks for the agent's newest plan, since the plant has diverged from HQ's history.
	WantPlan bool `json:"want_plan,omitempty"`
	// WantCopy asks for the agent's copy of HQ's log.
	WantCopy bool `json:"want_copy,omitempty"`
	// WantEndings asks the agent to show its lists of revocations with the next exchange.
	WantEndings bool `json:"want_endings,omitempty"`
	// Closed says that HQ is catching up, and takes no report yet.
	Closed bool `json:"closed,omitempty"`
	// Revocations has the plant's signed list, if the agent lacks it.
	Revocations []plan.Signed `json:"revocations,omitempty"`
	// RevokedKeys and RevokedTokens stand in for that while the plant gets no plan, if HQ or the agent runs release 4.
	RevokedKeys   []plan.KeyID  `json:"revoked_keys,omitempty"`
	RevokedTokens []plan.Digest `json:"revoked_tokens,omitempty"`
	// Withdrawn lists every version that HQ has rolled back, while it can give the plant no plan.
	Withdrawn []plan.Version `json:"withdrawn,omitempty"`
	// Withdrawals has their files, which the plant may have under names that HQ does not know.
	Withdrawals plan.Withdrawals `json:"withdrawals,omitempty"`
	// Holds has the alarms that bear on such a plant, and that nobody has lifted.
	Holds []plan.HoldRecord `json:"holds,omitempty"`
}

// Lease returns the versions that the line's nodes may start to serve.
func (c *Confirmation) Lease(line fleet.LineID) []plan.Version {
	lease := slices.Clip(c.Starts)
	for _, v := range slices.Sorted(maps.Keys(c.StartsOn)) {
		if slices.Contains(c.StartsOn[v], line) {
			lease = append(lease, v)
		}
	}
	return lease
}

// Record tells an agent what it cannot know of the nodes that it has not heard since its start.
type Record struct {
	// NotBuilt lists the plant's nodes that have never enrolled.
	NotBuilt []fleet.NodeID `json:"not_built,omitempty"`
	// Unsure says that HQ may have forgotten machines, and so lists none.
	Unsure bool `json:"unsure,omitempty"`
	// Open lists the rollbacks that some node of the plant has yet to confirm. All others up to this epoch are finished there.
	Open []plan.Version `json:"open,omitempty"`
}
