package linewatch

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/health"
)

func TestACameraThatFadesDuringTheFirstLessonRaisesItsAlarm(t *testing.T) {
	for _, pace := range []time.Duration{25 * time.Millisecond, 200 * time.Millisecond, 2 * time.Second} {
		for _, soundParts := range []int{30, 100, 180} {
			for sign, f := range map[health.Sign]fault{health.FramesFaded: faded, health.FramesBlack: black, health.FramesBlurred: blurred(1, 1)} {
				t.Run(fmt.Sprint(sign, " after ", soundParts, " parts, one in ", pace), func(t *testing.T) {
					b := newBench(t)
					b.pace = pace
					sound, broken := b.camera(plates), b.camera(plates, f)
					b.run(time.Duration(soundParts)*pace, sound)
					b.run(time.Minute+500*pace, broken)
					if alarms := b.track.Alarms(); len(alarms) != 1 || alarms[0].Sign != sign {
						t.Fatalf("the alarms are %v", alarms)
					}
					b.run(2*time.Minute+500*pace, sound)
					b.sound(time.Minute, sound)
				})
			}
		}
	}
}

func TestADarkerCameraThatJoinsTheFirstLessonIsUsual(t *testing.T) {
	b := newBench(t)
	upstream, downstream := b.camera(plates), b.camera(plates, dim)
	b.sound(100*b.pace, upstream)
	b.pace /= 2
	b.sound(time.Hour, func() Look { return [...]func() Look{upstream, downstream}[b.parts%2]() })
}

func TestOneOfSeveralLikeCamerasThatFadesDuringTheFirstLessonRaisesItsAlarm(t *testing.T) {
	for _, pace := range []time.Duration{25 * time.Millisecond, 200 * time.Millisecond, 5 * time.Second} {
		for _, soundParts := range []int{50, 100, 180} {
			for _, cameras := range []int{2, 3, 4} {
				t.Run(fmt.Sprint("one of ", cameras, " after ", soundParts, " parts, one in ", pace), func(t *testing.T) {
					b := newBench(t)
					b.pace = pace
					sound, broken := b.camera(plates), b.camera(plates, faded)
					b.run(time.Duration(soundParts)*pace, sound)
					b.run(time.Minute+800*pace, func() Look {
						if b.parts%cameras == 0 {
							return broken()
						}
						return sound()
					})
					b.hasRaised(health.FramesFaded)
					b.run(2*time.Minute+500*pace, sound)
					b.sound(time.Minute, sound)
				})
			}
		}
	}
}

func TestProductsThatComeMixedFromTheFirstPartAreUsual(t *testing.T) {
	b := newBench(t)
	bright, dark := b.camera(plates), b.camera(plates, dim)
	for line := range 200 {
		b.track, b.nodes = Track{}, [3]Counter{}
		b.sound(3*time.Minute, func() Look {
			if b.random.Float64() < 0.2+0.1*float64(line%6) {
				return dark()
			}
			return bright()
		})
	}
}

func TestAStopOfANewLineMakesNoFadeOfADarkerCameraThatJoins(t *testing.T) {
	for _, pace := range []time.Duration{25 * time.Millisecond, 200 * time.Millisecond} {
		for _, stop := range []time.Duration{3 * time.Second, 20 * time.Second, 10 * time.Minute} {
			t.Run(fmt.Sprint("a stop of ", stop, ", one in ", pace), func(t *testing.T) {
				b := newBench(t)
				b.pace = pace
				upstream, downstream := b.camera(plates), b.camera(plates, dim)
				both := func() Look { return [...]func() Look{upstream, downstream}[b.parts%2]() }
				b.sound(100*b.pace, upstream)
				b.pace /= 2
				b.sound(200*b.pace, both)
				b.pace = stop
				b.judge(both())
				b.pace = pace / 2
				b.sound(5*time.Minute, both)
			})
		}
	}
}
