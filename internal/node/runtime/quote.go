package runtime

import (
	"errors"
	"regexp"

	"kestrel/internal/health"
)

// foreignError is a failed load of a runner other than kestrel-onnx.
type foreignError struct{ error }

func (e foreignError) Unwrap() error { return e.error }

var wordWithDigit = regexp.MustCompile(`\S*\pN\S*`)

// QuoteLoadError returns what may leave the plant of an error of Load.
//
// A load has a new process, which gets only the model and noise. Our own runtimes keep nothing from one process to the
// next. Another runner might, and print it, so its words lose whatever could be a serial number, a time or a score.
func QuoteLoadError(err error) string {
	text := err.Error()
	if _, foreign := errors.AsType[foreignError](err); foreign {
		text = wordWithDigit.ReplaceAllString(text, "#")
	}
	// A library's message begins with the cause, and a traceback ends with it.
	const half = (health.MaxFailureWords - 1) / 2
	if all := []rune(text); len(all) > health.MaxFailureWords {
		return string(all[:half]) + "…" + string(all[len(all)-half:])
	}
	return text
}
