package replica

import (
	"net/http"
	"sync/atomic"
	"testing"
)

// slowOnce lets one request for a report time out, once it is armed.
type slowOnce struct {
	http.RoundTripper
	armed atomic.Bool
}

func (s *slowOnce) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Path == reportPath && s.armed.Swap(false) {
		<-req.Context().Done()
		return nil, req.Context().Err()
	}
	return s.RoundTripper.RoundTrip(req)
}

func TestSeedAsksAgainIfAReplicaWasTooSlowToCallBack(t *testing.T) {
	t.Parallel()
	c, slow := newCluster(t, 3), &slowOnce{}
	c.tune = func(r *Replica) {
		if r.self == 2 {
			slow.RoundTripper, r.client.Transport = r.client.Transport, slow
		}
	}
	c.start(c.all()...)
	c.settle()
	c.stop(3)
	slow.armed.Store(true)
	c.must(c.at(1).Seed(c.within(patience), &list{}, fromBackup))
	c.expect("backup", "restored")
}
