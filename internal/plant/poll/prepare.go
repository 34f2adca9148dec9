package poll

import (
	"crypto/sha256"
	"fmt"
	"time"

	"kestrel/internal/fleet"
)

// A line's announcements keep their places for AnnouncedFor, unless MaxAnnouncements others follow.
const (
	AnnouncedFor     = 10 * time.Minute
	MaxAnnouncements = 100
)

// MaxBrokerLag is the most by which one agent can hear a broker's message after the other. One that is held up for longer
// drops the message, or its connection.
const MaxBrokerLag = 30 * time.Second

// Prepare passes a changeover's announcement from a site agent to a node.
type Prepare struct {
	Line fleet.LineID `json:"line"`
	// Announcements has all of the line's that the agent knows, oldest first. The answer is about the one at index Asked.
	Announcements []Announcement `json:"announcements,omitempty"`
	Asked         int            `json:"asked,omitempty"`
	// Check, without Announcements, only asks whether these names are loaded.
	Check []fleet.ModelName `json:"check,omitempty"`
	// Models and ID are all that release 5 knows of an announcement.
	Models []fleet.ModelName `json:"models"`
	ID     string            `json:"id,omitempty"`
}

// Announcement is one that came through an agent, Age ago by the sender's clock.
type Announcement struct {
	Key    string            `json:"key"`
	Models []fleet.ModelName `json:"models"`
	Age    time.Duration     `json:"age"`
	// Copies is set for a message without an id that every agent hears. Its Key then says only which names it has, so each
	// agent adds an id of its own making, under its own name.
	Copies map[string]string `json:"copies,omitempty"`
}

// Ref returns what tells the announcement from the others in one agent's list.
func (a Announcement) Ref() string {
	for _, id := range a.Copies {
		return id
	}
	return a.Key
}

// AnnouncementKey is the same for each repeat of an announcement, at either agent.
func AnnouncementKey(id string, models []fleet.ModelName) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendf(nil, "%q %q", id, models)))
}
