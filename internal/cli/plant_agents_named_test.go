package cli

import (
	"net/http"
	"testing"

	"kestrel/internal/pki"
	"kestrel/internal/pki/pkitest"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

func TestOneAgentAtTwoAddressesGivesNoWholeAnswer(t *testing.T) {
	partial := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == part.PathQueue {
			rpc.WriteJSON(w, http.StatusOK, part.Queue{Parts: []part.Queued{}, Partial: true})
		} else {
			rpc.WriteJSON(w, http.StatusOK, part.Feed{Partial: true})
		}
	})
	for second, stillPartial := range map[int]bool{1: true, 2: false} {
		agents := []string{pkitest.Serve(t, pki.AgentName("p01", 1), partial), pkitest.Serve(t, pki.AgentName("p01", second), partial)}
		client := &plantClient{agents: agents, client: pkitest.Client(t)}
		if queue := client.completeQueue(t.Context(), part.PathQueue, part.Queue{Partial: true}); queue.Partial != stillPartial {
			t.Errorf("with site/%d at the second address, the queue is partial: %t", second, queue.Partial)
		}
		if feed, err := client.feed(t.Context(), "", false); err != nil || feed.Partial != stillPartial {
			t.Errorf("with site/%d at the second address, the records are partial: %t, %v", second, feed.Partial, err)
		}
	}
}
