package fleet

import (
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/platform/yamlfile"
)

// Text returns a fleet file that Parse reads as f, without the defaults. It checks that, since whoever applies the text
// would otherwise undo any setting that is not written here.
func (f *File) Text() (string, error) {
	w := writer{anchors: map[string]int{}}
	text := ""
	if settings := settingsText(f.Settings); len(settings) > 0 {
		text = "settings:\n  " + strings.Join(settings, "\n  ") + "\n"
	}
	text += "plants:\n  - " + strings.Join(each(f.Plants, func(p Plant) string { return w.plant(p, f.LinkRates[p.ID]) }), "\n  - ") + "\n"
	again, err := Parse("fleet.yaml", []byte(text))
	if err != nil {
		return "", err
	}
	if diff := f.Diff(again); len(diff) > 0 {
		return "", fmt.Errorf("it would %s", diff[0])
	}
	return text, nil
}

// mapping has the entries of a YAML mapping.
type mapping []string

func (m *mapping) add(set bool, key string, value any) {
	if set {
		*m = append(*m, fmt.Sprintf("%s: %v", key, value))
	}
}

func (m *mapping) nest(key string, inner mapping) { m.add(len(inner) > 0, key, inner.flow()) }

func (m *mapping) flow() string { return "{" + strings.Join(*m, ", ") + "}" }

func each[T any](items []T, text func(T) string) (texts []string) {
	for _, item := range items {
		texts = append(texts, text(item))
	}
	return texts
}

func listText[T any](items []T, text func(T) string) string {
	return "[" + strings.Join(each(items, text), ", ") + "]"
}

var (
	bareWord = regexp.MustCompile(`^[A-Za-z][\w/.-]*$`)
	yamlWord = regexp.MustCompile(`^(?i:null|true|false|yes|no|on|off|y|n)$`)
)

// quoted puts in quotes what any reader of YAML could take for something other than text.
func quoted(text string) string {
	if bareWord.MatchString(text) && !yamlWord.MatchString(text) {
		return text
	}
	return strconv.Quote(text)
}

func ownName[ID ~string](id ID) string { return quoted(path.Base(string(id))) }

// durationText spells minutes out, since a retention of 6m is taken for a slip.
func durationText(d time.Duration) string {
	text := yamlfile.FormatDuration(d)
	if strings.HasSuffix(text, "m") {
		text += "in"
	}
	return text
}

func millions(n int64, unit string) string {
	return strconv.FormatFloat(float64(n)/1e6, 'f', -1, 64) + unit
}

func rateText(r BitRate) string { return millions(int64(r), "Mbps") }

func sizeText(n int64) string {
	switch {
	case n%(1<<30) == 0:
		return fmt.Sprintf("%dGiB", n>>30)
	case n%(1<<20) == 0:
		return fmt.Sprintf("%dMiB", n>>20)
	}
	return millions(n, "MB")
}

func settingsText(s Settings) (m mapping) {
	usual := DefaultSettings()
	m.add(s.HealthMaxAge != usual.HealthMaxAge, "health_max_age", durationText(s.HealthMaxAge))
	m.add(s.VerdictDeadline != usual.VerdictDeadline, "verdict_deadline", durationText(s.VerdictDeadline))
	m.add(s.MinServing != usual.MinServing, "min_serving_per_line", s.MinServing)
	m.add(s.MaxUnavailable != usual.MaxUnavailable, "max_unavailable_per_line", s.MaxUnavailable)
	m.add(s.UplinkCap != 0, "uplink_cap", rateText(s.UplinkCap))
	m.add(s.TwoPeople, "two_people", true)
	return m
}

// writer numbers the anchors of one file.
type writer struct{ anchors map[string]int }

// once writes a long value out only the first time. A large fleet's lists of models would not fit in a file otherwise.
func (w writer) once(value string) string {
	const long = 100
	if len(value) < long {
		return value
	}
	if n, known := w.anchors[value]; known {
		return fmt.Sprintf("*a%d", n)
	}
	w.anchors[value] = len(w.anchors) + 1
	return fmt.Sprintf("&a%d %s", w.anchors[value], value)
}

func (w writer) plant(p Plant, linkRate BitRate) string {
	var m, references mapping
	m.add(true, "id", ownName(p.ID))
	m.add(p.Name != "", "name", quoted(p.Name))
	m.add(p.NoLabels, "labels", "none")
	m.add(len(p.Classes) > 0, "classes", w.once(listText(p.Classes, func(class string) string {
		if models := p.ClassModels[class]; len(models) > 0 {
			return fmt.Sprintf("{name: %s, models: %s}", quoted(class), listText(Spell(models), quoted))
		}
		return quoted(class)
	})))
	m.add(p.Retention != DefaultRetention, "retention", durationText(p.Retention))
	m.add(p.References.Off, "references", "none")
	references.add(p.References.ImportedOnly, "collect", false)
	references.add(p.References.AgentSpace != 0, "agent_space", sizeText(p.References.AgentSpace))
	references.add(p.References.NodeSpace != 0, "node_space", sizeText(p.References.NodeSpace))
	m.nest("references", references)
	m.add(linkRate != 0, "link_rate", rateText(linkRate))
	m.add(p.LinkCap != 0, "link_cap", rateText(p.LinkCap))
	m.add(p.LANCap != 0, "lan_cap", rateText(p.LANCap))
	m.add(p.Calendar.Zone != "", "time_zone", quoted(p.Calendar.Zone))
	m.add(len(p.Calendar.Windows) > 0, "windows", listText(each(p.Calendar.Windows, Window.String), quoted))
	m = append(m, "lines:\n      - "+strings.Join(each(p.Lines, w.line), "\n      - "))
	return strings.Join(m, "\n    ")
}

func (w writer) tags(tags Tags) string {
	var m mapping
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		m.add(true, quoted(key), quoted(tags[key]))
	}
	return w.once(m.flow())
}

func (w writer) line(l Line) string {
	var m, cameras mapping
	m.add(true, "id", ownName(l.ID))
	m.add(len(l.Tags) > 0, "tags", w.tags(l.Tags))
	cameras.add(l.Cameras.TrailingBytes, "spare_bytes", true)
	cameras.add(l.Cameras.WhiteIsZero, "white_is_zero", true)
	cameras.add(l.Cameras.HasViews(), "views", l.Cameras.viewsText())
	cameras.add(l.Cameras.IDsComeRound, "ids_come_round", true)
	m.nest("cameras", cameras)
	m.add(len(l.Models) > 0, "models", w.once(listText(Spell(l.Models), quoted)))
	slots, numbered := l.Nodes[0].Budget(), true
	if slices.ContainsFunc(l.Nodes, func(n Node) bool { return n.Budget() != slots }) {
		slots = defaultSlots
	}
	m.add(slots != defaultSlots, "slots", slots)
	node := func(n Node) string {
		own := mapping{"id: " + ownName(n.ID)}
		own.add(n.Budget() != slots, "slots", n.Budget())
		own.add(n.Maintenance, "maintenance", true)
		own.add(len(n.Tags) > 0, "tags", w.tags(n.Tags))
		if len(own) == 1 {
			return ownName(n.ID)
		}
		return own.flow()
	}
	for i, n := range l.Nodes {
		numbered = numbered && len(n.Tags) == 0 && node(n) == fmt.Sprintf("n%d", i+1)
	}
	if numbered {
		m.add(true, "nodes", len(l.Nodes))
	} else {
		m.add(true, "nodes", listText(l.Nodes, node))
	}
	return m.flow()
}
