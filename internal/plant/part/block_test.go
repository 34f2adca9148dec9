package part

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/internal/plan"
)

func TestBlockKeepsEveryField(t *testing.T) {
	record := rapid.Custom(func(t *rapid.T) Record {
		flag := func() bool { return rapid.Bool().Draw(t, "flag") }
		version := rapid.SampledFrom([]plan.Version{"", "v1", "v2"})
		r := Record{
			ID: rapid.StringMatching(`(A-10)?.{0,20}`).Draw(t, "id"), Time: time.UnixMilli(rapid.Int64Range(-1e13, 1e13).Draw(t, "time")),
			Epoch: plan.Epoch(rapid.Uint64().Draw(t, "epoch")), Version: version.Draw(t, "version"), Other: version.Draw(t, "other"),
			Candidate: Side(rapid.IntRange(0, 2).Draw(t, "side")), Rollout: plan.Epoch(rapid.IntRange(0, 1).Draw(t, "rollout")),
			Wave: rapid.IntRange(0, 1).Draw(t, "wave"), Reject: flag(), OtherReject: flag(), Late: flag(), Failed: flag(), Reinspect: flag(), Untrusted: flag(),
			Scored: flag(), Skipped: flag(), BaselineLate: flag(), BaselineFailed: flag(), OverCap: flag(),
		}
		if r.Scored {
			r.Score = rapid.Float32().Draw(t, "score")
		}
		return r
	})
	var decoder Decoder
	rapid.Check(t, func(t *rapid.T) {
		h := Header{Node: "p01/l01/n1", Boot: 1 << 63, Seq: 7, Previous: 3, Last: true, Sealed: time.UnixMilli(1e12)}
		h.Floor, h.Ceiling = plan.Epoch(rapid.IntRange(0, 1).Draw(t, "floor")), plan.Epoch(rapid.IntRange(0, 1).Draw(t, "ceiling"))
		records := rapid.SliceOf(record).Draw(t, "records")
		gotHeader, got, err := decoder.Decode(EncodeBlock(h, records))
		if err != nil || gotHeader != h || !slices.Equal(got, records) {
			t.Fatalf("got %v, %v, %v", gotHeader, got, err)
		}
	})
}

func TestNewerBlockIsRefused(t *testing.T) {
	if _, err := DecodeHeader([]byte{blockFormat + 1}); err == nil || !strings.Contains(err.Error(), "newer kestrel") {
		t.Errorf("got %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(EncodeBlock(Header{Node: "n"}, []Record{{ID: "A-1", Version: "v1"}, {ID: "A-2", Other: "v2"}}))
	f.Fuzz(func(t *testing.T, block []byte) {
		h, records, err := new(Decoder).Decode(block)
		if err != nil {
			return
		}
		if _, again, err := new(Decoder).Decode(EncodeBlock(h, records)); err != nil || fmt.Sprint(again) != fmt.Sprint(records) { // a score may be NaN
			t.Fatalf("%v became %v, %v", records, again, err)
		}
	})
}

func TestBlockOfFormat1StillOpens(t *testing.T) {
	block, _ := hex.DecodeString("010a7030312f6c30312f6e310000000080a094a58d1d022107000002763100000003412d31b20307050102763102763200020132")
	h, got, err := new(Decoder).Decode(block)
	at := time.UnixMilli(1e12)
	want := []Record{
		{ID: "A-1", Time: at, Epoch: 7, Version: "v1", Reject: true},
		{ID: "A-2", Time: at, Epoch: 7, Version: "v1", Other: "v2", Candidate: OtherSide, Rollout: 5, Wave: 1, Late: true, Failed: true},
	}
	if err != nil || h.Node != "p01/l01/n1" || !slices.Equal(got, want) {
		t.Errorf("got %v, %v, %v", h, got, err)
	}
}

// Release 5 wrote this block. Its first record ends with a weight of 300.
func TestBlockWithAWeightStillOpens(t *testing.T) {
	block, _ := hex.DecodeString("020a7030312f6c30312f6e310000000080a094a58d1d0002e644070000027632027631000003412d31ac02810400020132")
	_, got, err := new(Decoder).Decode(block)
	at := time.UnixMilli(1e12)
	want := []Record{
		{ID: "A-1", Time: at, Epoch: 7, Version: "v2", Other: "v1", OtherReject: true, Reinspect: true},
		{ID: "A-2", Time: at, Epoch: 7, Version: "v2", Reject: true},
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}
