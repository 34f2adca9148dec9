package rollout

import (
	"errors"
	"strings"
	"testing"
)

func TestShorteningRetentionNeedsItsFlag(t *testing.T) {
	text := func(setting string) string { return "plants: [{id: p1, " + setting + " lines: [{id: l1, nodes: 2}]}]" }
	s := founded(t, text("retention: 30d,"))
	for setting, shorter := range map[string]bool{"retention: 1m,": true, "retention: 29d,": true, "": true, "retention: 31d,": false} {
		apply := ApplyFleet{File: fleetFile(t, text(setting))}
		_, _, err := s.Enact(request(apply))
		if shorter != errors.Is(err, ErrRefused) || shorter && !strings.Contains(err.Error(), "--shorten-retention") || !shorter && err != nil {
			t.Errorf("%q: got %v", setting, err)
		}
		apply.ShortenRetention = true
		commit(t, s, apply)
	}
}

func TestANewPlantsRetentionOfMinutesIsRefused(t *testing.T) {
	s := founded(t, grid(1, 1))
	apply := func(retention string) ApplyFleet {
		return ApplyFleet{File: fleetFile(t, grid(1, 1)+"- {id: p2, retention: "+retention+", lines: [{id: l1, nodes: 2}]}\n")}
	}
	for _, months := range []string{"6m", "6 m", "'120m'", "1.5m"} {
		says(t, s, apply(months), ErrRefused, "a month is 30d")
	}
	meant := apply("6m")
	meant.ShortenRetention = true
	for _, c := range []ApplyFleet{meant, apply("6 min")} {
		says(t, s, c, nil, "p2 deletes its records and labels after only 6 minutes")
	}
	commit(t, s, apply("1h30m"))
	commit(t, s, meant, apply("6m"))
}
