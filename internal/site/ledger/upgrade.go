package ledger

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/durable"
	"kestrel/internal/site/ledger/coverage"
)

// takeOverFirstRelease fills a new history from the first release's index, if the folder has one. All else in that index
// is rebuilt from the logs. If it cannot be read, traces only have more gaps.
func (h *history) takeOverFirstRelease(dir string) {
	var catalogue struct {
		Checkpoint struct {
			Releases map[plan.Version]lifetime `json:"releases"`
			Expired  map[plan.Version]part.Gap `json:"expired"`
			// Retired is the epoch by which nodes that the agent had forgotten had left. If Replaced is set, it had lost
			// a disk, and so doubted what came before any node's disk that was younger than the Oldest record.
			Retired  plan.Epoch `json:"retired"`
			Replaced bool       `json:"replaced"`
			Oldest   time.Time  `json:"oldest"`
			Nodes    map[fleet.NodeID]struct {
				Origin *coverage.Hole `json:"origin"`
			} `json:"nodes"`
		} `json:"checkpoint"`
	}
	if durable.Load(filepath.Join(dir, "index", "0000000000.v3"), 3, &catalogue) != nil {
		return
	}
	old := catalogue.Checkpoint
	for v, said := range old.Releases {
		h.noteVersion(v, said)
	}
	for v, gap := range old.Expired {
		h.noteExpired(v, gap.From, gap.To)
	}
	h.Forgotten = old.Retired
	for _, node := range old.Nodes {
		if old.Replaced && node.Origin != nil && !old.Oldest.IsZero() && node.Origin.To.After(old.Oldest) {
			h.Forgotten = max(h.Forgotten, node.Origin.Before)
		}
	}
}

func hasEarlierIndex(dir string) bool {
	files, _ := fs.Glob(os.DirFS(dir), indexName+"/*.v[1-5]") // the pattern is sound
	return len(files) > 0
}

// takeOverEarlierIndex keeps what a rebuild could not find in the logs, if the index is of release 2 or 3: how old the
// files are, and what each version did in the records that have expired.
func (s *state) takeOverEarlierIndex(dir string) {
	for _, format := range []int{5, 4} {
		var catalogue struct {
			Checkpoint struct {
				Stored   coverage.Map              `json:"stored"`
				Services map[plan.Version]*service `json:"services"`
				Age      time.Duration             `json:"age"`
				Ended    map[string]time.Duration  `json:"ended"`
			} `json:"checkpoint"`
		}
		err := durable.Load(filepath.Join(dir, indexName, fmt.Sprintf("0000000000.v%d", format)), format, &catalogue)
		if old := catalogue.Checkpoint; err == nil && old.Ended != nil {
			s.Age, s.Ended = old.Age, old.Ended
			if old.Services != nil {
				s.Services, s.InServices = old.Services, old.Stored
			}
			return
		}
	}
}
