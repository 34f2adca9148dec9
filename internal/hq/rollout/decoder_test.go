package rollout

import (
	"testing"

	"kestrel/internal/api"
)

func TestNewFilesThatTakePicturesMustNameTheirDecoder(t *testing.T) {
	s, unnamed := founded(t, grid(1, 1)), api.ModelNeeds{UnnamedDecoder: true}
	says(t, s, PublishChecked{Publish: publish("v9"), Needs: unnamed}, ErrBadInput, "decoder")
	// Files from before publishing recorded a decoder keep their pixels, under any name.
	commit(t, s, PublishChecked{Publish: publish("v1"), Needs: unnamed}, PublishChecked{Publish: Publish{Version: "v9", Model: publish("v1").Model}, Needs: unnamed})
}
