package hq

import (
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"
)

func TestReleasedSchemaNamesStay(t *testing.T) {
	_, text := newFleet(t).raw(1, http.MethodGet, "/v1/openapi.json", "", nil)
	var doc struct {
		Components struct{ Schemas map[string]any }
	}
	if err := json.Unmarshal([]byte(text), &doc); err != nil {
		t.Fatal(err)
	}
	for _, name := range strings.Fields(string(must(os.ReadFile("testdata/schema-names.txt")))) {
		if doc.Components.Schemas[name] == nil {
			t.Errorf("the schema %s is gone, which breaks generated clients", name)
		}
	}
}
