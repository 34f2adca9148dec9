package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/check"
	"kestrel/internal/node"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
	"kestrel/station"
)

// oddFrames makes every model of a run slow on one kind of frame, and crash on another.
var oddFrames = runtime.Override{Scope: fleet.Everything, OddFrames: new(true)}

// frameTimeout is how long a node is given for an odd frame.
const frameTimeout = 10 * time.Second

func (b blow) part() string { return fmt.Sprintf("odd-%x", b.random.Uint64()) }

// cameraPorts returns the URL of each target, in a random order.
func (b blow) cameraPorts() (names, urls []string, err error) {
	status, err := b.Status(b.ctx)
	b.random.Shuffle(len(status.Processes), func(i, j int) {
		status.Processes[i], status.Processes[j] = status.Processes[j], status.Processes[i]
	})
	for _, p := range status.Processes {
		if slices.Contains(b.names, p.Name) {
			names, urls = append(names, p.Name), append(urls, p.URL)
		}
	}
	return names, urls, err
}

// sendSlowFrame sends it as the Go client does, which asks a line mate while the first node still works on it.
// It excuses no part that goes unjudged.
func (b blow) sendSlowFrame() error {
	_, urls, err := b.cameraPorts()
	if err != nil {
		return err
	}
	line, err := station.New(urls, station.Options{Line: b.target, Deadline: verdictDeadline, Timeout: frameTimeout})
	if err != nil {
		return err
	}
	defer line.Close()
	_, _ = line.Judge(b.ctx, b.part(), oip.Bytes([]byte("S"))) // the line may still be recovering from an earlier fault
	return nil
}

// sendPoisonousFrame takes it round the line twice, as a simple station would. Only the first node that it crashes goes
// into the record as down, since that one could not know. The line must keep judging whatever becomes of the rest.
func (b blow) sendPoisonousFrame() error {
	names, urls, err := b.cameraPorts()
	request, requestErr := oip.NewRequest(b.part(), oip.Bytes([]byte("P")))
	if err := errors.Join(err, requestErr); err != nil {
		return err
	}
	effect := check.Effect{Down: true, Unloads: true}
	for i := range 2 * len(urls) {
		ctx, cancel := context.WithTimeout(b.ctx, frameTimeout)
		began := clock.Now()
		_, err := request.Send(ctx, &http.Transport{DisableKeepAlives: true}, urls[i%len(urls)])
		cancel()
		if err != nil && strings.Contains(err.Error(), node.ErrCrashedOnPart.Error()) {
			b.note(names[i%len(names)], effect, began)
			effect = check.Effect{Unloads: true}
		}
	}
	return nil
}
