package rollout

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestNewFilesThatTakePicturesMustNameTheirDecoder(t *testing.T) {
	s, unnamed := founded(t, grid(1, 1)), api.ModelNeeds{UnnamedDecoder: true}
	says(t, s, PublishChecked{Publish: publish("v9"), Needs: unnamed}, ErrBadInput, "decoder")
	// Files from before publishing recorded a decoder keep their pixels, under any name.
	commit(t, s, PublishChecked{Publish: publish("v1"), Needs: unnamed}, PublishChecked{Publish: Publish{Version: "v9", Model: publish("v1").Model}, Needs: unnamed})
}

func TestOnlyAPublishedModelMayTurnOnAClassThatItsPlantTurnedOff(t *testing.T) {
	s := founded(t, grid(1, 1))
	needs := func(onLine, elsewhere string, revivals ...fleet.LineID) api.ModelNeeds {
		return api.ModelNeeds{Revivals: revivals, Tuning: api.Tuning{Base: plan.Digest{1}, Overrides: map[fleet.Scope]string{"*": elsewhere, "p01/l01": onLine}}}
	}
	says(t, s, PublishChecked{Publish: publish("v9"), Needs: needs("a", "a", "p01/l01")}, ErrBadInput, "p01/l01 would turn on a class")
	// Release 5 noted no revivals.
	s = commit(t, s, PublishChecked{Publish: publish("old"), Needs: needs("a", "a")}, PublishChecked{Publish: publish("tuned"), Needs: needs("a", "b", "p01/l01")})
	says(t, s, PublishChecked{Publish: publish("v9"), Needs: needs("b", "a", "p01/l01")}, ErrBadInput, "p01/l01 would turn on a class")
}

// The line's thresholds are those of the published model, and yet its plant has only now turned the class off.
func TestAPlantsNewNeverIsNotPublishedUnderALinesOldThreshold(t *testing.T) {
	s := founded(t, grid(1, 1))
	needs := func(inPlant string, revivals ...fleet.LineID) api.ModelNeeds {
		overrides := map[fleet.Scope]string{"p01": inPlant, "p01/l01": "a"}
		return api.ModelNeeds{Revivals: revivals, Tuning: api.Tuning{Base: plan.Digest{1}, Overrides: overrides}}
	}
	s = commit(t, s, PublishChecked{Publish: publish("old"), Needs: needs("on")})
	says(t, s, PublishChecked{Publish: publish("v9"), Needs: needs("never", "p01/l01")}, ErrBadInput, "p01/l01 would turn on a class")
}

func TestAPlantsNewNeverIsNotPublishedOverAModelOfRelease5(t *testing.T) {
	tuning := func(inPlant string) api.Tuning {
		return api.Tuning{Base: plan.Digest{1}, Overrides: map[fleet.Scope]string{"p01": inPlant, "p01/l01": "a"}}
	}
	s := commit(t, founded(t, grid(1, 1)), PublishChecked{Publish: publish("old"), Needs: api.ModelNeeds{Tuning: tuning("on")}})
	needs := api.ModelNeeds{Revivals: []fleet.LineID{"p01/l01"}, Tuning: tuning("never")}
	says(t, s, PublishChecked{Publish: publish("v9"), Needs: needs}, ErrBadInput, "p01/l01 would turn on a class")
}
