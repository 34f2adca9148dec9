package linewatch

import (
	"math"
	"testing"
	"time"

	"kestrel/internal/health"
)

// tiles is a line at 40 parts a second whose single frames differ by far more than a change of light moves them.
type tiles struct {
	*bench
	// lotLasts is zero if the parts come mixed. A lot moves the frames, and most lots have no false rejects.
	lotLasts, lotEnds time.Duration
	lot               Look
	falseRejects      float64
}

func newTiles(t *testing.T, lotLasts time.Duration) *tiles {
	l := &tiles{bench: newBench(t), lotLasts: lotLasts, falseRejects: 0.008}
	l.pace = 25 * time.Millisecond
	l.lot.Values = [features]float64{110, 140, 17, 0.9, 0.5}
	return l
}

// under returns the camera under a light that multiplies the frames' contrast and the rejects.
func (l *tiles) under(contrast, rejects float64) func() Look {
	return func() Look {
		if l.lotLasts > 0 && l.now >= l.lotEnds {
			l.lotEnds, l.falseRejects = l.now+l.lotLasts, 0.08*float64(l.random.IntN(10)/9)
			l.lot.Values = [features]float64{110, 140, 17, 0.9, 0.5}
			for f := range l.lot.Values {
				l.lot.Values[f] *= math.Exp2(0.2 * l.random.NormFloat64())
			}
		}
		look := Look{Values: l.lot.Values, Digest: l.random.Uint64()}
		for f := range look.Values {
			look.Values[f] *= math.Exp2(0.35 * l.random.NormFloat64())
		}
		look.Values[Contrast] *= contrast
		l.reject = l.random.Float64() < rejects*(0.0026+l.falseRejects)
		return look
	}
}

func TestHazeThatCutsRejectsFivefoldRaisesAnAlarmUntilItClears(t *testing.T) {
	l := newTiles(t, 0)
	l.sound(20*time.Minute, l.under(1, 1))
	l.run(3*time.Minute, l.under(0.75, 0.2))
	l.hasRaised(health.RejectsFell)
	since := l.track.OnParts.Since
	if l.run(2*time.Hour, l.under(0.75, 0.2)); !l.track.OnParts.Since.Equal(since) {
		t.Fatalf("after two hours of haze the alarms are %v", l.track.Alarms())
	}
	l.run(5*time.Minute, l.under(1, 1))
	l.sound(10*time.Minute, l.under(1, 1))
	l.run(3*time.Minute, l.under(0.75, 0.2))
	l.hasRaised(health.RejectsFell)
}

func TestAMillionSoundPartsInLotsRaiseNoAlarm(t *testing.T) {
	for _, lotLasts := range []time.Duration{10 * time.Second, 2 * time.Minute} {
		l := newTiles(t, lotLasts)
		l.sound(1e6*l.pace, l.under(1, 1))
	}
}

func TestNeitherOtherLightNorFewerRejectsAloneRaiseAnAlarm(t *testing.T) {
	l := newTiles(t, 0)
	l.sound(time.Hour, l.under(1, 1))
	l.sound(10*time.Minute, l.under(1, 0.25))
	l.sound(10*time.Minute, l.under(1, 1))
	l.sound(5*time.Minute, l.under(0.7, 1))
	// That light has proven harmless, so a good lot under it is no sign.
	l.sound(10*time.Minute, l.under(0.7, 0.25))
}

func TestAnAcceptanceAfterTheHazeHasClearedDoesNotMakeItUsual(t *testing.T) {
	for contrast, alarms := range map[float64]int{1: 1, 0.75: 0} {
		l := newTiles(t, 0)
		l.sound(time.Hour, l.under(1, 1))
		l.run(3*time.Minute, l.under(0.75, 0.2))
		l.accept()
		l.sound(3*time.Minute, l.under(contrast, 0.2))
		l.sound(5*time.Minute, l.under(1, 1))
		if l.run(3*time.Minute, l.under(0.75, 0.2)); len(l.track.Alarms()) != alarms {
			t.Errorf("with a contrast of %v after the acceptance, the next haze gives the alarms %v", contrast, l.track.Alarms())
		}
	}
}
