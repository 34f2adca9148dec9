package trust

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/refusal"
	"kestrel/internal/plan"
)

const (
	// MaxWebhooks bounds the webhooks in force.
	MaxWebhooks = 16
	maxURL      = 2000
)

// Webhook is a receiver of events. Its URL and key are for the sender alone: many services put a password in the URL.
type Webhook struct {
	URL string `json:"url,omitempty"`
	Key []byte `json:"key,omitempty"`
	// Since is the Seq of the change that added it.
	Since   uint64    `json:"since"`
	Created time.Time `json:"created"`
	// Told is the Seq of the last change that the receiver had been told of when a backup was taken. Only backups set it.
	Told uint64 `json:"told,omitempty"`
	// Alarms has those that stood at the receiver then, or in the state that the backup replaced.
	Alarms Alarms `json:"alarms,omitzero"`
	// Rejected has, in the same way, the messages that the receiver had refused and was to be sent again.
	Rejected []json.RawMessage `json:"rejected,omitempty"`
	// Removed marks a record that is kept only so that restoring an older backup does not bring the webhook back.
	Removed bool `json:"removed,omitempty"`
}

// Alarms are the troubles that a receiver has been told of, and has yet to hear the end of. They are never modified.
type Alarms struct {
	Blocked []plan.Version  `json:"blocked,omitempty"`
	Silent  []fleet.PlantID `json:"silent,omitempty"`
	// Warned has the warnings that stand, without their reasons, whose numbers change.
	Warned []Warning `json:"warned,omitempty"`
}

// Warning is an agent's warning or a line's alarm.
type Warning struct {
	api.Warning
	// Model is the name that a line's alarm is about. Release 4 stored none, and such an alarm stands for all names.
	Model string `json:"model,omitempty"`
}

// Without returns those that the others lack.
func (a Alarms) Without(others Alarms) Alarms {
	return Alarms{less(a.Blocked, others.Blocked), less(a.Silent, others.Silent), less(a.Warned, others.Warned)}
}

func less[T comparable](all, others []T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(item T) bool { return slices.Contains(others, item) })
}

// With returns those of both.
func (a Alarms) With(others Alarms) Alarms {
	more := others.Without(a)
	return Alarms{slices.Concat(a.Blocked, more.Blocked), slices.Concat(a.Silent, more.Silent), slices.Concat(a.Warned, more.Warned)}
}

// Removal returns what is kept of the webhook once it is removed.
func (w Webhook) Removal() Webhook { return Webhook{Since: w.Since, Created: w.Created, Removed: true} }

// Origin returns the part of the URL that may be shown.
func (w Webhook) Origin() string {
	u, err := url.Parse(w.URL)
	if err != nil {
		return ""
	}
	return u.Scheme + "://" + u.Host
}

// AddWebhook adds a receiver of events. A retry must carry the same secret.
type AddWebhook struct{ Name, URL, Secret string }

// RemoveWebhook removes one.
type RemoveWebhook struct{ Name string }

// LiveWebhooks returns the webhooks in force, by name.
func (s *Records) LiveWebhooks() map[string]Webhook {
	live := map[string]Webhook{}
	for name, w := range s.Webhooks {
		if !w.Removed {
			live[name] = w
		}
	}
	return live
}

// Decide implements Command.
func (c AddWebhook) Decide(d *Draft) error {
	if err := fleet.CheckName(c.Name); err != nil {
		return refusal.BadInput("webhook name: %w", err)
	}
	if err := checkWebhookURL(c.URL); err != nil {
		return refusal.BadInput("%w", err)
	}
	text, prefixed := strings.CutPrefix(c.Secret, api.SecretPrefix)
	key, err := base64.StdEncoding.DecodeString(text)
	if !prefixed || err != nil || len(key) < 24 || len(key) > 64 {
		return refusal.BadInput("a webhook's secret is %s and then 24 to 64 random bytes in base64", api.SecretPrefix)
	}
	live := d.LiveWebhooks()
	if _, taken := live[c.Name]; taken {
		return refusal.Refused("there is a webhook named %s: remove it first, or choose another name", c.Name)
	}
	if len(live) >= MaxWebhooks {
		return refusal.Refused("the limit of %d webhooks is reached: remove one", MaxWebhooks)
	}
	w := Webhook{URL: c.URL, Key: key, Since: d.Entry.Seq, Created: d.Entry.Time}
	d.Say(api.ActionAddWebhook, "webhook %s sends events to %s", c.Name, w.Origin())
	d.Put(Records{Webhooks: map[string]Webhook{c.Name: w}})
	return nil
}

// checkWebhookURL never quotes the URL, since a refusal is remembered.
func checkWebhookURL(text string) error {
	if len(text) > maxURL {
		return fmt.Errorf("a webhook's URL may have at most %d bytes", maxURL)
	}
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || u.Scheme != "https" && u.Scheme != "http" {
		return errors.New("a webhook's URL is written as https://HOST/PATH")
	}
	if addr, _ := netip.ParseAddr(u.Hostname()); u.Scheme == "http" && !addr.IsLoopback() && u.Hostname() != "localhost" {
		return errors.New("a webhook needs https, unless its receiver is on the replica's own machine")
	}
	return nil
}

// Decide implements Command.
func (c RemoveWebhook) Decide(d *Draft) error {
	w, ok := d.Webhooks[c.Name]
	if !ok {
		return refusal.BadInput("there is no webhook named %.80q", c.Name)
	}
	d.Say(api.ActionRemoveWebhook, "webhook %s is removed", c.Name)
	if !w.Removed {
		d.Put(Records{Webhooks: map[string]Webhook{c.Name: w.Removal()}})
	}
	return nil
}
