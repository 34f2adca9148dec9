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
	b.sound(time.Hour, func() Look { return [...]func() Look{upstream, downstream}[b.parts%2]() })
}
