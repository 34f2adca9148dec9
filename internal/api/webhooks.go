package api

import (
	"time"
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

// SecretPrefix begins a webhook's secret. The rest is its key in base64.
const SecretPrefix = "whsec_"
