package runtime

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"kestrel/internal/health"
	"kestrel/internal/node/runtime/supervisor"
)

// foreignError is a failed load, or an objection, of a runner other than kestrel-onnx.
type foreignError struct{ error }

func (e foreignError) Unwrap() error { return e.error }

// knownPhrases name the common causes of a failed load, the most telling first.
var knownPhrases = []string{
	"No module named 'torch'", "No module named 'torchvision'", "No module named 'numpy'", "No module named",
	"cannot open shared object file", "out of memory", "bad_alloc", "MemoryError", "training mode", "random numbers",
	"every part the same verdict", "reads only one of its values", "its classes last", "number its replies", "needs a runner of protocol 2",
	"Permission denied", "No such file", "No space left", "NVIDIA driver", "CUDA error", "ImportError", "KeyError",
	"Illegal instruction", "Segmentation fault", "signal: aborted", supervisor.Killed, "warm-up",
}

// QuoteLoadError returns what may leave the plant of an error of Load.
//
// A load has a new process, which gets only the model and noise, and our own runtimes keep nothing from one process to the
// next. Another runner might, and so might a script around ours, which shares its output. No filter can tell a part's id,
// verdict or pixels from other words, so of their text only one of the knownPhrases leaves.
func QuoteLoadError(err error) string {
	text, withheld, _ := strings.Cut(err.Error(), supervisor.BeforeOutput)
	if _, foreign := errors.AsType[foreignError](err); foreign {
		text, withheld = "its runner failed", err.Error()
	}
	said := func(phrase string) bool { return strings.Contains(strings.ToLower(withheld), strings.ToLower(phrase)) }
	if i := slices.IndexFunc(knownPhrases, said); i >= 0 {
		text += fmt.Sprintf(" with %q", knownPhrases[i])
	}
	// A library's message may begin with the cause, or end with it.
	const half = (health.MaxFailureWords - 1) / 2
	if all := []rune(text); len(all) > health.MaxFailureWords {
		return string(all[:half]) + "…" + string(all[len(all)-half:])
	}
	return text
}
