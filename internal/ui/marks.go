package ui

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/ui/words"
)

// Mark is how a node is drawn. The shape alone tells versions and states apart, and the class adds their colour.
type Mark struct{ Class, Shape string }

// Shapes are SVG paths that start in the top left corner of a square of 8 units.
const (
	square   = "h8v8h-8z"
	slab     = "m0 4h8v4h-8z"
	pillar   = "m2 0h4v8h-4z"
	circle   = "m0 4a4 4 0 1 0 8 0a4 4 0 1 0-8 0z"
	diamond  = "m4-.5l4.5 4.5l-4.5 4.5l-4.5-4.5z"
	triangle = "m4-.3l4.5 8.3h-9z"
	dot      = "m1.5 4a2.5 2.5 0 1 0 5 0a2.5 2.5 0 1 0-5 0z"
	speck    = "m3 3h2v2h-2z"
	slash    = "m1 7l6-6"
	cross    = "m1 1l6 6m0-6l-6 6"
)

// What a legend says of a version. It says nothing of a good one.
const (
	onTrial    = "candidate"
	rolledBack = "rolled back"
)

// Key is an entry of the legend.
type Key struct {
	Marks         []Mark
	Name, Meaning string
	Nodes         int
}

// ofKind gives a version the first mark of its kind, for a legend that does not tell versions apart.
func (k Key) ofKind() Key {
	switch {
	case k.Meaning == onTrial:
		k.Marks = []Mark{{"candidate", circle}}
	case k.Meaning == "" && k.Marks != nil:
		k.Marks = []Mark{{"good", square}}
	}
	return k
}

// Palette gives each version its mark.
type Palette struct{ looks map[plan.Version]Key }

// NewPalette returns the palette for some nodes. Candidates come oldest first, so that each keeps its mark.
func NewPalette(nodes []api.NodeStatus, candidates, withdrawn []plan.Version) *Palette {
	p, census := &Palette{looks: map[plan.Version]Key{}}, words.TakeCensus(nodes)
	goodMarks := []Mark{{"good", square}, {"good-2", slab}, {"good-3", pillar}}
	for i, v := range candidates {
		p.looks[v] = Key{Marks: [][]Mark{{{"candidate", circle}}, {{"candidate-2", diamond}}}[i%2], Meaning: onTrial}
	}
	for _, v := range withdrawn {
		p.looks[v] = Key{Marks: []Mark{{"withdrawn", triangle}}, Meaning: rolledBack}
	}
	for _, v := range mostFirst(census) {
		if _, known := p.looks[v]; !known {
			p.looks[v] = Key{Marks: []Mark{goodMarks[0]}}
			goodMarks = goodMarks[min(1, len(goodMarks)-1):]
		}
	}
	return p
}

func mostFirst(c words.Census) []plan.Version {
	delete(c.Versions, "")
	return slices.SortedFunc(maps.Keys(c.Versions), func(a, b plan.Version) int { return cmp.Or(c.Versions[b]-c.Versions[a], cmp.Compare(a, b)) })
}

// Legend explains the marks of the nodes, and counts each node once. Versions come first, the commonest in front.
func (p *Palette) Legend(nodes []api.NodeStatus) (legend []Key) {
	type look struct{ name, meaning string }
	places := map[look]int{}
	for _, n := range nodes {
		n.Version = p.drawnVersion(n)
		marks, state := p.look(n)
		l := look{name: state}
		if n.State != health.Unknown && n.Version != "" {
			l = look{string(n.Version), strings.Trim(p.looks[n.Version].Meaning+", "+state, ", ")}
		}
		if n.Models != nil && l.name == string(n.Version) && p.looks[n.Version].Meaning != rolledBack {
			l.name = "several models" // there may be thousands of versions
			l.meaning = strings.Replace(l.meaning, "with "+string(n.Second)+" in", "with one in", 1)
		}
		if _, listed := places[l]; !listed {
			places[l], legend = len(legend), append(legend, Key{Marks: marks, Name: l.name, Meaning: l.meaning})
		}
		legend[places[l]].Nodes += n.Count()
	}
	serving := words.TakeCensus(nodes).Versions
	slices.SortFunc(legend, func(a, b Key) int {
		return cmp.Or(serving[plan.Version(b.Name)]-serving[plan.Version(a.Name)], cmp.Compare(a.Name, b.Name), cmp.Compare(a.Meaning, b.Meaning))
	})
	return legend
}

// drawnVersion returns the one of a node's versions that its mark stands for: one that is rolled back, or else a candidate.
func (p *Palette) drawnVersion(n api.NodeStatus) plan.Version {
	for _, meaning := range [...]string{rolledBack, onTrial} {
		var first plan.Version
		for v := range n.EachVersion {
			if p.looks[v].Meaning == meaning && (first == "" || v < first) {
				first = v
			}
		}
		if first != "" {
			return first
		}
	}
	return n.Version
}

// look returns a node's marks, the lowest first, and unless they are simply its version's, what they mean.
func (p *Palette) look(n api.NodeStatus) (_ []Mark, meaning string) {
	n.Version = p.drawnVersion(n)
	version, second := p.looks[n.Version], p.looks[n.Second]
	if n.Models != nil {
		version, second = version.ofKind(), second.ofKind()
	}
	switch {
	case words.Resting(n) && n.Maintenance:
		return []Mark{{"resting", speck}}, "in maintenance"
	case words.Resting(n):
		return []Mark{{"resting", speck}}, "not enrolled"
	case n.State == health.Unknown:
		return []Mark{{"unknown", slash}}, string(n.State)
	case n.State == health.Refused:
		return []Mark{{"refused", cross}}, string(n.State)
	case n.Models != nil && n.Version == "" && n.State == health.Current:
		return []Mark{{"resting", speck}}, "parked"
	case len(version.Marks) == 0:
		return []Mark{{"pending", dot}}, "not serving"
	case n.State == health.Pending:
		return []Mark{{"pending", version.Marks[0].Shape}}, string(n.State)
	case second.Meaning == onTrial:
		return []Mark{version.Marks[0], {second.Marks[0].Class + " shadow", dot}}, "with " + string(n.Second) + " in shadow"
	}
	return version.Marks, ""
}

// Line is a line's nodes, ready to be listed.
type Line struct {
	ID    fleet.Scope
	Name  string
	Nodes []Node
	// Tracks has the model names that are not parked, if the line has several.
	Tracks []Track
	Alarms []api.LineAlarm
}

// Track is one of a line's model names, with what it is doing.
type Track struct {
	api.TrackStatus
	Note words.Note
}

// Node is a node with its marks.
type Node struct {
	api.NodeStatus
	Name  string
	Marks []Mark
	// Troubled says that its state, age and reason need spelling out.
	Troubled bool
	// Serves lists its versions, or those that it was last heard on.
	Serves string
}

func lineOf(id fleet.NodeID) string { return string(id.Line()) }

// Lines groups a plant's nodes by line.
func (p *Palette) Lines(a api.Account) []Line {
	tracks, alarms := map[string][]Track{}, map[string][]api.LineAlarm{}
	for _, alarm := range a.Alarms {
		alarms[string(alarm.Scope)] = append(alarms[string(alarm.Scope)], alarm)
	}
	for _, row := range a.Lines {
		id := string(row.ID)
		for _, t := range row.Tracks {
			note := words.Track(t)
			if slices.ContainsFunc(alarms[id], func(alarm api.LineAlarm) bool { return alarm.Model == t.Model }) {
				note = words.Alarm.Of("under an alarm, %s", note.Text)
			}
			tracks[id] = append(tracks[id], Track{t, note})
		}
	}
	ids, groups := words.GroupNodes(a.Nodes, lineOf)
	lines := make([]Line, len(ids))
	for i, id := range ids {
		lines[i] = Line{ID: fleet.Scope(id), Name: path.Base(id), Tracks: tracks[id], Alarms: alarms[id]}
		for _, n := range groups[id] {
			marks, _ := p.look(n)
			lines[i].Nodes = append(lines[i].Nodes, Node{n, path.Base(string(n.ID)), marks, n.State != health.Current && !words.Resting(n), p.serves(n)})
		}
	}
	return lines
}

func (p *Palette) serves(n api.NodeStatus) string {
	var names []string
	for _, v := range n.Versions() {
		name := string(v)
		if p.looks[v].Meaning == rolledBack {
			name += " (" + rolledBack + ")"
		}
		names = append(names, name)
	}
	return strings.Join(names, ", ")
}

// Picture shows all of a plant's nodes like a paragraph, in which each line is a word. It has one path for each kind of
// mark: an element for each of 30,000 nodes would make the page crawl.
type Picture struct {
	Width, Height int
	Paths         []Mark
}

// Picture draws a plant's nodes, in rows of the given number of cells.
func (p *Palette) Picture(nodes []api.NodeStatus, cells int) Picture {
	const pitch, gap, rowHeight = 10, 6, 13
	picture := Picture{Width: cells * pitch}
	paths := map[Mark][]byte{}
	x, y := 0, 0
	ids, lines := words.GroupNodes(nodes, lineOf)
	for _, id := range ids {
		length := 0
		for _, n := range lines[id] {
			length += pitch * n.Count()
		}
		for _, n := range lines[id] {
			marks, _ := p.look(n)
			for range n.Count() {
				// A line that does not fit begins a new row.
				if x > 0 && x+length > picture.Width {
					x, y = 0, y+rowHeight
				}
				for _, mark := range marks {
					if _, drawn := paths[mark]; !drawn {
						picture.Paths = append(picture.Paths, mark)
					}
					path := strconv.AppendInt(append(paths[mark], 'M'), int64(x+1), 10)
					paths[mark] = append(strconv.AppendInt(append(path, ' '), int64(y+1), 10), mark.Shape...)
				}
				x, length = x+pitch, pitch
			}
		}
		x += gap
	}
	picture.Height = y + pitch
	for i, mark := range picture.Paths {
		picture.Paths[i].Shape = string(paths[mark])
	}
	// Shadows lie on top of other marks.
	slices.SortStableFunc(picture.Paths, func(a, b Mark) int { return strings.Count(a.Class, " ") - strings.Count(b.Class, " ") })
	return picture
}
