package config

import (
	"fmt"
	"os"
	"strings"

	"kestrel/internal/platform/yamlfile"
)

// outside reads a value that may also be written {env: VARIABLE} or {file: PATH}, so that many machines can share one file.
// The error says that there is no value in that place. It never has the value, which may be a token.
func outside(file string, v yamlfile.Value) (string, error) {
	if !v.IsMapping() {
		return v.Text(""), nil
	}
	var place, text string
	switch f := v.Fields("env", "file"); {
	case f["env"].Present() == f["file"].Present():
		v.Failf("write either {env: VARIABLE} or {file: PATH}")
		return "", nil
	case f["env"].Present():
		variable := f["env"].Text("")
		place, text = "the variable "+variable, os.Getenv(variable)
	default:
		place = beside(file, f["file"], "")
		content, err := yamlfile.Read(place)
		if err != nil {
			return "", err
		}
		text = string(content)
	}
	if text = strings.TrimSpace(text); text == "" {
		return "", fmt.Errorf("%s holds nothing", place)
	}
	return text, nil
}
