// Package refusal has the two kinds of error with which HQ's rules turn a request down.
package refusal

import (
	"errors"
	"fmt"
)

var (
	// ErrBadInput means that the request is malformed, or names something that does not exist.
	ErrBadInput = errors.New("bad input")
	// ErrRefused means that the request is well formed, but the state does not allow it.
	ErrRefused = errors.New("refused")
)

type kindError struct{ kind, cause error }

func (e kindError) Error() string   { return e.cause.Error() }
func (e kindError) Unwrap() []error { return []error{e.kind, e.cause} }

// Of returns the cause as an error that also matches the kind, without printing that.
func Of(kind, cause error) error { return kindError{kind, cause} }

// BadInput returns an error that matches ErrBadInput.
func BadInput(format string, args ...any) error { return Of(ErrBadInput, fmt.Errorf(format, args...)) }

// Refused returns an error that matches ErrRefused.
func Refused(format string, args ...any) error { return Of(ErrRefused, fmt.Errorf(format, args...)) }
