package part

import (
	"strings"
	"testing"

	"kestrel/oip"
)

func TestEveryIDThatANodeJudgesIsRecordedWhole(t *testing.T) {
	id := strings.Repeat("x", oip.MaxPartID)
	var decoder Decoder
	_, got, err := decoder.Decode(EncodeBlock(Header{Node: "p01/l01/n1"}, []Record{{ID: id, Version: "v1"}}))
	if err != nil || len(got) != 1 || got[0].ID != id {
		t.Fatalf("an id of %d bytes came back as %v, %v", len(id), got, err)
	}
}
