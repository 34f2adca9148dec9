package watcher

import (
	"net/http"
	"slices"

	"kestrel/internal/plant/linewatch"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

// Where the fleet file says how many views a part has, a challenge counts them, and needs no other part of the line.

// countViews corrects the check by the part's last run, given its verdicts, the last first. It returns a doubt if they do not
// make whole runs, as after a lost or resent frame: any of them may then be from an earlier run, or a camera may have had none.
func (s *runSearch) countViews(check *linewatch.Check, verdicts []part.Other) (doubt error) {
	inARow := 1
	for inARow < len(verdicts) && judged(verdicts[inARow-1]).Sub(judged(verdicts[inARow])) < viewsWithin && !endedARun(s.log, check, verdicts[inARow]) {
		inARow++
	}
	if inARow%s.views == 0 {
		check.Rejected = slices.ContainsFunc(verdicts[:s.views], func(o part.Other) bool { return o.Reject })
		return nil
	}
	if verdicts[0].Reject {
		return nil
	}
	return rpc.Errorf(http.StatusBadRequest, "%.80q has %s in a row, but the line's cameras give a part %s, so one is missing or was sent twice: wait %s, and run it once more past every camera",
		check.Part, prose.Count(inARow, "verdict"), prose.Count(s.views, "view"), viewsWithin)
}
