package cli

import (
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/api/hqclient"
)

// viewer shows a changing value, as a picture for a terminal and as facts for a log.
type viewer[T any] interface {
	draw(*page, T)
	facts(T) []fact
}

// follow shows the values of a watch until one is the end. It returns the last that it saw, if any, and an error if the
// watch stopped first. While HQ is lost it says so, and shows nothing old as if it were current.
func follow[T any](out io.Writer, watch iter.Seq2[T, error], view viewer[T], isEnd func(T) bool) (last *T, err error) {
	live := &liveView{out: out}
	defer live.erase()
	var lost error
	for value, err := range watch {
		switch {
		case errors.Is(err, hqclient.ErrUnavailable):
			lost = err
			live.update(
				func(p *page) { p.line(alarm.of("Trying again: %s", oneLine(err.Error()))) },
				func() []fact { return append(live.standing("HQ"), fact{"HQ", err.Error()}) },
			)
		case err != nil:
			return last, errors.Join(inWords(err), lost)
		case isEnd(value):
			return &value, nil
		default:
			last, lost = &value, nil
			live.update(func(p *page) { view.draw(p, value) }, func() []fact { return view.facts(value) })
		}
	}
	return last, errors.New("the watch ended")
}

var errInterrupted = errors.New("interrupted")

// inWords replaces the errors of a context with what they mean to a person.
func inWords(err error) error {
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return outcomeUnknown(errors.New("timed out"))
	case errors.Is(err, context.Canceled):
		return outcomeUnknown(errInterrupted)
	}
	return err
}

// timeoutFlag adds --timeout, and returns the function that applies it.
func timeoutFlag(cmd *cobra.Command, preset time.Duration) func(context.Context) (context.Context, context.CancelFunc) {
	limit := timeLimit(preset)
	cmd.Flags().Var(&limit, "timeout", "how long to wait, such as 90s or 10m; 0 is for ever")
	return limit.apply
}

// timeLimit is a flag for a duration, of which zero means none.
type timeLimit time.Duration

func (l *timeLimit) String() string { return time.Duration(*l).String() }
func (l *timeLimit) Type() string   { return "duration" }

func (l *timeLimit) Set(s string) error {
	d, err := time.ParseDuration(s)
	if err != nil || d < 0 {
		return errors.New("use a length of time with its unit, such as 90s or 10m")
	}
	*l = timeLimit(d)
	return nil
}

func (l *timeLimit) apply(ctx context.Context) (context.Context, context.CancelFunc) {
	if *l == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, time.Duration(*l))
}
