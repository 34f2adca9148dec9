package plan

import (
	"errors"
	"reflect"
	"testing"
)

func TestAMachineCompletesTheChangedSectionsFromItsOwn(t *testing.T) {
	base, next := sent(t, new(threeNames().Split().Pack())), threeNames()
	next.Epoch, next.Lines[0].Tracks[1].Prefetch = 10, "a1"
	news := sent(t, new(next.Split().Pack()).Without(base.Inventory()))
	if len(news.Sections) != 1 {
		t.Errorf("%d sections travel for a change under one name", len(news.Sections))
	}
	whole, err := news.Complete(base)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := sent(t, whole).Unpack(); err != nil || !reflect.DeepEqual(got, next) {
		t.Errorf("got %+v and the error %v, want %+v", got, err, next)
	}
	other := threeNames()
	other.Lines[1].Tracks[1].Prefetch = "c1"
	if _, err := news.Complete(new(other.Split().Pack())); !errors.Is(err, ErrLacksSection) {
		t.Errorf("with another plan than the sender counted on, the error is %v", err)
	}
}

func TestAHeaderAloneIsCompletedAndAPlanInOnePieceLeftAlone(t *testing.T) {
	base, next := new(threeNames().Split().Pack()), threeNames()
	next.Epoch++
	header := sent(t, new(next.Split().Pack()).Without(base.Inventory()))
	if whole, err := header.Complete(base); err != nil || len(header.Sections) > 0 || len(whole.Sections) != len(base.Sections) {
		t.Errorf("%d sections travel, and the error is %v", len(header.Sections), err)
	}
	next.Format = Format
	piece := &Signed{Body: Pack(next).Bytes()}
	if got, err := piece.Without(base.Inventory()).Complete(base); got != piece || err != nil {
		t.Errorf("a plan in one piece becomes %+v, with the error %v", got, err)
	}
}

// Plans share the sections that they have decoded.
func TestUnpackingAPlanLeavesTheOneBeforeAlone(t *testing.T) {
	base := new(threeNames().Split().Pack())
	first, _ := base.Unpack()
	next := threeNames()
	next.First[len(next.First)-1] = 77
	whole, _ := new(next.Split().Pack()).Without(base.Inventory()).Complete(base)
	if _, err := whole.Unpack(); err != nil || !reflect.DeepEqual(first, threeNames()) {
		t.Errorf("the first plan is now %+v, and the error %v", first, err)
	}
}
