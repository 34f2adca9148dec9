package hq

import (
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/rpc"
)

// grow adds to HQ's state what no compression makes smaller than the megabytes.
func (c *cluster) grow(megabytes int) {
	noise := make([]byte, 1<<20*megabytes/4)
	for range 4 {
		must(rand.Read(noise))
		answer := &settled{ID: rand.Text(), Status: http.StatusConflict, Refusal: base64.StdEncoding.EncodeToString(noise)}
		c.await("HQ to grow", func() bool {
			leader, _, _ := c.leader()
			now := c.servers[leader].machine.current.Load()
			return now.answerTo(answer.ID) != nil ||
				c.servers[leader].propose(c.Context(), &entry{Seq: now.Seq, Epoch: now.Epoch, ID: answer.ID, Settled: answer}) == nil
		})
	}
}

func TestAnEmptyHQCatchesUpFromALargeCopyOfRelease5(t *testing.T) {
	c := newFleet(t)
	a := c.enrolAgent()
	c.grow(28)
	must(c.admin.Rollback(t.Context(), "v2", "", api.Options{}))
	a.fetchCopy()
	before := c.history()
	c.loseDisks()
	a.reportUntilOpen()
	if after := c.history(); !slices.Equal(before, after[:len(after)-1]) {
		t.Errorf("the history went from %q to %q", before, after)
	}
}

func TestAnAgentOfRelease5IsToldThatACopyIsTooLargeForIt(t *testing.T) {
	c := newFleet(t)
	c.grow(52)
	leader, _, _ := c.leader()
	_, err := rpc.Call[rpc.Copy](t.Context(), c.agent("p01").http, c.addrs[leader-1], rpc.PathCopy, rpc.CopyRequest{})
	c.wantRefusal(err, http.StatusRequestEntityTooLarge, "upgrade the agent")
}
