package api

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"time"

	"kestrel/internal/rollout"
)

// WebhookRequest adds a webhook. The caller makes the secret, so that a retry cannot lose it and no call returns one.
type WebhookRequest struct {
	Options
	URL    string `json:"url"`
	Secret string `json:"secret" doc:"whsec_ and then 24 to 64 random bytes in base64."`
}

// Webhook is what may be shown of a webhook.
type Webhook struct {
	Name string `json:"name"`
	// Origin is the URL's scheme and host.
	Origin  string    `json:"origin"`
	Created time.Time `json:"created"`
	// Trouble says why its events do not arrive.
	Trouble string `json:"trouble,omitempty"`
}

// WebhookTest is the outcome of sending a test event.
type WebhookTest struct {
	Delivered bool   `json:"delivered"`
	Trouble   string `json:"trouble,omitempty"`
}

// AddWebhook adds a webhook and returns its secret, which HQ does not show again.
func (c *Client) AddWebhook(ctx context.Context, name, url string, o Options) (secret string, _ rollout.Result, _ error) {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // it never fails
	secret = rollout.SecretPrefix + base64.StdEncoding.EncodeToString(key)
	result, err := c.change(ctx, http.MethodPut, pathOf("webhooks", name), WebhookRequest{o, url, secret})
	return secret, result, err
}

// Webhooks returns the webhooks by name.
func (c *Client) Webhooks(ctx context.Context) ([]Webhook, error) {
	return get[[]Webhook](ctx, c, "/v1/webhooks")
}

// RemoveWebhook removes a webhook.
func (c *Client) RemoveWebhook(ctx context.Context, name string, o Options) (rollout.Result, error) {
	return c.change(ctx, http.MethodDelete, pathOf("webhooks", name), o)
}

// TestWebhook has the leader send a test event.
func (c *Client) TestWebhook(ctx context.Context, name string) (WebhookTest, error) {
	return decode[WebhookTest](c.race(ctx, request{method: http.MethodPost, path: pathOf("webhooks", name) + "/test"}))
}
