package runtime

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf8"

	"kestrel/internal/health"
)

func TestWhatARunnerKeptOfEarlierPartsIsNotQuoted(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"kestrel-other": "#!/bin/sh\nexit 1\n",
		SpecFile:        strings.Replace(exampleSpec, `"onnx"`, `"other"`, 1),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("PATH", dir)
	_, err := Load(t.Context(), dir, "p01/l01/n1")
	if _, foreign := errors.AsType[foreignError](err); !foreign {
		t.Fatalf("the load gave %#v", err)
	}
	said := errors.New("resuming after part AX-20931 (0.97): no module named torchvision")
	if got := QuoteLoadError(foreignError{said}); got != "resuming after part # # no module named torchvision" {
		t.Errorf("another runner is quoted as %q", got)
	}
	if got := QuoteLoadError(said); got != said.Error() {
		t.Errorf("our own is quoted as %q", got)
	}
}

func TestALongQuoteKeepsBothEnds(t *testing.T) {
	got := QuoteLoadError(errors.New("first" + strings.Repeat("é", 5000) + "last"))
	if !strings.HasPrefix(got, "first") || !strings.HasSuffix(got, "last") || utf8.RuneCountInString(got) > health.MaxFailureWords {
		t.Error(got)
	}
}
