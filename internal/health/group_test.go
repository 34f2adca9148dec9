package health

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
)

func TestGroupsKeepEveryFieldOfEveryNode(t *testing.T) {
	names := rapid.SampledFrom([]fleet.ModelName{"", "knuckle", "shaft"}).AsAny()
	config := rapid.MakeConfig{Types: map[reflect.Type]*rapid.Generator[any]{reflect.TypeFor[fleet.ModelName](): names}}
	rapid.Check(t, func(t *rapid.T) {
		kinds := rapid.SliceOfN(rapid.MakeCustom[Node](config), 1, 4).Draw(t, "kinds")
		var single Report
		for i, n := range rapid.SliceOfN(rapid.SampledFrom(kinds), 1, 30).Draw(t, "nodes") {
			n.ID = fleet.NodeID(fmt.Sprintf("p01/l01/n%02d", i))
			n.Boot, n.Seq, n.LoadMillis = rapid.Uint64().Draw(t, "boot"), rapid.Uint64().Draw(t, "seq"), rapid.Int64().Draw(t, "load")
			n.Beacon, n.Counted = Beacon(rapid.Uint64().Draw(t, "beacon")), Beacon(rapid.Uint64().Draw(t, "counted"))
			single.Nodes = append(single.Nodes, n)
		}
		grouped := single
		told := grouped.GroupNodes(nil)
		if len(grouped.Nodes) > 0 || len(grouped.Groups) > len(kinds) {
			t.Fatalf("%d kinds of report make %d groups, and %d stay single", len(kinds), len(grouped.Groups), len(grouped.Nodes))
		}
		if got, want := received(t, grouped), received(t, single); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}

		// Some say something else next, under the same number or another. A reader must still get each report as it was made.
		next, changed := Report{Nodes: slices.Clone(single.Nodes)}, 0
		for i, n := range next.Nodes {
			m := memberOf(&n)
			m.Beacon, m.Counted = Beacon(rapid.Uint64Max(2).Draw(t, "beacon")), Beacon(rapid.Uint64Max(2).Draw(t, "counted"))
			switch rapid.IntRange(0, 7).Draw(t, "change") {
			case 0:
				m.Boot++
			case 1:
				m.Seq++
			case 2:
				m.LoadMillis++
			case 3:
				n.Serving += "x"
			default:
				if !n.Cloned {
					changed--
				}
			}
			next.Nodes[i] = m.Whole(&n)
			changed++
		}
		want, heard := slices.Clone(next.Nodes), Transcript{}
		heard.Read(&grouped)
		if whole := next.GroupNodes(told); len(whole) != changed {
			t.Fatalf("%d reports go whole, want %d", len(whole), changed)
		}
		got := heard.Read(&next)
		if slices.SortFunc(got, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) }); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	})
}

// received returns the nodes' reports as HQ would read them, by name.
func received(t *rapid.T, sent Report) []Node {
	text, err := json.Marshal(sent)
	if err != nil {
		t.Fatal(err)
	}
	var r Report
	if err := json.Unmarshal(text, &r); err != nil {
		t.Fatal(err)
	}
	return slices.SortedFunc(r.AllNodes(), func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
}

func TestGroupWithUnevenListsYieldsOnlyWholeReports(t *testing.T) {
	r := Report{Groups: []Group{{IDs: []fleet.NodeID{"p01/l01/n1", "p01/l01/n2"}, Boots: []uint64{7}, Seqs: []uint64{1, 2}, LoadMillis: []int64{3, 4}}}}
	got := slices.Collect(r.AllNodes())
	if want := []Node{{ID: "p01/l01/n1", Boot: 7, Seq: 1, Default: Track{LoadMillis: 3}}}; !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

// BenchmarkReadReport reads what an agent says at rest of 40 nodes, which have three beacons between them.
func BenchmarkReadReport(b *testing.B) {
	var single Report
	for i := range 40 {
		n := Node{ID: fleet.NodeID(fmt.Sprintf("p01/l%02d/n%d", i/5, i%5)), Boot: rand.Uint64(), Seq: 9, Build: "v6.0.0", Runners: "onnx"}
		n.Beacon, n.Counted = Beacon(1<<62+i%3), Beacon(1<<62+i/3%3)
		n.Default = Track{Epoch: 1000, Serving: "v2", Second: "v1", State: Current, Parts: PartsJudged, LoadMillis: 1234}
		single.Nodes = append(single.Nodes, n)
	}
	whole, renewed := single, single
	renewed.GroupNodes(whole.GroupNodes(nil))
	for name, r := range map[string]Report{"whole": whole, "renewed": renewed} {
		text, _ := json.Marshal(r)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := json.Unmarshal(text, new(Report)); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(text)), "bytes")
		})
	}
}
