package e2e

import (
	"context"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
)

func TestBadInputChangesNothing(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.publish("v2", goodModel)
	r.publish("gone", goodModel)
	r.rollBack("gone")
	escapes := r.model("escapes", goodModel, smallModel)
	must(t, os.Symlink(r.file("outside.txt", "not the model's"), filepath.Join(escapes, "link")))
	before := r.history()

	apply := func(name, text string) []string { return []string{"fleet", "apply", r.file(name, text)} }
	start := func(name, text string) []string { return []string{"rollout", "start", r.file(name, text)} }
	publish := func(dir, version string) []string { return []string{"model", "publish", dir, "--version", version} }
	for _, bad := range []struct {
		args []string
		exit int
		says []string
	}{
		{apply("broken.yaml", "plants:\n  - {id: p01\n"), 2, []string{"broken.yaml:2"}},
		{apply("field.yaml", onePlant+"setings: {}\n"), 2, []string{"field.yaml:3", "setings"}},
		{apply("count.yaml", "plants:\n  - {id: p01, lines: [{id: l01, nodes: 2.5}]}\n"), 2, []string{"count.yaml:2"}},
		{apply("wide.yaml", "plants:\n  - {id: p01, lines: [{id: l01, nodes: 100000}]}\n"), 2, []string{"wide.yaml:2", "256"}},
		{apply("huge.yaml", onePlant+strings.Repeat("# padding\n", 500_000)), 2, []string{"huge.yaml", "4 MiB"}},
		{start("gate.yaml", "version: v2\ngate: {min_sook: 1s}\n"), 2, []string{"gate.yaml:2", "min_sook"}},
		{start("plant.yaml", "version: v2\nwaves:\n  - on: [p09]\n"), 2, []string{"plant.yaml:3", "p09"}},
		{start("nothing.yaml", "version: v2\nwaves:\n  - on: [p01]\nexcept: [p01/l01]\n"), 2, []string{"nothing.yaml"}},
		{start("unknown.yaml", "version: v9\n"), 2, []string{"v9"}},
		{start("gone.yaml", "version: gone\n"), 2, []string{"gone", "--from"}},
		{publish(r.model("other", badModel, smallModel), "v2"), 2, []string{"v2"}},
		{publish(escapes, "v3"), 2, []string{"link"}},
		{publish(filepath.Dir(r.file("spec/model.json", "{\"runtime\": \"sim\",\n \"recal\": 1}")), "v3"), 2, []string{"model.json:2", "recal"}},
		{publish(filepath.Join(r.Dir(), "models", "v2"), "../v3"), 2, []string{"../v3"}},
		{[]string{"rollback", "v9"}, 2, []string{"v9"}},
		{[]string{"rollback", "v1", "--to", "gone"}, 2, []string{"gone"}},
		{[]string{"rollback", "v1", "--expect-epoch", "999"}, 1, []string{"999"}},
		{[]string{"rollout", "pause", "v2"}, 2, []string{"v2"}},
		{[]string{"status", "p09"}, 2, []string{"p09"}},
		{[]string{"plant", "rollback", "v9", "--reason", "a typo", "--config", r.PlantConfig("p01")}, 2, []string{"v9"}},
		{[]string{"plant", "labels", r.file("labels.csv", "part,line,defective\nA,l09,yes\n"), "--config", r.PlantConfig("p01")}, 2, []string{"labels.csv:2", "l09"}},
	} {
		r.exits(bad.exit, bad.args...).says(bad.says...)
	}
	r.cutUploadShort("v3")

	if after := r.history(); !reflect.DeepEqual(before, after) {
		t.Fatalf("bad input changed something: %+v", after[len(before):])
	}
	r.publish("v3", goodModel)
	r.awaitServing("*", "v1")
}

// cutUploadShort begins to publish a version, and hangs up in the middle of its bytes.
func (r *rig) cutUploadShort(version plan.Version) {
	r.t.Helper()
	const size = 16_000_000
	upload, err := modelstore.Scan(r.model(version, badModel, size))
	must(r.t, err)
	hq, err := r.HQ()
	must(r.t, err)
	ctx, hangUp := context.WithCancel(r.t.Context())
	defer hangUp()
	if _, err := hq.PublishAs(ctx, version, upload, api.PublishRequest{}, func(sent int64) {
		if sent > size/4 {
			hangUp()
		}
	}); err == nil {
		r.t.Fatal("half an upload was published")
	}
}
