package yamlfile

import (
	"strings"
	"testing"
)

func TestJSONMeansWhatItMeansToOtherPrograms(t *testing.T) {
	root, _, err := ParseJSON("f.json", []byte("\ufeff{\"<<\"\r\n:\t\"a\\/b\\t\\ud83d\\ude00 # c\",\n\"size\":224.00, \"name\": \"1.0\", \"rate\": 1e-05}"))
	if err != nil {
		t.Fatal(err)
	}
	f := root.Fields("<<", "size", "name", "rate")
	if f["<<"].Text("") != "a/b\t😀 # c" || f["size"].Int(0, 0, 999) != 224 || f["name"].Text("") != "1.0" || f["rate"].Float(0, "", nil) != 1e-5 {
		t.Errorf("misread: %v", root.Err())
	}
	if line := f["size"].Position().Line; line != 3 || root.Err() != nil {
		t.Errorf("size is on line %d: %v", line, root.Err())
	}
}

func TestJSONMayUseNothingOfYAML(t *testing.T) {
	for text, want := range map[string]string{
		"{\n\"a\": 1,\n}": "f.json:3: invalid character '}' looking for beginning of object key string; remove the comma",
		"{\n# why\n}":     "f.json:2: invalid character '#' looking for beginning of object key string; JSON has no comments",
		"a: 1":            "f.json:1: invalid character 'a'",
		"":                "f.json:1: unexpected end",
	} {
		if _, _, err := ParseJSON("f.json", []byte(text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q gives %v; want %q", text, err, want)
		}
	}
}
