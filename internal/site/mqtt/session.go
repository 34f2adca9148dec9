package mqtt

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"golang.org/x/sync/errgroup"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/clock"
)

const (
	jobConnect = "use"
	// inFlight is how many messages of one job may be unacknowledged. Mosquitto takes 20, so verdicts leave room for alarms.
	inFlight = 6
)

var errTooLarge = errors.New("the message is larger than the broker allows")

// session is one connection, with all that the agent has learnt of the broker through it. The next may find the broker empty.
type session struct {
	*Publisher
	// root begins every topic.
	root    string
	client  *paho.Client
	end     context.CancelCauseFunc
	workers sync.WaitGroup
	// packetLimit is the size of the largest packet that the broker takes, or zero if it has named none.
	packetLimit atomic.Int64

	// synced is when the agent's own presence came back, and so the retained messages had come, or zero.
	synced time.Duration
	// online has when each agent last said so.
	online       map[string]time.Duration
	statuses     statusBoard
	retained     map[string]retainedAlarm
	preparations []*preparation
}

// presence says whether an agent is connected. The broker itself publishes that it is not, as the agent's will.
type presence struct {
	Agent  string    `json:"agent"`
	Online bool      `json:"online"`
	Time   time.Time `json:"time,omitzero"`
}

type message struct {
	topic   string
	payload any
	// retain is for how long the broker keeps it for new subscribers.
	retain time.Duration
	// done, if set, is told under the lock whether the broker has taken it.
	done func(taken bool)
}

func (p *Publisher) newSession() *session {
	return &session{
		Publisher: p, root: p.Prefix + "/" + string(p.Self.Plant()) + "/",
		online: map[string]time.Duration{}, statuses: statusBoard{}, retained: map[string]retainedAlarm{},
	}
}

// runSession returns why the connection has ended. It never says goodbye, so the broker always publishes the will.
func (p *Publisher) runSession(ctx context.Context) error {
	conn, err := p.dial(ctx)
	if err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	context.AfterFunc(ctx, func() { _ = conn.Close() }) // nothing else ends a write to a broker that has stopped reading
	s := p.newSession()
	s.end = end
	s.client = paho.NewClient(paho.ClientConfig{
		Conn: packets.NewThreadSafeConn(conn), PacketTimeout: callTimeout, OnClientError: end,
		OnServerDisconnect: func(d *paho.Disconnect) { end(fmt.Errorf("it has closed the connection: %s", d.Packet().Reason())) },
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(r paho.PublishReceived) (bool, error) {
			s.receive(ctx, r.Packet)
			return true, nil
		}},
	})
	if err := s.logIn(ctx); err != nil {
		return err
	}
	if err := s.subscribe(ctx); err != nil {
		end(err)
	} else {
		slog.Info("connected to the MQTT broker", "broker", p.Broker)
		s.start(ctx)
	}
	<-ctx.Done()
	<-s.client.Done()
	s.workers.Wait()
	return context.Cause(ctx)
}

// subscribe returns once the broker has sent what it retains.
func (s *session) subscribe(ctx context.Context) error {
	// A retained command may be weeks old, and for another product than the next.
	const withoutRetained = 2
	topics := []paho.SubscribeOptions{{Topic: s.root + "lines/+/prepare", QoS: 1, RetainHandling: withoutRetained}}
	for _, filter := range []string{"agents/#", "lines/+/status", "lines/+/preparation", "lines/+/alarms/+"} {
		topics = append(topics, paho.SubscribeOptions{Topic: s.root + filter})
	}
	if _, err := s.client.Subscribe(ctx, &paho.Subscribe{Subscriptions: topics}); err != nil {
		return fmt.Errorf("subscribe to %s#: %w", s.root, err)
	}
	for began := clock.Now(); clock.Now()-began < callTimeout; {
		if err := s.publish(ctx, s.presence()); err != nil {
			return err
		}
		clock.Sleep(ctx, tick)
		s.mu.Lock()
		synced := s.synced > 0
		s.mu.Unlock()
		if synced {
			return nil
		}
	}
	return fmt.Errorf("the agent's own messages do not come back: let it read %s#", s.root)
}

func (s *session) start(ctx context.Context) {
	s.note(jobConnect, nil)
	s.repeat(ctx, "publish its presence to", heartbeat, func() error { return s.publish(ctx, s.presence()) })
	for job, due := range map[string]func(now time.Duration) []message{
		"publish the lines' status to": func(now time.Duration) []message { return s.dueStatuses(now, wallTime()) },
		"publish alarms to":            func(now time.Duration) []message { return s.dueAlarms(now, wallTime()) },
	} {
		s.repeat(ctx, job, tick, func() error {
			s.mu.Lock()
			messages := due(clock.Now())
			s.mu.Unlock()
			return inParallel(messages, func(m message) error { return s.publish(ctx, m) })
		})
	}
	if s.Verdicts {
		s.repeat(ctx, "publish verdicts to", tick, func() error { return s.sendVerdicts(ctx) })
		s.repeat(ctx, "publish its progress to", time.Second, s.progressSender(ctx))
	}
}

// repeat runs a job for as long as the session. One that the broker refuses holds up no other.
func (s *session) repeat(ctx context.Context, job string, pause time.Duration, step func() error) {
	s.workers.Go(func() {
		for err := step(); ctx.Err() == nil; err = step() {
			s.note(job, err)
			if err != nil {
				clock.Sleep(ctx, time.Second)
			}
			clock.Sleep(ctx, pause)
		}
	})
}

func inParallel[T any](items []T, do func(T) error) error {
	var calls errgroup.Group
	calls.SetLimit(inFlight)
	for _, item := range items {
		calls.Go(func() error { return do(item) })
	}
	return calls.Wait()
}

// publish returns nil once the broker has acknowledged the message. It ends the session if no answer comes.
func (s *session) publish(ctx context.Context, m message) error {
	payload, err := json.Marshal(m.payload)
	if err != nil || ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	packet := &paho.Publish{Topic: s.root + m.topic, QoS: 1, Payload: payload, Properties: &paho.PublishProperties{ContentType: "application/json"}}
	if m.retain > 0 {
		packet.Retain, packet.Properties.MessageExpiry = true, new(uint32(m.retain/time.Second))
	}
	overdue := time.AfterFunc(callTimeout, func() { s.end(fmt.Errorf("it has not acknowledged a message within %s", callTimeout)) })
	defer overdue.Stop()
	err = s.send(ctx, packet)
	if m.done != nil {
		s.mu.Lock()
		m.done(err == nil)
		s.mu.Unlock()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", packet.Topic, err)
	}
	return nil
}

// send keeps back a packet over the broker's limit, for which the broker would close the connection.
func (s *session) send(ctx context.Context, packet *paho.Publish) error {
	if limit := s.packetLimit.Load(); limit > 0 {
		if size, _ := packet.Packet().WriteTo(io.Discard); size > limit {
			return fmt.Errorf("%w: %d bytes, against %d", errTooLarge, size, limit)
		}
	}
	answer, err := s.client.Publish(ctx, packet)
	// Mosquitto answers so for a limit that it does not state at the login.
	if answer != nil && answer.ReasonCode == packets.DisconnectPacketTooLarge {
		return errTooLarge
	}
	return err
}

// publishSplit publishes the items in one message, or in halves of halves until each fits. A piece's suffix gives its
// first and last item, and is empty for the whole. Both agents cut alike, since the cuts depend only on the items and the limit.
func publishSplit[T any](ctx context.Context, s *session, items []T, wrap func(piece []T, suffix string) message) error {
	var publish func(from, to int) error
	publish = func(from, to int) error {
		suffix := ""
		if to-from < len(items) {
			suffix = fmt.Sprintf("/%d-%d", from+1, to)
		}
		err := s.publish(ctx, wrap(items[from:to], suffix))
		if !errors.Is(err, errTooLarge) || to-from < 2 {
			return err
		}
		middle := (from + to) / 2
		if err := publish(from, middle); err != nil {
			return err
		}
		return publish(middle, to)
	}
	return publish(0, len(items))
}

func (s *session) presenceTopic() string { return fmt.Sprint("agents/", s.Self.Number()) }

func (s *session) presence() message {
	return message{topic: s.presenceTopic(), payload: presence{Agent: s.Self.ID, Online: true, Time: wallTime()}, retain: lifetime}
}

// isOnline needs s.mu.
func (s *session) isOnline(now time.Duration, agent string) bool {
	heard, online := s.online[agent]
	return online && now-heard < 2*heartbeat
}

// receive takes a message that is not an agent's for an empty one, which the agents then replace.
func (s *session) receive(ctx context.Context, packet *paho.Publish) {
	levels := append(strings.Split(strings.TrimPrefix(packet.Topic, s.root), "/"), "", "", "")
	line, now := fleet.LineID(string(s.Self.Plant())+"/"+levels[1]), clock.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	switch levels[0] + "/+/" + levels[2] {
	case "agents/+/":
		s.hearPresence(now, decode[presence](packet.Payload), packet.Retain)
	case "agents/+/progress":
		s.sent = s.sent.with(decode[spans](packet.Payload))
	case "lines/+/status":
		s.hearStatus(now, line, decode[Status](packet.Payload))
	case "lines/+/alarms":
		s.hearAlarm(now, levels[3], decode[Alarm](packet.Payload))
	case "lines/+/prepare":
		s.hearCommand(ctx, now, line, packet.Payload)
	case "lines/+/preparation":
		if !packet.Retain {
			s.hearReadiness(ctx, decode[Readiness](packet.Payload))
		}
	}
}

func (s *session) hearPresence(now time.Duration, p presence, retained bool) {
	delete(s.online, p.Agent)
	if !p.Online {
		return
	}
	s.online[p.Agent] = now
	if p.Agent == s.Self.ID && !retained && s.synced == 0 {
		s.synced = now
	}
}

func decode[T any](payload []byte) T {
	var v, zero T
	if json.Unmarshal(payload, &v) != nil {
		return zero
	}
	return v
}
