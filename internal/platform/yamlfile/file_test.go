package yamlfile

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

// read walks a small schema that has one field of each kind.
func read(text string) (string, error) {
	root, err := Parse("f.yaml", []byte(text))
	if err != nil {
		return "", err
	}
	f := root.Fields("text", "int", "bool", "share", "time", "rate", "list", "sub")
	var got []string
	for name, value := range map[string]any{
		"text": f["text"].Text(""), "int": f["int"].Int(0, 0, 100), "bool": f["bool"].Bool(), "share": f["share"].Fraction(0, 0, 1),
		"time": f["time"].Duration(0, 0, 100*day), "rate": f["rate"].BitRate(0),
	} {
		if f[name].Present() {
			got = append(got, fmt.Sprint(value))
		}
	}
	for _, item := range f["list"].List() {
		got = append(got, flatten(item, 0)...)
	}
	return strings.Join(append(got, flatten(f["sub"].Fields("a", "b")["a"], 0)...), ","), root.Err()
}

func flatten(v Value, depth int) (texts []string) {
	switch {
	case !v.Present() || depth > 20:
	case v.IsScalar():
		return []string{v.Text("")}
	default:
		for _, item := range v.List() {
			texts = append(texts, flatten(item, depth+1)...)
		}
	}
	return texts
}

func TestValuesAsPeopleTypeThem(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("text: größe\r\n")
	for text, want := range map[string]string{
		"text: 01": "01", "text: 1.10": "1.10", "text: 0x1F": "0x1F", "text: 1e3": "1e3", "text: no": "no", "text: True": "True",
		"text: 1_000": "1_000", "text: '01'": "01", "text: !!str 01": "01", "text: 2024-01-01": "2024-01-01", "text: >\n  a\n": "a",
		"int: 010": "10", `int: "7"`: "7", "bool: Yes": "true", "bool: off": "false",
		"share: 0.05": "0.05", "share: 5%": "0.05", "share: 99.9 %": "0.999", "share: .5": "0.5",
		"time: 80ms": "80ms", "time: 5 min": "5m0s", "time: 1h 30m": "1h30m0s", "time: 1.5h": "1h30m0s", "time: 2 Days": "48h0m0s", "time: 0": "0s",
		"time: 5 MIN": "5m0s", "---\n# header\n---\ntext: a\n---\n---\n": "a", "text: |\n  ---\n  a\n": "---\na",
		"rate: 100Mbps": "100000000", "rate: 1 Gbit/s": "1000000000", "rate: 12.5MB/s": "100000000", "rate: 20mbit": "20000000",
		"rate: 100MBPS": "100000000", "rate: 100MBit/s": "100000000",
		"list: a": "a", "list: [a, b,]": "a,b", "list:\n- a\n- b": "a,b", "list: [&x [a], *x]": "a,a", "list:": "",
		"sub:\n  <<: {a: 1}\n  b: 2": "1", "sub:\n  a: 2\n  <<: {a: 1}": "2",
		"sub:\n  <<: [{b: 2}, {a: 1}, {a: 3}]": "1", "sub:\n  <<: [&x {a: 1}, *x]\n  a: 2": "2",
		"\ufefftext: a": "a", "# note\r\ntext: a # why\r\n": "a", utf16: "größe", "---\ntext: a\n...\n": "a", "%YAML 1.2\n---\ntext: a\n---\n": "a",
		"sub: {b: 2,\ta:\t1}\t# why": "1", "{\n\t\"text\": \"a\"\n}": "a", "# gr\xf6\xdfe\ntext: a": "a",
	} {
		if got, err := read(text); got != want || err != nil {
			t.Errorf("%q gives %q, %v; want %q", text, got, err, want)
		}
	}
}

func TestFaultsNameTheLine(t *testing.T) {
	bomb := "list:\n- &a0 [x, x, x, x, x, x, x, x, x, x]\n"
	for i := 1; i < 10; i++ {
		bomb += fmt.Sprintf("- &a%d [%s]\n", i, strings.Repeat(fmt.Sprintf("*a%d, ", i-1), 10))
	}
	for _, c := range []struct{ text, want string }{
		{"\nint: 5.9", `f.yaml:2: int must be a whole number from 0 to 100, not "5.9"`},
		{"# a\r\n# b\r\nint: 101\r\n", "f.yaml:3: int must be"},
		{"share: 95", "f.yaml:1: share must be above 0 and below 1"},
		{"share: .nan", "f.yaml:1: share must be"},
		{"share: 0,95", "f.yaml:1: share must be"},
		{"time: 300", "f.yaml:1: time must be a time with its unit"},
		{"time: 1M", "f.yaml:1: time must be a time with its unit (m is minutes, and a month is 30d)"},
		{"time: 1 M", "f.yaml:1: time must be"},
		{"text: a\n---\n# nothing\n---\nint: 1", "f.yaml:5: a second document"},
		{"text: a\n...\n---\n---\nint: 1", "f.yaml:5: a second document"},
		{"time: -5m", "f.yaml:1: time must be"},
		{"time: 99999999999999999999h", "f.yaml:1: time must be"},
		{"rate: 100", "f.yaml:1: rate must be a rate such as"},
		{"rate: 10MBps", "f.yaml:1: rate must be a rate such as 100Mbps or 12.5MB/s"},
		{"rate: 100M", "f.yaml:1: rate must be a rate such as"},
		{"int: 1\t2", `f.yaml:1: int must be a whole number from 0 to 100, not "1 2"`},
		{"bool: maybe", "f.yaml:1: bool must be true or false"},
		{"text:\nint: 1", "f.yaml:1: text has no value"},
		{"text: [a]", "f.yaml:1: text must be a single value"},
		{"list: {a: b}", "f.yaml:1: list must be a list"},
		{"sub:\n  a: 1\n  c: 2", `f.yaml:3: unknown field "c"; the fields here are a, b`},
		{"text: a\ntext: b", "f.yaml:2: "},
		{"text: a\n---\ntext: b", "f.yaml:3: a second document"},
		{"sub:\n\ta: 1", "indent with spaces"},
		{"list: [*]", `write "*"`},
		{"list:\n  - *\n", `write "*"`},
		{"list: &x *x", "f.yaml:1: "},
		{"sub: &x\n  <<: *x", "merged into itself"},
		{"sub: &x\n  <<: [*x, *x]", "merged into itself"},
		{"\"\\e[2J\": 1", `unknown field "\x1b[2J"`},
		{"# only a comment\n", "f.yaml: the file is empty"},
		{"- a", "f.yaml:1: the file must hold fields"},
		{bomb, "once its aliases are expanded"},
		{"list: " + strings.Repeat("[", 100_000), "f.yaml:1: values are nested"},
		{strings.Repeat("- ", 100_000), "f.yaml:1: values are nested"},
		{strings.Repeat("a:\n  b: 1\n", 5000), "f.yaml:2001: more than the limit of 1000 fields"},
		{"{" + strings.Repeat("a, ", 5000) + "}", "f.yaml:1: more than the limit of 1000 values are left empty"},
		{"[" + strings.Repeat("{a}, {a: }, ", 501) + "]", "values are left empty"},
		{strings.Repeat("- a:\n  b: 1\n", 5000), "f.yaml:2002: more than the limit of 1000 values are left empty"},
		{strings.Repeat("- a: &x # none\n", 5000), "values are left empty"},
		{strings.Repeat("-\n- 1\n", 5000), "values are left empty"},
		{strings.Repeat("#", MaxSize+1), "larger than the limit of 4 MiB"},
	} {
		if _, err := read(c.text); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.60q gives %v; want %q", c.text, err, c.want)
		}
	}
}

func TestFormatDuration(t *testing.T) {
	for d, want := range map[time.Duration]string{
		0: "0s", 10 * time.Second: "10s", 10 * time.Minute: "10m", 90 * time.Second: "1m30s", time.Hour: "1h", 70 * time.Minute: "1h10m", 2 * day: "2d",
	} {
		if got := FormatDuration(d); got != want {
			t.Errorf("%v is written %q, want %q", d, got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("text: a\nint: 1\nshare: 5%\ntime: 1h 5m\nrate: 1Gbps\nlist: [&a x, *a]\nsub:\n  <<: {a: !!str 1}\n")
	f.Add("? text\n: |\n  a\n")
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := read(text); err != nil && (!strings.HasPrefix(err.Error(), "f.yaml:") || strings.ContainsAny(err.Error(), "\n\x1b")) {
			t.Errorf("the error %q is not one plain line that names the file", err)
		}
	})
}

func TestOrdinaryStylesLeaveNoValueEmpty(t *testing.T) {
	item := "- id: p\n  lines:\n  - {id: l, nodes: [a, b, {id: c,}], more: {}}\n  site: # comment\n    cap: 1\n  other:\n    - c\n-\n  id: q\n"
	if _, err := Parse("f.yaml", []byte(strings.Repeat(item, 2000))); err != nil {
		t.Fatal(err)
	}
}

func TestTooManyTokensAreRefusedBeforeTheyAreParsed(t *testing.T) {
	for _, item := range []string{"a,", "- a\n", `"",`, "[],", "#\n"} {
		text := []byte(strings.Repeat(item, MaxSize/len(item)))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Parse("f.yaml", text)
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; err == nil || !strings.Contains(err.Error(), "words and marks") || spent > 20*MaxSize {
			t.Errorf("a file of %q cost %d MB, and gave %v", item, spent>>20, err)
		}
	}
}
