package linewatch

import (
	"encoding/json"
	"flag"
	"fmt"
	"image"
	"image/color"
	_ "image/jpeg"
	_ "image/png"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/examples/onnx/plate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

var photos = flag.String("photos", "", "also try the faults of a camera on the pictures that this pattern matches")

// scene is what is before a camera, as levels by pixel. Parts lie a little differently, and the sensor adds its noise.
type scene struct {
	size  image.Point
	level func(x, y int) float64
}

type (
	source func(*rand.Rand) scene
	fault  func(scene, *rand.Rand) scene
)

func plates(r *rand.Rand) scene {
	img := plate.Draw(r, plate.None)
	return scene{img.Rect.Size(), func(x, y int) float64 { return float64(img.GrayAt(x, y).Y) }}
}

// disc is a part of varying size on a plain ground, as a dark field or a backlight shows it.
func disc(ground, part float64) source {
	return func(r *rand.Rand) scene {
		radius := 100 + r.IntN(60)
		return scene{image.Pt(64, 64), func(x, y int) float64 {
			if (x-32)*(x-32)+(y-32)*(y-32) < radius {
				return part
			}
			return ground
		}}
	}
}

func photo(t *testing.T, path string) source {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	img, _, err := image.Decode(file)
	if err != nil {
		t.Fatal(err)
	}
	gray := image.NewGray(img.Bounds())
	for i := range gray.Pix {
		gray.Pix[i] = color.GrayModel.Convert(img.At(i%gray.Stride, i/gray.Stride)).(color.Gray).Y
	}
	play := gray.Rect.Size().Div(20)
	return func(r *rand.Rand) scene {
		dx, dy, light := r.IntN(play.X), r.IntN(play.Y), 1+0.03*r.NormFloat64()
		return scene{gray.Rect.Size().Sub(play), func(x, y int) float64 { return light * float64(gray.GrayAt(x+dx, y+dy).Y) }}
	}
}

func mapped(f func(float64) float64) fault {
	return func(s scene, _ *rand.Rand) scene {
		return scene{s.size, func(x, y int) float64 { return f(s.level(x, y)) }}
	}
}

// blurred averages over a box of about a hundredth of the frame, or only along the belt.
func blurred(across, down int) fault {
	return func(s scene, _ *rand.Rand) scene {
		reach := max(1, s.size.X/200)
		return scene{s.size, func(x, y int) (sum float64) {
			for dx := -reach * across; dx <= reach*across; dx++ {
				for dy := -reach * down; dy <= reach*down; dy++ {
					sum += s.level(min(max(x+dx, 0), s.size.X-1), min(max(y+dy, 0), s.size.Y-1))
				}
			}
			return sum / float64((2*reach*across+1)*(2*reach*down+1))
		}}
	}
}

var (
	black     = mapped(func(float64) float64 { return 2 })
	saturated = mapped(func(level float64) float64 { return 250 + level })
	faded     = mapped(func(level float64) float64 { return 127.5 + 0.35*(level-127.5) })
	dim       = mapped(func(level float64) float64 { return 0.4 * level })
)

// bench is a line of three nodes and one agent, in virtual time.
type bench struct {
	*testing.T
	random *rand.Rand
	nodes  [3]Counter
	track  Track
	now    time.Duration
	// pace is the time between two parts, and noise the sensor's in levels.
	pace    time.Duration
	noise   float64
	parts   int
	version plan.Version
	score   float32
	reject  bool
	alarms  []health.Sign
}

func newBench(t *testing.T) *bench {
	return &bench{T: t, random: rand.New(rand.NewPCG(1, 2)), pace: 200 * time.Millisecond, noise: 1, version: "v1"}
}

func (b *bench) shoot(from source, faults ...fault) Look {
	s := from(b.random)
	for _, f := range faults {
		s = f(s, b.random)
	}
	return Measure(s.size, Shallow, func(x, y int) float64 {
		return float64(int(min(255, max(0, s.level(x, y)+b.noise*b.random.NormFloat64()+0.5))))
	})
}

// camera draws from a pool of measured frames, since drawing them takes most of a test's time. None repeats on a node.
func (b *bench) camera(from source, faults ...fault) func() Look {
	pool := make([]Look, 101)
	for i := range pool {
		pool[i] = b.shoot(from, faults...)
	}
	return func() Look { return pool[b.parts%len(pool)] }
}

func (b *bench) judge(look Look) (marked bool) {
	b.parts++
	marked = b.nodes[b.parts%len(b.nodes)].See(Part{ID: fmt.Sprint(b.parts), Version: b.version, Score: b.score, Reject: b.reject, At: b.now, Looks: map[string]Look{"": look}})
	before := b.now
	if b.now += b.pace; before/CountEvery == b.now/CountEvery {
		return marked
	}
	for i := range b.nodes {
		b.track.Add(b.now, time.Unix(0, 0).Add(b.now), b.nodes[i].Take())
		b.nodes[i].Limits = b.track.Limits()
		if sign := b.track.OnParts.Sign; sign != "" && (len(b.alarms) == 0 || b.alarms[len(b.alarms)-1] != sign) {
			b.alarms = append(b.alarms, sign)
		}
	}
	return marked
}

// run returns how many parts were not marked, and how many were.
func (b *bench) run(d time.Duration, camera func() Look) (unmarked, marked int) {
	for until := b.now + d; b.now < until; {
		if b.judge(camera()) {
			marked++
		} else {
			unmarked++
		}
	}
	return unmarked, marked
}

// sound runs the line, which must mark nothing and raise no further alarm.
func (b *bench) sound(d time.Duration, camera func() Look) {
	b.Helper()
	before := len(b.alarms)
	if _, marked := b.run(d, camera); marked > 0 || len(b.alarms) > before || len(b.track.Alarms()) > 0 {
		b.Fatalf("on a sound line, %d parts were marked, and the alarms are %v after %v", marked, b.track.Alarms(), b.alarms)
	}
}

func (b *bench) hasRaised(signs ...health.Sign) {
	b.Helper()
	if !slices.Equal(b.alarms, signs) || len(b.track.Alarms()) != 1 {
		b.Fatalf("the alarms were %v, and %v stand; want %v", b.alarms, b.track.Alarms(), signs)
	}
}

func (b *bench) accept() {
	b.track.Record(Entry{ID: fmt.Sprint(b.now), Time: time.Unix(0, 0).Add(b.now)})
}

func TestEachFaultOfACameraIsNamedOnceWithinAMinuteAndEndsByItself(t *testing.T) {
	sources := map[string]source{"plates": plates}
	paths, _ := filepath.Glob(*photos)
	for _, path := range paths {
		sources[filepath.Base(path)] = photo(t, path)
	}
	for name, from := range sources {
		for what, c := range map[string]struct {
			fault fault
			sign  health.Sign
			marks bool
		}{
			"black":      {black, health.FramesBlack, true},
			"saturated":  {saturated, health.FramesSaturated, true},
			"frozen":     {nil, health.FramesFrozen, true},
			"faded":      {faded, health.FramesFaded, false},
			"dim":        {dim, health.FramesDark, false},
			"defocused":  {blurred(1, 1), health.FramesBlurred, false},
			"moving":     {blurred(2, 0), health.FramesBlurred, false},
			"moving too": {blurred(0, 2), health.FramesBlurred, false},
		} {
			t.Run(name+"/"+what, func(t *testing.T) {
				b := newBench(t)
				sound := b.camera(from)
				b.sound(time.Minute, sound)
				last := sound()
				broken := func() Look { return last }
				if c.fault != nil {
					broken = b.camera(from, c.fault)
				}
				if unmarked, _ := b.run(time.Minute, broken); c.marks && unmarked >= 5 {
					t.Errorf("%d parts were not marked", unmarked)
				}
				b.hasRaised(c.sign)
				t.Logf("named after %s", b.track.OnParts.Since.Sub(time.Unix(60, 0)))
				b.run(time.Hour, broken)
				b.hasRaised(c.sign)
				b.run(2*time.Minute, sound)
				b.sound(time.Minute, sound)
			})
		}
	}
}

func TestFramesThatLookBlankEveryDayAreNotMarked(t *testing.T) {
	for name, c := range map[string]struct {
		from  source
		noise float64
	}{
		"a dark field":               {disc(1, 3), 1},
		"a dark field without noise": {disc(0, 0), 0},
		"a backlight":                {disc(300, 0), 0},
		"a backlight and glass":      {disc(300, 250), 1},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.noise = c.noise
			b.sound(time.Hour, b.camera(c.from))
		})
	}
}

func TestABacklightThatFailsIsMarkedAlthoughItsFramesRepeatEveryDay(t *testing.T) {
	b := newBench(t)
	b.noise = 0
	b.sound(time.Minute, b.camera(disc(300, 0)))
	if unmarked, _ := b.run(time.Minute, b.camera(disc(0, 0))); unmarked > 0 {
		t.Errorf("%d black frames were not marked", unmarked)
	}
	b.hasRaised(health.FramesBlack)
}

func TestAPartThatIsSentAgainIsNoRepeat(t *testing.T) {
	c := Counter{Limits: Limits{"": {Repeats: 1}}}
	frames := [...]Look{newBench(t).shoot(plates), newBench(t).shoot(plates, dim)}
	for i, step := range []struct {
		id    string
		frame int
		mark  bool
	}{{"a", 0, false}, {"a", 0, false}, {"", 1, false}, {"a", 0, false}, {"", 1, false}, {"b", 0, true}, {"b", 0, true}, {"", 1, true}} {
		if mark := c.See(Part{ID: step.id, Looks: map[string]Look{"": frames[step.frame]}}); mark != step.mark {
			t.Errorf("verdict %d is marked: %t", i, mark)
		}
	}
}

func TestOneBlackCameraOfManyIsNamed(t *testing.T) {
	b := newBench(t)
	sound, broken := b.camera(plates), b.camera(plates, black)
	b.sound(time.Minute, sound)
	b.run(time.Minute, func() Look {
		if b.parts%8 == 0 {
			return broken()
		}
		return sound()
	})
	b.hasRaised(health.FramesBlack)
}

func TestACameraThatWarmsUpBlackIsStillWatched(t *testing.T) {
	b := newBench(t)
	broken := b.camera(plates, black)
	b.run(8*b.pace, broken)
	b.sound(time.Minute, b.camera(plates))
	if unmarked, _ := b.run(time.Minute, broken); unmarked > 0 {
		t.Errorf("%d black frames were not marked", unmarked)
	}
}

func TestAFlickerIsMarkedAndRaisesNoAlarm(t *testing.T) {
	b := newBench(t)
	sound := b.camera(plates)
	b.sound(time.Minute, sound)
	if unmarked, _ := b.run(5*time.Second, b.camera(plates, black)); unmarked > 0 {
		t.Errorf("%d black frames were not marked", unmarked)
	}
	b.sound(time.Hour, sound)
}

func TestAFaultThatComesAndGoesCallsAPersonOnlyAFewTimes(t *testing.T) {
	b := newBench(t)
	sound, broken := b.camera(plates), b.camera(plates, faded)
	b.sound(time.Minute, sound)
	raised := map[time.Time]bool{}
	for range 20 {
		b.run(time.Minute, broken)
		raised[b.track.OnParts.Since] = true
		b.run(3*time.Minute, sound)
	}
	if len(raised) < 2 || len(raised) > 4 {
		t.Errorf("%d alarms were raised", len(raised))
	}
}

func TestALensThatFoulsOverDaysIsNamed(t *testing.T) {
	b := newBench(t)
	b.pace = 5 * time.Second
	contrast := 1.0
	for ; len(b.alarms) == 0 && contrast > 0.3; contrast *= 0.93 {
		b.run(8*time.Hour, b.camera(plates, mapped(func(level float64) float64 { return 127.5 + contrast*(level-127.5) })))
	}
	if !slices.Equal(b.alarms, []health.Sign{health.FramesFaded}) {
		t.Errorf("the alarms were %v", b.alarms)
	}
	t.Logf("named at a contrast of %.2f", contrast/0.93)
}

func TestALotThatMovesOneFeatureIsToldFromALampOrNoise(t *testing.T) {
	for name, c := range map[string]struct {
		factors map[Feature]float64
		want    health.Sign
	}{
		"darker steel":      {map[Feature]float64{Brightness: 0.55}, ""},
		"a dimmer lamp":     {map[Feature]float64{Brightness: 0.55, Contrast: 0.7}, health.FramesDark},
		"a far darker view": {map[Feature]float64{Brightness: 0.35}, health.FramesDark},
		"a coarser grind":   {map[Feature]float64{SharpDown: 2.4}, ""},
		"noise":             {map[Feature]float64{SharpDown: 2.4, SharpAcross: 2.4}, health.FramesNoisy},
	} {
		b := newBench(t)
		sound := b.camera(plates)
		b.sound(time.Minute, sound)
		b.run(time.Minute, func() Look {
			look := sound()
			for f, factor := range c.factors {
				look.Values[f] *= factor
			}
			return look
		})
		if got := b.track.OnParts.Sign; got != c.want {
			t.Errorf("%s gave the alarm %q", name, got)
		}
	}
}

func TestARunOfDefectsThatLookUnusualRaisesNoAlarmButABlurThatRejectsAllDoes(t *testing.T) {
	b := newBench(t)
	b.pace = time.Second
	sound, unusual := b.camera(plates), b.camera(plates, blurred(1, 1))
	b.sound(time.Hour, sound)
	b.reject = true
	b.sound(200*b.pace, unusual)
	b.pace = time.Second / 20
	b.run(time.Minute, unusual)
	if got := b.track.OnParts.Sign; got != health.FramesBlurred {
		t.Errorf("the alarm is %q", got)
	}
}

func TestAnAcceptedProductStaysNormalBesideTheOldOneAndTheWatchGoesOn(t *testing.T) {
	b := newBench(t)
	old, darker := b.camera(plates), b.camera(plates, mapped(func(level float64) float64 { return 0.15 * level }))
	b.sound(time.Minute, old)
	b.run(time.Minute, darker)
	b.hasRaised(health.FramesBlack)
	b.accept()
	b.run(CountEvery, darker)
	b.sound(time.Hour, darker)
	b.sound(time.Hour, old)
	b.run(time.Minute, b.camera(plates, black))
	if len(b.track.Alarms()) != 1 {
		t.Error("black frames have become normal too")
	}
}

func TestAVersionThatComesDuringAnAlarmLearnsNoScoresFromTheFault(t *testing.T) {
	b := newBench(t)
	sound, broken := b.camera(plates), b.camera(plates, black)
	b.score = 0.01
	b.sound(time.Minute, sound)
	b.run(time.Minute, broken)
	b.version, b.score = "v2", 0.0001
	b.run(time.Hour, broken)
	b.score = 0.01
	b.run(time.Hour, sound)
	if !slices.Equal(b.alarms, []health.Sign{health.FramesBlack}) {
		t.Errorf("the alarms were %v", b.alarms)
	}
}

func TestAWatchThatLearntFromABlackCameraCanForgetIt(t *testing.T) {
	b := newBench(t)
	sound, broken := b.camera(plates), b.camera(plates, black)
	b.sound(time.Minute, broken)
	b.track.Record(Entry{ID: "1", Time: time.Unix(60, 0), Forgot: true})
	b.sound(time.Minute, sound)
	b.run(time.Minute, broken)
	b.hasRaised(health.FramesBlack)
}

func TestAnAgentThatLostItsDiskDuringAFaultTakesTheOthersHistory(t *testing.T) {
	b := newBench(t)
	broken := b.camera(plates, black)
	b.sound(time.Minute, b.camera(plates))
	b.run(time.Minute, broken)
	saved, err := json.Marshal(&b.track)
	if err != nil {
		t.Fatal(err)
	}
	known := b.track.Guidance()
	b.track = Track{}
	if got := known.Follow([]Guidance{b.track.Guidance()}); len(got.Limits) == 0 {
		t.Error("an empty agent takes a node's limits away")
	}
	b.run(time.Minute, broken)
	var other Track
	if err := json.Unmarshal(saved, &other); err != nil {
		t.Fatal(err)
	}
	if b.track.Summary().Tells(other.Summary()) || !other.Summary().Tells(b.track.Summary()) {
		t.Fatal("the younger history is to replace the older")
	}
	b.track.Merge(&other)
	b.run(time.Minute, broken)
	b.hasRaised(health.FramesBlack)
}

func TestANewAgentKeepsTheNodesLimitsUntilTheOthersHistoryComes(t *testing.T) {
	b := newBench(t)
	broken := b.camera(plates, black)
	b.sound(time.Minute, b.camera(plates))
	beforeTheAlarm := b.track.Guidance()
	b.run(time.Minute, broken)
	other := b.track
	b.track = Track{}
	b.track.Inherit(beforeTheAlarm)
	if unmarked, _ := b.run(10*time.Minute, broken); unmarked > 0 {
		t.Errorf("%d black frames have no mark", unmarked)
	}
	if b.track.Summary().Tells(other.Summary()) || !other.Summary().Tells(b.track.Summary()) {
		t.Fatal("the new agent's history is to replace the other's, since it is longer by now")
	}
	b.track.Merge(&other)
	b.run(5*time.Minute, b.camera(plates))
	b.sound(time.Minute, b.camera(plates))
}
