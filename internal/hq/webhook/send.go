package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"syscall"
	"time"

	"kestrel/internal/hq/trust"
)

// sendTimeout bounds one attempt.
const sendTimeout = 15 * time.Second

// refusal is an answer other than 2xx.
type refusal struct {
	status int
	// wait is the pause that the receiver asked for.
	wait time.Duration
}

func (r *refusal) Error() string {
	text := fmt.Sprintf("the receiver answered %d %s", r.status, http.StatusText(r.status))
	if r.status/100 == 3 {
		text += "; redirects are not followed, so add the webhook with its final URL"
	}
	return text
}

// Send makes one attempt to deliver the message. Its error holds neither the URL's path nor the receiver's own words.
func Send(ctx context.Context, hook trust.Webhook, m Message) error {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	resp, err := post(ctx, hook, m)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return errors.New("the receiver did not answer in time")
	} else if err != nil {
		// Go quotes what it cannot parse of an answer.
		own, _, _ := strings.Cut(err.Error(), ` "`)
		return errors.New(own)
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 == 2 {
		return nil
	}
	return &refusal{resp.StatusCode, retryAfter(resp.Header)}
}

// retryAfter returns the pause that an answer asks for. A date is on the receiver's clock, which may differ from HQ's.
func retryAfter(h http.Header) time.Duration {
	until, err := http.ParseTime(h.Get("Retry-After"))
	if err != nil {
		seconds, _ := strconv.ParseUint(h.Get("Retry-After"), 10, 32) // anything else asks for no pause
		return time.Duration(seconds) * time.Second
	}
	now, err := http.ParseTime(h.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	return max(0, until.Sub(now))
}

func post(ctx context.Context, hook trust.Webhook, m Message) (*http.Response, error) {
	body, err := json.Marshal(m.Event)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, hook.URL, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	now := strconv.FormatInt(time.Now().Unix(), 10)
	mac := hmac.New(sha256.New, hook.Key)
	fmt.Fprintf(mac, "%s.%s.%s", m.ID, now, body)
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Webhook-Id", m.ID)
	req.Header.Set("Webhook-Timestamp", now)
	req.Header.Set("Webhook-Signature", "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	client := http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		// Events are rare, so no connection is kept.
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, TLSHandshakeTimeout: sendTimeout,
			DialContext: (&net.Dialer{Timeout: sendTimeout, Control: refuseLinkLocal}).DialContext,
		},
	}
	return client.Do(req)
}

// refuseLinkLocal keeps webhooks from the addresses at which a machine's own platform listens. It runs after the name
// has been resolved. Private addresses are allowed, since that is where a company's receivers are.
func refuseLinkLocal(_, address string, _ syscall.RawConn) error {
	to, err := netip.ParseAddrPort(address)
	if err == nil && to.Addr().IsLinkLocalUnicast() {
		return errors.New("webhooks are not sent to link-local addresses")
	}
	return err
}
