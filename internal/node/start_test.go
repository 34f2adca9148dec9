package node

import (
	"slices"
	"testing"
	"testing/synctest"

	"kestrel/internal/node/swap"
)

func TestASearchEndsAtTheFirstMachineThatTakesItsCall(t *testing.T) {
	addrs := []string{"off", "up", "up too"}
	for anyOne, want := range map[bool][]string{true: addrs[:2], false: addrs} {
		synctest.Test(t, func(t *testing.T) {
			var called []string
			callEach(t.Context(), swap.Hail{Addrs: addrs, AnyOne: anyOne}, func(addr string, taken func()) {
				if called = append(called, addr); addr != "off" {
					taken()
				}
			})
			if !slices.Equal(called, want) {
				t.Errorf("with AnyOne %t, it called %q", anyOne, called)
			}
		})
	}
}
