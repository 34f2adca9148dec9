package node

import (
	"context"
	"image"
	"path/filepath"
	"testing"
	"testing/synctest"

	"kestrel/internal/node/runtime"
)

func cropOf(side int) []runtime.Crop {
	return []runtime.Crop{{Region: image.Rect(16, 16, 48, 48), Frame: image.Pt(side, side)}}
}

func TestAFrameOfAnotherSizeIsDoubtedAlsoAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), regionsFile)
		r := openRegions(path)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go r.run(ctx)
		for i := range 2 * learningFrames {
			if err := r.check("", cropOf(64+i%2)); err != nil {
				t.Fatalf("a line with two cameras, frame %d: %v", i, err)
			}
		}
		synctest.Wait()
		r = openRegions(path)
		for range 2 * learningFrames {
			if r.check("", cropOf(128)) == nil {
				t.Fatal("the whole sensor is taken for the region")
			}
		}
		if err := r.check("", cropOf(64)); err != nil {
			t.Errorf("once the camera is mended: %v", err)
		}
	})
}

func TestNoSizeIsUnusualOnALineWhoseFramesVary(t *testing.T) {
	r := openRegions(filepath.Join(t.TempDir(), regionsFile))
	for i := range 2 * learningFrames {
		if err := r.check("", cropOf(64+i)); err != nil {
			t.Fatal(err)
		}
	}
}
