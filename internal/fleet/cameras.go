package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/platform/yamlfile"
)

// MaxViews is the most verdicts that one model may give a part.
const MaxViews = 64

// Cameras says what no frame or record can show of a line's cameras.
type Cameras struct {
	// These two say what they do to whole frames that would otherwise look broken. Nodes then judge such frames as any other.
	// Each is off by default, because it also lets through frames that can pass a defect. Set one only for a camera whose
	// sound frames are refused or marked. See journal/doubtful-frames.md.

	// TrailingBytes says that they leave data between a JPEG's last row and its end marker.
	TrailingBytes bool `json:"spare_bytes,omitempty"`
	// WhiteIsZero says that their 16-bit TIFFs rightly say so, and that the models were trained on the inverted levels.
	WhiteIsZero bool `json:"white_is_zero,omitempty"`

	// Views is how many verdicts each model gives a part. ModelViews has that for each of the line's names instead. With
	// neither, agents infer from the records whether a repeated id is a further camera's view or another part.
	Views      int               `json:"views,omitempty"`
	ModelViews map[ModelName]int `json:"model_views,omitempty"`
	// IDsComeRound goes with those, and says that an id names another part within ten minutes, as on carriers.
	IDsComeRound bool `json:"ids_come_round,omitempty"`
}

// HasViews reports whether the fleet file gives them.
func (c Cameras) HasViews() bool { return c.Views > 0 || len(c.ModelViews) > 0 }

// ViewsOf returns how many verdicts the model gives a part, or zero if the fleet file does not say.
func (c Cameras) ViewsOf(model ModelName) int { return cmp.Or(c.ModelViews[model], c.Views) }

// MostViews returns the highest number of any model, or zero.
func (c Cameras) MostViews() int {
	return slices.Max(slices.AppendSeq([]int{c.Views}, maps.Values(c.ModelViews)))
}

// viewsText returns them as in a fleet file.
func (c Cameras) viewsText() string {
	var byName mapping
	for _, model := range slices.Sorted(maps.Keys(c.ModelViews)) {
		byName.add(true, quoted(model.String()), c.ModelViews[model])
	}
	switch {
	case len(byName) > 0:
		return byName.flow()
	case c.Views > 0:
		return fmt.Sprint(c.Views)
	}
	return "not given"
}

// readCameras needs the line's id and models.
func readCameras(v yamlfile.Value, line Line) Cameras {
	f := v.Fields("spare_bytes", "white_is_zero", "views", "ids_come_round")
	c := Cameras{TrailingBytes: f["spare_bytes"].Bool(), WhiteIsZero: f["white_is_zero"].Bool(), IDsComeRound: f["ids_come_round"].Bool()}
	if f["views"].IsMapping() {
		c.ModelViews = readModelViews(f["views"], line)
	} else {
		c.Views = f["views"].Int(0, 1, MaxViews)
	}
	if f["ids_come_round"].Present() && !c.HasViews() {
		f["ids_come_round"].Failf("ids_come_round needs views, the number of verdicts that a model gives one part, as in {views: 1, ids_come_round: true}")
	}
	return c
}

func readModelViews(v yamlfile.Value, line Line) map[ModelName]int {
	views := map[ModelName]int{}
	for _, e := range v.Entries() {
		model, err := ParseModelName(e.Key)
		if err != nil || e.Key == "" || !line.Lists(model) {
			e.Value.Failf("views names the model %.80q, which line %s does not list under models", e.Key, line.ID)
		}
		views[model] = e.Value.Required().Int(0, 1, MaxViews)
	}
	for _, model := range line.Names() {
		if views[model] == 0 {
			v.Failf("views has no number for the model %s of line %s: give one for each model, or a single number for all", model, line.ID)
		}
	}
	return views
}
