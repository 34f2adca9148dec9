package linewatch

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/health"
)

// tensors measures what a station makes of the frames, with levels from 0 to 1.
func (b *bench) tensors(from source, faults ...fault) func() Look {
	return func() Look {
		s := from(b.random)
		for _, f := range faults {
			s = f(s, b.random)
		}
		look := Measure(s.size, Normalised, func(x, y int) float64 { return (s.level(x, y) + b.random.NormFloat64()) / 255 })
		look.Prepared = true
		return look
	}
}

func TestAStationThatTurnsToTensorsIsNotMarkedAndIsStillWatched(t *testing.T) {
	b := newBench(t)
	b.sound(time.Minute, b.camera(plates))
	b.sound(time.Minute, b.tensors(plates))
	b.sound(time.Minute, b.camera(plates))
	if unmarked, _ := b.run(time.Minute, b.tensors(plates, black)); unmarked > 0 {
		t.Errorf("%d black tensors were not marked", unmarked)
	}
	b.hasRaised(health.FramesFaded)
	if input := b.track.OnParts.Input; input != "" {
		t.Errorf("the alarm names the input %q of a model that has only one", input)
	}
}

// everyNowAndThen gives the same frame to that share of the parts, as a dark field does that is clipped to black.
func (b *bench) everyNowAndThen(share float64, same Look, others func() Look) func() Look {
	return func() Look {
		if b.random.Float64() < share {
			return same
		}
		look := others()
		look.Digest = b.random.Uint64()
		return look
	}
}

func TestAFrameThatRecursEveryDayIsNotMarkedUntilTheCameraFreezesOnIt(t *testing.T) {
	for _, share := range []float64{0.05, 0.1, 0.2, 0.3} {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			b := newBench(t)
			others := b.camera(plates)
			same := others()
			sound := b.everyNowAndThen(share, same, others)
			if unmarked, marked := b.run(time.Hour, sound); marked > unmarked/500 || len(b.alarms) > 0 {
				t.Fatalf("%d of %d sound parts were marked, and the alarms were %v", marked, marked+unmarked, b.alarms)
			}
			if unmarked, _ := b.run(time.Minute, func() Look { return same }); unmarked > 60 {
				t.Errorf("%d parts of a frozen camera were not marked", unmarked)
			}
			b.hasRaised(health.FramesFrozen)
			b.run(15*time.Minute, sound)
			if alarms := b.track.Alarms(); len(alarms) > 0 {
				t.Errorf("the alarms %v outlast the fault", alarms)
			}
		})
	}
}

func TestRepeatsThatAreMarkedRaiseAnAlarmThatAPersonCanAccept(t *testing.T) {
	b := newBench(t)
	others := b.camera(plates)
	same := others()
	b.run(time.Hour, b.everyNowAndThen(0.2, same, others))
	plainer := b.everyNowAndThen(0.38, same, others)
	b.run(time.Hour, plainer)
	if len(b.alarms) == 0 {
		t.Fatal("parts are marked, and no alarm says so")
	}
	for b.track.OnParts.Sign == "" {
		b.judge(plainer())
	}
	b.accept()
	if unmarked, marked := b.run(time.Hour, plainer); marked > unmarked/100 {
		t.Errorf("%d of %d parts are marked after the acceptance", marked, marked+unmarked)
	}
}

func TestALineThatBeganWithATestPictureComesToNoticeAFrozenCamera(t *testing.T) {
	b := newBench(t)
	sound := b.camera(plates)
	same := sound()
	b.run(300*b.pace, func() Look { return same })
	b.run(10*time.Minute, sound)
	b.accept()
	b.track.Age += memory
	b.run(time.Minute, sound)
	if unmarked, _ := b.run(100*b.pace, func() Look { return same }); unmarked > 5 {
		t.Errorf("%d parts of a frozen camera were not marked", unmarked)
	}
}

func TestANewInputIsWatchedHoweverManyTheLineHasHad(t *testing.T) {
	b := newBench(t)
	sound := b.camera(plates)
	for input := range keptInputs + 1 {
		name := fmt.Sprint("camera", input)
		for range 3 {
			var node Counter
			for range firstLesson / 2 {
				b.parts++
				node.See(Part{ID: fmt.Sprint(b.parts), Version: "v1", Looks: map[string]Look{name: sound()}})
			}
			b.now += CountEvery
			b.track.Add(b.now, time.Unix(0, 0), node.Take())
		}
		if _, watched := b.track.Limits()[name]; !watched {
			t.Fatalf("%s is not watched", name)
		}
	}
}
