package fleet

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

const everySetting = `
settings: {health_max_age: 90s, verdict_deadline: 12.5ms, min_serving_per_line: 2, max_unavailable_per_line: 3, uplink_cap: 1000Gbps, two_people: true}
classes: [crack, {name: 'pit: "deep", #2 \n', models: [inspector, "007"]}, "null", "Riß\u00a0\u202e😀"]
plants:
  - id: "01"
    name: "Győr: hall #2, 'east' "
    labels: none
    retention: 6min
    references: {collect: false, agent_space: 1.234567MB, node_space: 3GiB}
    link_rate: 1kbps
    link_cap: 12.5MB/s
    lan_cap: 1234567bps
    time_zone: Etc/GMT+1
    windows: ["Mon-Fri 22:00-06:00", "00:00-24:00"]
    tags: {"no": "1.10"}
    lines:
      - {id: views, cameras: {views: 4}, nodes: 1}
      - {id: "true", cameras: {spare_bytes: true, white_is_zero: true, views: {"007": 2, inspector: 1}, ids_come_round: true}, models: ["007", inspector], slots: 4, nodes: 2}
      - {id: l02, tags: {product: shaft}, nodes: [n2, {id: n1, slots: 1, tags: {hw: orin}}, {id: "1e3", maintenance: true}]}
  - {id: p02, references: none, lines: [{id: l01, slots: 1, nodes: 3}]}
`

func roundTrip(t *testing.T, text string) *File {
	t.Helper()
	file, err := Parse("fleet.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	written, err := file.Text()
	if err != nil {
		t.Fatal(err)
	}
	again, err := Parse("again.yaml", []byte(written))
	if err != nil || !reflect.DeepEqual(file, again) {
		t.Fatalf("%v\n%s\n%s", err, cmp.Diff(file, again), written)
	}
	return file
}

func TestTextKeepsEverySetting(t *testing.T) {
	used := map[string]bool{}
	var visit func(reflect.Value)
	visit = func(v reflect.Value) {
		if v.Kind() == reflect.Slice {
			for _, item := range v.Seq2() {
				visit(item)
			}
		} else if v.Kind() == reflect.Struct {
			for field, value := range v.Fields() {
				name := v.Type().Name() + "." + field.Name
				used[name] = used[name] || !value.IsZero()
				visit(value)
			}
		}
	}
	visit(reflect.ValueOf(roundTrip(t, everySetting).Fleet))
	for name, set := range used {
		if !set {
			t.Errorf("set %s in everySetting, and have Text write it", name)
		}
	}
}

func TestTextFitsWhatOnlyAnchorsMadeFit(t *testing.T) {
	var text strings.Builder
	text.WriteString("plants:\n- id: p01\n  lines:\n  - {id: first, nodes: 1, models: &all [inspector")
	for i := range 99 {
		fmt.Fprintf(&text, ", m%031d", i)
	}
	text.WriteString("]}\n")
	for i := range 1300 {
		fmt.Fprintf(&text, "  - {id: l%d, nodes: 1, models: *all}\n", i)
	}
	roundTrip(t, text.String())
}
