package yamlfile

import (
	"fmt"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/goccy/go-yaml/ast"
)

// Text returns a scalar as it was typed.
func (v Value) Text(absent string) string {
	if !v.Present() {
		return absent
	}
	if literal, ok := v.node.(*ast.LiteralNode); ok {
		return strings.TrimSpace(literal.Value.Value)
	}
	switch {
	case v.blank():
		v.Failf("%s has no value", v.name)
	case !v.IsScalar():
		v.Failf("%s must be a single value", v.name)
	default:
		return v.node.GetToken().Value
	}
	return absent
}

// Is reports whether the value is the given word, in any case.
func (v Value) Is(word string) bool { return v.IsScalar() && strings.EqualFold(v.Text(""), word) }

// scalar parses a value, and says what was wanted if that fails.
func scalar[T any](v Value, absent T, want string, parse func(string) (T, bool)) T {
	text := v.Text("")
	if !v.Present() {
		return absent
	}
	value, ok := parse(strings.TrimSpace(text))
	if !ok {
		v.Failf("%s must be %s, not %.80q", v.name, want, text)
		return absent
	}
	return value
}

// Bool reads true, yes or on, and false, no or off. An absent value is false.
func (v Value) Bool() bool {
	return scalar(v, false, "true or false", func(string) (bool, bool) {
		yes := v.Is("true") || v.Is("yes") || v.Is("on")
		return yes, yes || v.Is("false") || v.Is("no") || v.Is("off")
	})
}

// Int reads a decimal whole number from low to high.
func (v Value) Int(absent, low, high int) int {
	return scalar(v, absent, fmt.Sprintf("a whole number from %d to %d", low, high), func(text string) (int, bool) {
		n, err := strconv.Atoi(text)
		return n, err == nil && low <= n && n <= high
	})
}

// Float reads a finite number that passes valid, which may be nil. want describes such numbers.
func (v Value) Float(absent float64, want string, valid func(float64) bool) float64 {
	return scalar(v, absent, want, func(text string) (float64, bool) {
		x, err := strconv.ParseFloat(text, 64)
		return x, err == nil && !math.IsInf(x, 0) && !math.IsNaN(x) && (valid == nil || valid(x))
	})
}

// OneOf reads one of the choices.
func (v Value) OneOf(absent string, choices ...string) string {
	return scalar(v, absent, `one of "`+strings.Join(choices, `", "`)+`"`, func(text string) (string, bool) {
		return text, slices.Contains(choices, text)
	})
}

// Fraction reads a share such as 0.05 or 5%, which must lie strictly between low and high.
func (v Value) Fraction(absent, low, high float64) float64 {
	want := fmt.Sprintf("above %g and below %g (that is, %g%%)", low, high, high*100)
	return scalar(v, absent, want, func(text string) (float64, bool) {
		if number, ok := strings.CutSuffix(text, "%"); ok {
			text = strings.TrimSpace(number) + "e-2"
		}
		x, err := strconv.ParseFloat(text, 64)
		return x, err == nil && low < x && x < high
	})
}

// Duration reads a time such as 80ms, 5 min, 1h30m or 30 days, from low to high.
func (v Value) Duration(absent, low, high time.Duration) time.Duration {
	want := fmt.Sprintf("a time with its unit (m is minutes, and a month is 30d), from %s to %s", FormatDuration(low), FormatDuration(high))
	return scalar(v, absent, want, func(text string) (time.Duration, bool) {
		d, ok := ParseDuration(text)
		return d, ok && low <= d && d <= high
	})
}

// ParseDuration reads a time as a file may state it.
func ParseDuration(text string) (time.Duration, bool) {
	n, ok := quantity(text, timeUnit)
	return time.Duration(n), ok
}

// BitRate reads a rate such as 100Mbps, 1 Gbit/s or 12.5MB/s, and returns it in bits a second.
func (v Value) BitRate(absent int64) int64 {
	return scalar(v, absent, "a rate such as 100Mbps or 12.5MB/s, from 1kbps to 1000Gbps", func(text string) (int64, bool) {
		n, ok := quantity(text, rateUnit)
		return n, ok && 1e3 <= n && n <= 1e12
	})
}

var term = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^(\d*\.?\d+) *([A-Za-zµ/]+) *`) })

// quantity adds up numbers with units. A unit of zero is an unknown one.
func quantity(text string, unit func(string) int64) (int64, bool) {
	const longest = 64
	if text == "0" || text == "" || len(text) > longest {
		return 0, text == "0"
	}
	var sum big.Rat
	for text != "" {
		match := term().FindStringSubmatch(text)
		if match == nil || unit(match[2]) == 0 {
			return 0, false
		}
		number, _ := new(big.Rat).SetString(match[1])
		sum.Add(&sum, number.Mul(number, big.NewRat(unit(match[2]), 1)))
		text = text[len(match[0]):]
	}
	whole := new(big.Int).Quo(sum.Num(), sum.Denom())
	return whole.Int64(), whole.IsInt64()
}

const day = 24 * time.Hour

func timeUnit(name string) int64 {
	if name == "M" {
		return 0 // many tools read it as months
	}
	switch strings.ToLower(name) {
	case "us", "µs":
		return int64(time.Microsecond)
	case "ms", "msec", "millisecond", "milliseconds":
		return int64(time.Millisecond)
	case "s", "sec", "secs", "second", "seconds":
		return int64(time.Second)
	case "m", "min", "mins", "minute", "minutes":
		return int64(time.Minute)
	case "h", "hr", "hrs", "hour", "hours":
		return int64(time.Hour)
	case "d", "day", "days":
		return int64(day)
	case "w", "week", "weeks":
		return int64(7 * day)
	}
	return 0
}

func rateUnit(name string) int64 {
	scale := int64(1)
	if i := strings.Index("kmg", strings.ToLower(name[:1])); i >= 0 {
		scale, name = [...]int64{1e3, 1e6, 1e9}[i], name[1:]
	}
	if name == "B/s" {
		return 8 * scale
	}
	if name == "Bps" {
		return 0 // it says bytes, and earlier releases read it as bits
	}
	switch strings.ToLower(name) {
	case "bps", "b/s", "bit", "bit/s", "bits/s":
		return scale
	}
	return 0
}

// FormatDuration writes a time as a file would state it: 5m, not 5m0s.
func FormatDuration(d time.Duration) string {
	if d >= day && d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	text := d.String()
	for _, zero := range []string{"m0s", "h0m"} {
		if strings.HasSuffix(text, zero) {
			text = text[:len(text)-2]
		}
	}
	return text
}
