package part

import (
	"bytes"
	"testing"
)

func TestABlockKeepsEachRecordsVariantsWhereEarlierReleasesDoNotRead(t *testing.T) {
	all := []judgedBy{{"orin", "cpu", "ort"}, {"orin", "cpu", "ort"}, {}, {"orin", "", "ort"}, {"orin", "cpu", "ort"}}
	var records, bare []Record
	for _, by := range all {
		bare = append(bare, Record{ID: "a", Version: "v2"})
		records = append(records, Record{ID: "a", Version: "v2", Variant: by.variant, OtherVariant: by.other, Runner: by.runner})
	}
	block := EncodeBlock(Header{Node: "p01/l01/n1"}, records)
	if !bytes.HasPrefix(block, EncodeBlock(Header{Node: "p01/l01/n1"}, bare)) {
		t.Error("the variants change the rest of the block")
	}
	h, got, err := new(Decoder).Decode(block)
	if err != nil || h.Floor+h.Ceiling+h.Cleared != 0 {
		t.Fatal(h, err)
	}
	for i, by := range all {
		if got[i].judgedBy() != by {
			t.Errorf("record %d has %+v, want %+v", i, got[i].judgedBy(), by)
		}
	}
	if _, _, err := new(Decoder).Decode(block[:len(block)-1]); err == nil {
		t.Error("a block that is cut short decodes")
	}
}
