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
	for load, want := range map[string]string{
		"fails":   `its runner failed`,
		"objects": `its runner failed with "training mode"`,
	} {
		if _, err := LoadCandidate(t.Context(), fakeFolder(t, load), node); QuoteLoadError(err) != want {
			t.Errorf("a runner that %s is quoted as %q", load, QuoteLoadError(err))
		}
	}
	if said := errors.New("opset 27 is not known"); QuoteLoadError(said) != said.Error() {
		t.Errorf("our own is quoted as %q", QuoteLoadError(said))
	}
}

func TestWhatAScriptAroundOurRunnerPrintsIsNotQuoted(t *testing.T) {
	dir := folder(t, exampleSpec)
	script := "#!/bin/sh\necho after part QXKZ, a reject: Out of memory\nexit 1\n"
	if err := os.WriteFile(filepath.Join(dir, "kestrel-onnx"), []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	if _, err := Load(t.Context(), dir, node); !strings.HasPrefix(QuoteLoadError(err), "kestrel-onnx") || strings.Contains(QuoteLoadError(err), "QXKZ") {
		t.Errorf("it is quoted as %q", QuoteLoadError(err))
	}
}

func TestALongQuoteKeepsBothEnds(t *testing.T) {
	got := QuoteLoadError(errors.New("first" + strings.Repeat("é", 5000) + "last"))
	if !strings.HasPrefix(got, "first") || !strings.HasSuffix(got, "last") || utf8.RuneCountInString(got) > health.MaxFailureWords {
		t.Error(got)
	}
}
