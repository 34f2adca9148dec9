package webhook

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/platform/clock"
)

const (
	// lookInterval is the time between two looks for something to tell.
	lookInterval = 500 * time.Millisecond
	// The pause after a failed attempt doubles from firstPause up to longestPause.
	firstPause   = time.Second
	longestPause = 5 * time.Minute
)

// HQ is what a dispatcher needs of the leader.
type HQ struct {
	// Pages is the URL of the leader's pages.
	Pages string
	// Read returns what is committed.
	Read func() (*rollout.State, Feeds)
	See  func() Sight
	// Commit returns nil once Read shows the update.
	Commit func(context.Context, Update) error
}

// Dispatcher delivers events during one spell of leadership. The zero value is ready.
type Dispatcher struct {
	mu         sync.Mutex
	conditions conditions
	couriers   map[string]*courier
}

// courier serves one webhook, so that a slow receiver delays no other.
type courier struct {
	*Dispatcher
	hq   HQ
	name string
	hook trust.Webhook
	stop context.CancelFunc
	// trouble is why the last attempt failed, and backlog tells of the rejected messages. untold has the lines' alarms
	// that the feed may lack, which can end while it waits for the receiver. All three need the dispatcher's lock.
	trouble, backlog string
	untold           []api.LineAlarm
	// notBefore is the end of the pause that the receiver has asked for.
	notBefore time.Duration
	// overtaken has the ids of the messages that were still rejected after a later one had been taken.
	overtaken []string
	// resent is when the rejected messages were last tried.
	resent time.Duration
	// gone says that the receiver has answered 410.
	gone bool
}

// Run delivers until ctx ends.
func (d *Dispatcher) Run(ctx context.Context, hq HQ) {
	var running sync.WaitGroup
	defer running.Wait()
	var w watch
	for ok := true; ok; ok = clock.Sleep(ctx, lookInterval) {
		state, _ := hq.Read()
		hooks := state.LiveWebhooks()
		var seen conditions
		if len(hooks) == 0 {
			w = watch{}
		} else {
			seen = w.update(hq.See(), state.Fleet.Settings.HealthMaxAge, clock.Now())
		}
		d.mu.Lock()
		d.staff(ctx, hq, hooks, &running)
		d.note(seen)
		d.mu.Unlock()
	}
}

// note hands the couriers what the leader sees. It needs mu.
func (d *Dispatcher) note(seen conditions) {
	d.conditions = seen
	for _, c := range d.couriers {
		for _, a := range seen.alarms {
			if !slices.Contains(c.untold, a) {
				c.untold = append(c.untold, a)
			}
		}
	}
}

// staff gives each webhook a courier, and stops the others. It needs mu.
func (d *Dispatcher) staff(ctx context.Context, hq HQ, hooks map[string]trust.Webhook, running *sync.WaitGroup) {
	before := d.couriers
	d.couriers = map[string]*courier{}
	for name, c := range before {
		if hooks[name].Since == c.hook.Since {
			d.couriers[name] = c
		} else {
			c.stop()
		}
	}
	for name, hook := range hooks {
		if d.couriers[name] == nil {
			ctx, stop := context.WithCancel(ctx)
			c := &courier{Dispatcher: d, hq: hq, name: name, hook: hook, stop: stop}
			d.couriers[name] = c
			running.Go(func() { c.run(ctx) })
		}
	}
}

// Trouble says why the webhook's events do not arrive, or "" if nothing is known to be wrong.
func (d *Dispatcher) Trouble(name string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if c := d.couriers[name]; c != nil {
		return cmp.Or(c.trouble, c.backlog)
	}
	return ""
}

func (c *courier) run(ctx context.Context) {
	// delivered keeps a commit that has failed from causing a second delivery.
	var delivered string
	for ctx.Err() == nil {
		state, feeds := c.hq.Read()
		feed := feeds[c.name]
		c.reportBacklog(feed.Rejected)
		update, changed := Update{Name: c.name, Feed: feed}, true
		switch {
		case state.LiveWebhooks()[c.name].Since != c.hook.Since:
			changed = false
		case feed.Webhook != c.hook.Since:
			update.Feed = begin(state, c.hook)
		case feed.Gone:
			c.report("the receiver answered 410 Gone, so it gets nothing more: remove the webhook, or add it again")
			return
		case c.gone:
			update.Feed.Gone = true
		case feed.Pending == nil:
			update.Feed = c.stage(feed, state)
			if update.Feed.Pending == nil && len(feed.Rejected) > 0 && (c.resent == 0 || clock.Now()-c.resent > rejectedPause) {
				c.resent = clock.Now()
				update.Feed.Rejected = c.resend(ctx, feed.Rejected, nil)
			}
			changed = update.Feed.Pending != nil || len(update.Feed.Rejected) < len(feed.Rejected)
		case feed.Pending.ID == delivered:
			update.Feed.Pending = nil
		default:
			// The earlier ones go first, so that a receiver whose secret has been mended gets all in order.
			rejected := c.resend(ctx, feed.Rejected, c.overtaken)
			err := c.deliver(ctx, *feed.Pending)
			update.Feed.Pending, update.Feed.Rejected = nil, rejected
			switch {
			case ctx.Err() != nil:
				return
			case err == nil:
				delivered, update.Feed.Rejected = feed.Pending.ID, c.resend(ctx, rejected, c.overtaken)
				c.overtaken = idsOf(update.Feed.Rejected)
			case rejects(err):
				update.Feed = update.Feed.setAside(*feed.Pending)
			default:
				update.Feed.Gone = true
			}
			// The wait for the receiver may have committed alarms.
			_, feeds = c.hq.Read()
			if now := feeds[c.name]; now.Pending != nil && now.Pending.ID == feed.Pending.ID {
				feed.Revision, update.Feed.Untold = now.Revision, now.Untold
			}
		}
		update.Feed.Revision = feed.Revision + 1
		if !changed || c.hq.Commit(ctx, update) != nil {
			clock.Sleep(ctx, lookInterval)
		}
	}
}

// stage returns the feed with its next message, if there is one. It is committed before it is sent, which fixes its id.
func (c *courier) stage(feed Feed, state *rollout.State) Feed {
	c.mu.Lock()
	seen := c.conditions
	untold := c.untoldIn(feed)
	c.mu.Unlock()
	seen.alarms = slices.Concat(untold, seen.alarms)
	feed, event := feed.next(state, seen, time.Now())
	feed.Untold = slices.DeleteFunc(untold, feed.hasTold)
	if event != nil {
		feed.Pending = &Message{ID: "msg_" + rand.Text(), Event: event.WithText(c.hq.Pages)}
	}
	return feed
}

// untoldIn returns the lines' alarms that the feed has yet to tell, its own first. It needs mu.
func (c *courier) untoldIn(feed Feed) []api.LineAlarm {
	c.untold = slices.DeleteFunc(c.untold, func(a api.LineAlarm) bool { return feed.hasTold(a) || slices.Contains(feed.Untold, a) })
	return slices.Concat(feed.Untold, c.untold)
}

// wait pauses between two attempts. It commits the alarms that begin meanwhile, since the next leader may never see them.
func (c *courier) wait(ctx context.Context, pause time.Duration) {
	for until := clock.Now() + pause; clock.Now() < until && ctx.Err() == nil; {
		clock.Sleep(ctx, min(lookInterval, until-clock.Now()))
		_, feeds := c.hq.Read()
		feed := feeds[c.name]
		c.mu.Lock()
		untold := c.untoldIn(feed)
		c.mu.Unlock()
		if len(untold) > len(feed.Untold) && feed.Webhook == c.hook.Since {
			feed.Untold = untold
			feed.Revision++
			_ = c.hq.Commit(ctx, Update{Name: c.name, Feed: feed}) // the next look tries again
		}
	}
}

// deliver tries until the receiver takes the message, rejects it or is gone, or ctx ends.
func (c *courier) deliver(ctx context.Context, m Message) error {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := c.send(ctx, m)
		if err == nil {
			c.report("")
			slog.Info("webhook delivered", "webhook", c.name, "type", m.Event.Type, "message", m.ID)
		}
		if err == nil || c.gone || ctx.Err() != nil {
			return err
		}
		c.report(err.Error())
		if rejects(err) {
			return err
		}
		c.wait(ctx, pause/2+mathrand.N(pause/2))
	}
}

// send makes one attempt, once the pause that the receiver has asked for is over.
func (c *courier) send(ctx context.Context, m Message) error {
	c.wait(ctx, c.notBefore-clock.Now())
	err := Send(ctx, c.hook, m)
	if r, ok := errors.AsType[*refusal](err); ok && !rejects(err) {
		c.notBefore = clock.Now() + min(r.wait, longestPause)
		c.gone = c.gone || r.status == http.StatusGone
	}
	return err
}

func (c *courier) report(trouble string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if trouble != "" && c.trouble == "" {
		slog.Warn("cannot deliver a webhook", "webhook", c.name, "error", trouble)
	}
	c.trouble = trouble
}
