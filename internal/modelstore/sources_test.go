package modelstore

import "testing"

func TestWhenASourceIsTooSlow(t *testing.T) {
	near, far := Source{}, Source{Far: true}
	for name, c := range map[string]struct {
		current, next Source
		rate, left    float64
		want          bool
	}{
		"a fast relay":                               {near, near, 12e6, 0, false},
		"a relay on a slow port":                     {near, near, 4e6, 0, true},
		"but not if the link would carry it again":   {near, far, 4e6, 0, false},
		"unless it is slower than most links":        {near, far, 1e5, 0, true},
		"a replica that fills a link of 20 Mbps":     {far, far, 2.5e6, 0, false},
		"a slow replica":                             {far, far, 1e5, 0, true},
		"but not a second one that is about as slow": {far, far, 1e5, 1.2e5, false},
		"one that is far slower still":               {far, far, 1e4, 5e5, true},
	} {
		if got := tooSlow(c.current, c.next, c.rate, c.left); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
