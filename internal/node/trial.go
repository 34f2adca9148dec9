package node

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/oip"
)

// A version is on trial on a node until it has judged a part there. Stations may send a standby none, or only broken ones,
// so a busy line mate sends it copies of its own. No station gets those verdicts, and they leave no record.

var errTried = errors.New("this node's version needs no trial")

// trialPort is the node as such a line mate sees it.
type trialPort struct{ cameraPort }

func (n *node) mountTrials(mux *http.ServeMux) {
	port := oip.Port(wholePort{n, func(c cameraPort) oip.Inspector { return trialPort{c} }})
	mux.Handle("POST "+rpc.PathTrial+"/", rpc.Only(http.StripPrefix(rpc.PathTrial, port), pki.Node))
}

func (t trialPort) Inspect(_ context.Context, p oip.Part) (oip.Verdict, error) {
	t.mu.Lock()
	untried := t.rules.LineMate().Track(t.model).Untried
	t.mu.Unlock()
	if !untried {
		return oip.Verdict{}, errTried
	}
	return t.judge(&job{Part: p, model: t.model, arrived: clock.Now(), trial: true})
}

func (trialPort) Refused(int) {}

// tryLineMates sends a copy of a part that has its verdict to the line mates that the rules name. It needs n.mu.
func (n *node) tryLineMates(j *job) {
	addrs := j.track.LineMatesToTry()
	if len(addrs) == 0 {
		return
	}
	release := j.Keep()
	n.background.Go(func() {
		request, err := oip.NewLineRequest(string(n.id.Line()), j.ID, j.Images...)
		release()
		if err != nil {
			return // the next part will do
		}
		ctx, cancel := context.WithTimeout(context.Background(), coverTimeout)
		defer cancel()
		var sends sync.WaitGroup
		for _, addr := range addrs {
			sends.Go(func() {
				_, _ = request.For(string(j.model)).Send(ctx, n.LAN.Transport, "https://"+addr+rpc.PathTrial) // a later part makes up for a lost copy
			})
		}
		sends.Wait()
	})
}
