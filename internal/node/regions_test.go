package node

import (
	"context"
	"encoding/json"
	"errors"
	"image"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/durable"
)

func cropOf(side int) []runtime.View {
	return []runtime.View{{Crop: image.Rect(16, 16, 48, 48), Frame: image.Pt(side, side)}}
}

func wholeOf(side int) []runtime.View { return []runtime.View{{Frame: image.Pt(side, side)}} }

// taught returns regions that have learned the sides, and doubted none of them.
func taught(t *testing.T, viewOf func(int) []runtime.View, sides ...int) *regions {
	t.Helper()
	r := openRegions(filepath.Join(t.TempDir(), regionsFile))
	r.now = func() time.Duration { return time.Duration(time.Now().UnixNano()) } // which synctest steers
	for range learningFrames {
		for _, side := range sides {
			if err := r.check("", viewOf(side)); err != nil {
				t.Fatal(err)
			}
		}
	}
	return r
}

func TestALostRegionIsDoubtedWithOrWithoutACropHoweverManySizesAreUsual(t *testing.T) {
	for _, viewOf := range []func(int) []runtime.View{cropOf, wholeOf} {
		for _, sides := range [][]int{{64}, {50, 64, 100, 150, 200}, {60, 61, 62, 63, 64, 65}} {
			if taught(t, viewOf, sides...).check("", viewOf(256)) == nil {
				t.Errorf("%v is taken for one of %v", viewOf(256), sides)
			}
		}
	}
}

func TestPartsThatAreCutOutMayHaveNewSizes(t *testing.T) {
	var many []int
	for i := range maxFixedSizes + 1 {
		many = append(many, 50+i)
	}
	if err := errors.Join(taught(t, wholeOf, many...).check("", wholeOf(90)), taught(t, wholeOf, 64, 65).check("", wholeOf(70))); err != nil {
		t.Error(err)
	}
}

func TestTwoSimilarSizesDoNotHideALostRegion(t *testing.T) {
	if taught(t, wholeOf, 64, 68).check("", wholeOf(128)) == nil {
		t.Error("the whole sensor is taken for a part that was cut out")
	}
}

func TestTheSizesThatOneVersionStatesAreUsualForAnotherThatStatesNone(t *testing.T) {
	stated := func(side int) []runtime.View { return []runtime.View{{Frame: image.Pt(side, side), Stated: true}} }
	r := taught(t, stated, 64)
	if r.check("", stated(96)) != nil || r.check("", wholeOf(96)) != nil || r.check("", wholeOf(160)) == nil {
		t.Errorf("it knows %v", r.known())
	}
}

func TestEachInputAndEachProductHasItsOwnSizes(t *testing.T) {
	both := func(top int) []runtime.View {
		views := append(cropOf(top), cropOf(128)...)
		views[0].Input, views[1].Input = "top", "side"
		return views
	}
	if taught(t, both, 64).check("", both(128)) == nil {
		t.Error("the top camera may send the side camera's size")
	}
	retooled := wholeOf(128)
	retooled[0].Tags = fleet.TagFilter{"product": {"knuckle"}}
	if err := taught(t, wholeOf, 64).check("", retooled); err != nil {
		t.Error(err)
	}
}

func TestAnAcceptanceAddsTheSizesThatFollowItUnlessTheModelCrops(t *testing.T) {
	whole, cropped := taught(t, wholeOf, 64), taught(t, cropOf, 64)
	whole.accept("", time.Unix(1, 0))
	cropped.accept("", time.Unix(1, 0))
	for range 2 * learningFrames {
		if whole.check("", wholeOf(128)) != nil || cropped.check("", cropOf(128)) == nil {
			t.Fatal("the accepted size is doubted, or is taken for a crop")
		}
	}
	if whole.check("", wholeOf(64)) != nil || whole.check("", wholeOf(256)) == nil {
		t.Error("the former size is doubted, or any size is taken")
	}
}

func TestANodeThatComesWhileTheRegionIsLostTakesItsMatesSizes(t *testing.T) {
	first, second, newcomer := taught(t, cropOf, 64), taught(t, cropOf, 96), taught(t, cropOf)
	_ = newcomer.check("", cropOf(128))
	newcomer.adopt("n1", first.known())
	newcomer.adopt("n2", second.known())
	if newcomer.check("", cropOf(128)) == nil || newcomer.check("", cropOf(64)) != nil || newcomer.check("", cropOf(96)) != nil {
		t.Errorf("it has learned %v", newcomer.known())
	}
	first.adopt("n4", taught(t, cropOf, 128).known())
	if first.check("", cropOf(128)) == nil {
		t.Error("a mate's mistake has spread")
	}
}

func TestTheSizesThatRelease4SavedStillHold(t *testing.T) {
	path := filepath.Join(t.TempDir(), regionsFile)
	if err := durable.Save(path, 1, json.RawMessage(`{"top (16,16)-(48,48)": {"frames": 100, "sizes": ["64x64"]}}`)); err != nil {
		t.Fatal(err)
	}
	if r := openRegions(path); r.check("top", cropOf(128)) == nil || r.check("top", cropOf(64)) != nil {
		t.Errorf("got %v", r.known())
	}
	oneOfSeveral := cropOf(128)
	oneOfSeveral[0].Input = "side"
	if openRegions(path).check("top", oneOfSeveral) == nil {
		t.Error("a model with several inputs has lost them")
	}
}

func TestEachInputLearnsWhichOfRelease4sSizesAreItsOwn(t *testing.T) {
	path := filepath.Join(t.TempDir(), regionsFile)
	if err := durable.Save(path, 1, json.RawMessage(`{"(16,16)-(48,48)": {"frames": 100, "sizes": ["64x64", "128x128", "96x96"]}}`)); err != nil {
		t.Fatal(err)
	}
	r := openRegions(path)
	check := func(top, side int) error {
		views := append(cropOf(top), cropOf(side)...)
		views[0].Input, views[1].Input = "top", "side"
		return r.check("", views)
	}
	for range learningFrames {
		if err := check(64, 128); err != nil {
			t.Fatal(err)
		}
	}
	if check(128, 128) == nil {
		t.Error("the top camera may send the side's size")
	}
	if err := check(96, 128); err != nil {
		t.Errorf("the next tray's size: %v", err)
	}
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

func TestNodesThatLearnTogetherKnowEachOthersCameras(t *testing.T) {
	fast, slow := taught(t, wholeOf), taught(t, wholeOf)
	_, _ = fast.check("", wholeOf(20)), slow.check("", wholeOf(32))
	fast.adopt("n2", slow.known())
	for range learningFrames {
		_ = fast.check("", wholeOf(20))
	}
	slow.adopt("n1", fast.known())
	for _, r := range []*regions{fast, slow} {
		if r.check("", wholeOf(20)) != nil || r.check("", wholeOf(32)) != nil || r.check("", wholeOf(256)) == nil {
			t.Errorf("one knows %v", r.known())
		}
	}
}

func TestALaterCameraIsDoubtedUntilAPersonAcceptsTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, later := taught(t, wholeOf, 20), taught(t, wholeOf)
		later.adopt("n1", first.known())
		if later.check("", wholeOf(32)) == nil {
			t.Fatal("the new size is taken unseen")
		}
		// The first camera's node has learned again before the other has heard of the acceptance, or has had a frame.
		later.accept("", time.Time{})
		first.accept("", time.Unix(1, 0))
		for range learningFrames {
			_ = first.check("", wholeOf(20))
		}
		later.adopt("n1", first.known())
		later.accept("", time.Unix(1, 0))
		time.Sleep(time.Minute)
		for range 2 * learningFrames {
			if err := later.check("", wholeOf(32)); err != nil {
				t.Fatal(err)
			}
		}
		first.adopt("n2", later.known())
		if first.check("", wholeOf(32)) != nil || later.check("", wholeOf(20)) != nil || later.check("", wholeOf(256)) == nil {
			t.Errorf("they know %v and %v", first.known(), later.known())
		}
	})
}

func TestAnOldAcceptanceTeachesAStandbyNoLostRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, standby, newcomer := taught(t, wholeOf, 20), taught(t, wholeOf), taught(t, wholeOf)
		standby.adopt("n1", first.known())
		for _, r := range []*regions{first, standby, newcomer} {
			r.accept("", time.Time{})
			r.accept("", time.Unix(1, 0))
		}
		for range learningFrames {
			_ = first.check("", wholeOf(20))
		}
		standby.adopt("n1", first.known())
		time.Sleep(time.Hour)
		_ = newcomer.check("", wholeOf(256))
		newcomer.adopt("n1", first.known())
		if standby.check("", wholeOf(256)) == nil || newcomer.check("", wholeOf(256)) == nil {
			t.Errorf("they know %v and %v", standby.known(), newcomer.known())
		}
	})
}

func TestANodeThatWasAwayAtAnAcceptanceLearnsNoLostRegion(t *testing.T) {
	for story, ranMeanwhile := range map[string]bool{"it was off": false, "it was cut off": true} {
		synctest.Test(t, func(t *testing.T) {
			first, away := taught(t, wholeOf, 20), taught(t, wholeOf, 20)
			if ranMeanwhile {
				away.accept("", time.Time{})
			}
			first.accept("", time.Unix(1, 0))
			for range learningFrames {
				_ = first.check("", wholeOf(20))
			}
			time.Sleep(time.Hour)
			away.accept("", time.Unix(1, 0))
			_ = away.check("", wholeOf(256))
			away.adopt("n1", first.known())
			if away.check("", wholeOf(256)) == nil || away.check("", wholeOf(20)) != nil {
				t.Errorf("%s, and knows %v", story, away.known())
			}
		})
	}
}

// In both stories the line mate goes on getting usual frames, as it would beside a further camera.
func TestAStandbyTakesNoLostRegionForAFurtherCamera(t *testing.T) {
	for story, pause := range map[string]time.Duration{"one of two equal cameras fails over": time.Minute, "the only camera does so at once": 0} {
		synctest.Test(t, func(t *testing.T) {
			standby, first, _ := standbyFor(t)
			time.Sleep(pause)
			for range 2 * learningFrames {
				_ = first.check("", cropOf(64))
				standby.adopt("n1", first.known())
				if standby.check("", cropOf(128)) == nil {
					t.Fatalf("%s: it has learned %v", story, standby.known())
				}
			}
		})
	}
}

func TestAStandbyNodeDoubtsALostRegionInItsFirstFrames(t *testing.T) {
	for story, fail := range map[string]func(standby, first, second *regions){
		"its mate has died": func(_, _, _ *regions) {},
		"its mate has died, and another camera goes on": func(standby, _, second *regions) {
			_ = second.check("", cropOf(64))
			standby.adopt("n2", second.known())
		},
		"the station has left its mate, and another camera goes on": func(standby, first, second *regions) {
			_ = second.check("", cropOf(64))
			standby.adopt("n1", first.known())
			standby.adopt("n2", second.known())
		},
		"its mate gets both that camera's frames and a sound one's": func(standby, first, _ *regions) {
			_, _ = first.check("", cropOf(128)), first.check("", cropOf(64))
			standby.adopt("n1", first.known())
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			standby, first, second := standbyFor(t)
			for range 2 * learningFrames {
				time.Sleep(3 * time.Second)
				fail(standby, first, second)
				if standby.check("", cropOf(128)) == nil {
					t.Fatalf("%s: it has learned %v", story, standby.known())
				}
			}
		})
	}
}

func standbyFor(t *testing.T) (standby, first, second *regions) {
	standby, first = taught(t, cropOf), taught(t, cropOf, 64)
	standby.adopt("n1", first.known())
	return standby, first, taught(t, cropOf, 64)
}

func TestAStandbyDoubtsASizeThatReplacesOneOfItsMatesTwo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		standby, _, _ := standbyFor(t)
		mate := taught(t, cropOf, 64, 80)
		time.Sleep(10 * time.Second)
		_ = mate.check("", cropOf(64))
		standby.adopt("n1", mate.known())
		if standby.check("", cropOf(128)) == nil {
			t.Error("it has learned the whole sensor")
		}
		mate.adopt("n2", taught(t, cropOf, 64, 80, 128).known())
		if mate.check("", cropOf(128)) == nil {
			t.Error("a mate's mistake has spread")
		}
	})
}
