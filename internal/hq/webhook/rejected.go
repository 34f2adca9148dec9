package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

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

// setAside adds a message to the rejected ones. If they are too many, the oldest goes, and a rollback's last of all.
func (c *courier) setAside(rejected []Message, m Message) []Message {
	rejected = append(slices.Clone(rejected), m)
	if len(rejected) <= maxRejected {
		return rejected
	}
	i := max(0, slices.IndexFunc(rejected, func(m Message) bool { return m.Event.Type != RolledBack }))
	slog.Warn("giving up on a webhook that its receiver rejects", "webhook", c.name, "type", rejected[i].Event.Type, "message", rejected[i].ID)
	return slices.Delete(rejected, i, i+1)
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
