package plan

import (
	"slices"
	"testing"
)

func TestAWithdrawalEndsItsFilesUnderItsNameUpToItsGeneration(t *testing.T) {
	w := Withdrawals{{Digest: Digest{1}, Generation: 2}}
	for f, want := range map[Files]bool{
		{Digest: Digest{1}}:                               false,
		{Digest: Digest{1}, Generation: 1}:                true,
		{Digest: Digest{1}, Generation: 2}:                true,
		{Digest: Digest{1}, Generation: 3}:                false,
		{Digest: Digest{1}, Generation: 1, Model: "bore"}: false,
		{Digest: Digest{2}, Generation: 1}:                false,
	} {
		if w.End(f) != want {
			t.Errorf("%+v: want %t", f, want)
		}
	}
}

func TestWithdrawalsMergeToTheSameSetInAnyOrder(t *testing.T) {
	first, second, other := Files{Digest: Digest{2}, Generation: 1}, Files{Digest: Digest{2}, Generation: 2}, Files{Digest: Digest{1}, Generation: 1}
	for _, got := range []Withdrawals{Withdrawals{first}.With(other, second, Files{}), Withdrawals{other, second}.With(first)} {
		if !slices.Equal(got, Withdrawals{other, second}) {
			t.Errorf("got %v", got)
		}
	}
}
