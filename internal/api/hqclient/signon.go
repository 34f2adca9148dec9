package hqclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"kestrel/internal/api"
	"kestrel/internal/rpc"
)

// SignOn signs a person on through the identity provider. It calls show with what they must confirm there, and waits for that.
func (c *Client) SignOn(ctx context.Context, show func(api.DeviceSignOn)) (api.Session, error) {
	var failures []error
	for _, replica := range c.replicas {
		begin, cancel := rpc.WithPatience(ctx, answerPatience)
		device, err := rpc.Call[api.DeviceSignOn](begin, c.calls, replica, api.PathSignOn, struct{}{})
		cancel()
		if err == nil {
			show(device)
			return rpc.Call[api.Session](ctx, c.calls, replica, api.PathSignOnWait, device.Attempt)
		}
		if rpc.StatusOf(err) == http.StatusNotFound {
			return api.Session{}, err
		}
		failures = append(failures, fmt.Errorf("  %s: %w", replica, err))
	}
	return api.Session{}, fmt.Errorf("no replica can sign you on:\n%w", errors.Join(failures...))
}

// SignOut ends the client's sign-on, unless that has ended already.
func (c *Client) SignOut(ctx context.Context) error {
	return c.race(ctx, request{method: http.MethodDelete, path: "/v1/session"}).failure(http.StatusUnauthorized)
}
