package main

import (
	"context"
	"errors"
	"time"
)

func link(context.Context, string, string, time.Duration) error {
	return errors.New("a link needs Linux")
}
