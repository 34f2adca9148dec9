package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := dispatch(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "machines:", err)
		os.Exit(1)
	}
}

func dispatch(ctx context.Context, args []string) error {
	switch {
	case len(args) > 0 && args[0] == "run":
		s, err := parseSetup(args[1:])
		if err != nil {
			return err
		}
		return runHost(ctx, s)
	case len(args) > 1 && args[0] == "report":
		return report(os.Stdout, args[1:])
	case len(args) > 1 && args[0] == "phases":
		return reportPhases(os.Stdout, args[1:])
	case len(args) == 4 && args[0] == "link":
		delay, err := time.ParseDuration(args[3])
		if err != nil {
			return err
		}
		return link(ctx, args[1], args[2], delay)
	}
	return errors.New("use 'machines run --help' on each host, and then 'machines report FILE...' or 'machines phases FILE...' on all of their results")
}
