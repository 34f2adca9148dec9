package modelstore

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"kestrel/internal/pki"
)

// tensor returns n float32 weights around zero. In a pruned one most are zero, in stretches.
func tensor(random *rand.Rand, n int, pruned bool) []byte {
	data := make([]byte, 4*n)
	for i, keep := 0, true; i < n; i++ {
		if pruned && i%64 == 0 {
			keep = random.IntN(5) == 0
		}
		if keep {
			binary.LittleEndian.PutUint32(data[4*i:], math.Float32bits(float32(random.NormFloat64()*0.02)))
		}
	}
	return data
}

// layers returns tensors of very uneven sizes, of about size bytes in all.
func layers(random *rand.Rand, size int, pruned bool) (tensors [][]byte) {
	for left := size; left > 0; left -= len(tensors[len(tensors)-1]) {
		tensors = append(tensors, tensor(random, 1+random.IntN(1<<(8+random.IntN(12))), pruned))
	}
	return tensors
}

// retrain replaces the chosen tensors, and gives the file a header of another length, as an exporter does.
func retrain(random *rand.Rand, tensors [][]byte, pruned bool, header int, chosen func(i int) bool) (weights []byte, changed int) {
	weights = make([]byte, header)
	for i, t := range tensors {
		if chosen(i) {
			t, changed = tensor(random, len(t)/4, pruned), changed+len(t)
		}
		weights = append(weights, t...)
	}
	return weights, changed
}

// upgrade gives a store the rig's present model, and then sets other weights.
func (r *rig) upgrade(weights []byte) (old *machine, oldWeights string) {
	old = r.holder(pki.Site)
	oldWeights = old.weights()
	r.setWeights(weights)
	return old, oldWeights
}

func TestOnlyWhatIsNewCrossesAfterAShift(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	r, tensors := newRig(t, 1), layers(random, 12e6, false)
	r.cuts = defaultCuts()
	r.setWeights(slices.Concat(tensors...))
	weights, changed := retrain(random, tensors, false, 13, func(i int) bool { return i == len(tensors)/2 })
	m, _ := r.upgrade(weights)
	hq := r.holder(pki.HQ)
	m.fetch(hq).succeeds()
	if sent := hq.sent.Load(); sent > int64(changed)+1.5e6 {
		t.Errorf("%d bytes crossed for a change of %d", sent, changed)
	}
}

func everyOtherChunkChanged(r *rig) []byte {
	weights := slices.Clone(r.files["weights.bin"])
	for at := 0; at < len(weights); at += 2 * chunkSize {
		weights[at]++
	}
	return weights
}

func TestScatteredChangesComeInOneRequest(t *testing.T) {
	t.Parallel()
	r := newRig(t, 8)
	m, _ := r.upgrade(everyOtherChunkChanged(r))
	hq := r.holder(pki.HQ)
	m.fetch(hq).succeeds()
	if hq.sentAbout(4); hq.asked.Load() != 2 {
		t.Errorf("%d requests, want one for the manifest and one for the chunks", hq.asked.Load())
	}
}

func TestDamageInTheOldModelIsNotCopied(t *testing.T) {
	t.Parallel()
	r := newRig(t, 8)
	before := r.model
	m, path := r.upgrade(everyOtherChunkChanged(r))
	must(t, os.Truncate(path, 5*chunkSize))
	hq := r.holder(pki.HQ)
	m.fetch(hq).succeeds()
	if hq.sentAbout(6); m.Has(before.Digest) {
		t.Error("the damaged model still counts as held")
	}
}

func TestARelayPassesOnWhatItCopies(t *testing.T) {
	t.Parallel()
	r := newRig(t, 8)
	relay, _ := r.upgrade(everyOtherChunkChanged(r))
	hq, empty := r.holder(pki.HQ), r.machine(pki.Site)
	release := hq.stallAfter(2)
	relayed, f := relay.fetch(hq), empty.fetch(relay)
	empty.awaitChunks(4)
	release()
	relayed.succeeds()
	f.succeeds()
	hq.sentAbout(4)
}

// BenchmarkCuts reports the part of a retrained model that must cross the link, manifest included, beside the part that is new.
func BenchmarkCuts(b *testing.B) {
	for _, size := range []int{23e6, 97e6} {
		for _, change := range []string{"head", "shifted-head", "pruned-shifted-head", "tenth-of-layers"} {
			random, pruned, header := rand.New(rand.NewPCG(uint64(size), 2)), change == "pruned-shifted-head", 0
			tensors := layers(random, size, pruned)
			chosen := func(i int) bool { return i >= len(tensors)*9/10 }
			if change == "tenth-of-layers" {
				chosen = func(i int) bool { return i%10 == 0 }
			} else if change != "head" {
				header = 13
			}
			weights, changed := retrain(random, tensors, pruned, header, chosen)
			before, after := writeFiles(b, map[string][]byte{"w": slices.Concat(tensors...)}), writeFiles(b, map[string][]byte{"w": weights})
			for _, c := range []cuts{{256 << 10, 256 << 10}, {128 << 10, 128 << 10}, defaultCuts()} {
				b.Run(fmt.Sprintf("%dMB/%s/%d-%dKiB", size/1e6, change, c.least>>10, c.most>>10), func(b *testing.B) {
					old, err := scan(before, c)
					must(b, err)
					var next *Upload
					for b.SetBytes(int64(len(weights))); b.Loop(); must(b, err) {
						next, err = scan(after, c)
					}
					b.ReportMetric(float64(changed)/float64(len(weights)), "new")
					b.ReportMetric(float64(crossing(old.m, next.m))/float64(len(weights)), "crosses")
				})
			}
		}
	}
}

func crossing(old, next *manifest) int {
	bytes := len(next.raw)
	for _, c := range next.chunks {
		if !slices.ContainsFunc(old.chunks, func(o chunk) bool { return o.Hash == c.Hash }) {
			bytes += c.Len
		}
	}
	return bytes
}
