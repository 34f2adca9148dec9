package webhook

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/hq/rollout"
	"kestrel/internal/platform/prose"
)

// A receiver that answers 400 may not know one type of event, or may have the wrong secret. The first must not hold up a
// rollback's event, and the second must not lose every event in turn. So such a message is set aside, and tried until the
// receiver takes it. The webhook counts as failing meanwhile.

const (
	// maxRejected bounds the messages that are set aside for one receiver.
	maxRejected = 64
	// rejectedPause is the time between their attempts while no new message comes.
	rejectedPause = time.Minute
)

// rejects reports whether the receiver has refused what the message says, and not its sender or the moment.
func rejects(err error) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && slices.Contains([]int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType, http.StatusUnprocessableEntity}, r.status)
}

// resend tries each message but those to skip, in order, and returns those that are left. It stops where the receiver fails.
func (c *courier) resend(ctx context.Context, messages []Message, skip []string) (left []Message) {
	for i, m := range messages {
		if slices.Contains(skip, m.ID) {
			left = append(left, m)
			continue
		}
		switch err := c.send(ctx, m); {
		case err == nil:
			c.report("")
		case !rejects(err):
			c.report(err.Error())
			return append(left, messages[i:]...)
		default:
			c.report(err.Error())
			left = append(left, m)
		}
	}
	return left
}

// Deferred lets a feed work out again any number of rejected events of the history.
type Deferred struct {
	// Types has the types of those events. Without any, nothing is deferred.
	Types []Type `json:"types,omitempty"`
	// Seen and Told are the feed's place before the first of them, and Until is the entry of the last.
	Seen  uint64 `json:"seen"`
	Told  int    `json:"told,omitempty"`
	Until uint64 `json:"until,omitempty"`
}

func (f Feed) isFull() bool { return len(f.Rejected) >= maxRejected }

// hasRoomFor gives rollbacks room of their own, since a receiver may never take the others.
func (f Feed) hasRoomFor(kind Type) bool {
	alike := slices.DeleteFunc(slices.Clone(f.Rejected), func(m Message) bool { return m.Event.Type != kind })
	return !f.isFull() || (kind == RolledBack || kind == PlantRolledBack) && len(alike) < maxRejected
}

// turn is the beginning or the end of one alarm.
type turn struct {
	kind  Type
	alarm string
}

// turns returns none for an event of the history.
func (e Event) turns() (turns []turn) {
	switch e.Type {
	case LineAlarm, LineAlarmEnded, PlantWarning, WarningEnded:
		return []turn{{e.Type, e.Data.Summary}}
	case Blocked, Unblocked:
		return []turn{{e.Type, string(e.Data.Version)}}
	case PlantSilent, SilenceEnded:
		for _, id := range e.Data.Plants {
			turns = append(turns, turn{e.Type, string(id)})
		}
	}
	return turns
}

// lastTurns leaves out the messages on alarms that later ones repeat, so the fleet's size bounds the rest.
func lastTurns(messages []Message) (kept []Message) {
	seen := map[turn]bool{}
	for _, m := range slices.Backward(messages) {
		turns, before := m.Event.turns(), len(seen)
		for _, t := range turns {
			seen[t] = true
		}
		if len(turns) == 0 || len(seen) > before {
			kept = append(kept, m)
		}
	}
	slices.Reverse(kept)
	return kept
}

// setAside keeps a rejected message. If there is no room, it keeps each alarm's last beginning and end, and defers other events.
func (f Feed) setAside(m Message) Feed {
	switch all := append(slices.Clip(f.Rejected), m); {
	case f.hasRoomFor(m.Event.Type):
		f.Rejected = all
		return f
	case len(m.Event.turns()) > 0:
		f.Rejected = lastTurns(all)
		return f
	}
	if !slices.Contains(f.Deferred.Types, m.Event.Type) {
		f.Deferred.Types = append(slices.Clip(f.Deferred.Types), m.Event.Type)
	}
	// Release 4 noted no place before it staged a message.
	f.Deferred.Seen, f.Deferred.Until = cmp.Or(f.Deferred.Seen, f.Seen-1), f.Seen+uint64(min(f.Told, 1))
	return f
}

// nextDeferred returns the next deferred event once there is room for it. While there is none, it notes where the feed
// is, since the next event may have to be deferred.
func (f Feed) nextDeferred(s *rollout.State) (Feed, *Event) {
	d := &f.Deferred
	if f.isFull() {
		if len(d.Types) == 0 {
			*d = Deferred{Seen: f.Seen, Told: f.Told}
		}
		return f, nil
	}
	if len(d.Types) > 0 {
		for place, e := (Feed{Seen: d.Seen, Told: d.Told}).nextChange(s); e != nil && place.Seen <= d.Until; place, e = place.nextChange(s) {
			if slices.Contains(d.Types, e.Type) {
				d.Seen, d.Told = place.Seen, place.Told
				return f, e
			}
		}
	}
	*d = Deferred{}
	return f, nil
}

func idsOf(messages []Message) (ids []string) {
	for _, m := range messages {
		ids = append(ids, m.ID)
	}
	return ids
}

func (c *courier) reportBacklog(rejected []Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.backlog = ""
	if len(rejected) > 0 {
		c.backlog = fmt.Sprintf("the receiver has rejected %s, the oldest of type %s", prose.Count(len(rejected), "event"), rejected[0].Event.Type)
	}
}

// encodeRejected returns the messages as a backup has them.
func encodeRejected(rejected []Message) (encoded []json.RawMessage) {
	for _, m := range rejected {
		data, _ := json.Marshal(m) // it has been in the log
		encoded = append(encoded, data)
	}
	return encoded
}

// decodeRejected leaves out repeats, since a backup and the state that it replaces may both have a message.
func decodeRejected(encoded []json.RawMessage) (rejected []Message) {
	for _, data := range encoded {
		var m Message
		if json.Unmarshal(data, &m) == nil && !slices.ContainsFunc(rejected, func(other Message) bool { return other.ID == m.ID }) {
			rejected = append(rejected, m)
		}
	}
	return rejected
}
