package rpc

import (
	"context"
	"errors"
	"net/url"
)

// Plainly tells a person why a call of another machine failed, without the network's own words.
func Plainly(err error) string {
	if _, unanswered := errors.AsType[*url.Error](err); unanswered || errors.Is(err, context.DeadlineExceeded) {
		return "it does not answer"
	}
	return err.Error()
}
