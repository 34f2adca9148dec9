package lab

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWaitThatFailsNamesTheReasonThatStoodLongest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		err := Await(t.Context(), time.Minute, func(context.Context) error {
			if time.Since(began) < 59*time.Second {
				return errors.New("a node is pending")
			}
			return errors.New("an agent is copying")
		})
		if err == nil || !strings.Contains(err.Error(), "a node is pending") || !strings.Contains(err.Error(), "an agent is copying") {
			t.Errorf("the wait ended with: %v", err)
		}
	})
}
