package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

const example = `
settings: {health_max_age: 2m}
plants:
  - id: 01
    labels: none
    retention: 30d
    link_rate: 20Mbps
    lines:
      - id: 1.10
        nodes: [a, {id: b, maintenance: true}, {id: c, slots: 1}]
      - {id: l02, nodes: 2}
  - {id: p02, lines: [{id: l01, nodes: 1}]}
lab:
  hq_replicas: 5
  lan: 1Gbps
  link: {rtt: 10ms}
  links: {01: {rate: 20Mbps}}
`

func parse(t testing.TB, text string) *File {
	t.Helper()
	f, err := Parse("fleet.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestParse(t *testing.T) {
	settings := DefaultSettings()
	settings.HealthMaxAge = 2 * time.Minute
	want := &File{
		Fleet: Fleet{settings, []Plant{
			{"01", "", Site{NoLabels: true, Retention: 30 * 24 * time.Hour}, []Line{
				{ID: "01/1.10", Nodes: []Node{{ID: "01/1.10/a"}, {ID: "01/1.10/b", Maintenance: true}, {ID: "01/1.10/c", OneSlot: true}}},
				{ID: "01/l02", Nodes: []Node{{ID: "01/l02/n1"}, {ID: "01/l02/n2"}}},
			}},
			{"p02", "", Site{Retention: DefaultRetention}, []Line{{ID: "p02/l01", Nodes: []Node{{ID: "p02/l01/n1"}}}}},
		}},
		LinkRates: map[PlantID]BitRate{"01": 20e6},
		Lab: Lab{HQReplicas: 5, SiteAgents: 2, LAN: 1e9, Links: map[PlantID]Link{
			"01":  {20e6, 10 * time.Millisecond, 100 * time.Millisecond},
			"p02": {100e6, 10 * time.Millisecond, 100 * time.Millisecond},
		}},
	}
	if diff := cmp.Diff(want, parse(t, example)); diff != "" {
		t.Error(diff)
	}
}

func TestParseRefuses(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"id: p02", "id: HQ", `:12: a plant may not be named "HQ"`},
		{"id: l02", "id: site", `:11: a line may not be named "site"`},
		{"id: l02", "id: ../x", `:11: "../x" is not a valid name`},
		{"id: p02", "id: 01", ":12: plant 01 is already listed on line 4"},
		{"id: b,", "id: A,", ":10: node 01/1.10/A is already listed on line 10"},
		{"id: l02, ", "", ":11: id is missing"},
		{"nodes: 2", "nodes: 5.9", ":11: nodes must be a whole number"},
		{"nodes: 2", "nodes: 1000000000", ":11: nodes must be a whole number from 1 to 256"},
		{"nodes: 2", "nodes: []", ":11: line 01/l02 must have 1 to 256 nodes"},
		{"[{id: l01, nodes: 1}]", "[]", ":12: plant p02 has no lines"},
		{"nodes: 2", "nodes: 2, cameras: {views: 0}", ":11: views must be a whole number from 1 to 64"},
		{"nodes: 2", "nodes: 2, cameras: {views: [2]}", ":11: views must be"},
		{"nodes: 2", "nodes: 2, cameras: {views: {inspect: 65}}", ":11: inspect must be a whole number from 1 to 64"},
		{"nodes: 2", "nodes: 2, cameras: {views: {top: 2}}", `:11: views names the model "top", which line 01/l02 does not list`},
		{"nodes: 2", "nodes: 2, models: [top, bore], cameras: {views: {top: 2}}", ":11: views has no number for the model bore"},
		{"nodes: 2", "nodes: 2, cameras: {ids_come_round: false}", ":11: ids_come_round needs views"},
		{"nodes: 2", "nodes: 2, cameras: {views: 1, ids_come_round: often}", ":11: ids_come_round must be"},
		{"slots: 1", "slots: 0", ":10: slots must be"},
		{"maintenance", "maint", `:10: unknown field "maint"`},
		{"labels: none", "labels: some", ":5: labels can only be none"},
		{"health_max_age: 2m", "min_serving_per_line: 0", ":2: min_serving_per_line must be"},
		{"hq_replicas: 5", "hq_replicas: 4", ":14: hq_replicas must be 3 or 5"},
		{"links: {01", "links: {p09", `:17: the fleet has no plant "p09"`},
		{example, "plants: []", ":1: plants lists no plant"},
		{example, big(81, 25, "50"), "more than the limit of 100000 nodes"},
	} {
		_, err := Parse("fleet.yaml", []byte(strings.Replace(example, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.40q gives %v; want %q", c.new, err, c.want)
		}
	}
}

func big(plants, lines int, nodes string) string {
	var b strings.Builder
	b.WriteString("plants:\n")
	for p := range plants {
		fmt.Fprintf(&b, "  - id: p%03d\n    lines:\n", p)
		for l := range lines {
			fmt.Fprintf(&b, "      - id: l%02d\n        nodes: %s\n", l, nodes)
		}
	}
	return b.String()
}

func largest() string {
	nodes := ""
	for n := range 5 {
		nodes += fmt.Sprintf("\n          - id: n%d\n            slots: 2", n)
	}
	return big(240, 25, nodes)
}

func TestLargestFleetFitsWithEveryNodeSpelledOut(t *testing.T) {
	nodes := 0
	for line := range parse(t, largest()).Lines(Everything) {
		nodes += len(line.Nodes)
	}
	if nodes != 30_000 {
		t.Errorf("read %d nodes", nodes)
	}
}

func BenchmarkParse30000Nodes(b *testing.B) {
	text := largest()
	for b.Loop() {
		parse(b, text)
	}
}

func TestDiff(t *testing.T) {
	next := strings.NewReplacer("2m", "3m", "[a, {id: b, maintenance: true}", "[b, a", "l02", "l03", "30d", "1w", "5\n", "3\n").Replace(example)
	want := []string{
		"change 01/1.10/b maintenance: true -> false", "reorder the nodes of 01/1.10", "add line 01/l03", "remove line 01/l02",
		"change 01 retention: 30d -> 7d", "change health_max_age: 2m -> 3m",
	}
	if diff := cmp.Diff(want, parse(t, example).Diff(parse(t, next))); diff != "" {
		t.Error(diff)
	}
}

func TestCover(t *testing.T) {
	f := parse(t, example)
	for want, lines := range map[string][]LineID{
		"[]": nil, "[01/l02 p02]": {"01/l02", "p02/l01"}, "[*]": {"01/1.10", "01/l02", "p02/l01"},
	} {
		if got := fmt.Sprint(f.Cover(func(l LineID) bool { return slices.Contains(lines, l) })); got != want {
			t.Errorf("%v are covered by %s, want %s", lines, got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(example)
	f.Fuzz(func(t *testing.T, text string) {
		file, err := Parse("fleet.yaml", []byte(text))
		if err != nil {
			return
		}
		for line := range file.Lines(Everything) {
			for _, n := range line.Nodes {
				if _, err := ParseScope(string(n.ID)); err != nil || n.ID.Line() != line.ID {
					t.Errorf("accepted the node %q on line %q", n.ID, line.ID)
				}
			}
		}
	})
}
