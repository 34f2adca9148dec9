package node

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/oip"
)

// A station takes a part that one node did not judge to the next, so one frame could stall or crash every model of a line.
// A node therefore tells its line mates of a frame that does so, and they give it to a model only while the line can spare one.
const (
	// maxVictims is how many nodes one frame may cost. One may be chance.
	maxVictims = 2
	// freeLineMatesNeeded is how many line mates must be free before a frame may cost a second node. What harms a model, such as glare,
	// tends to last, so the next frame may take one of them.
	freeLineMatesNeeded = 2
	// hazardLife outlasts any station's retries, and maxHazards bounds the list.
	hazardLife = time.Minute
	maxHazards = 256
	// lineMateTimeout bounds the wait for a line mate that is frozen or gone.
	lineMateTimeout = 250 * time.Millisecond
	// coverTimeout is how long such a frame waits for a line mate to come back. It is as long as a station waits.
	coverTimeout = 2 * time.Second
)

var (
	errHeldUp  = errors.New("this node's model is held up by one part; try another node of the line")
	errLastOne = errors.New("this frame has stalled or crashed a model of the line, which cannot spare another")
)

// hazard is a frame that has held up or crashed models. Sets of them merge, so a message may be lost or repeated.
type hazard struct {
	// Model is the name that the frame came under, and for which the sender needs cover.
	Model  fleet.ModelName `json:"model,omitempty"`
	Part   string          `json:"part,omitempty"`
	Digest string          `json:"digest,omitempty"`
	// Victims are the nodes that it has held up or crashed.
	Victims []fleet.NodeID `json:"victims,omitempty"`
	Crashes bool           `json:"crashes,omitempty"`
	// Scoring comes without a frame. The sender has a reference in hand, and would turn a part away for it.
	Scoring bool `json:"scoring,omitempty"`
	expires time.Duration
}

// cover is a line mate's answer to a hazard.
type cover struct {
	// Free says that it serves, means to go on, and has no part in hand that may stop it.
	Free bool `json:"free,omitempty"`
}

// frames is a short memory of frames that gave trouble.
type frames struct{ known []hazard }

// hazards is a node's knowledge of them under one model name. It needs the node's mu.
type hazards struct {
	frames
	// stuck counts the parts that hold up this node's verdicts, and trying those that have held up another's.
	stuck, trying int
	// inHand has the id of each part that has got past the screen. A station may have hedged a frame before any warning.
	inHand []string
	// diverting sends new parts to a line mate that was free after the node got stuck.
	diverting bool
}

func (all *frames) add(now time.Duration, h hazard) hazard {
	all.known = slices.DeleteFunc(all.known, func(old hazard) bool {
		same := old.Part == h.Part && old.Digest == h.Digest && now < old.expires
		if same {
			h.Victims, h.Crashes = slices.Concat(h.Victims, old.Victims), h.Crashes || old.Crashes
		}
		return same || now >= old.expires
	})
	slices.Sort(h.Victims)
	h.Victims, h.expires = slices.Compact(h.Victims), now+hazardLife
	all.known = append(all.known[max(0, len(all.known)+1-maxHazards):], h)
	return h
}

// find returns the hazard with the id and digest. An empty digest fits any.
func (all *frames) find(now time.Duration, id, digest string) (hazard, bool) {
	for _, h := range all.known {
		if h.Part == id && (digest == "" || h.Digest == digest) && now < h.expires {
			return h, true
		}
	}
	return hazard{}, false
}

// digestOf tells a frame from another picture of the same part.
func digestOf(p oip.Part) string {
	sum := sha256.New()
	for _, image := range p.Images {
		sum.Write(image.Data)
	}
	return hex.EncodeToString(sum.Sum(nil))
}

// screen lets an ordinary part through at once. One that is known as a hazard must wait until line mates are free to carry
// the line. Unless there is an error, call done when the models have finished with the part.
func (n *node) screen(model fleet.ModelName, p oip.Part) (done func(), err error) {
	n.mu.Lock()
	known := &n.stream(model).hazards
	_, suspect := known.find(clock.Now(), p.ID, "")
	diverting := known.diverting
	if !diverting && !suspect {
		known.inHand = append(known.inHand, p.ID)
	}
	n.mu.Unlock()
	switch {
	case diverting:
		return nil, errHeldUp
	case suspect:
		return n.awaitCover(known, p)
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		i := slices.Index(known.inHand, p.ID)
		known.inHand = slices.Delete(known.inHand, i, i+1)
	}, nil
}

// awaitCover is screen for a part whose id is that of a hazard.
func (n *node) awaitCover(known *hazards, p oip.Part) (done func(), err error) {
	done = func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		known.trying--
	}
	digest := digestOf(p)
	for giveUp := clock.Now() + coverTimeout; ; {
		// The mark comes before the question, so of two line mates that try at once, at least one sees the other's.
		n.mu.Lock()
		h, suspect := known.find(clock.Now(), p.ID, digest)
		known.trying++
		mates := n.rules.LineMatesByName()
		n.mu.Unlock()
		needed := freeLineMatesNeeded
		if slices.Contains(h.Victims, n.id) {
			needed = 1 // the frame has cost this node already
		}
		if !suspect || len(h.Victims) < maxVictims && n.freeLineMates(mates, h) >= needed {
			return done, nil
		}
		done()
		switch {
		case len(h.Victims) >= maxVictims && h.Crashes:
			return nil, fmt.Errorf("%w: this frame has crashed or hung the models of %v", oip.ErrBadInput, h.Victims)
		case len(h.Victims) >= maxVictims || len(mates) < needed || clock.Now() >= giveUp:
			return nil, errLastOne
		}
		time.Sleep(lineMateTimeout/10 + rand.N(lineMateTimeout/5))
	}
}

// stuck is called when a part has held up a model that was to give the verdict.
func (n *node) stuck(j *job, o *opinion, byPart bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if o.stuck {
		return
	}
	o.stuck = true
	n.stream(j.model).hazards.stuck++
	n.counters.Stalls.Add(1)
	if byPart {
		n.warnLineMates(j, o, false)
		return
	}
	mates := n.rules.LineMatesByName()
	n.background.Go(func() { n.tell(mates, hazard{Model: j.model}, func() { n.divert(j, o) }) })
}

// unstuck needs n.mu.
func (n *node) unstuck(j *job, o *opinion) {
	if known := &n.stream(j.model).hazards; o.stuck {
		o.stuck = false
		known.stuck--
		known.diverting = known.diverting && known.stuck > 0
	}
}

func (n *node) divert(j *job, o *opinion) {
	n.mu.Lock()
	defer n.mu.Unlock()
	known := &n.stream(j.model).hazards
	known.diverting = known.diverting || o.stuck
}

// warnLineMates starts to tell the line that the job's frame has held up or crashed a model. It needs n.mu.
func (n *node) warnLineMates(j *job, o *opinion, crashed bool) {
	release, mates := j.Keep(), n.rules.LineMatesByName()
	o.warnings.Add(1)
	n.background.Go(func() {
		defer o.warnings.Done()
		h := hazard{Model: j.model, Part: j.ID, Digest: digestOf(j.Part), Victims: []fleet.NodeID{n.id}, Crashes: crashed}
		release()
		n.mu.Lock()
		h = n.stream(j.model).hazards.add(clock.Now(), h)
		n.mu.Unlock()
		if crashed {
			slog.Warn("a model died on a part, which line mates will take only while the line can spare them", "version", o.slot.version)
		}
		n.tell(mates, h, func() { n.divert(j, o) })
	})
}

// tell sends a hazard to the line mates, calls onFree as soon as one says that it is free, and reports whether any did.
func (n *node) tell(mates map[fleet.NodeID]string, h hazard, onFree func()) bool {
	ctx, cancel := context.WithTimeout(context.Background(), lineMateTimeout)
	defer cancel()
	var free atomic.Bool
	var calls sync.WaitGroup
	for id, addr := range mates {
		calls.Go(func() {
			if answer, err := rpc.Call[cover](rpc.Expect(ctx, pki.NodeName(id)), n.LAN, addr, rpc.PathHazard, h); err == nil && answer.Free {
				free.Store(true)
				onFree()
			}
		})
	}
	calls.Wait()
	return free.Load()
}

// freeLineMates sends a hazard to the line mates, and returns how many say that they are free.
func (n *node) freeLineMates(mates map[fleet.NodeID]string, h hazard) int {
	var free atomic.Int64
	n.tell(mates, h, func() { free.Add(1) })
	return int(free.Load())
}

func (n *node) hearHazard(_ context.Context, from pki.Name, h hazard) (cover, error) {
	// The address may have passed to a node of another line, which can carry nothing for this one.
	if sender := fleet.NodeID(from.ID); sender.Line() != n.id.Line() || sender == n.id {
		return cover{}, nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if line, _ := n.rules.Line(); !line.Lists(h.Model) {
		return cover{}, nil
	}
	known := &n.stream(h.Model).hazards
	if h.Part != "" && len(h.Part) <= oip.MaxPartID && len(h.Digest) == 2*sha256.Size && len(h.Victims) <= maxHazards {
		known.add(clock.Now(), h)
	}
	// Two nodes that work for different agents may both be scoring, and must not send a part to each other.
	if s := n.scoring.slot; h.Scoring && (s != nil && s.version == n.duty(h.Model).Version || n.rules.JustSentToLineMate(clock.Now())) {
		return cover{}, nil
	}
	return cover{Free: n.dependable(h.Model) && n.rules.Track(h.Model).Stays(clock.Now()) && !slices.Contains(known.inHand, h.Part)}, nil
}

// dependable reports whether the node can judge the name's parts now, and has none in hand that may change that. It needs n.mu.
func (n *node) dependable(model fleet.ModelName) bool {
	version, known := n.duty(model).Version, &n.stream(model).hazards
	if version == "" || n.slots[version].death != nil || n.rules.Track(model).FailedUntried() {
		return false
	}
	return known.stuck == 0 && known.trying == 0
}
