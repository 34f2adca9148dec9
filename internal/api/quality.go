package api

import (
	"encoding/csv"
	"io"
	"strconv"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/platform/spreadsheet"
)

// Stage says whether a version's parts were judged while a rollout of it was running.
type Stage string

// The stages.
const (
	StageRollout  Stage = "rollout"
	StagePromoted Stage = "promoted"
)

// QualityQuery asks for recall and false rejects over time.
type QualityQuery struct {
	Version plan.Version  `query:"version" doc:"Only this version."`
	Model   string        `query:"model" doc:"Only the versions of this model name."`
	Plant   fleet.PlantID `query:"plant" doc:"Only this plant."`
	ByPlant bool          `query:"by_plant" doc:"A row for each plant, instead of their sum."`
	ByClass bool          `query:"by_class" doc:"A row for each class of defect, instead of all defects."`
	Every   string        `query:"every" doc:"Joins the periods that begin in the same stretch, such as 1h or 24h. even makes them equally long, for a plot, and all joins each stage into one."`
}

// The values of QualityQuery.Every that give each stage periods of one length, and just one period.
const (
	EveryEven = "even"
	EveryAll  = "all"
)

// Quality is a version's recall and false rejects, on the parts that were judged in one period. Late labels
// still change it. A rate is absent while no label bears on it.
type Quality struct {
	Version plan.Version `json:"version"`
	Stage   Stage        `json:"stage"`
	From    time.Time    `json:"from"`
	To      time.Time    `json:"to"`
	// Scope is a plant, or fleet.Everything.
	Scope fleet.Scope `json:"scope"`
	// Class is empty in a row of all defects. A class's row has only defects and recall.
	Class  string `json:"class,omitempty"`
	Parts  int64  `json:"parts"`
	Labels int64  `json:"labels"`
	// Defects counts the labelled defects that either version rejected. Lost are those that only the old one did, and
	// Gained those that only this one did. All three are brought to one rate of labelling.
	Defects float64 `json:"labelled_defects"`
	Lost    float64 `json:"lost"`
	Gained  float64 `json:"gained"`
	// Recall is a share of Defects, and so blind to what both versions miss. OldRecall is that of the version before, on the same parts.
	Recall    *gate.Interval `json:"recall_of_caught,omitempty"`
	OldRecall *gate.Interval `json:"old_recall_of_caught,omitempty"`
	// AuditedRecall is a share of all defects. It needs labels on passed parts.
	AuditedRecall   *gate.Interval `json:"audited_recall,omitempty"`
	FalseRejects    *gate.Interval `json:"false_reject_rate,omitempty"`
	OldFalseRejects *gate.Interval `json:"old_false_reject_rate,omitempty"`
}

// WriteQualityCSV writes the rows for a spreadsheet. An absent rate leaves its cells empty. No cell can pass for a
// formula, since names begin with a letter or digit.
func WriteQualityCSV(w io.Writer, rows []Quality) error {
	out := csv.NewWriter(w)
	head := []string{"version", "stage", "from", "to", "plant", "class", "parts", "labels", "labelled_defects", "lost", "gained"}
	for _, rate := range []string{"recall_of_caught", "old_recall_of_caught", "audited_recall", "false_reject_rate", "old_false_reject_rate"} {
		head = append(head, rate, rate+"_low", rate+"_high")
	}
	_ = out.Write(head) // Error reports it
	count := func(n float64) string { return strconv.FormatFloat(n, 'f', -1, 64) }
	share := func(n float64) string { return strconv.FormatFloat(n, 'f', 6, 64) }
	for _, r := range rows {
		cells := []string{
			string(r.Version), string(r.Stage), r.From.Format(time.RFC3339), r.To.Format(time.RFC3339), string(r.Scope), spreadsheet.Disarm(r.Class),
			count(float64(r.Parts)), count(float64(r.Labels)), count(r.Defects), count(r.Lost), count(r.Gained),
		}
		for _, rate := range []*gate.Interval{r.Recall, r.OldRecall, r.AuditedRecall, r.FalseRejects, r.OldFalseRejects} {
			if rate == nil {
				cells = append(cells, "", "", "")
			} else {
				cells = append(cells, share(rate.Value), share(rate.Low), share(rate.High))
			}
		}
		_ = out.Write(cells)
	}
	out.Flush()
	return out.Error()
}

// Unwatched is some lines on which a fall in recall would go unnoticed, for one reason.
type Unwatched struct {
	Reason string `json:"reason"`
	Lines  int    `json:"lines"`
	// On names a plant if that is all of its lines.
	On []fleet.Scope `json:"on"`
}
