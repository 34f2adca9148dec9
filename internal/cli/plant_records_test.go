package cli

import (
	"net/http"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
)

func TestTheFeedLeavesAnAgentThatGetsNoMoreRecords(t *testing.T) {
	agent, cursor := pki.AgentName("p01", 1), part.Cursor{}.String()
	full := agentWith(api.SiteStatus{Epoch: 8}, answering(part.Feed{Cursor: cursor, Partial: true}))
	sound := answering(part.Feed{Cursor: cursor, Records: []part.FedRecord{{Record: "the-latest"}}})
	pretend(t, agent, full, agentWith(api.SiteStatus{Epoch: 7}, sound))
	kestrel(t, "plant", "records").want(t, exitDone, "the-latest")

	pretend(t, agent, full, full)
	kestrel(t, "plant", "records").want(t, exitDone)

	pretend(t, agent, full, refusing(http.StatusServiceUnavailable, "starting"))
	kestrel(t, "plant", "records").want(t, exitUnknown, "only one site agent")
}
