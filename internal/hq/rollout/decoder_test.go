package rollout

import (
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

func TestNewFilesThatTakePicturesMustNameTheirDecoder(t *testing.T) {
	s, unnamed := founded(t, grid(1, 1)), api.ModelNeeds{UnnamedDecoder: true}
	says(t, s, PublishChecked{Publish: publish("v9"), Needs: unnamed}, ErrBadInput, "decoder")
	// Files from before publishing recorded a decoder keep their pixels, under any name.
	commit(t, s, PublishChecked{Publish: publish("v1"), Needs: unnamed}, PublishChecked{Publish: Publish{Version: "v9", Model: publish("v1").Model}, Needs: unnamed})
}

func TestOnlyFilesThatAreNewerThanTheChecksAreChecked(t *testing.T) {
	needs := api.ModelNeeds{Runner: "pytorch"}
	named := func(v, files plan.Version) Command {
		return PublishChecked{Publish: Publish{Version: v, Model: publish(files).Model}, Needs: needs}
	}
	// v2 has no mark, as if release 2 had published it.
	s := commit(t, founded(t, grid(1, 1)), DeleteModel{Version: "v2"}, named("v2", "v2"), named("old", "v2"), named("new", "new"), named("twin", "new"))
	for v, want := range map[plan.Version]bool{"v2": false, "old": false, "new": true, "twin": true} {
		p := commit(t, s, Rollback{Version: "v1", To: v}).Plan("p1")
		if slices.Contains(p.Checked, v) != want {
			t.Errorf("after a rollback to %s, the plan has %v checked", v, p.Checked)
		}
	}
}
