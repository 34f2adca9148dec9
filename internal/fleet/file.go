package fleet

import (
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"kestrel/internal/platform/yamlfile"
)

// The most that a fleet file may list.
const (
	MaxPlants        = 1000
	MaxNodes         = 100_000
	MaxNodesPerPlant = 5000
	MaxNodesPerLine  = 256
)

const (
	maxPlantName = 40
	maxSlots     = 64
)

// DefaultRetention is how long a plant keeps per-part records unless its entry says otherwise.
const DefaultRetention = 7 * 24 * time.Hour

// BitRate is a speed in bits a second.
type BitRate int64

func (r BitRate) String() string {
	if r == 0 {
		return "none"
	}
	return fmt.Sprintf("%gMbps", float64(r)/1e6)
}

// Capped returns the lower of two rates, where zero is no limit.
func (r BitRate) Capped(limit BitRate) BitRate {
	if r == 0 || limit == 0 {
		return max(r, limit)
	}
	return min(r, limit)
}

// File is what a fleet file says.
type File struct {
	Fleet
	// LinkRates holds the speeds of the plants' links where the file states them. They serve for estimates, and to start a download sooner.
	LinkRates map[PlantID]BitRate `json:"link_rates,omitempty"`
	Lab       Lab                 `json:"-"`
	// MayMeanMonths lists the plants whose retention is written as a number and m, which is minutes.
	MayMeanMonths []PlantID `json:"-"`
}

// Parse reads a fleet file. Its errors are of type *yamlfile.Error.
func Parse(name string, data []byte) (*File, error) {
	root, err := yamlfile.Parse(name, data)
	if err != nil {
		return nil, err
	}
	fields := root.Fields("settings", "classes", "plants", "lab")
	r := reader{taken: map[string]int{}, models: map[string]string{defaultModelName: defaultModelName}}
	r.file.Settings = readSettings(fields["settings"])
	r.classes = readClasses(fields["classes"], Site{})
	for _, v := range fields["plants"].Required().List() {
		r.readPlant(v)
	}
	if len(r.file.Plants) == 0 {
		fields["plants"].Failf("plants lists no plant")
	}
	r.file.Lab = readLab(fields["lab"], r.file.Plants)
	if err := root.Err(); err != nil {
		return nil, err
	}
	return &r.file, nil
}

func readSettings(v yamlfile.Value) Settings {
	f := v.Fields("health_max_age", "verdict_deadline", "min_serving_per_line", "max_unavailable_per_line", "uplink_cap", "two_people")
	d := DefaultSettings()
	return Settings{
		HealthMaxAge:    f["health_max_age"].Duration(d.HealthMaxAge, time.Second, time.Hour),
		VerdictDeadline: f["verdict_deadline"].Duration(d.VerdictDeadline, time.Millisecond, time.Minute),
		MinServing:      f["min_serving_per_line"].Int(d.MinServing, 1, MaxNodesPerLine),
		MaxUnavailable:  f["max_unavailable_per_line"].Int(d.MaxUnavailable, 1, MaxNodesPerLine),
		UplinkCap:       BitRate(f["uplink_cap"].BitRate(0)),
		TwoPeople:       f["two_people"].Bool(),
	}
}

// reader builds a File, and keeps what is needed to refuse repeated names and too many nodes.
type reader struct {
	file File
	// classes has those of every plant.
	classes Site
	// taken gives the line of each id. Ids name folders, so two that differ only in case are the same.
	taken             map[string]int
	nodes, plantNodes int
	// models has the spelling of each model name, by its lower case.
	models map[string]string
}

// id reads a name, and returns it behind its parent's. A reserved name would clash with those of replicas or agents.
func (r *reader) id(v yamlfile.Value, kind, parent, reserved string) string {
	name := v.Required().Text("")
	v.Check(CheckName(name))
	if strings.EqualFold(name, reserved) {
		v.Failf("a %s may not be named %q", kind, name)
	}
	key := strings.ToLower(parent + name)
	if line, ok := r.taken[key]; ok {
		v.Failf("%s %s is already listed on line %d", kind, parent+name, line)
	}
	r.taken[key] = v.Position().Line
	return parent + name
}

func (r *reader) readPlant(v yamlfile.Value) {
	f := v.Fields("id", "name", "labels", "classes", "retention", "references", "link_rate", "link_cap", "lan_cap", "time_zone", "windows", "tags", "lines")
	p := Plant{ID: PlantID(r.id(f["id"], "plant", "", "hq"))}
	if p.Name = strings.TrimSpace(f["name"].Text("")); utf8.RuneCountInString(p.Name) > maxPlantName || strings.ContainsFunc(p.Name, unicode.IsControl) {
		f["name"].Failf("a plant's name is one line of at most %d characters", maxPlantName)
	}
	p.NoLabels = f["labels"].Is("none")
	if f["labels"].Present() && !p.NoLabels {
		f["labels"].Failf("labels can only be none: leave it out for a plant that sends labels")
	}
	classes := readClasses(f["classes"], r.classes)
	p.Classes, p.ClassModels = classes.Classes, classes.ClassModels
	p.Retention = f["retention"].Duration(DefaultRetention, time.Minute, 3650*24*time.Hour)
	if number, isM := strings.CutSuffix(strings.TrimSpace(f["retention"].Text("")), "m"); isM && !strings.ContainsFunc(number, unicode.IsLetter) {
		r.file.MayMeanMonths = append(r.file.MayMeanMonths, p.ID)
	}
	p.References = readReferences(f["references"])
	p.Calendar = readCalendar(f["time_zone"], f["windows"])
	p.LinkCap, p.LANCap = BitRate(f["link_cap"].BitRate(0)), BitRate(f["lan_cap"].BitRate(0))
	if rate := f["link_rate"].BitRate(0); rate > 0 {
		if r.file.LinkRates == nil {
			r.file.LinkRates = map[PlantID]BitRate{}
		}
		r.file.LinkRates[p.ID] = BitRate(rate)
	}
	r.plantNodes = 0
	tags := readTags(f["tags"], nil)
	for _, line := range f["lines"].Required().List() {
		p.Lines = append(p.Lines, r.readLine(line, p.ID, tags))
	}
	if len(p.Lines) == 0 {
		f["lines"].Failf("plant %s has no lines", p.ID)
	}
	if r.file.Plants = append(r.file.Plants, p); len(r.file.Plants) > MaxPlants {
		v.Failf("the fleet has more than the limit of %d plants", MaxPlants)
	}
}

func (r *reader) readLine(v yamlfile.Value, plant PlantID, plantTags Tags) Line {
	f := v.Fields("id", "tags", "cameras", "models", "slots", "nodes")
	l := Line{ID: LineID(r.id(f["id"], "line", string(plant)+"/", "site")), Tags: readTags(f["tags"], plantTags)}
	l.Models = r.readModels(f["models"])
	l.Cameras = readCameras(f["cameras"], l)
	slots := f["slots"].Int(defaultSlots, 1, maxSlots)
	nodes := f["nodes"].Required()
	if nodes.IsScalar() {
		for n := range nodes.Int(0, 1, MaxNodesPerLine) {
			l.Nodes = append(l.Nodes, l.NewNode(NodeID(fmt.Sprintf("%s/n%d", l.ID, n+1)), slots))
		}
	} else {
		for _, node := range nodes.List() {
			l.Nodes = append(l.Nodes, r.readNode(node, l, slots))
		}
	}
	r.nodes += len(l.Nodes)
	r.plantNodes += len(l.Nodes)
	switch {
	case len(l.Nodes) == 0 || len(l.Nodes) > MaxNodesPerLine:
		nodes.Failf("line %s must have 1 to %d nodes", l.ID, MaxNodesPerLine)
	case r.plantNodes > MaxNodesPerPlant:
		nodes.Failf("plant %s has more than the limit of %d nodes", plant, MaxNodesPerPlant)
	case r.nodes > MaxNodes:
		nodes.Failf("the fleet has more than the limit of %d nodes", MaxNodes)
	}
	return l
}

func (r *reader) readNode(v yamlfile.Value, line Line, slots int) Node {
	if v.IsScalar() {
		return line.NewNode(NodeID(r.id(v, "node", string(line.ID)+"/", "")), slots)
	}
	f := v.Fields("id", "slots", "maintenance", "tags")
	n := line.NewNode(NodeID(r.id(f["id"], "node", string(line.ID)+"/", "")), f["slots"].Int(slots, 1, maxSlots))
	n.Maintenance, n.Tags = f["maintenance"].Bool(), readTags(f["tags"], nil)
	return n
}

// NewNode returns a node for the line with so many slots.
func (l Line) NewNode(id NodeID, slots int) Node {
	n := Node{ID: id, OneSlot: slots == 1}
	if l.Parks() && slots > defaultSlots {
		n.Slots = slots
	}
	return n
}
