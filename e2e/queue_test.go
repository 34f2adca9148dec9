package e2e

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/plant/part"
)

// versionsDisagreeOn reports whether p01 shows that one version passed the part and the other rejected it. Only such a
// defect gets a second look, and the queue does not say which of its parts are.
func (r *rig) versionsDisagreeOn(id string) bool {
	// A gap fails the command, but leaves its verdicts true.
	out, _ := r.Run(r.t.Context(), "plant", "find", id, "-o", "json", "--config", r.PlantConfig("p01"))
	var history part.History
	return json.Unmarshal(out, &history) == nil &&
		slices.ContainsFunc(history.Verdicts, func(v part.Verdict) bool { return v.Second != "" && v.Second != v.Verdict })
}

func TestLabWorksThroughTheQueueAndIsAskedForSecondLooks(t *testing.T) {
	if inVirtualTime(t, TestLabWorksThroughTheQueueAndIsAskedForSecondLooks) {
		return
	}
	r := up(t, setup{fleet: onePlant, traffic: noLabels})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: ['*'], shadow: true}, {on: ['*']}]\n"+neverPassingGate)
	// awaitQueue returns the first ten rows, once they are as wanted.
	awaitQueue := func(wanted func(rows [][]string) bool) (rows [][]string) {
		t.Helper()
		r.await(func() (err error) {
			text := r.inPlant("p01", 0, "queue", "--limit", "10").stdout
			if rows, err = csv.NewReader(strings.NewReader(text)).ReadAll(); err == nil && (len(rows) != 11 || !wanted(rows[1:])) {
				err = fmt.Errorf("the queue is\n%s", text)
			}
			return err
		})
		return rows
	}
	answer := func(rows [][]string) (parts map[string]bool) {
		t.Helper()
		parts, text := map[string]bool{}, strings.Join(rows[0], ",")+"\n"
		for _, row := range rows[1:] {
			parts[row[0]], row[4] = true, "NOK"
			text += strings.Join(row, ",") + "\n"
		}
		r.inPlant("p01", 0, "labels", r.file("inspect.csv", text)).says("saved: 10", "0 of them fit no part")
		return parts
	}

	first := answer(awaitQueue(func(rows [][]string) bool { return r.versionsDisagreeOn(rows[0][0]) }))
	second := answer(awaitQueue(func(rows [][]string) bool { return first[rows[0][0]] && rows[0][3] == "yes" }))
	awaitQueue(func(rows [][]string) bool {
		for _, row := range rows {
			if first[row[0]] && second[row[0]] {
				return false
			}
		}
		return true
	})
	r.inPlant("p01", 2, "queue", "--line", "l09").says("l09")
	r.inPlant("p01", 2, "queue", "--limit", "0").says("limit")
}
