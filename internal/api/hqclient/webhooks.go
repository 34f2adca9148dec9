package hqclient

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"net/http"

	"kestrel/internal/api"
)

// AddWebhook adds a webhook and returns its secret, which HQ does not show again.
func (c *Client) AddWebhook(ctx context.Context, name, url string, o api.Options) (secret string, _ api.Result, _ error) {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // it never fails
	secret = api.SecretPrefix + base64.StdEncoding.EncodeToString(key)
	result, err := c.change(ctx, http.MethodPut, pathOf("webhooks", name), api.WebhookRequest{Options: o, URL: url, Secret: secret})
	return secret, result, err
}

// Webhooks returns the webhooks by name.
func (c *Client) Webhooks(ctx context.Context) ([]api.Webhook, error) {
	return get[[]api.Webhook](ctx, c, "/v1/webhooks")
}

// RemoveWebhook removes a webhook.
func (c *Client) RemoveWebhook(ctx context.Context, name string, o api.Options) (api.Result, error) {
	return c.change(ctx, http.MethodDelete, pathOf("webhooks", name), o)
}

// TestWebhook has the leader send a test event.
func (c *Client) TestWebhook(ctx context.Context, name string) (api.WebhookTest, error) {
	return decode[api.WebhookTest](c.race(ctx, request{method: http.MethodPost, path: pathOf("webhooks", name) + "/test"}))
}
