package reference

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// The calls of a node to a site agent.
const (
	// PathSet takes a Question, and gives the Set of the asking node's line. An agent that is still copying the
	// references answers 503, since part of a set proves nothing.
	PathSet = "/references/v1/set"
	// PathImage answers a GET, with a Reference's Image after the path, with the encoded Frame.
	PathImage = "/references/v1/images/"
)

// callTimeout bounds one call. It lets the largest frame through at 10 Mbps.
const callTimeout = time.Minute

// Question asks for the set on which a rollout is scored. Parts that are collected after its start are not in it, so it
// changes only when a person adds or removes references, or a label is corrected.
type Question struct {
	// Rollout is the candidate's plan.Release.Since.
	Rollout plan.Epoch `json:"rollout"`
	// Have is the Identity of the set that the node has, if any.
	Have string `json:"have,omitempty"`
}

// List asks the site agent at addr for the set of the calling node's line.
func List(ctx context.Context, client *http.Client, addr string, q Question) (Set, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return rpc.Call[Set](ctx, client, addr, PathSet, q)
}

// Fetch gets a reference's images from the site agent at addr, and verifies them.
func Fetch(ctx context.Context, client *http.Client, addr string, r Reference) (Frame, error) {
	encoded, err := FetchEncoded(ctx, client, addr, r.Image)
	if err != nil {
		return nil, err
	}
	return DecodeFrame(encoded)
}

// FetchEncoded gets an encoded Frame from the machine at addr, and verifies it.
func FetchEncoded(ctx context.Context, client *http.Client, addr string, image plan.Digest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+addr+PathImage+image.String(), nil)
	if err != nil {
		return nil, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, rpc.ReadError(resp)
	}
	if resp.ContentLength < 0 || resp.ContentLength > MaxFrame {
		return nil, fmt.Errorf("a reference cannot have %d bytes", resp.ContentLength)
	}
	encoded := make([]byte, resp.ContentLength)
	if _, err := io.ReadFull(resp.Body, encoded); err != nil {
		return nil, err
	}
	if DigestOf(encoded) != image {
		return nil, errors.New("the reference's image fails its checksum")
	}
	return encoded, nil
}
