package e2e

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/catchup"
)

func TestAChangeMadeWhileTheKeepersAreAwayOutlivesHQsDisks(t *testing.T) {
	if inVirtualTime(t, TestAChangeMadeWhileTheKeepersAreAwayOutlivesHQsDisks) {
		return
	}
	text := "lab: {site_agents: 1}\nplants:\n"
	var plants []fleet.PlantID
	for p := range 10 {
		plants = append(plants, fleet.PlantID(fmt.Sprintf("p%02d", p+1)))
		text += fmt.Sprintf("  - {id: %s, lines: [{id: l01, nodes: 1}]}\n", plants[p])
	}
	r := up(t, setup{fleet: text})
	r.awaitCopies()
	keepers := catchup.Keepers(plants)
	for _, plant := range keepers {
		r.kill(string(plant) + "/site") // the lab's cut would hand over HQ's last answers when it heals
	}
	r.run("fleet", "freeze", "--reason", "the audit")
	time.Sleep(2 * time.Second)
	r.wipe("hq")
	for _, plant := range keepers {
		r.boot(string(plant) + "/site")
	}
	r.boot("hq")
	r.awaitWhole()
	if r.view().Freeze == nil {
		t.Error("HQ has lost a freeze, although one plant was in touch and all have called")
	}
}
