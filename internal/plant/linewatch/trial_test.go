package linewatch

import (
	"testing"
	"time"

	"kestrel/internal/health"
)

func TestAnAcceptanceAfterTheRepairDoesNotMakeTheFaultNormal(t *testing.T) {
	for sign, f := range map[health.Sign]fault{health.FramesBlack: black, health.FramesFaded: faded, health.FramesFrozen: nil} {
		t.Run(string(sign), func(t *testing.T) {
			b := newBench(t)
			sound := b.camera(plates)
			last := sound()
			broken := func() Look { return last }
			if f != nil {
				broken = b.camera(plates, f)
			}
			b.sound(time.Minute, sound)
			b.run(time.Minute, broken)
			b.run(15*time.Second, sound)
			b.hasRaised(sign)
			b.accept()
			b.sound(time.Minute, sound)
			b.run(time.Minute, broken)
			b.hasRaised(sign)
		})
	}
}

func TestAnAcceptanceBeforeARepairedLineHasRunDoesNotMakeTheFaultNormal(t *testing.T) {
	signs := []health.Sign{health.FramesBlack, health.FramesFaded, health.FramesDark, health.FramesFrozen, health.ScoresShifted, health.RejectsSurged, health.RejectsFell}
	for _, sign := range signs {
		for name, repaired := range map[string]bool{"repaired": true, "meant": false} {
			t.Run(string(sign)+"/"+name, func(t *testing.T) {
				b := newBench(t)
				sound, broken := b.showing(""), b.showing(sign)
				b.sound(30*time.Minute, sound)
				b.run(30*time.Minute, broken)
				b.hasRaised(sign)
				b.now += 10 * time.Minute // the line stands
				b.accept()
				if !repaired {
					b.run(CountEvery, broken) // until the nodes have the new limits
					b.sound(5*time.Minute, broken)
					b.sound(5*time.Minute, sound)
					b.sound(5*time.Minute, broken)
					return
				}
				b.sound(time.Minute, sound)
				b.run(30*time.Minute, broken)
				b.hasRaised(sign)
			})
		}
	}
}

func TestAFaultThatOutlastsItsAcceptanceByAFewPartsDoesNotBecomeNormal(t *testing.T) {
	for _, sign := range []health.Sign{health.FramesBlack, health.FramesFrozen, health.ScoresShifted} {
		for name, c := range map[string]struct {
			times       int
			runs, stops time.Duration
		}{"a lamp warms up": {1, 15 * time.Second, 0}, "the line is jogged": {5, CountEvery, time.Minute}} {
			t.Run(string(sign)+"/"+name, func(t *testing.T) {
				b := newBench(t)
				sound, broken := b.showing(""), b.showing(sign)
				b.sound(time.Minute, sound)
				b.run(2*time.Minute, broken)
				b.accept()
				for range c.times {
					b.run(c.runs, broken)
					b.now += c.stops
				}
				b.sound(2*time.Minute, sound)
				b.run(2*time.Minute, broken)
				b.hasRaised(sign)
			})
		}
	}
}

func TestARareProductIsAcceptedByRunningItAlone(t *testing.T) {
	b := newBench(t)
	usual, rare := b.camera(plates), b.camera(plates, black)
	b.sound(time.Minute, usual)
	b.run(time.Minute, rare)
	b.accept()
	b.run(time.Minute+2*CountEvery, rare)
	b.sound(30*time.Minute, usual)
	b.sound(time.Minute, rare)
}

// showing returns a line that rejects one part in fifty, but for the fault with that sign.
func (b *bench) showing(sign health.Sign) func() Look {
	camera := b.camera(plates, map[health.Sign][]fault{health.FramesBlack: {black}, health.FramesFaded: {faded}, health.FramesDark: {dim}}[sign]...)
	first := camera()
	return func() Look {
		b.reject, b.score = b.parts%50 == 0, 0.1
		switch sign {
		case health.FramesFrozen:
			return first
		case health.ScoresShifted:
			b.score = 0.001
		case health.RejectsSurged, health.RejectsFell:
			b.reject = sign == health.RejectsSurged
		default:
		}
		return camera()
	}
}

func TestAFaultIsNotAcceptedAlongWithANewProduct(t *testing.T) {
	b := newBench(t)
	darker, broken := b.camera(plates, dim), b.camera(plates, black)
	b.sound(time.Minute, b.camera(plates))
	b.run(time.Minute, darker)
	b.run(30*time.Second, broken)
	b.accept()
	b.sound(time.Minute, darker)
	if unmarked, _ := b.run(time.Minute, broken); unmarked > 0 {
		t.Errorf("%d black frames were not marked", unmarked)
	}
	b.hasRaised(health.FramesDark, health.FramesBlack)
}

func TestLateAuditsFromBeforeARepairDoNotMakeItsEscapesNormal(t *testing.T) {
	b := newBench(t)
	sound := b.camera(plates)
	// Each minute has 20 audits, of parts judged that long ago.
	audit := func(minutes int, escapes bool, ago time.Duration) {
		for n := range 20 * minutes {
			b.run(CountEvery, sound)
			wall := time.Unix(0, 0).Add(b.now)
			b.track.Label(b.now, Label{Judged: wall.Add(-ago), Defective: escapes && n%10 == 0})
			b.track.WeighLabels(b.now, wall)
		}
	}
	const late = time.Hour
	audit(120, false, late)
	audit(60, true, late)
	if b.track.OnLabels.Sign != health.RecallFell {
		t.Fatalf("the alarms are %v", b.track.Alarms())
	}
	b.accept()
	audit(60, true, late)
	audit(10, false, late)
	if audit(10, true, late); b.track.OnLabels.Sign != health.RecallFell {
		t.Errorf("when the fault returns, the alarms are %v", b.track.Alarms())
	}
}

func TestAnAcceptanceTakesWhatOnlyOneNodeOfTheLineSees(t *testing.T) {
	b := newBench(t)
	b.pace = time.Second / 40
	old, darker := b.camera(plates), b.camera(plates, dim)
	mixed := func() Look {
		if b.parts%len(b.nodes) == 0 {
			return darker()
		}
		return old()
	}
	b.sound(time.Minute, old)
	b.run(time.Minute, mixed)
	b.hasRaised(health.FramesDark)
	b.accept()
	b.sound(2*time.Minute, mixed)
}
