package replica

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// Raft's messages go to each peer on two endless requests, so that no heartbeat or vote waits behind a large entry.
// The answer to each is a trickle of bytes that shows the peer to be reading.
type lane int

const (
	urgent lane = iota
	bulk
	lanes
)

func laneOf(m *pb.Message) lane {
	switch m.GetType() {
	case pb.MsgApp, pb.MsgSnap, pb.MsgProp:
		return bulk
	}
	return urgent
}

const (
	helloHeader = "Kestrel-Replica"
	pingEvery   = silenceLimit / 8
	redialPause = 100 * time.Millisecond
	// strangerPause replaces that while the address leads to another replica. One of release 5 suspects its leader whenever
	// a stream from that ends.
	strangerPause = 5 * time.Second
	linkQueue     = 1024
)

// hello opens a stream.
type hello struct {
	Sender report
	// To is the replica that the stream is meant for. Release 5 names none.
	To         int `json:",omitempty"`
	Lane       lane
	Generation uint64 `json:",omitempty"`
	Set        Set
}

// link carries one lane to one peer. It loses messages sooner than make the sender wait; Raft sends them again.
type link struct {
	r     *Replica
	peer  int
	lane  lane
	queue chan *pb.Message
	kick  chan struct{}
	up    atomic.Bool
}

func newLink(r *Replica, peer int, lane lane) *link {
	return &link{r: r, peer: peer, lane: lane, queue: make(chan *pb.Message, linkQueue), kick: make(chan struct{}, 1)}
}

func (l *link) send(m *pb.Message) { offer(l.queue, m) }

func (l *link) redial() { offer(l.kick, struct{}{}) }

// offer sends the value if the channel has room.
func offer[T any](ch chan<- T, v T) {
	select {
	case ch <- v:
	default:
	}
}

func (l *link) run(ctx context.Context) {
	for ctx.Err() == nil {
		kicked, failure := l.connect(ctx)
		l.up.Store(false)
		pause := redialPause
		if errors.Is(failure, pki.ErrStranger) {
			pause = strangerPause
		}
		if !kicked {
			select {
			case <-ctx.Done():
			case <-l.kick:
			case <-time.After(pause):
			}
		}
		for len(l.queue) > 0 {
			<-l.queue
		}
	}
}

// connect keeps one stream until it fails or redial is called.
func (l *link) connect(ctx context.Context) (kicked bool, failure error) {
	set := l.r.Set()
	l.r.mu.Lock()
	greeting, _ := json.Marshal(hello{l.r.report(), l.peer, l.lane, l.r.generation, set}) // numbers always marshal
	l.r.mu.Unlock()
	var halves sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	body, pipe := io.Pipe()
	halves.Go(func() {
		defer cancel()
		failure = l.r.post(ctx, l.peer, streamPath, http.Header{helloHeader: {string(greeting)}}, body, silenceLimit, func(echo io.Reader) error {
			l.up.Store(true)
			_, err := io.Copy(io.Discard, echo)
			return err
		})
		slog.Debug("a stream to a replica ended", "replica", l.peer, "error", failure)
	})
	halves.Go(func() { _ = pipe.CloseWithError(l.pump(ctx, bufio.NewWriter(pipe))) })
	select {
	case <-ctx.Done():
	case <-l.kick:
		kicked = true
	}
	cancel()
	halves.Wait()
	return kicked, failure
}

func (l *link) pump(ctx context.Context, w *bufio.Writer) error {
	ping := time.NewTicker(pingEvery)
	defer ping.Stop()
	for {
		m := &pb.Message{} // a ping is a message for nobody
		select {
		case <-ctx.Done():
			return ctx.Err()
		case m = <-l.queue:
		case <-ping.C:
		}
		if _, err := protodelim.MarshalTo(w, m); err != nil {
			return err
		}
		if len(l.queue) == 0 {
			if err := w.Flush(); err != nil {
				return err
			}
		}
	}
}

func (r *Replica) serveStream(w http.ResponseWriter, req *http.Request) {
	control := http.NewResponseController(w)
	w.Header().Set("Connection", "close")
	var h hello
	err := errors.Join(control.EnableFullDuplex(), json.Unmarshal([]byte(req.Header.Get(helloHeader)), &h))
	if err == nil && h.To != 0 && h.To != r.self {
		err = fmt.Errorf("this is %s, and not %s", names(r.self), names(h.To))
	}
	if err == nil && r.admit != nil {
		err = r.admit(h.Set)
	}
	if err != nil {
		rpc.WriteError(w, rpc.Errorf(http.StatusBadRequest, "open a stream: %v", err))
		return
	}
	from := pki.Peer(req.TLS).Number()
	r.noteGeneration(from, h)
	// Only a replica that takes part opens a stream. A longer list that is wrong finds no majority, and so needs no end.
	if r.size() == 1 && from > 1 {
		err := fmt.Errorf("%s is at work, and %w", names(from), errTooFew)
		r.mu.Lock()
		r.interrupt(err)
		r.mu.Unlock()
		rpc.WriteError(w, rpc.Errorf(http.StatusConflict, "%v", err)) // the peer calls again, in case Run has yet to begin
		return
	}
	var echoed time.Time
	echo := func() {
		if now := time.Now(); now.Sub(echoed) > pingEvery/2 {
			echoed = now
			// These fail only on a dead connection, which the next read finds too.
			_ = control.SetReadDeadline(now.Add(2 * silenceLimit))
			_ = control.SetWriteDeadline(now.Add(2 * silenceLimit))
			_, _ = w.Write([]byte{0})
			_ = control.Flush()
		}
	}
	echo()
	messages := bufio.NewReader(progress{req.Body, echo})
	for {
		m := &pb.Message{}
		if (protodelim.UnmarshalOptions{MaxSize: MaxSnapshot}).UnmarshalFrom(messages, m) != nil {
			break
		}
		if !r.deliver(from, h.Sender, m) {
			return
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	// A process that is killed closes its sockets, which is quicker news than its silence.
	if s := r.session; s != nil && h.Lane == urgent && s.history == h.Sender.History && s.leader == from {
		s.election.suspect()
	}
}

// deliver hands a peer's message to Raft, and reports whether the stream should go on. A booting replica drops messages
// but keeps the stream, to have it ready.
func (r *Replica) deliver(from int, sender report, m *pb.Message) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.session
	switch {
	case s == nil:
	case s.history != sender.History:
		if yields(r.report(), sender, s.ticks > r.tuning.trialTicks) {
			s.stop(errNewHistory)
		}
		return false
	case m.GetTo() == uint64(r.self) && m.GetFrom() == uint64(from) && s.links[from] != nil && !r.paused():
		s.receive(m)
	}
	return true
}
