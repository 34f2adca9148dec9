package references

import (
	"errors"
	"log/slog"
	"path/filepath"
	"slices"

	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/durable"
)

// A log takes damage at its end for a write that a crash cut short. So a file beside it says how far it was synced.

const (
	// endsName sorts before the log, so a copy of a running agent's folder has at least as much log as it names.
	endsName   = "appended.json"
	endsFormat = 1
)

// logEnds has where the log ends, and the earlier ends that it no longer reaches.
type logEnds struct {
	Synced seglog.Position   `json:"synced"`
	Lost   []seglog.Position `json:"lost,omitempty"`
}

// checkEnds counts each lost end as a damaged page.
func (lib *Library) checkEnds() error {
	e := &lib.ends
	if err := durable.Load(filepath.Join(lib.Dir, endsName), endsFormat, e); errors.Is(err, durable.ErrNewerFormat) {
		return err
	}
	e.Lost = slices.DeleteFunc(slices.Compact(append(e.Lost, e.Synced)), func(end seglog.Position) bool { return lib.log.Reaches(end) })
	if len(e.Lost) > 0 {
		slog.Warn("the end of the list of references is lost, and will be copied from the other agent")
		lib.beganDamaged = true
		lib.lostPages += len(e.Lost)
	}
	return nil
}

// noteEnd needs lib.saving.
func (lib *Library) noteEnd() error {
	next := logEnds{*lib.synced.Load(), lib.ends.Lost}
	if next.Synced == lib.ends.Synced {
		return nil
	}
	err := durable.Save(filepath.Join(lib.Dir, endsName), endsFormat, next)
	if err == nil {
		lib.ends = next
	}
	return err
}
