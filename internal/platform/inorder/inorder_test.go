package inorder

import (
	"errors"
	"io"
	"slices"
	"testing"
)

func TestResultsKeepTheirOrderAndEndAtAnError(t *testing.T) {
	endless := func(yield func(int) bool) {
		for n := 0; yield(n); {
			n++
		}
	}
	secondDone := make(chan struct{})
	var used []int
	err := Map(t.Context(), endless, func(n int) (int, error) {
		switch n {
		case 0:
			<-secondDone
		case 1:
			close(secondDone)
		}
		return n, nil
	}, func(n int) error {
		used = append(used, n)
		if n == 3 {
			return io.EOF
		}
		return nil
	})
	if !errors.Is(err, io.EOF) || !slices.Equal(used, []int{0, 1, 2, 3}) {
		t.Errorf("used %v, and got %v", used, err)
	}
}
