package cli

import (
	"context"
	"errors"
	"net/http"

	"github.com/spf13/cobra"

	"kestrel/internal/api/hqclient"
	"kestrel/internal/lab"
	"kestrel/internal/rpc"
)

// The exit statuses.
const (
	exitDone     = 0
	exitFailed   = 1
	exitBadInput = 2
	exitUnknown  = 3
)

// exitError is an error with the exit status that it deserves.
type exitError struct {
	error
	status int
}

func (e *exitError) Unwrap() error { return e.error }

func exitWith(status int, err error) error {
	if err == nil {
		return nil
	}
	return &exitError{err, status}
}

// badInput marks an error in what the user typed or wrote: exit status 2. Nil stays nil.
func badInput(err error) error { return exitWith(exitBadInput, err) }

// outcomeUnknown marks a timeout, or a result that may be incomplete: exit status 3. Nil stays nil.
func outcomeUnknown(err error) error { return exitWith(exitUnknown, err) }

// withStatus gives an unmarked error its exit status.
func withStatus(err error) error {
	if _, marked := errors.AsType[*exitError](err); marked {
		return err
	}
	if errors.Is(err, lab.ErrBadInput) {
		return badInput(err)
	}
	if errors.Is(err, hqclient.ErrOutcomeUnknown) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return outcomeUnknown(err)
	}
	return exitWith(exitForHTTP(rpc.StatusOf(err)), err)
}

func exitForHTTP(status int) int {
	switch status {
	case http.StatusBadRequest, http.StatusNotFound, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return exitBadInput
	case http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return exitUnknown
	}
	return exitFailed
}

// classifyErrors gives an exit status to every error that a command's own code returns.
// Any error without one must then be cobra's, about usage.
func classifyErrors(cmd *cobra.Command) {
	for _, sub := range cmd.Commands() {
		classifyErrors(sub)
	}
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error { return withStatus(run(cmd, args)) }
	} else if cmd.HasParent() {
		// Left to itself, cobra answers a mistyped subcommand with help and exit status 0.
		cmd.RunE = missingSubcommand
		cmd.FParseErrWhitelist.UnknownFlags = true
	}
}
