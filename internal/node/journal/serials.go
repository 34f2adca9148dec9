package journal

import (
	"errors"
	"slices"
	"time"

	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
)

// An agent that is put back from an image would tell HQ its totals anew. So the nodes keep how far each agent's had come.

const (
	serialsName   = "serials.json"
	serialsFormat = 1
	serialsEvery  = time.Minute
)

// savedSerials is the file of those. Only the journal's writer uses it.
type savedSerials struct {
	path    string
	byAgent []uint64
	due     time.Duration
}

func (j *Journal) loadSerials(path string) error {
	j.serials = savedSerials{path: path}
	var saved []uint64
	if err := durable.Load(path, serialsFormat, &saved); errors.Is(err, durable.ErrNewerFormat) {
		return err
	}
	j.serials.byAgent = make([]uint64, len(j.totalsSerials))
	copy(j.serials.byAgent, saved)
	for i, serial := range j.serials.byAgent {
		j.totalsSerials[i].Store(serial)
	}
	return nil
}

func (j *Journal) saveSerials(atOnce bool) {
	if !atOnce && clock.Now() < j.serials.due {
		return
	}
	var serials []uint64
	for i := range j.totalsSerials {
		serials = append(serials, j.totalsSerials[i].Load())
	}
	if slices.Equal(serials, j.serials.byAgent) {
		return
	}
	j.serials.due = clock.Now() + serialsEvery
	if durable.Save(j.serials.path, serialsFormat, serials) == nil {
		j.serials.byAgent = serials
	}
}
