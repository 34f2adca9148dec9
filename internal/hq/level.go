package hq

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/refusal"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/pki"
	"kestrel/internal/platform/build"
	"kestrel/internal/rpc"
)

const (
	// pathLevel gives a replicaLevel. Release 5 does not have it.
	pathLevel = "/peer/v1/level"
	// levelTimeout is how long the leader waits for the replicas to say their levels.
	levelTimeout = 3 * time.Second
)

// formatAt returns the version of the log's entries, its snapshots and backups in a fleet at that level.
// All have one layout. The number only keeps out the builds that would drop a part of the state.
func formatAt(level int) int { return 2 + level }

func formatOf(s *rollout.State) int { return formatAt(rollout.HighestLevel(s)) }

// newestFormat is the last that this build can read.
var newestFormat = formatAt(build.Level)

// replicaLevel is a replica's answer.
type replicaLevel struct {
	Level int `json:"level"`
}

func (s *server) serveLevel(context.Context, pki.Name, struct{}) (replicaLevel, error) {
	return replicaLevel{build.Level}, nil
}

// levels has what each replica has answered, or why it has not.
type levels []peerAnswer[replicaLevel]

func (s *server) askLevels(ctx context.Context) levels {
	ctx, cancel := context.WithTimeout(ctx, levelTimeout)
	defer cancel()
	answers := make(levels, len(s.replicas))
	for _, a := range askAll(ctx, s, pathLevel, s.serveLevel, struct{}{}, nil) {
		answers[a.replica.Number()-1] = a
	}
	return answers
}

// lowest returns the level that every replica is known to have reached.
func (all levels) lowest() int {
	level := build.Level
	for _, a := range all {
		if a.err != nil {
			return 0
		}
		level = min(level, a.value.Level)
	}
	return level
}

func isSilent(a peerAnswer[replicaLevel]) bool {
	return a.err != nil && rpc.StatusOf(a.err) != http.StatusNotFound
}

// check refuses a change that some replica may not understand.
func (all levels) check(need rollout.Need) error {
	var obstacles []string
	for _, a := range all {
		switch {
		case isSilent(a):
			obstacles = append(obstacles, a.silence())
		case a.value.Level < need.Level:
			obstacles = append(obstacles, a.replica.ID+" runs an earlier release")
		}
	}
	if len(obstacles) == 0 {
		return nil
	}
	return refusal.Refused("%s needs level %d on every replica of HQ, but %s: upgrade and start them all, check 'kestrel hq replicas', and try again",
		need.What, need.Level, strings.Join(obstacles, ", and "))
}

// checkRestoredLevel refuses a restore that a running replica would stop at. It must not need a dead one, which stops only itself
// if it comes back on an earlier release.
func (s *server) checkRestoredLevel(ctx context.Context, restored *rollout.State) error {
	level := rollout.HighestLevel(restored)
	if level <= rollout.HighestLevel(s.machine.state()) {
		return nil
	}
	return slices.DeleteFunc(s.askLevels(ctx), isSilent).check(rollout.Need{Level: level, What: "this restore"})
}

// levelsUnknown is the outcome of a change that raises the fleet's level, while the replicas have not been asked.
type levelsUnknown struct{ need rollout.Need }

func (levelsUnknown) Error() string { return "the replicas' levels are not known" }

// commitAtLevel is decideAndPropose, with the replicas asked for their levels if the change depends on them.
// They are asked outside the turn to propose, so that a silent one delays no rollback.
func (s *server) commitAtLevel(ctx context.Context, p proposal) (api.Result, error) {
	// A new fleet has no earlier release to go back to. Starting high saves it from needing every replica later.
	if p.opens == nil && s.machine.state().Blank() {
		p.ReplicasLevel = s.askLevels(ctx).lowest()
	}
	result, err := s.decideAndPropose(ctx, p)
	unknown, mustAsk := errors.AsType[levelsUnknown](err)
	if !mustAsk {
		return result, err
	}
	answers := s.askLevels(ctx)
	p.ReplicasLevel, p.veto = answers.lowest(), answers.check(unknown.need)
	return s.decideAndPropose(ctx, p)
}
